//! What Tagflow is compared with: a plain copy over TLS and TCP, into one synced file a flow.
//!
//! It has several connections, large buffers and the quickest cipher, and no sender waits for an
//! acknowledgement before its next flow.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use procfs::process::Process;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned,
};

use super::rig::Rig;
use super::stage::Part;
use super::time_threads;
use crate::cpu::cpu_seconds;

const CONNECTIONS: usize = 4;
const STEP_BYTES: usize = 256 << 10;
const SERVER_NAME: &str = "localhost";

pub struct Copy {
    pub took: Duration,
    /// Of both ends. It leaves out the kernel's writeback threads, which flatters the baseline.
    pub cpu_seconds: f64,
}

/// Copies `parts` of the rig's pool to its disk, and checks them afterwards.
pub fn copy(rig: &Rig, parts: &[Part]) -> Result<Copy> {
    let directory = tempfile::tempdir_in(rig.cluster.source_root())?;
    let (source, (client, server)) = (File::open(&rig.pool_path)?, configure()?);
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (address, myself) = (listener.local_addr()?, Process::myself()?);
    let before = cpu_seconds(&myself)?;
    let took = time_threads(2 * CONNECTIONS, |number| {
        if number < CONNECTIONS {
            let tls = ClientConnection::new(client.clone(), SERVER_NAME.try_into()?)?;
            let stream = StreamOwned::new(tls, TcpStream::connect(address)?);
            send(
                stream,
                &source,
                parts.iter().enumerate().skip(number).step_by(CONNECTIONS),
            )
        } else {
            let socket = Buffered(BufReader::with_capacity(STEP_BYTES, listener.accept()?.0));
            receive(
                StreamOwned::new(ServerConnection::new(server.clone())?, socket),
                directory.path(),
            )
        }
    })?;
    let cpu_seconds = cpu_seconds(&myself)? - before;
    for (number, part) in parts.iter().enumerate() {
        let saved = std::fs::read(directory.path().join(number.to_string()))?;
        let right = saved.len() as u64 == part.length && rig.expected.has(part.offset, &saved);
        ensure!(right, "the baseline's copy of flow {number} is wrong");
    }
    Ok(Copy { took, cpu_seconds })
}

fn configure() -> Result<(Arc<ClientConfig>, Arc<ServerConfig>)> {
    let made = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])?;
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..aws_lc_rs::default_provider()
    });
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone())?;
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], made.signing_key.into())?;
    Ok((client.into(), server.into()))
}

/// Each flow is its number, its length and its bytes. The number `u64::MAX` ends them.
fn send<'a>(
    stream: impl Read + Write,
    source: &File,
    parts: impl Iterator<Item = (usize, &'a Part)>,
) -> Result<()> {
    let mut stream = BufWriter::new(stream);
    let mut buffer = vec![0; STEP_BYTES];
    for (number, part) in parts {
        stream.write_all(
            [number as u64, part.length]
                .map(u64::to_le_bytes)
                .as_flattened(),
        )?;
        for done in (0..part.length).step_by(STEP_BYTES) {
            let step = &mut buffer[..STEP_BYTES.min((part.length - done) as usize)];
            source.read_exact_at(step, part.offset + done)?;
            stream.write_all(step)?;
        }
    }
    stream.write_all(&u64::MAX.to_le_bytes())?;
    stream.flush()?;
    Ok(stream.get_mut().read_exact(&mut [0])?)
}

fn receive(mut stream: impl Read + Write, directory: &Path) -> Result<()> {
    let folder = File::open(directory)?;
    let mut buffer = vec![0; STEP_BYTES];
    loop {
        let number = read_number(&mut stream)?;
        if number == u64::MAX {
            stream.write_all(&[1])?;
            return Ok(stream.flush()?);
        }
        let length = read_number(&mut stream)?;
        let mut file = File::create(directory.join(number.to_string()))?;
        for done in (0..length).step_by(STEP_BYTES) {
            let step = &mut buffer[..STEP_BYTES.min((length - done) as usize)];
            stream.read_exact(step)?;
            file.write_all(step)?;
        }
        file.sync_data()?;
        folder.sync_all()?;
    }
}

fn read_number(stream: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    stream.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

/// Left alone, rustls asks the socket for 4 KiB at a time.
struct Buffered(BufReader<TcpStream>);

impl Read for Buffered {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Buffered {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.get_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.get_mut().flush()
    }
}

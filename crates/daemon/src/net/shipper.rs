//! Reads one burst from its source, seals it and sends it.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use tagflow_protocol::io::Burst;
use tagflow_protocol::request::Error;
use tagflow_protocol::transport::DataHeader;

use super::Sockets;
use super::socket::{SEND_BYTES, Unsent};
use crate::engine::{Mail, Mailer};
use crate::seal::{DATA_OVERHEAD, Session};
use crate::source::{Cursor, Opened, Roots, Wait};

/// The most that is read at once.
const READ_BYTES: usize = 4 * SEND_BYTES;

/// The receiver takes a gap in a flow that lasts a millisecond for loss. So a burst is not sent
/// until the flow's previous one has been read, which may take that long. After that, lanes race.
#[derive(Default)]
pub(super) struct Turn {
    pub previous: Option<Arc<OnceLock<()>>>,
    pub read: Option<Arc<OnceLock<()>>>,
}

impl Turn {
    fn take(&mut self) {
        self.previous.take().inspect(|previous| *previous.wait());
        self.read.take().inspect(|read| *read.get_or_init(|| ()));
    }
}

pub struct Job {
    pub burst: Burst,
    pub source: Arc<Opened>,
    pub route: Route,
    /// The boot that the burst's token and handle belong to.
    pub boot: u64,
}

pub enum Route {
    /// Back to this host's own engine.
    Local,
    Peer(SocketAddr, Arc<Session>),
}

pub(super) struct Shipper {
    sockets: Arc<Sockets>,
    mailer: Mailer,
    wait: Wait,
    pub cursor: Cursor,
    plain: Box<[u8]>,
    sealed: Box<[u8]>,
}

impl Shipper {
    pub fn new(sockets: &Arc<Sockets>, roots: &Arc<Roots>, mailer: &Mailer, wait: Wait) -> Self {
        Self {
            sockets: sockets.clone(),
            mailer: mailer.clone(),
            wait,
            cursor: Cursor::new(roots.clone(), wait),
            plain: vec![0; READ_BYTES].into(),
            sealed: vec![0; 2 * READ_BYTES].into(),
        }
    }

    /// Sends a job in its turn, or reports its source's fault. Returns false if the disk or
    /// the socket was not ready.
    pub fn ship(&mut self, job: &Job, mut turn: Turn) -> bool {
        let result = self.read_and_send(job, &mut turn);
        turn.take();
        result.unwrap_or_else(|error| {
            self.mailer.send(Mail::Source {
                boot: job.boot,
                token: job.burst.source.token,
                result: Err(error),
            });
            true
        })
    }

    fn read_and_send(&mut self, job: &Job, turn: &mut Turn) -> Result<bool, Error> {
        let Burst { source, length, .. } = job.burst;
        let mut header = job.burst.header;
        let end = header.offset + u64::from(length);
        // Whole datagrams, so that none in the middle of a burst is short.
        let most = match &job.route {
            Route::Local => READ_BYTES,
            Route::Peer(_, session) => {
                READ_BYTES - READ_BYTES % (session.datagram_bytes() - DATA_OVERHEAD)
            }
        };
        while header.offset < end {
            let length = most.min((end - header.offset) as usize);
            let (plain, cursor) = (&mut self.plain[..length], &mut self.cursor);
            if !cursor.read(&job.source, source.part, header.offset, plain)? {
                return Ok(false);
            }
            turn.take();
            if let Route::Peer(address, session) = &job.route {
                if !self.send(*address, session, header, length) {
                    return Ok(false);
                }
            } else {
                let (boot, bytes) = (job.boot, plain.to_vec());
                self.mailer.send(Mail::LocalData {
                    boot,
                    header,
                    bytes,
                });
            }
            header.offset += length as u64;
        }
        Ok(true)
    }

    /// Sends the first `length` bytes of `plain`.
    fn send(&mut self, to: SocketAddr, keys: &Session, header: DataHeader, length: usize) -> bool {
        let (plain, size) = (&self.plain[..length], keys.datagram_bytes());
        let Some(sealed) = keys.seal_data(header, plain, size, &mut self.sealed) else {
            return false;
        };
        let mut batches = sealed.chunks(self.sockets.batch_datagrams(size) * size);
        match batches.try_for_each(|batch| self.sockets.send_data(to, batch, size, self.wait)) {
            Ok(()) => true,
            Err(Unsent::NoRoom) => false,
            Err(Unsent::TooLarge) => {
                keys.shrink_below(size.min(sealed.len())) && self.send(to, keys, header, length)
            }
        }
    }
}

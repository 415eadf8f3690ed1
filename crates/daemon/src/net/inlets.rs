//! The receiving threads. Each opens the records of its connections and copies them into the log.

use std::io::{self, Read};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, RwLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use aws_lc_rs::aead::{Aad, LessSafeKey};
use rustix::buffer::spare_capacity;
use rustix::event::epoll;
use tagflow_protocol::HostId;
use tagflow_protocol::transport::{Chunk, Intake};
use tagflow_store::Appender;

use super::stream::{self, HELLO_BYTES, LENGTH_BYTES, MOST_RECORD_BYTES, Shape, TAG_BYTES};
use crate::seal::{Unsealer, nonce};

/// Where one boot's received bytes go.
#[derive(Clone)]
pub struct Sink {
    pub intake: Arc<Mutex<Intake>>,
    pub log: Appender,
}

impl Sink {
    pub(super) fn take(sink: &RwLock<Self>, from: HostId, mut record: &[u8]) {
        let Self { intake, log } = sink.read().unwrap().clone();
        // The connection's window then holds the sender back.
        while !log.has_room() {
            thread::sleep(Duration::from_micros(500));
        }
        let (mut copies, mut intake) = (Vec::new(), intake.lock().unwrap());
        while let Some((chunk, bytes, rest)) = Chunk::decode(record) {
            record = rest;
            intake.accept(from, chunk, |piece| {
                let new = &bytes[(piece.offset - chunk.offset) as usize..][..piece.length as usize];
                log.reserve(piece, new, &mut copies);
            });
        }
        drop(intake);
        log.fill(copies);
    }
}

pub struct Inlets(TcpListener);

impl Inlets {
    pub fn start(
        address: SocketAddr,
        shape: Shape,
        keys: &Unsealer,
        sink: &Arc<RwLock<Sink>>,
    ) -> Result<Self> {
        let listener = TcpListener::bind(address)
            .with_context(|| format!("cannot listen for TCP at {address}"))?;
        stream::tune(&listener, &shape);
        let mut polls = Vec::new();
        for _ in 0..stream::knob("TF_INLETS", shape.lanes) {
            let (poll, sink) = (
                Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC)?),
                sink.clone(),
            );
            polls.push(poll.clone());
            thread::Builder::new()
                .name("inlet".into())
                .spawn(move || serve(&poll, &sink))?;
        }
        let (accepting, keys) = (listener.try_clone()?, keys.clone());
        thread::Builder::new()
            .name("accept".into())
            .spawn(move || {
                for socket in accepting.incoming() {
                    match socket {
                        Ok(socket) => drop(greet(socket, shape, &keys, &polls)),
                        Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                        Err(_) => thread::sleep(Duration::from_millis(10)),
                    }
                }
            })?;
        Ok(Self(listener))
    }
}

impl Drop for Inlets {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&self.0, rustix::net::Shutdown::Both);
    }
}

struct Connection {
    socket: TcpStream,
    from: HostId,
    key: LessSafeKey,
    records: u64,
    buffer: Vec<u8>,
    filled: usize,
    /// The bytes that must have come before the socket wakes its thread.
    low_water: usize,
}

fn greet(
    mut socket: TcpStream,
    shape: Shape,
    keys: &Unsealer,
    polls: &[Arc<OwnedFd>],
) -> io::Result<()> {
    let mut hello = [0; HELLO_BYTES];
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    socket.read_exact(&mut hello)?;
    let session = keys.session(u32::from_le_bytes([hello[0], hello[1], hello[2], hello[3]]));
    let session = session.ok_or(io::ErrorKind::PermissionDenied)?;
    stream::tune(&socket, &shape);
    socket.set_nonblocking(true)?;
    let connection = Box::into_raw(Box::new(Connection {
        socket,
        from: session.peer,
        key: session.stream_key(false, &hello),
        records: 0,
        buffer: vec![0; 4096],
        filled: 0,
        low_water: 1,
    }));
    let poll = &polls[(usize::from(hello[4]) + usize::from(session.peer)) % polls.len()];
    // SAFETY: the pointer is valid, and belongs to the inlet from the moment that it is added.
    let fd = unsafe {
        std::os::fd::BorrowedFd::borrow_raw(std::os::fd::AsRawFd::as_raw_fd(&(*connection).socket))
    };
    Ok(epoll::add(
        poll,
        fd,
        epoll::EventData::new_ptr(connection.cast()),
        epoll::EventFlags::IN,
    )?)
}

fn serve(poll: &OwnedFd, sink: &RwLock<Sink>) {
    stream::yield_to_engine();
    let mut events = Vec::with_capacity(16);
    loop {
        let _ = epoll::wait(poll, spare_capacity(&mut events), None);
        for event in events.drain(..) {
            let connection = { event.data }.ptr().cast::<Connection>();
            // SAFETY: only this thread has the pointer, and closing the socket ends its events.
            if unsafe { &mut *connection }.receive(sink).is_none() {
                let connection = unsafe { Box::from_raw(connection) };
                let _ = epoll::delete(poll, &connection.socket);
            }
        }
    }
}

impl Connection {
    /// The length of the record at the front, or what is needed to learn it.
    fn needed(&self) -> usize {
        let length = self.buffer[..self.filled].first_chunk();
        length.map_or(LENGTH_BYTES, |length| u32::from_le_bytes(*length) as usize)
    }

    /// Reads at most one record. `None` ends the connection.
    fn receive(&mut self, sink: &RwLock<Sink>) -> Option<()> {
        loop {
            let needed = self.needed();
            if self.filled >= LENGTH_BYTES {
                (LENGTH_BYTES + TAG_BYTES..=MOST_RECORD_BYTES)
                    .contains(&needed)
                    .then_some(())?;
                if self.filled >= needed {
                    let sealed = &mut self.buffer[LENGTH_BYTES..needed];
                    let plain = self
                        .key
                        .open_in_place(nonce(self.records), Aad::empty(), sealed)
                        .ok()?;
                    self.records += 1;
                    Sink::take(sink, self.from, plain);
                    self.buffer.copy_within(needed..self.filled, 0);
                    self.filled -= needed;
                    if self.filled < self.needed() {
                        break;
                    }
                    continue;
                }
            }
            // Up to the next record's length, so that little has to be moved afterwards.
            let end = if self.filled < LENGTH_BYTES {
                64
            } else {
                needed + LENGTH_BYTES
            };
            if self.buffer.len() < end {
                self.buffer.resize(end, 0);
            }
            match self.socket.read(&mut self.buffer[self.filled..end]) {
                Ok(0) => return None,
                Ok(count) => self.filled += count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(_) => return None,
            }
        }
        let low_water = if self.filled < LENGTH_BYTES {
            1
        } else {
            self.needed() - self.filled
        };
        if std::mem::replace(&mut self.low_water, low_water) != low_water {
            stream::set_option(&self.socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, low_water);
        }
        Some(())
    }
}

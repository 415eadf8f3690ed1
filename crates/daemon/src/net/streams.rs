//! The TCP carrier: the same sealed datagrams, each led by its length, over connections. A peer gets
//! one connection for messages and one for data, so that no message waits behind data.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::net::{AddressFamily, SocketFlags, SocketType};

/// What may wait for one connection. Any more is dropped, and sent again by the protocol.
const MAX_PENDING_BYTES: usize = 8 << 20;
const LISTENER: u64 = 0;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Class {
    Messages,
    Data,
}

struct Outgoing {
    stream: TcpStream,
    pending: Vec<u8>,
}

struct Incoming {
    stream: TcpStream,
    /// The start of a frame whose end has not arrived.
    partial: Vec<u8>,
}

#[derive(Default)]
struct Table {
    last_token: u64,
    tokens: FxHashMap<(SocketAddr, Class), u64>,
    outgoing: FxHashMap<u64, Arc<Mutex<Outgoing>>>,
}

pub struct Streams {
    listener: TcpListener,
    epoll: OwnedFd,
    table: Mutex<Table>,
    incoming: Mutex<FxHashMap<u64, Incoming>>,
}

impl Streams {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        rustix::net::listen(&listener, 4_096)?;
        listener.set_nonblocking(true)?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(
            &epoll,
            &listener,
            EventData::new_u64(LISTENER),
            EventFlags::IN,
        )?;
        Ok(Self {
            listener,
            epoll,
            table: Mutex::default(),
            incoming: Mutex::default(),
        })
    }

    fn watch(&self, table: &mut Table, stream: &TcpStream, flags: EventFlags) -> io::Result<u64> {
        table.last_token += 1;
        epoll::add(
            &self.epoll,
            stream,
            EventData::new_u64(table.last_token),
            flags,
        )?;
        Ok(table.last_token)
    }

    fn connection(&self, to: SocketAddr, class: Class) -> io::Result<(u64, Arc<Mutex<Outgoing>>)> {
        let mut table = self.table.lock().unwrap();
        if let Some(token) = table.tokens.get(&(to, class))
            && let Some(outgoing) = table.outgoing.get(token)
        {
            return Ok((*token, outgoing.clone()));
        }
        let family = if to.is_ipv4() {
            AddressFamily::INET
        } else {
            AddressFamily::INET6
        };
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let stream = TcpStream::from(rustix::net::socket_with(
            family,
            SocketType::STREAM,
            flags,
            None,
        )?);
        stream.set_nodelay(true)?;
        // A failure shows at the first write.
        let _ = rustix::net::connect(&stream, &to);
        let token = self.watch(&mut table, &stream, EventFlags::OUT | EventFlags::ET)?;
        let pending = Vec::new();
        let outgoing = Arc::new(Mutex::new(Outgoing { stream, pending }));
        table.tokens.insert((to, class), token);
        table.outgoing.insert(token, outgoing.clone());
        Ok((token, outgoing))
    }

    /// Sends datagrams of `size` that lie end to end, without waiting.
    pub fn send(&self, to: SocketAddr, class: Class, batch: &[u8], size: usize) -> io::Result<()> {
        let lengths: Vec<_> = batch
            .chunks(size)
            .map(|d| (d.len() as u16).to_le_bytes())
            .collect();
        let frames = lengths.iter().zip(batch.chunks(size));
        let mut slices: Vec<_> = frames
            .flat_map(|(l, d)| [IoSlice::new(l), IoSlice::new(d)])
            .collect();
        let (token, outgoing) = self.connection(to, class)?;
        let result = outgoing.lock().unwrap().write(&mut slices);
        result.inspect_err(|_| drop(self.table.lock().unwrap().outgoing.remove(&token)))
    }

    /// Serves the connections that are ready. Returns whether there may be more to do.
    pub fn receive(
        &self,
        buffer: &mut [u8],
        mut room: usize,
        mut handle: impl FnMut(&[u8]),
    ) -> bool {
        let mut events = [std::mem::MaybeUninit::uninit(); 32];
        let Ok((events, _)) = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()))
        else {
            return false;
        };
        let mut incoming = self.incoming.lock().unwrap();
        for token in events.iter().map(|event| event.data.u64()) {
            if token == LISTENER {
                while let Ok((stream, _)) = self.listener.accept()
                    && stream.set_nonblocking(true).is_ok()
                    && let Ok(token) =
                        self.watch(&mut self.table.lock().unwrap(), &stream, EventFlags::IN)
                {
                    let partial = Vec::new();
                    incoming.insert(token, Incoming { stream, partial });
                }
            } else if let Some(connection) = incoming.get_mut(&token) {
                match connection.read(&mut buffer[..room], &mut handle) {
                    Ok(used) => room -= used,
                    Err(_) => drop(incoming.remove(&token)),
                }
            } else {
                let outgoing = self.table.lock().unwrap().outgoing.get(&token).cloned();
                if outgoing.is_some_and(|outgoing| outgoing.lock().unwrap().flush().is_err()) {
                    self.table.lock().unwrap().outgoing.remove(&token);
                }
            }
        }
        events.len() == 32 || room < buffer.len() / 4
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}

impl Outgoing {
    fn write(&mut self, mut slices: &mut [IoSlice]) -> io::Result<()> {
        if self.pending.is_empty() {
            let written = unless_blocked(self.stream.write_vectored(slices))?;
            IoSlice::advance_slices(&mut slices, written);
        } else if self.pending.len() > MAX_PENDING_BYTES {
            return Ok(());
        }
        slices
            .iter()
            .for_each(|slice| self.pending.extend_from_slice(slice));
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let written = unless_blocked(self.stream.write(&self.pending))?;
        self.pending = self.pending[written..].to_vec();
        Ok(())
    }
}

impl Incoming {
    /// Passes on the frames that fit in `buffer`, and returns their size.
    fn read(&mut self, buffer: &mut [u8], handle: &mut impl FnMut(&[u8])) -> io::Result<usize> {
        let kept = self.partial.len();
        if kept >= buffer.len() {
            return Ok(0);
        }
        let read = match self.stream.read(&mut buffer[kept..]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            result => unless_blocked(result)?,
        };
        buffer[..kept].copy_from_slice(&self.partial);
        let mut rest = &buffer[..kept + read];
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((frame, after)) = after.split_at_checked(u16::from_le_bytes(*length).into())
        {
            handle(frame);
            rest = after;
        }
        self.partial = rest.to_vec();
        Ok(kept + read - rest.len())
    }
}

impl AsFd for Streams {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

//! The UDP sockets, with segmentation offload where the kernel has it.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;

use super::meter::{Meter, Tally};
use crate::config::Link;
use crate::engine::{Traffic, clock};
use crate::source::Wait;

/// The most that one send may carry: an IP packet, less its headers.
pub const SEND_BYTES: usize = 65_000;
/// How long a lane waits for room in the send buffer before it gives up a batch as lost.
const SEND_PATIENCE: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

pub enum Unsent {
    /// The path's first hop refused a datagram for its size.
    TooLarge,
    NoRoom,
}

struct Socket {
    io: UdpSocket,
    state: UdpSocketState,
}

impl Socket {
    fn bind(address: SocketAddr, receive_bytes: usize, send_bytes: usize) -> io::Result<Self> {
        let io = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&io).into())?;
        state.set_recv_buffer_size((&io).into(), receive_bytes)?;
        state.set_send_buffer_size((&io).into(), send_bytes)?;
        Ok(Self { io, state })
    }

    fn send(&self, to: SocketAddr, contents: &[u8], segment_size: Option<usize>) -> io::Result<()> {
        let transmit = Transmit {
            destination: to,
            ecn: None,
            contents,
            segment_size,
            src_ip: None,
        };
        self.state.try_send((&self.io).into(), &transmit)
    }
}

pub struct Sockets {
    /// Receives everything, and sends messages.
    main: Socket,
    /// Sends data, so that a buffer full of it holds up no message.
    data: Socket,
    /// The most datagrams in one send.
    segments: AtomicUsize,
    receive_buffer_bytes: usize,
    sent: Mutex<Meter>,
    received: Mutex<Meter>,
}

impl Sockets {
    pub fn bind(address: SocketAddr, link: &Link) -> Result<Self> {
        let buffer = link.socket_buffer_bytes;
        let main = Socket::bind(address, buffer, buffer)
            .with_context(|| format!("cannot listen for UDP at {address}"))?;
        let mut any_port = address;
        any_port.set_port(0);
        let data = Socket::bind(any_port, 0, buffer).context("cannot open a UDP socket")?;
        let segments = if link.offload {
            data.state.max_gso_segments()
        } else {
            1
        };
        Ok(Self {
            // The kernel reports twice what was granted, and spends the rest on bookkeeping.
            receive_buffer_bytes: main.state.recv_buffer_size((&main.io).into())? / 2,
            main,
            data,
            segments: AtomicUsize::new(segments),
            sent: Mutex::new(Meter::new(link.bytes_per_s())),
            received: Mutex::new(Meter::new(link.bytes_per_s())),
        })
    }

    /// What Ethernet carries for a datagram beyond its payload: UDP and IP headers, its own header
    /// and checksum, the preamble and the gap.
    pub fn framing_bytes(address: SocketAddr) -> u32 {
        8 + if address.is_ipv4() { 20 } else { 40 } + 38
    }

    pub fn receive_buffer_bytes(&self) -> usize {
        self.receive_buffer_bytes
    }

    pub fn has_offload(&self) -> bool {
        self.segments.load(Relaxed) > 1
    }

    /// How many datagrams of `size` fit in one send.
    pub fn batch_datagrams(&self, size: usize) -> usize {
        self.segments.load(Relaxed).min(SEND_BYTES / size)
    }

    /// What was sent, and what was received.
    pub fn traffic(&self) -> (Traffic, Traffic) {
        let read = |meter: &Mutex<Meter>| meter.lock().unwrap().read();
        (read(&self.sent), read(&self.received))
    }

    /// Sends one datagram without waiting. A failure is a loss, which the protocol repairs.
    pub fn send_message(&self, to: SocketAddr, datagram: &[u8]) {
        match self.main.send(to, datagram, None) {
            Ok(()) => {
                let mut tally = Tally::default();
                tally.message(datagram.len());
                self.sent.lock().unwrap().add(clock::now(), tally);
            }
            Err(error) => tracing::debug!(%to, %error, "cannot send a message"),
        }
    }

    /// Sends data datagrams of `size` that lie end to end.
    pub fn send_data(
        &self,
        to: SocketAddr,
        batch: &[u8],
        size: usize,
        wait: Wait,
    ) -> Result<(), Unsent> {
        loop {
            let Err(error) = self.data.send(to, batch, Some(size)) else {
                let mut tally = Tally::default();
                tally.data(batch.len().div_ceil(size), batch.len());
                self.sent.lock().unwrap().add(clock::now(), tally);
                return Ok(());
            };
            match Errno::from_io_error(&error) {
                Some(Errno::AGAIN) if wait == Wait::AsNeeded && self.wait_for_room() => {}
                Some(Errno::AGAIN) => return Err(Unsent::NoRoom),
                Some(Errno::MSGSIZE) => return Err(Unsent::TooLarge),
                // A device that cannot segment gives EIO. Older kernels give EINVAL both for that
                // and for a segment over the MTU, so the datagrams are tried singly to tell which.
                Some(Errno::IO | Errno::INVAL) if batch.len() > size => {
                    for datagram in batch.chunks(size) {
                        self.send_data(to, datagram, size, wait)?;
                    }
                    self.segments.store(1, Relaxed);
                    return Ok(());
                }
                _ => {
                    tracing::debug!(%to, %error, "cannot send data");
                    return Ok(());
                }
            }
        }
    }

    fn wait_for_room(&self) -> bool {
        let mut fds = [PollFd::new(&self.data.io, PollFlags::OUT)];
        rustix::event::poll(&mut fds, Some(&SEND_PATIENCE)) != Ok(0)
    }

    /// Fills some of `buffers` without waiting, and says how many.
    pub(super) fn receive(&self, buffers: &mut [IoSliceMut], meta: &mut [RecvMeta]) -> usize {
        let Socket { io, state } = &self.main;
        state.recv(io.into(), buffers, meta).unwrap_or(0)
    }

    pub(super) fn count_received(&self, tally: Tally) {
        self.received.lock().unwrap().add(clock::now(), tally);
    }
}

impl AsFd for Sockets {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.main.io.as_fd()
    }
}

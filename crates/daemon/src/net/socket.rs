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

use super::count::{Count, Totals};
use super::{Route, steering};
use crate::config::{HostList, Link};
use crate::engine::{Traffic, clock};
use crate::seal::STRIPES;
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
    fn new(io: UdpSocket, receive_bytes: usize, send_bytes: usize) -> io::Result<Self> {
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

    fn wait_for_room(&self) -> bool {
        let mut fds = [PollFd::new(&self.io, PollFlags::OUT)];
        rustix::event::poll(&mut fds, Some(&SEND_PATIENCE)) != Ok(0)
    }
}

/// Takes any port that no listed host has, since one on this machine may be about to start.
fn bind_unlisted(any_port: SocketAddr, hosts: &HostList) -> io::Result<UdpSocket> {
    // They are held meanwhile, so that the kernel cannot choose one twice.
    let mut listed = Vec::new();
    loop {
        let socket = UdpSocket::bind(any_port)?;
        let port = socket.local_addr()?.port();
        if hosts
            .entries()
            .iter()
            .all(|host| host.address.port() != port)
        {
            return Ok(socket);
        }
        listed.push(socket);
    }
}

pub struct Sockets {
    /// All at the host's address. The first also sends the messages.
    listening: Vec<Socket>,
    /// Send data, each from its own port. A buffer full of it holds up no message.
    sending: Vec<Socket>,
    /// The most datagrams in one send.
    segments: AtomicUsize,
    receive_buffer_bytes: usize,
    sent: Mutex<Totals>,
    received: Mutex<Totals>,
}

impl Sockets {
    /// With `for_data` above 0, that many sockets receive data apart from the messages.
    pub fn bind(
        address: SocketAddr,
        link: &Link,
        for_data: usize,
        hosts: &HostList,
    ) -> Result<Self> {
        let buffer = link.socket_buffer_bytes;
        let listen = || -> io::Result<Vec<_>> {
            let first = UdpSocket::bind(address)?;
            let others = steering::split(&first, for_data)?;
            let all = [first].into_iter().chain(others);
            all.map(|io| Socket::new(io, buffer, buffer)).collect()
        };
        let listening = listen().with_context(|| format!("cannot listen for UDP at {address}"))?;
        let mut any_port = address;
        any_port.set_port(0);
        let ports = if link.relay.is_some() { 1 } else { STRIPES };
        let sending = (0..ports).map(|_| Socket::new(bind_unlisted(any_port, hosts)?, 0, buffer));
        let sending: Vec<_> = sending
            .collect::<io::Result<_>>()
            .context("cannot open a UDP socket")?;
        let segments = if link.offload {
            sending[0].state.max_gso_segments()
        } else {
            1
        };
        let Socket { io, state } = &listening[0];
        Ok(Self {
            // The kernel reports twice what was granted, and spends the rest on bookkeeping.
            receive_buffer_bytes: state.recv_buffer_size(io.into())? / 2,
            listening,
            sending,
            segments: AtomicUsize::new(segments),
            sent: Mutex::new(Totals::new(link.bytes_per_s())),
            received: Mutex::new(Totals::new(link.bytes_per_s())),
        })
    }

    /// What Ethernet carries for a datagram beyond its payload: UDP and IP headers, its own header
    /// and checksum, the preamble and the gap.
    pub fn framing_bytes(address: SocketAddr) -> u32 {
        8 + if address.is_ipv4() { 20 } else { 40 } + 38
    }

    /// What one socket can hold.
    pub fn receive_buffer_bytes(&self) -> usize {
        self.receive_buffer_bytes
    }

    /// What all those that receive data can hold.
    pub fn data_buffer_bytes(&self) -> usize {
        self.receive_buffer_bytes * (self.listening.len() - 1).max(1)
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
        let read = |tallies: &Mutex<Totals>| tallies.lock().unwrap().read();
        (read(&self.sent), read(&self.received))
    }

    /// Sends one datagram without waiting. A failure is a loss, which the protocol repairs.
    pub fn send_message(&self, to: SocketAddr, datagram: &[u8]) {
        match self.listening[0].send(to, datagram, None) {
            Ok(()) => {
                let mut counted = Count::default();
                counted.message(datagram.len());
                self.sent.lock().unwrap().add(clock::now(), counted);
            }
            Err(error) => tracing::debug!(%to, %error, "cannot send a message"),
        }
    }

    /// Sends data datagrams of `size` that lie end to end.
    pub(super) fn send_data(
        &self,
        route: &Route,
        batch: &[u8],
        size: usize,
        wait: Wait,
    ) -> Result<(), Unsent> {
        let to = route.address;
        let socket = &self.sending[usize::from(route.stripe) % self.sending.len()];
        loop {
            let Err(error) = socket.send(to, batch, Some(size)) else {
                return Ok(());
            };
            match Errno::from_io_error(&error) {
                Some(Errno::AGAIN) if wait == Wait::AsNeeded && socket.wait_for_room() => {}
                Some(Errno::AGAIN) => return Err(Unsent::NoRoom),
                Some(Errno::MSGSIZE) => return Err(Unsent::TooLarge),
                // A device that cannot segment gives EIO. Older kernels give EINVAL both for that
                // and for a segment over the MTU, so the datagrams are tried singly to tell which.
                Some(Errno::IO | Errno::INVAL) if batch.len() > size => {
                    for datagram in batch.chunks(size) {
                        self.send_data(route, datagram, size, wait)?;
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

    pub(super) fn count_sent(&self, batch: &[u8], size: usize, flow_bytes: usize) {
        let mut counted = Count::default();
        counted.data(batch.len().div_ceil(size), batch.len(), flow_bytes);
        self.sent.lock().unwrap().add(clock::now(), counted);
    }

    /// Fills some of `buffers` without waiting, and says how many.
    pub(super) fn receive(
        &self,
        socket: usize,
        buffers: &mut [IoSliceMut],
        meta: &mut [RecvMeta],
    ) -> usize {
        let Socket { io, state } = &self.listening[socket];
        state.recv(io.into(), buffers, meta).unwrap_or(0)
    }

    pub(super) fn count_received(&self, counted: Count) {
        self.received.lock().unwrap().add(clock::now(), counted);
    }

    pub(super) fn listening(&self, socket: usize) -> BorrowedFd<'_> {
        self.listening[socket].io.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::PrivateKey;

    #[test]
    fn data_leaves_from_no_port_of_a_listed_host() {
        let line = |host: u16| {
            let (port, key) = (32_768 + 16 * host, PrivateKey::generate().public());
            format!("{host} 127.0.0.1:{port} {key}\n")
        };
        let hosts: HostList = (0..1_800).map(line).collect::<String>().parse().unwrap();
        for _ in 0..300 {
            let socket = bind_unlisted("127.0.0.1:0".parse().unwrap(), &hosts).unwrap();
            let address = socket.local_addr().unwrap();
            assert!(hosts.entries().iter().all(|host| host.address != address));
        }
    }
}

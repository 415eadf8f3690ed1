//! The UDP sockets, with segmentation offload where the kernel has it.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::{Context, Result};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use tagflow_protocol::{MILLISECOND, Nanos};

use super::count::{Count, Totals};
use super::{Route, steering};
use crate::config::{HostList, Link};
use crate::engine::{Traffic, clock};
use crate::latch::Latch;
use crate::seal::STRIPES;
use crate::source::Wait;

/// The most that one send may carry: an IP packet, less its headers.
pub const SEND_BYTES: usize = 65_000;
/// How long a thread waits for room in the send buffer before it gives up a batch as lost.
const SEND_PATIENCE: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

/// Messages leave from this many ports in turn, each for so long. Where a network spreads packets
/// by their ports, a dead path then costs a repeat, and not every message to some peer.
const MESSAGE_PORTS: usize = 8;
const MESSAGE_PORT_SPELL: Nanos = 20 * MILLISECOND;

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
    /// All at the host's address.
    listening: Vec<Socket>,
    /// Send messages, in turn with the first of those.
    messaging: Vec<Socket>,
    /// Send data, each from its own port. A buffer full of it holds up no message.
    sending: Vec<Socket>,
    /// The most datagrams in one send.
    segments: usize,
    receive_buffer_bytes: usize,
    sent: Latch<Totals>,
    received: Latch<Totals>,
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
        let open = |ports: usize| {
            let sockets =
                (0..ports).map(|_| Socket::new(bind_unlisted(any_port, hosts)?, 0, buffer));
            (sockets.collect::<io::Result<Vec<_>>>()).context("cannot open a UDP socket")
        };
        let (sending, messaging) = match link.relay {
            Some(_) => (open(1)?, Vec::new()),
            None => (open(STRIPES.into())?, open(MESSAGE_PORTS - 1)?),
        };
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
            messaging,
            segments,
            sent: Latch::new(Totals::new(link.bytes_per_s())),
            received: Latch::new(Totals::new(link.bytes_per_s())),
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
        self.segments > 1
    }

    /// How many datagrams of `size` fit in one send.
    pub fn batch_datagrams(&self, size: usize) -> usize {
        self.segments.min(SEND_BYTES / size)
    }

    /// What was sent, and what was received.
    pub fn traffic(&self) -> (Traffic, Traffic) {
        let read = |tallies: &Latch<Totals>| tallies.lock().read();
        (read(&self.sent), read(&self.received))
    }

    /// Sends one datagram without waiting. A failure is a loss, which the protocol repairs.
    pub fn send_message(&self, now: Nanos, to: SocketAddr, datagram: &[u8]) {
        // The hash keeps repeats at even intervals from all taking one port.
        let spell = (now / MESSAGE_PORT_SPELL).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        let turn = spell as usize % (self.messaging.len() + 1);
        let socket = self.messaging.get(turn).unwrap_or(&self.listening[0]);
        match socket.send(to, datagram, None) {
            Ok(()) => {
                let mut counted = Count::default();
                counted.message(datagram.len());
                self.count_sent(counted);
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
                // A device that cannot segment gives EIO or EINVAL. So do a refused route and, on
                // older kernels, a segment over the MTU, so nothing is concluded for later batches.
                Some(Errno::IO | Errno::INVAL) if batch.len() > size => {
                    let mut datagrams = batch.chunks(size);
                    return datagrams.try_for_each(|one| self.send_data(route, one, size, wait));
                }
                _ => {
                    tracing::debug!(%to, %error, "cannot send data");
                    return Ok(());
                }
            }
        }
    }

    pub(super) fn count_sent(&self, counted: Count) {
        self.sent.lock().add(clock::now(), counted);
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
        self.received.lock().add(clock::now(), counted);
    }

    /// The socket for messages, and then those for data.
    pub fn listening(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.listening.iter().map(|socket| socket.io.as_fd())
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

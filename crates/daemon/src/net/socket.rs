//! The UDP sockets, with segmentation offload where the kernel has it.

use std::io::{self, IoSlice, IoSliceMut};
use std::iter::once;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use quinn_udp::{EcnCodepoint, RecvMeta, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::sockopt;
use tagflow_protocol::Nanos;
use tagflow_protocol::io::{ENVELOPE_BYTES, is_retry};

use super::count::{Count, Totals, Traffic};
use super::ports::Ports;
use super::{Route, steering};
use crate::clock;
use crate::config::{HostList, Link};
use crate::latch::Latch;
use crate::seal::way::{LISTED_PORT, MESSAGE_PORTS, draw};
use crate::seal::{Kind, STRIPES, Session};
use crate::source::Wait;

/// Once the ports have been renewed, one stripe in so many asks for no ECN marks.
const PLAIN_STRIPE_STEP: usize = 4;
/// The most that one send may carry: an IP packet, less its headers.
pub const SEND_BYTES: usize = 65_000;
/// The kernel copies faster between places that are alike within their cache lines, so buffers and
/// datagrams keep to multiples of this (`journal/workers.md`).
pub const LINE_BYTES: usize = 64;
/// How long a thread waits for room in the send buffer before it gives up a batch as lost.
const SEND_PATIENCE: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

/// A socket's own thread works off a shorter backlog alone, for less CPU (`journal/workers.md`).
const BACKLOG_SPANS: u64 = 5;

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

    /// One that only sends, from any port of `address`.
    fn outward(
        mut address: SocketAddr,
        hosts: &HostList,
        buffer: usize,
        class: u8,
    ) -> io::Result<Self> {
        address.set_port(0);
        let socket = Self::new(bind_unlisted(address, hosts)?, 0, buffer)?;
        socket.set_class(class)?;
        Ok(socket)
    }

    /// Takes the place of `old`, under any threads that are sending on it.
    fn replace(self, old: &Self) -> io::Result<()> {
        // SAFETY: both descriptors are open, and the old one stays so, as a socket with the same settings.
        match unsafe { libc::dup3(self.io.as_raw_fd(), old.io.as_raw_fd(), libc::O_CLOEXEC) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    /// Sets the DSCP and ECN bits of all that it sends.
    fn set_class(&self, class: u8) -> io::Result<()> {
        match self.io.local_addr()? {
            SocketAddr::V4(_) => Ok(sockopt::set_ip_tos(&self.io, class)?),
            SocketAddr::V6(_) => Ok(sockopt::set_ipv6_tclass(&self.io, class.into())?),
        }
    }

    /// Sends datagrams of `size` that lie end to end. quinn's own call would clear the DSCP.
    fn send(&self, to: SocketAddr, contents: &[u8], size: usize) -> io::Result<()> {
        let segment = size as u16;
        let batch = (contents.len() > size).then_some(ControlMessage::UdpGsoSegments(&segment));
        let (fd, to) = (self.io.as_raw_fd(), SockaddrStorage::from(to));
        let contents = [IoSlice::new(contents)];
        sendmsg(
            fd,
            &contents,
            batch.as_slice(),
            MsgFlags::empty(),
            Some(&to),
        )?;
        Ok(())
    }

    /// The memory of what it has sent that has yet to leave this machine.
    fn unsent_bytes(&self) -> u64 {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the kernel writes one integer, which outlives the call.
        unsafe { libc::ioctl(self.io.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        bytes as u64
    }

    fn wait_for_room(&self) -> bool {
        let mut fds = [PollFd::new(&self.io, PollFlags::OUT)];
        rustix::event::poll(&mut fds, Some(&SEND_PATIENCE)) != Ok(0)
    }
}

/// How many of these messages one send can carry. A retry goes alone, since it may take several ways.
fn leading_batch(all: &[Vec<u8>], most: usize) -> usize {
    let follows = |pair: &&[Vec<u8>]| {
        pair[0].len() == all[0].len()
            && pair[1].len() <= pair[0].len()
            && !pair.iter().any(|it| is_retry(it))
    };
    1 + all
        .windows(2)
        .take(most.saturating_sub(1))
        .take_while(follows)
        .count()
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
    /// Send messages, as the first of those does.
    messaging: Vec<Socket>,
    pub ports: Ports,
    /// The DSCP and ECN bits of messages and of data, and the buffer that each socket asks for.
    classes: [u8; 2],
    buffer_bytes: usize,
    /// Send data, each from its own port. A buffer full of it holds up no message.
    sending: Vec<Socket>,
    /// The most datagrams in one send.
    segments: usize,
    /// For each that listens: when it was last read, and when it was last found empty.
    read_at: Vec<[AtomicU64; 2]>,
    receive_buffer_bytes: usize,
    /// The data that had not left the machine when that was last asked, and all that was sent since.
    unsent: AtomicU64,
    sent: Latch<Totals>,
    received: Latch<Totals>,
}

impl Sockets {
    /// With `for_data` above 0, that many sockets receive bulk apart from the messages, and as many short coflows.
    pub fn bind(
        address: SocketAddr,
        link: &Link,
        for_data: usize,
        hosts: &HostList,
    ) -> Result<Self> {
        let buffer = link.socket_buffer_bytes;
        let for_data = for_data.min(STRIPES.into());
        let listen = || -> io::Result<Vec<_>> {
            let first = UdpSocket::bind(address)?;
            let others = steering::split(&first, for_data)?;
            let all = [first].into_iter().chain(others);
            all.map(|io| Socket::new(io, buffer, buffer)).collect()
        };
        let listening = listen().with_context(|| format!("cannot listen for UDP at {address}"))?;
        // Only data asks for ECN marks, since only data can slow down.
        let classes = [link.dscp << 2, link.dscp << 2 | EcnCodepoint::Ect0 as u8];
        let open = |ports: u8, class| {
            let sockets = (0..ports).map(|_| Socket::outward(address, hosts, buffer, class));
            (sockets.collect::<io::Result<Vec<_>>>()).context("cannot open a UDP socket")
        };
        let (sending, messaging) = match link.relay {
            Some(_) => (open(1, classes[1])?, Vec::new()),
            None => (
                open(STRIPES, classes[1])?,
                open(MESSAGE_PORTS - 1, classes[0])?,
            ),
        };
        for socket in &listening {
            socket.set_class(classes[0])?;
        }
        let segments = if link.offload {
            sending[0].state.max_gso_segments()
        } else {
            1
        };
        Ok(Self {
            receive_buffer_bytes: Self::granted_buffers(link)?.0,
            read_at: listening.iter().map(|_| Default::default()).collect(),
            listening,
            sending,
            messaging,
            ports: Ports::new(link.bytes_per_s()),
            classes,
            buffer_bytes: buffer,
            segments,
            unsent: AtomicU64::new(0),
            sent: Latch::new(Totals::new(link.bytes_per_s())),
            received: Latch::new(Totals::new(link.bytes_per_s())),
        })
    }

    /// What the kernel will let one socket hold, to receive and to send.
    pub fn granted_buffers(link: &Link) -> io::Result<(usize, usize)> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        sockopt::set_socket_recv_buffer_size(&socket, link.socket_buffer_bytes)?;
        sockopt::set_socket_send_buffer_size(&socket, link.socket_buffer_bytes)?;
        // It reports twice what was granted, and spends the rest on bookkeeping.
        Ok((
            sockopt::socket_recv_buffer_size(&socket)? / 2,
            sockopt::socket_send_buffer_size(&socket)? / 2,
        ))
    }

    /// What Ethernet carries for a datagram beyond its payload: UDP and IP headers, its own header
    /// and checksum, the preamble and the gap.
    pub fn framing_bytes(address: SocketAddr) -> u32 {
        8 + if address.is_ipv4() { 20 } else { 40 } + 38
    }

    /// The size for datagrams of at most `most` bytes: whole cache lines, if that costs under 1%.
    pub fn datagram_bytes(most: u32) -> u32 {
        let over = most % LINE_BYTES as u32;
        if over < most / 100 { most - over } else { most }
    }

    /// What one socket can hold.
    pub fn receive_buffer_bytes(&self) -> usize {
        self.receive_buffer_bytes
    }

    /// What each set of sockets for data can hold.
    pub fn data_buffer_bytes(&self) -> usize {
        self.receive_buffer_bytes * self.for_data()[0].len().max(1)
    }

    pub fn has_offload(&self) -> bool {
        self.segments > 1
    }

    /// How many datagrams of `size` fit in one send.
    pub fn batch_datagrams(&self, size: usize) -> usize {
        self.segments.min(SEND_BYTES / size)
    }

    /// Whether more than `most` bytes of data wait in this machine for the link. It asks the kernel
    /// only once so many may.
    pub fn is_backed_up(&self, most: u64) -> bool {
        self.unsent.load(Relaxed) > most && {
            let unsent = self.sending.iter().map(Socket::unsent_bytes).sum();
            self.unsent.store(unsent, Relaxed);
            unsent > most
        }
    }

    /// What was sent, and what was received.
    pub fn traffic(&self) -> (Traffic, Traffic) {
        let read = |tallies: &Latch<Totals>| tallies.lock().read();
        (read(&self.sent), read(&self.received))
    }

    /// Gives up all ports but the listed one for new ones, unless it has lately. An address translator keeps
    /// sending a port's datagrams to where a peer was, for as long as they come.
    ///
    /// Or the path may drop what asks for ECN marks. So some of the new stripes ask for none, and the
    /// others are then left out for that peer like any dead ones.
    pub fn renew_ports(&self, now: Nanos, hosts: &HostList) -> io::Result<()> {
        if self.messaging.is_empty() || !self.ports.may_renew(now) {
            return Ok(());
        }
        let [plain, marked] = self.classes;
        let messaging = self.messaging.iter().map(|old| (old, plain));
        let class_of = |stripe: usize| {
            if stripe.is_multiple_of(PLAIN_STRIPE_STEP) {
                plain
            } else {
                marked
            }
        };
        let sending = self.sending.iter().zip((0..).map(class_of));
        for (old, class) in messaging.chain(sending) {
            Socket::outward(old.io.local_addr()?, hosts, self.buffer_bytes, class)?.replace(old)?;
        }
        Ok(())
    }

    /// Seals a message, and sends it to its peer or to the relay.
    pub fn send_message(&self, now: Nanos, to: SocketAddr, session: &Session, message: &[u8]) {
        let is_retry = !self.messaging.is_empty() && is_retry(message);
        let (mut way, mut copies) = (session.way.lock(), [None; 2]);
        if is_retry {
            way.retry(now);
            copies = way.copies(now);
        }
        let (mut usual, is_in_vain) = (way.usual(), way.are_copies_in_vain());
        drop(way);
        if is_retry && (is_in_vain || self.ports.spares(now, session.peer)) {
            // It goes alone, and half of the time from the one port that a firewall is sure to pass.
            let mut others = std::mem::take(&mut copies).into_iter().flatten();
            let listed = others.find(|it| it.0 == LISTED_PORT && draw(now, 2) == 0);
            usual = listed.unwrap_or(usual);
        }
        let affords = |_: &_| (self.ports).affords_copy(now, message.len() + ENVELOPE_BYTES);
        // Each copy is sealed by itself, or the peer would take it for a replay.
        for (port, mark) in once(usual).chain(copies.into_iter().flatten().filter(affords)) {
            if let Some(sealed) = session.seal(Kind::Message, mark, message) {
                self.send_from(port, to, &sealed);
            }
        }
    }

    /// The same for several. Those of one length share a system call, with a shorter one after them.
    pub fn send_messages(
        &self,
        now: Nanos,
        to: SocketAddr,
        session: &Session,
        mut all: &[Vec<u8>],
    ) {
        while let Some(first) = all.first() {
            let size = first.len() + ENVELOPE_BYTES;
            let batch = all.split_off(..leading_batch(all, self.batch_datagrams(size)));
            match batch.expect("it is part of them") {
                [only] => self.send_message(now, to, session, only),
                batch => self.send_batch(to, session, batch, size),
            }
        }
    }

    fn send_batch(&self, to: SocketAddr, session: &Session, batch: &[Vec<u8>], size: usize) {
        let (port, mark) = session.way.lock().usual();
        let sealed = batch
            .iter()
            .map_while(|it| session.seal(Kind::Message, mark, it));
        let sealed = Vec::from_iter(sealed).concat();
        if !sealed.is_empty() && self.at_port(port).send(to, &sealed, size).is_ok() {
            let mut counted = Count::default();
            sealed
                .chunks(size)
                .for_each(|one| counted.message(one.len()));
            return self.count_sent(counted);
        }
        // The device may be unable to segment.
        (sealed.chunks(size)).for_each(|one| self.send_from(port, to, one));
    }

    fn at_port(&self, port: u8) -> &Socket {
        let unlisted = port
            .checked_sub(1)
            .and_then(|at| self.messaging.get(usize::from(at)));
        unlisted.unwrap_or(&self.listening[0])
    }

    /// Sends a datagram of a handshake, or one that has waited for it.
    pub fn send_handshake(&self, now: Nanos, to: SocketAddr, datagram: &[u8]) {
        self.send_from(Ports::for_handshake(now), to, datagram);
    }

    /// Sends one datagram without waiting. A failure is a loss, which the protocol repairs.
    fn send_from(&self, port: u8, to: SocketAddr, datagram: &[u8]) {
        match self.at_port(port).send(to, datagram, datagram.len()) {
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
            let Err(error) = socket.send(to, batch, size) else {
                self.unsent.fetch_add(batch.len() as u64, Relaxed);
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
        let ([read_at, emptied_at], now) = (&self.read_at[socket], clock::now());
        read_at.store(now, Relaxed);
        let filled = state.recv(io.into(), buffers, meta).unwrap_or(0);
        if filled < buffers.len() {
            emptied_at.fetch_max(now, Relaxed);
        }
        filled
    }

    /// The sockets for short coflows' data, and those for bulk.
    pub fn for_data(&self) -> [Range<usize>; 2] {
        let count = self.listening.len() / 2;
        [1 + count..1 + 2 * count, 1..1 + count]
    }

    /// Has a bit for each socket in which data waits. The others count as read.
    pub fn survey(&self) -> u64 {
        let (now, for_data) = (clock::now(), self.listening[1..].iter());
        let mut fds = Vec::from_iter(for_data.map(|it| PollFd::new(&it.io, PollFlags::IN)));
        let is_known = rustix::event::poll(&mut fds, Some(&Timespec::default())).is_ok();
        let mut waiting = 0;
        for (socket, fd) in (1..).zip(&fds) {
            if is_known && fd.revents().is_empty() {
                for time in &self.read_at[socket] {
                    time.fetch_max(now, Relaxed);
                }
            } else {
                waiting |= 1 << socket;
            }
        }
        waiting
    }

    pub fn read_at(&self, socket: usize) -> Nanos {
        self.read_at[socket][0].load(Relaxed)
    }

    /// No datagram in this socket is older.
    pub fn emptied_at(&self, socket: usize) -> Nanos {
        self.read_at[socket][1].load(Relaxed)
    }

    /// The sockets for data that nobody has read for `patience`, or emptied for several times that.
    pub fn neglected(&self, now: Nanos, patience: Nanos) -> impl Iterator<Item = usize> {
        (1..self.listening.len()).filter(move |&socket| {
            let [read_at, emptied_at] = &self.read_at[socket];
            read_at.load(Relaxed) + patience < now
                || emptied_at.load(Relaxed) + BACKLOG_SPANS * patience < now
        })
    }

    /// All that arrived before this time has been read.
    pub fn read_up_to(&self) -> Nanos {
        let times = self.read_at.iter().map(|times| times[1].load(Relaxed));
        times.min().unwrap_or(0)
    }

    pub(super) fn count_received(&self, counted: Count) {
        self.received.lock().add(clock::now(), counted);
    }

    pub(super) fn has_only_messages(&self, socket: usize) -> bool {
        socket == 0 && self.listening.len() > 1
    }

    /// Socket 0 gets the messages, and the data too if it is the only one.
    pub fn listening(&self, socket: usize) -> BorrowedFd<'_> {
        self.listening[socket].io.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use nix::sys::socket::{ControlMessageOwned, recvmsg};

    use super::*;
    use crate::config::PrivateKey;

    #[test]
    fn all_that_is_sent_has_the_dscp_and_data_asks_for_marks() {
        let link = Link {
            dscp: 46,
            ..Link::default()
        };
        let hosts = format!("0 127.0.0.1:1 {}", PrivateKey::generate().public());
        let any = "127.0.0.1:0".parse().unwrap();
        let sockets = Sockets::bind(any, &link, 0, &hosts.parse().unwrap()).unwrap();
        let peer = UdpSocket::bind(any).unwrap();
        sockopt::set_ip_recvtos(&peer, true).unwrap();
        let class_from = |socket: &Socket| {
            socket.send(peer.local_addr().unwrap(), &[0; 8], 8).unwrap();
            let (mut datagram, mut control) = ([0; 8], nix::cmsg_space!(libc::c_int));
            let mut buffers = [IoSliceMut::new(&mut datagram)];
            let (fd, flags) = (peer.as_raw_fd(), MsgFlags::empty());
            let got = recvmsg::<()>(fd, &mut buffers, Some(&mut control), flags).unwrap();
            got.cmsgs().unwrap().next()
        };
        for (kind, class) in [
            (&sockets.listening, 184),
            (&sockets.messaging, 184),
            (&sockets.sending, 186),
        ] {
            assert_eq!(
                class_from(&kind[0]),
                Some(ControlMessageOwned::Ipv4Tos(class))
            );
        }
    }

    #[test]
    fn renewed_sockets_send_from_new_ports_and_are_not_renewed_again_at_once() {
        let hosts = format!("0 127.0.0.1:1 {}", PrivateKey::generate().public());
        let (any, hosts) = ("127.0.0.1:0".parse().unwrap(), hosts.parse().unwrap());
        let sockets = Sockets::bind(any, &Link::default(), 0, &hosts).unwrap();
        let peer = UdpSocket::bind(any).unwrap();
        let ports = || {
            Vec::from_iter(
                (sockets.messaging.iter().chain(&sockets.sending)).map(|socket| {
                    socket.send(peer.local_addr().unwrap(), &[0; 8], 8).unwrap();
                    peer.recv_from(&mut [0; 8]).unwrap().1.port()
                }),
            )
        };
        let before = ports();
        let [renewed, later] = [1, 2].map(|now| {
            sockets.renew_ports(now, &hosts).unwrap();
            ports()
        });
        assert!(before.iter().zip(&renewed).all(|(old, new)| old != new));
        assert_eq!(renewed, later);
    }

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

    #[test]
    fn a_batch_of_messages_has_one_length_but_for_a_shorter_last() {
        for (lengths, count) in [
            (&[5][..], 1),
            (&[4, 5], 1),
            (&[5, 5, 3, 3], 3),
            (&[5; 9], 4),
        ] {
            let all = Vec::from_iter(lengths.iter().map(|&length| vec![0xee; length]));
            assert_eq!(leading_batch(&all, 4), count);
        }
    }
}

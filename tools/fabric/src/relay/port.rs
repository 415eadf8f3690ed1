//! A host's socket on the relay, which moves datagrams in batches (GRO and GSO).

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, SystemTime};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::net::sockopt;

/// The most that one send can carry.
const MAX_BATCH_BYTES: usize = 65_000;
const BATCHES_PER_READ: usize = 16;
const READ_BUFFER_BYTES: usize = 1 << 16;

/// The kernel may grant less. With a socket for each host, even its usual 208 KiB is about one
/// standard queue.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

pub(super) struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// Scratch space that a thread's ports share.
pub(super) struct Buffers {
    read: Vec<u8>,
    batch: Vec<u8>,
}

impl Buffers {
    pub fn new() -> Self {
        Self {
            read: vec![0; BATCHES_PER_READ * READ_BUFFER_BYTES],
            batch: Vec::with_capacity(MAX_BATCH_BYTES),
        }
    }
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot bind {address}: {error}"))
        })?;
        sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self { socket, state })
    }

    /// Passes waiting datagrams to `take`, each with the time at which the kernel received it.
    pub fn read(&self, buffers: &mut Buffers, mut take: impl FnMut(Option<SystemTime>, &[u8])) {
        let mut chunks = buffers.read.chunks_mut(READ_BUFFER_BYTES);
        let mut slices: [_; BATCHES_PER_READ] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCHES_PER_READ];
        let socket = (&self.socket).into();
        let count = self.state.recv(socket, &mut slices, &mut metas);
        for (slice, meta) in slices.iter().zip(&metas).take(count.unwrap_or(0)) {
            let stamp = |since: Duration| SystemTime::UNIX_EPOCH + since;
            for datagram in slice[..meta.len].chunks(meta.stride.max(1)) {
                take(meta.timestamp.map(stamp), datagram);
            }
        }
    }

    /// Sends `datagrams` in order, and returns how many the socket refused.
    pub fn send<'a>(
        &self,
        buffers: &mut Buffers,
        destination: SocketAddr,
        datagrams: impl Iterator<Item = &'a [u8]>,
    ) -> u64 {
        let mut datagrams = datagrams.peekable();
        let mut refused = 0;
        while let Some(first) = datagrams.next() {
            let size = first.len();
            let room = (MAX_BATCH_BYTES / size).min(self.state.max_gso_segments());
            let mut count = 1;
            buffers.batch.clear();
            // A batch is datagrams of one size, and then perhaps one shorter.
            while count < room
                && buffers.batch.len().is_multiple_of(size)
                && let Some(next) = datagrams.next_if(|next| next.len() <= size)
            {
                if count == 1 {
                    buffers.batch.extend_from_slice(first);
                }
                buffers.batch.extend_from_slice(next);
                count += 1;
            }
            let transmit = Transmit {
                destination,
                ecn: None,
                contents: if count == 1 { first } else { &buffers.batch },
                segment_size: (count > 1).then_some(size),
                src_ip: None,
            };
            let sent = self.state.try_send((&self.socket).into(), &transmit);
            refused += if sent.is_ok() { 0 } else { count as u64 };
        }
        refused
    }
}

impl AsFd for Port {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

//! Receives and decrypts the datagrams of one socket.

use std::io::IoSliceMut;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use quinn_udp::RecvMeta;

use super::Sockets;
use super::count::Count;
use crate::engine::tuning;
use crate::seal::{Inbound, Unsealer};

/// Room for the datagrams that the kernel joins into one.
const BUFFER_BYTES: usize = 1 << 16;
/// Buffers filled by one system call. They and their plaintext fit in a core's own cache.
const BUFFERS: usize = 4;

pub struct Reader {
    sockets: Arc<Sockets>,
    socket: usize,
    unsealer: Unsealer,
    buffers: Box<[u8]>,
    /// What the last call of `receive` got.
    pub batch: Inbound,
}

impl Reader {
    /// Socket 0 gets the messages, and the data too if it is the only one.
    pub fn new(sockets: &Arc<Sockets>, socket: usize, unsealer: &Unsealer) -> Self {
        Self {
            sockets: sockets.clone(),
            socket,
            unsealer: unsealer.clone(),
            buffers: vec![0; BUFFERS * BUFFER_BYTES].into(),
            batch: Inbound::new(BUFFERS * BUFFER_BYTES),
        }
    }

    /// Opens what has arrived, without waiting. Returns whether more may have.
    pub fn receive(&mut self) -> bool {
        self.batch.clear();
        let mut meta = [RecvMeta::default(); BUFFERS];
        let mut chunks = self.buffers.chunks_mut(BUFFER_BYTES);
        let mut buffers: [_; BUFFERS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let filled = self.sockets.receive(self.socket, &mut buffers, &mut meta);
        if filled == 0 {
            return false;
        }
        let datagrams = buffers.iter().zip(&meta[..filled]);
        let datagrams =
            datagrams.flat_map(|(all, meta)| all[..meta.len].chunks(meta.stride.max(1)));
        let mut counted = Count::default();
        let count = |bytes, flow_bytes| match flow_bytes {
            0 => counted.message(bytes),
            _ => counted.data(1, bytes, flow_bytes),
        };
        self.unsealer.open(datagrams, &mut self.batch, count);
        self.sockets.count_received(counted);
        filled == BUFFERS
    }

    /// Gives up its buffers' memory until more arrives.
    pub fn rest(&mut self) {
        self.batch.clear();
        tuning::release(&mut self.buffers);
        tuning::release(&mut self.batch.plain);
    }
}

impl AsFd for Reader {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sockets.listening(self.socket)
    }
}

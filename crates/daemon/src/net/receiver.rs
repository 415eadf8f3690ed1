//! Receives and decrypts datagrams, on the engine's thread.

use std::io::IoSliceMut;
use std::sync::Arc;

use quinn_udp::RecvMeta;

use super::Sockets;
use super::meter::Tally;
use crate::seal::{Inbound, Unsealer};

/// Room for the datagrams that the kernel joins into one.
const BUFFER_BYTES: usize = 1 << 16;
/// Buffers filled by one system call. They and their plaintext fit in a core's own cache.
const BUFFERS: usize = 4;

pub struct Receiver {
    sockets: Arc<Sockets>,
    buffers: Box<[u8]>,
    /// What the last call of `receive` got.
    pub batch: Inbound,
}

impl Receiver {
    pub fn new(sockets: Arc<Sockets>) -> Self {
        Self {
            sockets,
            buffers: vec![0; BUFFERS * BUFFER_BYTES].into(),
            batch: Inbound::new(BUFFERS * BUFFER_BYTES),
        }
    }

    /// Opens what has arrived, without waiting. Returns whether more may have.
    pub fn receive(&mut self, unsealer: &Unsealer) -> bool {
        let mut meta = [RecvMeta::default(); BUFFERS];
        let mut chunks = self.buffers.chunks_mut(BUFFER_BYTES);
        let mut buffers: [_; BUFFERS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let filled = self.sockets.receive(&mut buffers, &mut meta);
        let mut tally = Tally::default();
        self.batch.clear();
        for (buffer, meta) in buffers.iter().zip(&meta[..filled]) {
            for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
                match unsealer.open(datagram, &mut self.batch) {
                    0 => tally.message(datagram.len()),
                    _ => tally.data(1, datagram.len()),
                }
            }
        }
        if filled > 0 {
            self.sockets.count_received(tally);
        }
        filled == BUFFERS
    }
}

//! Receives and decrypts datagrams. Any number of threads may do so at once.
//!
//! `journal/workers.md` has the measurements behind its numbers.

use std::io::IoSliceMut;
use std::sync::Arc;

use quinn_udp::{EcnCodepoint, RecvMeta};
use tagflow_protocol::Nanos;

use super::Sockets;
use super::count::Count;
use super::socket::LINE_BYTES;
use crate::seal::{Inbound, Keyring};

/// Room for the datagrams that the kernel joins into one.
const BUFFER_BYTES: usize = 1 << 16;
/// Datagrams land so far past the plaintext, so that a jumbo frame can be decrypted straight to its place.
const LEAD_BYTES: usize = 9 << 10;
/// Buffers filled by one system call, if the kernel joins datagrams and if it does not.
const BUFFERS: usize = 4;
const MOST_BUFFERS: usize = quinn_udp::BATCH_SIZE;
/// A batch with this much takes no more, so that it stays in the cache.
const BATCH_BYTES: usize = 7 * BUFFER_BYTES;
/// The most calls on one socket for a batch.
const MOST_CALLS: usize = 8;
/// And on one that has only messages, each of which may concern many flows (`journal/many-flows.md`).
const MOST_MESSAGE_CALLS: usize = 2;

pub struct Reader {
    sockets: Arc<Sockets>,
    keyring: Keyring,
    /// What was received last.
    pub batch: Inbound,
    /// How many buffers make a batch, at the size of the largest in the last call for data. It at
    /// most doubles, so that a flow's short last datagram does not bring a batch too large for the cache.
    data_buffers: usize,
}

impl Reader {
    pub fn new(sockets: &Arc<Sockets>, keyring: &Keyring) -> Self {
        Self {
            sockets: sockets.clone(),
            keyring: keyring.clone(),
            batch: Inbound::default(),
            data_buffers: BUFFERS,
        }
    }

    /// Drains the sockets for data whose own threads are late or behind.
    pub fn drain_neglected(&mut self, now: Nanos, patience: Nanos) -> bool {
        let neglected = Vec::from_iter(self.sockets.neglected(now, patience));
        !neglected.is_empty() && {
            let waiting = self.sockets.survey();
            (neglected.into_iter()).any(|socket| waiting & 1 << socket != 0 && self.drain(socket))
        }
    }

    /// Reads a socket until it is empty or the batch is full. Returns whether more may be there.
    pub fn drain(&mut self, socket: usize) -> bool {
        let calls = match self.sockets.has_only_messages(socket) {
            true => MOST_MESSAGE_CALLS,
            false => MOST_CALLS,
        };
        (0..calls).all(|_| self.is_full() || self.receive(socket))
    }

    pub fn is_full(&self) -> bool {
        self.batch.bytes() >= BATCH_BYTES
    }

    /// Makes one call, and returns whether it filled all of its buffers.
    fn receive(&mut self, socket: usize) -> bool {
        // Socket 0 has the messages, which cost more than their size shows.
        let wanted = if socket == 0 {
            BUFFERS
        } else {
            self.data_buffers
        };
        let used = self.batch.bytes() + LEAD_BYTES;
        let start = used + self.batch.plain[used..].as_ptr().align_offset(LINE_BYTES);
        let wanted = wanted.min((self.batch.plain.len() - start) / BUFFER_BYTES);
        let mut meta = [RecvMeta::default(); MOST_BUFFERS];
        let mut chunks = self.batch.plain[start..].chunks_mut(BUFFER_BYTES);
        let mut buffers: [_; MOST_BUFFERS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let filled = self
            .sockets
            .receive(socket, &mut buffers[..wanted], &mut meta);
        let Some(largest) = meta[..filled].iter().map(|meta| meta.len).max() else {
            return false;
        };
        if socket > 0 {
            self.data_buffers =
                (BATCH_BYTES / largest.max(1)).clamp(BUFFERS, MOST_BUFFERS.min(2 * wanted));
        }
        let arrivals = (start..).step_by(BUFFER_BYTES).zip(&meta[..filled]);
        let marked = (arrivals.clone())
            .filter(|(_, meta)| meta.ecn == Some(EcnCodepoint::Ce))
            .filter_map(|(at, meta)| Some((self.batch.sender_at(at..at + meta.len)?, meta.len)));
        let marked = Vec::from_iter(marked);
        let datagrams = arrivals.flat_map(|(at, meta)| {
            let (stride, end) = (meta.stride.max(1), at + meta.len);
            (at..end)
                .step_by(stride)
                .map(move |at| at..end.min(at + stride))
        });
        let mut counted = Count::default();
        let count = |bytes, flow_bytes| match flow_bytes {
            None => counted.dropped_data(bytes),
            Some(0) => counted.message(bytes),
            Some(flow_bytes) => counted.data(1, bytes, flow_bytes),
        };
        self.keyring.open(datagrams, &mut self.batch, count);
        (marked.into_iter()).for_each(|(from, bytes)| self.batch.mark(from, bytes));
        self.sockets.count_received(counted);
        filled == wanted
    }

    /// Gives up its buffers' memory until more arrives.
    pub fn rest(&mut self) {
        self.batch = Inbound::default();
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::config::{HostList, Link, PrivateKey};
    use crate::seal::{Peers, Settings};

    #[test]
    fn a_socket_that_has_only_messages_is_read_in_short_batches() {
        let (key, any) = (PrivateKey::generate(), "127.0.0.1:0".parse().unwrap());
        let hosts: HostList = format!("0 127.0.0.1:1 {}", key.public()).parse().unwrap();
        let peers = Peers::new(
            Settings::new((0, any), 1_472, 1),
            key.into(),
            hosts.clone(),
            0,
        );
        for (data_sockets, full_batches) in [(0, 1), (1, 4)] {
            let sockets = Sockets::bind(any, &Link::default(), data_sockets, &hosts).unwrap();
            let own = UdpSocket::from(sockets.listening(0).try_clone_to_owned().unwrap());
            for _ in 0..36 {
                own.send_to(&[0; 64], own.local_addr().unwrap()).unwrap();
            }
            let mut reader = Reader::new(&sockets.into(), peers.keyring());
            assert_eq!((0..).take_while(|_| reader.drain(0)).count(), full_batches);
        }
    }
}

//! One pair of keys shared with a peer. Keys live only in memory and come from fresh
//! randomness on both sides, so no restart or restored disk can repeat a nonce.

use std::io::IoSliceMut;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tagflow_protocol::control::membership::Branch;
use tagflow_protocol::transport::DataHeader;
use tagflow_protocol::{HostId, Nanos, SECOND};

use super::Settings;
use super::cipher::Cipher;
use super::envelope::{DATA_OVERHEAD, HEADER_BYTES, Header, Kind, SALT_BYTES, TAG_BYTES};
use super::handshake::Agreed;
use super::replay::ReplayWindow;
use super::salt;
use super::way::Way;
use crate::config::HostEntry;
use crate::latch::Latch;

/// A key is replaced after this long, if its use has not worn it out before.
pub(super) const ROTATE_AGE: Nanos = 3_600 * SECOND;

pub struct Session {
    host: HostId,
    pub peer: HostId,
    pub address: SocketAddr,
    /// The same for all of the peer's sessions, since each end may seal with another.
    pub way: Arc<Latch<Way>>,
    /// The numbers by which this host and the peer know the session.
    pub(super) id: u32,
    peer_id: u32,
    /// The wire version that both hosts speak.
    pub(super) version: u8,
    /// The peer's [run](super::runs).
    pub(super) run: u32,
    /// Where its chain ended at the handshake.
    pub(super) branch: Branch,
    sealing: Cipher,
    opening: Cipher,
    /// Datagrams sealed so far, and the most that the key may seal.
    pub(super) sealed: AtomicU64,
    limit: u64,
    pub(super) begun_at: Nanos,
    /// When it was last taken to seal with, to within a second.
    pub(super) used_at: AtomicU64,
    pub(super) window: Latch<ReplayWindow>,
    /// Whether the peer is known to hold the keys now. A replayed `Hello` never gets that far.
    pub(super) confirmed: AtomicBool,
}

impl Session {
    pub(super) fn new(
        now: Nanos,
        settings: &Settings,
        peer: &HostEntry,
        id: u32,
        agreed: Agreed,
        way: Arc<Latch<Way>>,
    ) -> Self {
        Self {
            host: settings.host,
            peer: peer.host,
            address: agreed.address,
            way,
            id,
            peer_id: agreed.peer_id,
            version: agreed.version,
            run: agreed.run,
            branch: agreed.branch,
            sealing: Cipher::new(&agreed.sealing),
            opening: Cipher::new(&agreed.opening),
            sealed: AtomicU64::new(0),
            // The header has four bytes for a datagram's number.
            limit: (2 * settings.rotate_datagrams).min(1 << 32),
            begun_at: now,
            used_at: AtomicU64::new(now),
            window: Latch::new(ReplayWindow::new(settings.replay_span)),
            confirmed: AtomicBool::new(false),
        }
    }

    pub(super) fn datagrams_sealed(&self) -> u64 {
        self.sealed.load(Relaxed)
    }

    /// Whether it is time for new keys.
    pub fn is_worn(&self, now: Nanos) -> bool {
        self.datagrams_sealed() >= self.limit / 2 || now >= self.begun_at + ROTATE_AGE
    }

    /// Takes `count` unused numbers, unless the key is worn out.
    fn reserve(&self, count: usize) -> Option<u64> {
        let first = self.sealed.fetch_add(count as u64, Relaxed);
        (first + count as u64 <= self.limit).then_some(first)
    }

    fn header(&self, kind: Kind, stripe: u8, counter: u64) -> Header {
        Header {
            from: self.host,
            to: self.peer as u16,
            kind,
            stripe,
            session: self.peer_id,
            counter,
        }
    }

    /// A message has its [`Way`]'s `mark` where data has its stripe.
    pub fn seal(&self, kind: Kind, mark: u8, body: &[u8]) -> Option<Vec<u8>> {
        let header = self.header(kind, mark, self.reserve(1)?);
        let mut datagram = [&header.encode(), body, &[0; TAG_BYTES]].concat();
        self.sealing.seal_message(header.counter, &mut datagram);
        Some(datagram)
    }

    /// Lays datagrams of `size` for `length` flow bytes end to end in `out`, the last perhaps shorter.
    /// `read` puts those bytes straight into them. There are none if the key is worn out.
    pub fn seal_data<'a, E>(
        &self,
        (mut header, kind, stripe): (DataHeader, Kind, u8),
        (length, size): (usize, usize),
        out: &'a mut [u8],
        read: impl FnOnce(&mut [IoSliceMut]) -> Result<(), E>,
    ) -> Result<Option<&'a [u8]>, E> {
        let carried = header.news_bytes() + length;
        let count = carried.div_ceil(size - DATA_OVERHEAD);
        let out = &mut out[..carried + count * DATA_OVERHEAD];
        let mut bodies = Vec::from_iter(out.chunks_mut(size).map(|datagram| {
            let (trailer, end) = (header.encode(), datagram.len() - SALT_BYTES - TAG_BYTES);
            let text = &mut datagram[HEADER_BYTES..end];
            let (body, tail) = text.split_at_mut(text.len() - trailer.len());
            tail.copy_from_slice(&trailer);
            header = header.after(body.len());
            IoSliceMut::new(body)
        }));
        read(&mut bodies)?;
        Ok(self.reserve(count).map(|first| {
            for (counter, datagram) in (first..).zip(out.chunks_mut(size)) {
                let header = self.header(kind, stripe, counter);
                datagram[..HEADER_BYTES].copy_from_slice(&header.encode());
            }
            let salt = salt::draw().unwrap_or_else(|| self.sealing.salt_of(first, size, out));
            for (counter, datagram) in (first..).zip(out.chunks_mut(size)) {
                self.sealing.seal_data(counter, salt, datagram);
            }
            &*out
        }))
    }

    /// Decrypts the datagram in `bytes[from..]` to the start of `bytes`. Returns the plaintext's
    /// length, if it is authentic. It may still be a replay.
    pub(super) fn open(&self, header: Header, bytes: &mut [u8], from: usize) -> Option<usize> {
        match header.kind.is_data() {
            true => self.opening.open_data(header.counter, bytes, from),
            false => self.opening.open_message(header.counter, bytes, from),
        }
    }
}

//! One pair of AES-GCM keys shared with a peer. Keys live only in memory and come from fresh
//! randomness on both sides, so no restart or restored disk can repeat a nonce.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tagflow_protocol::io::ENVELOPE_BYTES;
use tagflow_protocol::transport::DataHeader;
use tagflow_protocol::{HostId, Nanos, SECOND};

use super::Settings;
use super::cipher::Cipher;
use super::envelope::{DATA_OVERHEAD, HEADER_BYTES, Header, Kind};
use super::handshake::Agreed;
use super::replay::ReplayWindow;
use crate::config::HostEntry;
use crate::latch::Latch;

/// A key is replaced after this long, if its use has not worn it out before.
const ROTATE_AGE: Nanos = 3_600 * SECOND;

pub struct Session {
    host: HostId,
    pub peer: HostId,
    pub address: SocketAddr,
    /// The numbers by which this host and the peer know the session.
    pub(super) id: u32,
    peer_id: u32,
    /// The wire version that both hosts speak.
    pub(super) version: u8,
    sealing: Cipher,
    opening: Cipher,
    /// Datagrams sealed so far, and the most that the key may seal.
    sealed: AtomicU64,
    limit: u64,
    begun_at: Nanos,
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
    ) -> Self {
        let key = |bytes: [u8; 32]| Cipher::new(bytes.first_chunk().expect("it is longer"));
        Self {
            host: settings.host,
            peer: peer.host,
            address: peer.address,
            id,
            peer_id: agreed.peer_id,
            version: agreed.version,
            sealing: key(agreed.sealing),
            opening: key(agreed.opening),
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

    /// Takes `count` unused nonces, unless the key is worn out.
    fn reserve(&self, count: usize) -> Option<u64> {
        let first = self.sealed.fetch_add(count as u64, Relaxed);
        (first + count as u64 <= self.limit).then_some(first)
    }

    fn header(&self, kind: Kind, stripe: u8, counter: u64) -> Header {
        Header {
            from: self.host,
            to: self.peer,
            kind,
            stripe,
            session: self.peer_id,
            counter,
        }
    }

    fn seal_into(&self, header: Header, body: &[u8], trailer: &[u8], out: &mut [u8]) {
        let (head, rest) = out.split_at_mut(HEADER_BYTES);
        head.copy_from_slice(&header.encode());
        self.sealing.seal(header.counter, head, body, trailer, rest);
    }

    pub fn seal(&self, kind: Kind, body: &[u8]) -> Option<Vec<u8>> {
        let mut datagram = vec![0; body.len() + ENVELOPE_BYTES];
        self.seal_into(
            self.header(kind, 0, self.reserve(1)?),
            body,
            &[],
            &mut datagram,
        );
        Some(datagram)
    }

    /// Cuts flow bytes into datagrams of `size`, the last perhaps shorter, and lays as many as fit
    /// end to end in `out`. Returns those, and how many flow bytes they hold.
    pub fn seal_data<'a>(
        &self,
        mut header: DataHeader,
        stripe: u8,
        bytes: &[u8],
        size: usize,
        out: &'a mut [u8],
    ) -> Option<(&'a [u8], usize)> {
        let news = header.news_bytes();
        let count = (news + bytes.len()).div_ceil(size - DATA_OVERHEAD);
        let count = count.min(out.len() / size);
        let (mut rest, mut filled) = (bytes, 0);
        for counter in (self.reserve(count)?..).take(count) {
            let trailer = header.encode();
            let body;
            (body, rest) = rest.split_at(rest.len().min(size - ENVELOPE_BYTES - trailer.len()));
            let datagram = &mut out[filled..][..ENVELOPE_BYTES + body.len() + trailer.len()];
            self.seal_into(
                self.header(Kind::Data, stripe, counter),
                body,
                &trailer,
                datagram,
            );
            filled += datagram.len();
            header = header.after(body.len());
        }
        Some((&out[..filled], bytes.len() - rest.len()))
    }

    /// Decrypts the datagram in `bytes[from..]` to the start of `bytes`. Returns whether it is
    /// authentic. It may still be a replay.
    pub(super) fn open(&self, counter: u64, bytes: &mut [u8], from: usize) -> bool {
        let head: [u8; HEADER_BYTES] = *bytes[from..].first_chunk().expect("it has a header");
        self.opening
            .open(counter, &head, bytes, from + HEADER_BYTES)
    }
}

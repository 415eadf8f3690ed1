//! One pair of AES-GCM keys shared with a peer. Keys live only in memory and come from fresh
//! randomness on both sides, so no restart or restored disk can repeat a nonce.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use tagflow_protocol::HostId;
use tagflow_protocol::io::ENVELOPE_BYTES;
use tagflow_protocol::transport::DataHeader;

use super::Settings;
use super::envelope::{DATA_OVERHEAD, HEADER_BYTES, Header, Kind, TAG_BYTES};
use super::handshake::Agreed;
use super::replay::ReplayWindow;

pub struct Session {
    host: HostId,
    pub peer: HostId,
    /// The numbers by which this host and the peer know the session.
    pub(super) id: u32,
    pub peer_id: u32,
    sealing: LessSafeKey,
    opening: LessSafeKey,
    /// What the keys of streams are derived from: for sealing, and for opening.
    secrets: [[u8; 32]; 2],
    /// Datagrams sealed so far, and the most that the key may seal.
    sealed: AtomicU64,
    limit: u64,
    window: Mutex<ReplayWindow>,
    /// Whether the peer is known to hold the keys now. A replayed `Hello` never gets that far.
    pub(super) confirmed: AtomicBool,
    pub(super) largest_received: AtomicUsize,
    /// The largest datagram that the path is thought to carry.
    pub(super) datagram_bytes: AtomicUsize,
}

pub(super) enum Refusal {
    Forged,
    Replayed,
}

impl Session {
    pub(super) fn new(settings: &Settings, peer: HostId, id: u32, agreed: Agreed) -> Self {
        let key = |bytes: [u8; 32]| {
            let key = UnboundKey::new(&AES_128_GCM, &bytes[..AES_128_GCM.key_len()]);
            LessSafeKey::new(key.expect("the key has the algorithm's length"))
        };
        Self {
            host: settings.host,
            peer,
            id,
            peer_id: agreed.peer_id,
            sealing: key(agreed.sealing),
            opening: key(agreed.opening),
            secrets: [agreed.sealing, agreed.opening],
            sealed: AtomicU64::new(0),
            limit: 2 * settings.rotate_datagrams,
            window: Mutex::new(ReplayWindow::new(settings.replay_span)),
            confirmed: AtomicBool::new(false),
            largest_received: AtomicUsize::new(0),
            datagram_bytes: AtomicUsize::new(settings.datagram_bytes),
        }
    }

    /// The key of one connection, whose opener chose `salt` at random.
    pub fn stream_key(&self, sealing: bool, salt: &[u8]) -> LessSafeKey {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, &self.secrets[usize::from(!sealing)]);
        let bytes = hmac::sign(&secret, salt);
        let key = UnboundKey::new(&AES_128_GCM, &bytes.as_ref()[..AES_128_GCM.key_len()]);
        LessSafeKey::new(key.expect("the key has the algorithm's length"))
    }

    pub(super) fn datagrams_sealed(&self) -> u64 {
        self.sealed.load(Relaxed)
    }

    pub fn datagram_bytes(&self) -> usize {
        self.datagram_bytes.load(Relaxed)
    }

    /// Takes `count` unused nonces, unless the key is worn out.
    fn reserve(&self, count: usize) -> Option<u64> {
        let first = self.sealed.fetch_add(count as u64, Relaxed);
        (first + count as u64 <= self.limit).then_some(first)
    }

    fn seal_into(&self, kind: Kind, counter: u64, body: &[u8], trailer: &[u8], out: &mut [u8]) {
        let header = Header {
            from: self.host,
            to: self.peer,
            kind,
            session: self.peer_id,
            counter,
        };
        let (head, rest) = out.split_at_mut(HEADER_BYTES);
        let (text, tail) = rest.split_at_mut(body.len());
        head.copy_from_slice(&header.encode());
        self.sealing
            .seal_out_of_place_scatter(nonce(counter), Aad::from(head), body, text, trailer, tail)
            .expect("the buffers have matching lengths");
    }

    pub(super) fn seal(&self, kind: Kind, body: &[u8]) -> Option<Vec<u8>> {
        let mut datagram = vec![0; body.len() + ENVELOPE_BYTES];
        self.seal_into(kind, self.reserve(1)?, body, &[], &mut datagram);
        Some(datagram)
    }

    /// Cuts flow bytes into datagrams of `datagram_bytes`, the last perhaps shorter, and lays them
    /// end to end in `out`.
    pub fn seal_data<'a>(
        &self,
        mut header: DataHeader,
        bytes: &[u8],
        datagram_bytes: usize,
        out: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let bodies = bytes.chunks(datagram_bytes - DATA_OVERHEAD);
        let out = &mut out[..bytes.len() + bodies.len() * DATA_OVERHEAD];
        let counters = self.reserve(bodies.len())?..;
        for ((body, datagram), counter) in bodies.zip(out.chunks_mut(datagram_bytes)).zip(counters)
        {
            self.seal_into(Kind::Data, counter, body, &header.encode(), datagram);
            header.offset += body.len() as u64;
        }
        Some(out)
    }

    /// Decrypts a datagram into `plain`, which is shorter than it by the envelope.
    pub(super) fn open(
        &self,
        counter: u64,
        datagram: &[u8],
        plain: &mut [u8],
    ) -> Result<(), Refusal> {
        let (head, rest) = datagram.split_at(HEADER_BYTES);
        let (text, tag) = rest.split_at(rest.len() - TAG_BYTES);
        self.opening
            .open_separate_gather(nonce(counter), Aad::from(head), text, tag, plain)
            .map_err(|_| Refusal::Forged)?;
        if !self.window.lock().unwrap().accept(counter) {
            return Err(Refusal::Replayed);
        }
        if datagram.len() > self.largest_received.load(Relaxed) {
            self.largest_received.store(datagram.len(), Relaxed);
        }
        Ok(())
    }
}

pub fn nonce(counter: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

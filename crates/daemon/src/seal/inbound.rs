//! Turns received datagrams into authenticated plaintext.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock};

use rustc_hash::FxHashMap;
use tagflow_protocol::HostId;
use tagflow_protocol::io::ENVELOPE_BYTES;
use tagflow_protocol::transport::DataHeader;

use super::envelope::{Header, Kind, Unreadable};
use super::handshake;
use super::session::{Refusal, Session};

/// A batch of opened datagrams, in the order of arrival.
pub struct Inbound {
    pub items: Vec<Item>,
    pub plain: Box<[u8]>,
    used: usize,
}

pub enum Item {
    /// Flow bytes of one datagram, or of several adjacent ones.
    Data {
        from: HostId,
        header: DataHeader,
        bytes: Range<usize>,
    },
    Message {
        from: HostId,
        bytes: Range<usize>,
    },
    /// For [`Peers::handle`](super::Peers::handle).
    Signal(Signal),
    /// A datagram of another wire version. Nothing in it is authenticated.
    WrongVersion {
        from: HostId,
        version: u8,
    },
}

pub enum Signal {
    Handshake(Header, handshake::Message),
    /// The first authentic datagram of a session.
    Confirmed(Arc<Session>),
    /// The peer seems to use keys that this host has forgotten.
    UnknownSession(HostId),
    Refused {
        replayed: bool,
    },
}

impl Inbound {
    /// Room for datagrams of `capacity` bytes in all.
    pub fn new(capacity: usize) -> Self {
        Self {
            items: Vec::new(),
            plain: vec![0; capacity].into(),
            used: 0,
        }
    }

    pub fn clear(&mut self) {
        self.items.clear();
        self.used = 0;
    }

    /// Keeps `length` flow bytes that were just decrypted.
    fn keep_data(&mut self, from: HostId, header: DataHeader, length: usize) {
        let start = self.used;
        self.used += length;
        if let Some(Item::Data {
            from: last_from,
            header: last,
            bytes,
        }) = self.items.last_mut()
            && *last_from == from
            && last.after(bytes.len()) == header
        {
            bytes.end = self.used;
            return;
        }
        let bytes = start..self.used;
        self.items.push(Item::Data {
            from,
            header,
            bytes,
        });
    }
}

/// Every session that may receive, by this host's number for it.
type Sessions = FxHashMap<u32, Arc<Session>>;

#[derive(Clone)]
pub struct Unsealer {
    pub(super) host: HostId,
    pub(super) sessions: Arc<RwLock<Sessions>>,
}

impl Unsealer {
    /// Adds datagrams to `batch`, and tells `count` each one's size and its flow bytes.
    pub fn open<'a>(
        &self,
        datagrams: impl Iterator<Item = &'a [u8]>,
        batch: &mut Inbound,
        mut count: impl FnMut(usize, usize),
    ) {
        let sessions = self.sessions.read().unwrap();
        for datagram in datagrams {
            let opened = self.try_open(&sessions, datagram, batch);
            count(datagram.len(), *opened.as_ref().unwrap_or(&0));
            batch.items.extend(opened.err());
        }
    }

    /// Returns how many flow bytes the datagram had.
    /// The error is the item to report for a datagram that is not sealed under a known key.
    fn try_open(
        &self,
        sessions: &Sessions,
        datagram: &[u8],
        batch: &mut Inbound,
    ) -> Result<usize, Item> {
        let refused = |replayed| Item::Signal(Signal::Refused { replayed });
        let header = match Header::decode(datagram) {
            Ok(header) if header.to == self.host => header,
            Err(Unreadable::Version { from, version }) => {
                return Err(Item::WrongVersion { from, version });
            }
            _ => return Err(refused(false)),
        };
        if let Kind::Hello | Kind::Welcome = header.kind {
            let message = datagram.try_into().ok().filter(|_| header.counter == 0);
            let message = message.ok_or(refused(false))?;
            return Err(Item::Signal(Signal::Handshake(header, message)));
        }
        let from = header.from;
        let session = sessions.get(&header.session).filter(|s| s.peer == from);
        let session = session.ok_or(Item::Signal(Signal::UnknownSession(from)))?;

        let bytes = batch.used..batch.used + datagram.len() - ENVELOPE_BYTES;
        let plain = &mut batch.plain[bytes.clone()];
        let opened = session.open(header.counter, datagram, plain);
        opened.map_err(|refusal| refused(matches!(refusal, Refusal::Replayed)))?;
        let mut signal = |signal| batch.items.push(Item::Signal(signal));
        if !session.confirmed.load(Relaxed) {
            session.confirmed.store(true, Relaxed);
            signal(Signal::Confirmed(session.clone()));
        }
        match header.kind {
            Kind::Data => {
                let (header, body) = DataHeader::decode(plain).ok_or(refused(false))?;
                let length = body.len();
                batch.keep_data(from, header, length);
                return Ok(length);
            }
            Kind::Message => {
                batch.used = bytes.end;
                batch.items.push(Item::Message { from, bytes });
            }
            Kind::Padding | Kind::Hello | Kind::Welcome => {}
        }
        Ok(0)
    }
}

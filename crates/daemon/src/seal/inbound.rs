//! Turns received datagrams into authenticated plaintext.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tagflow_protocol::HostId;
use tagflow_protocol::transport::DataHeader;
use tagflow_store::Sheet;

use super::envelope::{Header, Kind, Unreadable};
use super::handshake;
use super::keyring::Keyring;
use super::session::Session;

/// A batch of opened datagrams, in the order of arrival.
#[derive(Default)]
pub struct Inbound {
    pub items: Vec<Item>,
    /// The senders and sizes of data that a switch has marked.
    pub marked: Vec<(HostId, u32)>,
    /// Datagrams are put after the plaintext so far, and move down to it as they are decrypted. One
    /// buffer stays in a core's cache where two would not.
    pub plain: Sheet,
    used: usize,
    /// Decrypted datagrams of one session, not yet checked against replays. One hold of its window
    /// then serves them all.
    run: Vec<Authentic>,
}

struct Authentic {
    number: u32,
    /// Of a message.
    mark: u8,
    datagram_bytes: usize,
    body: Body,
}

enum Body {
    Data(DataHeader, Range<usize>),
    Message(Range<usize>),
    Padding,
    Malformed,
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
    UnknownSession(u16),
    /// The keys for this peer are missing or worn.
    Wanted(HostId),
    /// A message that found none.
    Unsent(HostId, Vec<u8>),
    Refused {
        replayed: bool,
    },
}

impl Inbound {
    /// Notes that datagrams which have been opened came with an ECN mark. Nothing seals the mark, so
    /// it counts only beside authentic data of the same host.
    pub fn mark(&mut self, low_half: u16, bytes: usize) {
        let sender = |item: &Item| match *item {
            Item::Data { from, .. } if from as u16 == low_half => Some(from),
            _ => None,
        };
        if let Some(from) = self.items.iter().rev().find_map(sender) {
            self.marked.push((from, bytes as u32));
        }
    }

    /// The low half of the number that the datagram at this place gives its sender, before it is opened.
    pub fn sender_at(&self, datagram: Range<usize>) -> Option<u16> {
        Some(Header::decode(&self.plain[datagram]).ok()?.from as u16)
    }

    pub fn clear(&mut self) {
        self.items.clear();
        self.marked.clear();
        self.used = 0;
    }

    /// How much plaintext it has.
    pub fn bytes(&self) -> usize {
        self.used
    }

    /// Decrypts a datagram of `session`. Returns whether it is authentic.
    fn decrypt(&mut self, session: &Session, header: Header, datagram: Range<usize>) -> bool {
        let start = self.used;
        let bytes = &mut self.plain[start..datagram.end];
        let Some(length) = session.open(header, bytes, datagram.start - start) else {
            return false;
        };
        let plain = &bytes[..length];
        let body = match header.kind {
            Kind::Data | Kind::ShortData => DataHeader::decode(plain)
                .map_or(Body::Malformed, |(header, body)| {
                    Body::Data(header, start..start + body.len())
                }),
            Kind::Message => Body::Message(start..start + plain.len()),
            _ => Body::Padding,
        };
        if let Body::Data(_, bytes) | Body::Message(bytes) = &body {
            self.used = bytes.end;
        }
        self.run.push(Authentic {
            number: header.counter as u32,
            mark: header.stripe,
            datagram_bytes: datagram.len(),
            body,
        });
        true
    }

    /// Turns the datagrams of the run that are no replays into items.
    fn end_run(
        &mut self,
        session: Option<Arc<Session>>,
        count: &mut impl FnMut(usize, Option<usize>),
    ) {
        let Some(session) = session.filter(|_| !self.run.is_empty()) else {
            return;
        };
        if !session.confirmed.load(Relaxed) {
            session.confirmed.store(true, Relaxed);
            (self.items).push(Item::Signal(Signal::Confirmed(session.clone())));
        }
        let (from, mut window) = (session.peer, session.window.lock());
        for datagram in self.run.drain(..) {
            let is_new = window.accept(datagram.number);
            let mut flow_bytes = (!matches!(datagram.body, Body::Data(..))).then_some(0);
            match datagram.body {
                _ if !is_new => self.items.push(refused(true)),
                Body::Data(header, bytes) => {
                    flow_bytes = Some(bytes.len());
                    add_data(&mut self.items, from, header, bytes);
                }
                Body::Message(bytes) => {
                    session.way.lock().hear(datagram.mark);
                    self.items.push(Item::Message { from, bytes });
                }
                Body::Padding => {}
                Body::Malformed => self.items.push(refused(false)),
            }
            count(datagram.datagram_bytes, flow_bytes);
        }
    }
}

fn refused(replayed: bool) -> Item {
    Item::Signal(Signal::Refused { replayed })
}

fn add_data(items: &mut Vec<Item>, from: HostId, header: DataHeader, bytes: Range<usize>) {
    if let Some(Item::Data {
        from: last_from,
        header: last,
        bytes: before,
    }) = items.last_mut()
        && (*last_from, before.end) == (from, bytes.start)
        && last.after(before.len()) == header
    {
        before.end = bytes.end;
    } else {
        items.push(Item::Data {
            from,
            header,
            bytes,
        });
    }
}

impl Keyring {
    /// Opens the datagrams at these rising places of `batch`, and tells `count` each one's size and
    /// its flow bytes, or `None` for data that is dropped.
    pub fn open(
        &self,
        datagrams: impl Iterator<Item = Range<usize>>,
        batch: &mut Inbound,
        mut count: impl FnMut(usize, Option<usize>),
    ) {
        let mut current: Option<Arc<Session>> = None;
        for datagram in datagrams {
            let header = self.sealed_header(&batch.plain[datagram.clone()]);
            let is_data = header.as_ref().is_ok_and(|it| it.kind.is_data());
            let item = match header {
                Ok(header) => {
                    if (current.as_ref()).is_none_or(|session| session.id != header.session) {
                        batch.end_run(current, &mut count);
                        current = self.opening(header.session);
                    }
                    match current
                        .as_ref()
                        .filter(|session| session.peer & 0xffff == header.from)
                    {
                        Some(session) if batch.decrypt(session, header, datagram.clone()) => {
                            continue;
                        }
                        Some(_) => refused(false),
                        None => Item::Signal(Signal::UnknownSession(header.from as u16)),
                    }
                }
                Err(item) => item,
            };
            batch.end_run(current.take(), &mut count);
            count(datagram.len(), (!is_data).then_some(0));
            batch.items.push(item);
        }
        batch.end_run(current, &mut count);
    }

    /// The error is the item to report for a datagram that is not sealed for this host.
    fn sealed_header(&self, datagram: &[u8]) -> Result<Header, Item> {
        let header = match Header::decode(datagram) {
            Ok(header) if header.to == self.host as u16 || header.kind.is_of_gate() => header,
            Err(Unreadable::Version { from, version }) => {
                return Err(Item::WrongVersion { from, version });
            }
            _ => return Err(refused(false)),
        };
        if !header.kind.is_sealed() {
            if datagram.len() > handshake::MAX_MESSAGE_BYTES {
                return Err(refused(false));
            }
            return Err(Item::Signal(Signal::Handshake(header, datagram.into())));
        }
        Ok(header)
    }
}

//! Turns what clients and disks did into a [`History`].
//!
//! Disks know a coflow only by its ticket, and an admission that lost a race has stored bytes that
//! count for nothing. So disk events are kept by ticket, and named once the winners are known.

use std::collections::{BTreeMap, BTreeSet};

use tagflow_measure::history::{Coflow, Content, Event, Flow, History, Outages};
use tagflow_protocol::io::StoredFlow;
use tagflow_protocol::{FlowId, FlowKey, HostId, Nanos, Ticket};

use crate::world::{Origin, Written, millis};

enum Note {
    Client(Event),
    Stored {
        host: HostId,
        key: FlowKey,
        offset: u64,
        length: u64,
        origin: Option<Origin>,
        acknowledged: bool,
    },
    Synced(HostId, FlowKey),
    Discarded(HostId, FlowKey),
    Booted(HostId, Vec<StoredFlow>),
}

/// A copy's number, and the note that a next piece in order may extend.
type Latest = (u8, Option<usize>);

#[derive(Default)]
pub struct Recorder {
    pub outages: Outages,
    notes: Vec<(Nanos, Note)>,
    winners: BTreeMap<Ticket, Coflow>,
    /// The flows on each disk, with their latest copies.
    stored: BTreeMap<(HostId, Ticket), BTreeMap<FlowId, Latest>>,
    admitted: BTreeSet<(Coflow, Ticket)>,
    /// The last receivers of rerouted coflows' flows, where that is certain. Only their disks count.
    pub receivers: BTreeMap<Flow, Option<HostId>>,
}

pub fn flow(coflow: usize, FlowId { batch, index }: FlowId) -> Flow {
    Flow {
        coflow: coflow as Coflow,
        batch,
        index,
    }
}

/// Stands for a flow's bytes, which are those of one version of its source or else garbage.
pub fn content(length: u64, version: Option<u32>) -> Content {
    let digest = |version| if length == 0 { 0 } else { u64::from(version) };
    Content {
        length,
        digest: version.map_or(u64::MAX, digest),
    }
}

impl Recorder {
    pub fn record(&mut self, now: Nanos, event: Event) {
        self.outages.note(millis(now), &event);
        self.notes.push((now, Note::Client(event)));
    }

    pub fn admitted(&mut self, now: Nanos, coflow: Coflow, host: HostId, ticket: Ticket) {
        if self.admitted.insert((coflow, ticket)) {
            self.winners.entry(ticket).or_insert(coflow);
            let ticket = format!("{ticket:?}");
            self.record(
                now,
                Event::Admitted {
                    coflow,
                    host,
                    ticket,
                },
            );
        }
    }

    pub fn written(&mut self, now: Nanos, host: HostId, written: Written) {
        let (piece, origin) = (written.append.piece, written.append.origin);
        let (key, copy) = (piece.key.with_copy(0), piece.key.copy());
        let flows = self.stored.entry((host, key.ticket)).or_default();
        let (current, latest) = flows.entry(key.flow).or_insert((copy, None));
        if std::mem::replace(current, copy) != copy {
            // A replacement starts afresh.
            *latest = None;
            self.notes.push((now, Note::Discarded(host, key)));
        }
        let source = |origin: Option<Origin>| origin.map(|o| (o.coflow, o.salt, o.flow));
        match latest.map(|note| &mut self.notes[note].1) {
            Some(Note::Stored {
                offset,
                length,
                origin: earlier,
                ..
            }) if written.fresh
                && *offset + *length == piece.offset
                && source(*earlier) == source(origin)
                && origin.is_some_and(|origin| origin.offset == piece.offset) =>
            {
                *length += u64::from(piece.length);
            }
            _ => {
                *latest = Some(self.notes.len());
                let (offset, length) = (piece.offset, piece.length.into());
                let acknowledged = written.acknowledged;
                self.notes.push((
                    now,
                    Note::Stored {
                        host,
                        key,
                        offset,
                        length,
                        origin,
                        acknowledged,
                    },
                ));
            }
        }
        if written.whole {
            self.notes.push((now, Note::Synced(host, key)));
        }
    }

    pub fn discarded(&mut self, now: Nanos, host: HostId, ticket: Ticket, only: Option<FlowId>) {
        let flows = self.stored.entry((host, ticket)).or_default();
        let is_gone = |&flow: &FlowId, &mut (copy, _): &mut Latest| {
            only.is_none_or(|only| only == FlowKey { ticket, flow }.with_copy(copy).flow)
        };
        for (flow, _) in flows.extract_if(.., is_gone) {
            self.notes
                .push((now, Note::Discarded(host, FlowKey { ticket, flow })));
        }
    }

    pub fn booted(&mut self, now: Nanos, host: HostId, mut found: Vec<StoredFlow>) {
        self.stored.retain(|place, _| place.0 != host);
        // Of two copies the last counts, and a whole one before any other.
        found.sort_by_key(|stored| (stored.whole().is_some(), stored.key));
        for stored in &mut found {
            let copy = stored.key.copy();
            stored.key = stored.key.with_copy(0);
            let flows = self.stored.entry((host, stored.key.ticket)).or_default();
            flows.insert(stored.key.flow, (copy, None));
        }
        self.notes.push((now, Note::Booted(host, found)));
    }

    pub fn finish(self, patience: Nanos) -> History {
        let name = |key: FlowKey| Some(flow(*self.winners.get(&key.ticket)? as usize, key.flow));
        let last = |flow: &Flow| self.receivers.get(flow).copied();
        let counted =
            |host, key| name(key).filter(|flow| last(flow).is_none_or(|it| it == Some(host)));
        let event = |note| match note {
            Note::Client(event) => Some(event),
            Note::Stored {
                host,
                key,
                offset,
                length,
                origin,
                acknowledged,
            } => {
                let stored = counted(host, key)?;
                let source = origin.map_or(stored, |origin| {
                    let same_ticket = origin.salt == key.ticket.salt;
                    flow(
                        if same_ticket {
                            origin.coflow as usize
                        } else {
                            usize::MAX
                        },
                        origin.flow,
                    )
                });
                let source_offset = origin.map_or(0, |origin| origin.offset);
                Some(Event::Stored {
                    flow: stored,
                    offset,
                    length,
                    source,
                    source_offset,
                    acknowledged,
                })
            }
            Note::Synced(host, key) => {
                let unsure = name(key).filter(|flow| last(flow) == Some(None));
                Some(Event::Synced {
                    flow: counted(host, key).or(unsure)?,
                })
            }
            Note::Discarded(host, key) => Some(Event::Discarded {
                flow: counted(host, key)?,
            }),
            Note::Booted(host, found) => {
                let held = found
                    .iter()
                    .filter_map(|stored| Some((counted(host, stored.key)?, stored.durable)));
                Some(Event::Booted {
                    host,
                    held: held.collect(),
                })
            }
        };
        let mut history = History {
            inside: true,
            patience_ms: millis(patience),
            entries: Vec::new(),
        };
        for (at, note) in self.notes {
            let Some(mut event) = event(note) else {
                continue;
            };
            // The checkers follow a flow to the receiver that was named last.
            if let Event::Written { flow, to, .. } = event
                && let Some(receiver) = last(&flow).flatten().filter(|&host| host != to)
            {
                history.record(millis(at), event.clone());
                if let Event::Written { to, .. } = &mut event {
                    *to = receiver;
                }
            }
            history.record(millis(at), event);
        }
        history
    }
}

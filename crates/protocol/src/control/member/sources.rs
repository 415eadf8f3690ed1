//! A member's sending side: opens its sources, and offers their flows until they are delivered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::control::context::Context;
use crate::control::disk::{self, Key};
use crate::control::message::ToMember;
use crate::control::shares::{Feed, Part, Targets};
use crate::io::{Output, SourceInfo, SourceRef};
use crate::request::{Code, Error};
use crate::transport::{Outgoing, Transport};
use crate::{FlowId, FlowKey, FlowMeta, HostId, Ticket};

/// The driver's names for the sources that are open on this host.
#[derive(Default)]
pub struct Tokens {
    last: u64,
    open: BTreeMap<u64, FlowKey>,
}

impl Tokens {
    /// The first flow of the source that has this token.
    pub fn get(&self, token: u64) -> Option<FlowKey> {
        self.open.get(&token).copied()
    }
}

struct Source {
    feed: Feed,
    targets: Arc<Targets>,
    /// The length of the log that came before it.
    before: u32,
    /// Which targets still need their flows, and how many do.
    wanted: Vec<bool>,
    left: usize,
    /// Set while the driver has the source, or is looking for it.
    token: Option<u64>,
    info: Option<SourceInfo>,
    /// What the source was when it was first opened. Nothing else may be sent in its name.
    fingerprint: Option<u64>,
    /// A receiver asked for it again, and must hear if it cannot have it.
    asked: bool,
}

pub struct Sources {
    ticket: Ticket,
    /// By first flow.
    sources: BTreeMap<FlowId, Box<Source>>,
    /// Fingerprints found on disk, of sources that the steward has yet to name.
    stored: BTreeMap<FlowId, u64>,
    /// Sources being checked, each after the length of log that came before it.
    checking: BTreeSet<(u32, FlowId)>,
    busy: usize,
    /// No source can still be late: the coflow is complete.
    pub all_exist: bool,
}

impl Sources {
    pub fn new(ticket: Ticket) -> Self {
        Self {
            ticket,
            sources: BTreeMap::new(),
            stored: BTreeMap::new(),
            checking: BTreeSet::new(),
            busy: 0,
            all_exist: false,
        }
    }

    pub fn restore(&mut self, first: FlowId, fingerprint: u64) {
        self.stored.insert(first, fingerprint);
    }

    pub fn has(&self, part: &Part) -> bool {
        let feed = part.sends.first().and_then(|sends| sends.feeds.first());
        let batch = part.batch;
        feed.is_some_and(|feed| {
            self.sources.contains_key(&FlowId {
                batch,
                index: feed.first,
            })
        })
    }

    pub fn is_busy(&self) -> bool {
        self.busy > 0
    }

    pub fn awaits_late(&self) -> bool {
        self.is_busy()
            && self
                .sources
                .values()
                .any(|s| s.feed.late && s.left > 0 && s.info.is_none())
    }

    /// How much of a log of length `upto` has had its sources checked.
    pub fn checked(&self, upto: u32) -> u32 {
        self.checking.first().map_or(upto, |first| first.0)
    }

    /// Receivers that have yet to acknowledge a flow on offer.
    pub fn awaited(&self) -> BTreeSet<HostId> {
        let open = self.sources.values().filter(|source| source.info.is_some());
        let pairs = open.flat_map(|source| source.targets.hosts.iter().zip(&source.wanted));
        pairs.filter(|pair| *pair.1).map(|pair| *pair.0).collect()
    }

    /// Takes on a part's sources. With `start`, the log's length before them, it sends them all.
    pub fn add(&mut self, cx: &mut Context, tokens: &mut Tokens, part: Part, start: Option<u32>) {
        for sends in part.sends {
            for feed in sends.feeds {
                let (batch, index, count) = (part.batch, feed.first, sends.targets.hosts.len());
                let first = FlowId { batch, index };
                let mut source = Box::new(Source {
                    feed,
                    targets: sends.targets.clone(),
                    before: start.unwrap_or(0),
                    wanted: vec![start.is_some(); count],
                    left: start.map_or(0, |_| count),
                    token: None,
                    info: None,
                    fingerprint: self.stored.remove(&first),
                    asked: false,
                });
                if let Some(before) = start {
                    if !source.feed.late {
                        self.checking.insert((before, first));
                    }
                    self.busy += 1;
                    source.open(cx, tokens, self.key(first), self.all_exist);
                }
                self.sources.insert(first, source);
            }
        }
    }

    pub fn on_opened(
        &mut self,
        cx: &mut Context,
        (transport, tokens): (&mut Transport, &mut Tokens),
        first: FlowId,
        result: Result<SourceInfo, Error>,
    ) -> Result<(), Error> {
        let key = self.key(first);
        let Some(source) = self.sources.get_mut(&first) else {
            return Ok(());
        };
        if self.checking.remove(&(source.before, first)) && self.checking.is_empty() {
            // An emptied tree keeps its root, which adds up over many coflows.
            self.checking.clear();
        }
        let outcome = result.and_then(|info| source.verify(cx, key, info));
        let wanted = (0..source.wanted.len()).filter(|&part| source.wanted[part]);
        let Err(error) = outcome.map_err(|error| error.at(cx.host)) else {
            wanted.for_each(|part| source.offer(cx, transport, key, part));
            return Ok(());
        };
        for part in wanted.filter(|_| source.asked) {
            let lost = ToMember::Lost(vec![nth(key, part).flow], error.clone());
            cx.tell_member(source.targets.hosts[part], key.ticket, lost);
        }
        self.busy -= usize::from(source.close(cx, tokens));
        Err(error)
    }

    pub fn resend(
        &mut self,
        cx: &mut Context,
        (transport, tokens): (&mut Transport, &mut Tokens),
        flow: FlowId,
    ) {
        let (ticket, all_exist) = (self.ticket, self.all_exist);
        let Some((first, source, part)) = self.find(flow) else {
            return;
        };
        let key = FlowKey {
            ticket,
            flow: first,
        };
        source.left += usize::from(!std::mem::replace(&mut source.wanted[part], true));
        source.asked = true;
        source.offer(cx, transport, key, part);
        if source.token.is_none() {
            source.open(cx, tokens, key, all_exist);
            self.busy += 1;
        }
    }

    pub fn on_delivered(&mut self, cx: &mut Context, tokens: &mut Tokens, flow: FlowId) {
        if let Some((_, source, part)) = self.find(flow)
            && source.info.is_some()
            && std::mem::take(&mut source.wanted[part])
        {
            source.left -= 1;
            if source.left == 0 {
                source.close(cx, tokens);
                self.busy -= 1;
            }
        }
    }

    pub fn close_all(&mut self, cx: &mut Context, tokens: &mut Tokens) {
        for source in self.sources.values_mut() {
            source.close(cx, tokens);
        }
        self.checking.clear();
        self.busy = 0;
    }

    pub fn erase(&self, cx: &mut Context) {
        let opened = self
            .sources
            .iter()
            .filter(|(_, source)| source.fingerprint.is_some());
        for first in opened.map(|(first, _)| first).chain(self.stored.keys()) {
            cx.erase(Key::Stamp(self.ticket, *first));
        }
    }

    /// A flow's source, by its first flow, and which of its parts the flow is.
    fn find(&mut self, flow: FlowId) -> Option<(FlowId, &mut Source, usize)> {
        let (first, source) = self.sources.range_mut(..=flow).next_back()?;
        let part = flow.index.checked_sub(first.index)? as usize;
        (first.batch == flow.batch && part < source.wanted.len()).then_some((*first, source, part))
    }

    fn key(&self, flow: FlowId) -> FlowKey {
        let ticket = self.ticket;
        FlowKey { ticket, flow }
    }
}

impl Source {
    fn open(&mut self, cx: &mut Context, tokens: &mut Tokens, first: FlowKey, exists: bool) {
        tokens.last += 1;
        tokens.open.insert(tokens.last, first);
        self.token = Some(tokens.last);
        cx.outputs.push_back(Output::OpenSource {
            token: tokens.last,
            ticket: first.ticket,
            source: self.feed.source.clone(),
            parts: self.wanted.len() as u32,
            late: self.feed.late && self.fingerprint.is_none() && !exists,
        });
    }

    fn verify(&mut self, cx: &mut Context, first: FlowKey, info: SourceInfo) -> Result<(), Error> {
        let found = xxh3_64_with_seed(&disk::encode(&info.lengths), info.stamp);
        if self.fingerprint.is_none() {
            cx.store(Key::Stamp(first.ticket, first.flow), &found);
        }
        if *self.fingerprint.get_or_insert(found) != found
            || info.lengths.len() != self.wanted.len()
        {
            return Err(source_changed(first.flow, cx.host));
        }
        self.info = Some(info);
        Ok(())
    }

    fn offer(&self, cx: &Context, transport: &mut Transport, first: FlowKey, part: usize) {
        if let Some((token, info)) = self.token.zip(self.info.as_ref()) {
            let flow = Outgoing {
                key: nth(first, part),
                to: self.targets.hosts[part],
                meta: FlowMeta {
                    length: info.lengths[part],
                    stamp: info.stamp,
                },
                source: SourceRef {
                    token,
                    part: part as u32,
                },
                receiver_load: self.targets.loads.get(part).copied(),
            };
            transport.send(cx.now, flow);
        }
    }

    /// Returns whether it was open.
    fn close(&mut self, cx: &mut Context, tokens: &mut Tokens) -> bool {
        self.wanted.fill(false);
        (self.left, self.info) = (0, None);
        let Some(token) = self.token.take() else {
            return false;
        };
        tokens.open.remove(&token);
        cx.outputs.push_back(Output::CloseSource { token });
        true
    }
}

fn nth(mut first: FlowKey, part: usize) -> FlowKey {
    first.flow.index = first.flow.index.wrapping_add(part as u32);
    first
}

pub fn source_changed(FlowId { batch, index }: FlowId, host: HostId) -> Error {
    let message = format!(
        "the source of flow {index} in batch {batch} changed on host {host} after it was opened"
    );
    Error::new(Code::SourceChanged, message).at(host)
}

//! A member's sending side: opens its sources, and offers their flows until they are delivered.

use std::collections::{BTreeMap, BTreeSet};

use super::intake::Intake;
use super::source::{Fingerprint, Source, Tokens};
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::control::shares::Part;
use crate::control::tally::Tally;
use crate::io::SourceInfo;
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{FlowId, FlowKey, HostId, Nanos, Ticket};

/// What says that a source is the one that the coflow was sent from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Proof {
    /// There is no verdict yet, and the steward compares both ends before it gives one.
    Undecided,
    /// All the fingerprints must sum to this.
    Sum(u32),
    /// The verdict did not wait for this host, so it has only the fingerprints that it stored.
    Stored,
    /// The fingerprints do not make the sum, so only receivers can tell.
    Failed,
}

pub struct Sources {
    ticket: Ticket,
    /// By first flow.
    sources: BTreeMap<FlowId, Box<Source>>,
    /// Fingerprints found on disk, of sources that the steward has yet to name.
    stored: BTreeMap<FlowId, Tally>,
    /// Sources being checked, each after the length of log that came before it.
    checking: BTreeSet<(u32, FlowId)>,
    /// Late sources that have not appeared. Every report asks, so it must not search them all.
    absent: BTreeSet<FlowId>,
    intake: Intake,
    flows: u32,
    opened: Tally,
    /// How many the driver has.
    busy: usize,
    proof: Proof,
    /// Receivers can tell by its bytes whether a source is the same.
    provable: bool,
    /// Every source is being opened, to work out a sum that was lost.
    vetting: bool,
}

impl Sources {
    pub fn new(ticket: Ticket) -> Self {
        Self {
            ticket,
            sources: BTreeMap::new(),
            stored: BTreeMap::new(),
            checking: BTreeSet::new(),
            absent: BTreeSet::new(),
            intake: Intake::default(),
            flows: 0,
            opened: Tally::default(),
            busy: 0,
            proof: Proof::Undecided,
            provable: false,
            vetting: false,
        }
    }

    pub fn restore(&mut self, first: FlowId, fingerprint: Tally) {
        self.stored.insert(first, fingerprint);
    }

    /// The coflow is complete, and its verdict records this sum for the host's sources.
    pub fn complete(&mut self, sum: Option<u32>, provable: bool) {
        if self.proof != Proof::Failed {
            self.proof = sum.map_or(Proof::Stored, Proof::Sum);
        }
        self.provable = provable;
    }

    pub fn has(&self, part: &Part) -> bool {
        let feed = part.sends.first().and_then(|sends| sends.feeds.first());
        let first = feed.map(|feed| FlowId {
            batch: part.batch,
            index: feed.first,
        });
        first.is_some_and(|first| self.sources.contains_key(&first))
    }

    pub fn fingerprint(&self, first: FlowId) -> Option<Fingerprint> {
        self.sources.get(&first)?.earlier()
    }

    pub fn opened(&self) -> Tally {
        self.opened
    }

    pub fn has_opened_all(&self) -> bool {
        self.opened.flows == self.flows
    }

    pub fn open_count(&self) -> usize {
        self.busy
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        let sources = || self.sources.values();
        assert_eq!(
            self.busy,
            sources().filter(|source| source.is_open()).count()
        );
        assert_eq!(
            self.opened,
            sources().filter_map(|source| source.fingerprint).sum()
        );
        sources().map(|source| source.audit()).sum()
    }

    pub fn is_busy(&self) -> bool {
        self.busy > 0
    }

    pub fn undelivered(&self) -> u32 {
        let wanted = self
            .sources
            .values()
            .flat_map(|source| source.wanted_parts());
        wanted.count() as u32
    }

    pub fn awaits_late(&self) -> bool {
        !self.has_opened_all() && !self.absent.is_empty()
    }

    /// Whether a source that is not late has yet to open, or a read of one hangs.
    pub fn is_blocked(&self, net: &Port) -> bool {
        let mut present = self
            .sources
            .iter()
            .filter(|(first, _)| !self.absent.contains(first));
        present.any(|(_, source)| source.is_opening() || source.is_stalled(net))
    }

    /// How much of a log of length `upto` has had its sources checked.
    pub fn checked(&self, upto: u32) -> u32 {
        self.checking.first().map_or(upto, |first| first.0)
    }

    pub fn awaited(&self) -> BTreeSet<HostId> {
        self.sources
            .values()
            .flat_map(|source| source.awaited())
            .collect()
    }

    /// Takes on a part's sources. With `start`, the log's length before them, it sends them all.
    pub fn add(&mut self, cx: &mut Context, tokens: &mut Tokens, part: Part, start: Option<u32>) {
        for sends in part.sends {
            for feed in sends.feeds {
                let flow = FlowId {
                    batch: part.batch,
                    index: feed.first,
                };
                if self.sources.contains_key(&flow) {
                    continue;
                }
                let first = FlowKey {
                    ticket: self.ticket,
                    flow,
                };
                let mut source =
                    Source::new(first, feed, sends.targets.clone(), start.unwrap_or(0));
                source.fingerprint = self.stored.remove(&flow);
                self.opened = self.opened.plus(source.fingerprint.unwrap_or_default());
                self.flows += source.parts() as u32;
                if let Some(before) = start {
                    match source.late {
                        true => self.absent.insert(flow),
                        false => self.checking.insert((before, flow)),
                    };
                    source.want_all();
                    self.busy += usize::from(source.open(cx, tokens, true));
                }
                self.sources.insert(flow, Box::new(source));
            }
        }
    }

    pub fn on_opened(
        &mut self,
        cx: &mut Context,
        (net, tokens): (&mut Port, &mut Tokens),
        first: FlowId,
        result: Result<SourceInfo, Error>,
    ) -> Result<(), Error> {
        let Some(source) = self.sources.get_mut(&first) else {
            return Ok(());
        };
        if self.checking.remove(&(source.before, first)) && self.checking.is_empty() {
            // An emptied tree keeps its root, which adds up over many coflows.
            self.checking.clear();
        }
        if self.absent.remove(&first) && self.absent.is_empty() {
            self.absent.clear();
        }
        let new = source.fingerprint.is_none();
        if let Err(error) = result.and_then(|info| source.verify(cx, info, self.provable)) {
            let error = error.at(cx.host());
            source.refuse(cx, &error);
            self.busy -= usize::from(source.close(cx, tokens, net));
            if self.vetting && new {
                self.end_vetting(cx, (net, tokens));
            }
            return Err(error);
        }
        if let Some(fingerprint) = source.fingerprint.filter(|_| new) {
            self.opened = self.opened.plus(fingerprint);
        }
        if !self.vetting {
            self.intake.push(first, source.parts());
            self.offer_opened(cx, net);
        } else if self.has_opened_all() {
            self.end_vetting(cx, (net, tokens));
        }
        Ok(())
    }

    /// Offers the flows of the opened sources whose slice has come.
    pub fn offer_opened(&mut self, cx: &Context, net: &mut Port) {
        while let Some(first) = self.intake.pop(cx.now()) {
            // Vetting that has begun since offers them at its end, if it finds them sound.
            if let Some(source) = self.sources.get(&first).filter(|_| !self.vetting) {
                (source.wanted_parts()).for_each(|part| source.offer(net, part));
            }
        }
    }

    /// When to call [`Self::offer_opened`].
    pub fn deadline(&self) -> Option<Nanos> {
        self.intake.deadline()
    }

    fn end_vetting(&mut self, cx: &mut Context, (net, tokens): (&mut Port, &mut Tokens)) {
        let proven = self.has_opened_all() && self.proof == Proof::Sum(self.opened.sum);
        if !proven && !self.provable {
            return self.refuse_all(cx, (net, tokens));
        } else if !proven {
            self.proof = Proof::Failed;
        }
        self.vetting = false;
        for source in self.sources.values_mut() {
            source.in_doubt |= !proven && source.is_wanted();
            source
                .wanted_parts()
                .for_each(|part| source.offer(net, part));
            if !source.is_wanted() {
                self.busy -= usize::from(source.close(cx, tokens, net));
            }
        }
    }

    fn refuse_all(&mut self, cx: &mut Context, (net, tokens): (&mut Port, &mut Tokens)) {
        let error = unproven(cx.host());
        self.sources
            .values()
            .for_each(|source| source.refuse(cx, &error));
        self.close_all(cx, (net, tokens));
    }

    /// Offers flows again. After the verdict, a source that cannot be shown to be the same is
    /// offered as in doubt, or refused.
    pub fn resend(
        &mut self,
        cx: &mut Context,
        (net, tokens): (&mut Port, &mut Tokens),
        flows: Vec<FlowId>,
    ) {
        let (proof, all_known) = (self.proof, self.has_opened_all());
        let differs = proof == Proof::Failed
            || matches!(proof, Proof::Sum(sum) if all_known && sum != self.opened.sum);
        if matches!(proof, Proof::Sum(_))
            && !all_known
            && !std::mem::replace(&mut self.vetting, true)
        {
            for source in self
                .sources
                .values_mut()
                .filter(|s| s.fingerprint.is_none())
            {
                self.busy += usize::from(source.open(cx, tokens, false));
            }
        }
        for flow in flows {
            let Some((source, part)) = find(&mut self.sources, flow) else {
                continue;
            };
            source.want_again(part);
            let in_doubt = differs || (proof == Proof::Stored && source.fingerprint.is_none());
            source.in_doubt |= in_doubt;
            if in_doubt && !self.provable {
                source.refuse(cx, &unproven(cx.host()));
                self.busy -= usize::from(source.close(cx, tokens, net));
            } else if source.open(cx, tokens, proof == Proof::Undecided) {
                self.busy += 1;
            } else if !self.vetting {
                source.offer(net, part);
            }
        }
    }

    pub fn on_delivered(
        &mut self,
        cx: &mut Context,
        (net, tokens): (&mut Port, &mut Tokens),
        flow: FlowId,
    ) {
        if let Some((source, part)) = find(&mut self.sources, flow) {
            source.on_delivered(part);
            if !source.is_wanted() && !source.is_opening() {
                self.busy -= usize::from(source.close(cx, tokens, net));
            }
        }
    }

    pub fn close_all(&mut self, cx: &mut Context, (net, tokens): (&mut Port, &mut Tokens)) {
        for source in self.sources.values_mut() {
            source.close(cx, tokens, net);
        }
        self.checking.clear();
        self.absent.clear();
        (self.busy, self.vetting) = (0, false);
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
}

/// A flow's source, and which of its parts the flow is.
fn find(sources: &mut BTreeMap<FlowId, Box<Source>>, flow: FlowId) -> Option<(&mut Source, usize)> {
    let (first, source) = sources.range_mut(..=flow).next_back()?;
    let part = flow.index.checked_sub(first.index)? as usize;
    (first.batch == flow.batch && part < source.parts()).then_some((source, part))
}

fn unproven(host: HostId) -> Error {
    let message = format!("host {host} cannot show that its sources are as they were when sent");
    Error::new(Code::SourceChanged, message).at(host)
}

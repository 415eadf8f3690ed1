//! A steward's view of an independent coflow's batches: what the members say of those that have no
//! [fate](crate::control::record::fates) yet, and what they are told once a fate is chosen.

use std::collections::{BTreeMap, BTreeSet};

use super::dealing::{of_flows, parts_of, sources_of};
use super::heirs::{Reach, Succession};
use super::sums::sum_of;
use super::{Crew, Mark, MemberView};
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::fates::{BatchWord, Dropped, Fates};
use crate::control::record::sums::SourceSum;
use crate::control::record::{Entry, Log, Reading, Saved};
use crate::control::register::Ballot;
use crate::control::shares::Part;
use crate::control::shares::routes::{Plans, Routed, undecodable};
use crate::control::shares::sizes;
use crate::control::shares::survey::Survey;
use crate::manifest::Batch;
use crate::request::{Code, Error};
use crate::{Digest, FlowId, HostId, Nanos, Ticket};

#[derive(Default)]
pub struct Batches {
    /// Those that have been shared out, while their fates have not.
    pending: BTreeMap<u32, Tally>,
    /// Each sender of each pending batch.
    senders: BTreeSet<(HostId, u32)>,
    /// The batches that may be due a ruling.
    due: BTreeSet<u32>,
    /// The sums of the saved batches' sources. No opening with another sum is noted, so none is offered.
    sums: BTreeMap<FlowId, Digest>,
    /// Those in which each source has one flow, to its own host. Its sum is then that flow's term.
    keeping: BTreeSet<u32>,
    /// When to see if an [absent](is_absent) receiver has returned.
    pub(super) look_at: Option<Nanos>,
    /// By saved batch, the receivers whose last word is that they cannot get a flow of it.
    losses: BTreeMap<(u32, HostId), Error>,
    /// The hosts that have refused their first shares, and so take no orders.
    refusals: BTreeMap<HostId, Error>,
    /// The saved batches whose receivers have been rerouted since.
    pub(super) moved: BTreeMap<u32, Succession>,
    pub(super) reach: Reach,
}

#[derive(Default)]
struct Tally {
    /// When this term shared it out, if it did. No host's silence before then counts against it.
    since: Nanos,
    senders: BTreeSet<HostId>,
    /// Each receiver is in one of these.
    awaited: BTreeSet<HostId>,
    whole: BTreeMap<HostId, Vec<Reading>>,
    fault: Option<Error>,
    /// Its receivers have other bytes than a sender's last opening. It fails then, unless they take those.
    fails_at: Option<Nanos>,
    /// Until then, when those senders are next told to offer them.
    ask_at: Nanos,
    /// The terms that its saving has put in the log.
    read: BTreeMap<FlowId, Digest>,
}

/// The fate that the log should give a batch.
pub enum Ruling {
    Save {
        sums: Vec<SourceSum>,
        read: Vec<Reading>,
    },
    Fail(Error),
    Lose(Error),
}

impl Batches {
    /// Takes a batch that is new, or that a reroute may have changed.
    pub(super) fn track(&mut self, number: u32, batch: &Batch, since: Nanos) {
        self.note_shape(number, batch);
        let mut old = self.untrack(number);
        let mut tally = Tally {
            since: old.since.max(since),
            fault: old.fault,
            read: old.read,
            ..Tally::default()
        };
        for (_, group) in sizes::groups(batch) {
            tally.senders.extend(group.senders.iter().map(|it| it.host));
            tally
                .awaited
                .extend(group.receivers.iter().map(|it| it.host));
        }
        old.whole.retain(|host, _| tally.awaited.remove(host));
        tally.whole = old.whole;
        self.senders
            .extend(tally.senders.iter().map(|&host| (host, number)));
        self.pending.insert(number, tally);
        self.due.insert(number);
    }

    fn untrack(&mut self, number: u32) -> Tally {
        let tally = self.pending.remove(&number).unwrap_or_default();
        for &host in &tally.senders {
            self.senders.remove(&(host, number));
        }
        tally
    }

    /// Takes the sums of this entry, if it saves a batch.
    pub(super) fn recall_sums(&mut self, entry: &Entry) {
        self.sums.extend(entry.unpack_saved().unwrap_or_default());
    }

    pub(super) fn needs_sender(&self, host: HostId) -> bool {
        self.senders
            .range((host, 0)..=(host, u32::MAX))
            .next()
            .is_some()
    }

    /// Whether the log may note an opening with this sum.
    pub(super) fn allows(&self, (first, sum): SourceSum) -> bool {
        match self.sums.get(&first) {
            Some(&saved) => saved == sum,
            None => self.pending.contains_key(&first.batch),
        }
    }

    /// The host will say it all again.
    pub(super) fn forget_words_of(&mut self, host: HostId) {
        for tally in self.pending.values_mut() {
            tally.take_back(host);
        }
        self.losses.retain(|it, _| it.1 != host);
        self.refusals.remove(&host);
    }

    /// Returns whether any batch `fails`.
    fn fail(&mut self, cause: &Error, fails: impl Fn(&Tally) -> bool) -> bool {
        let mut any = false;
        for (&number, tally) in self.pending.iter_mut().filter(|it| fails(it.1)) {
            tally.fault.get_or_insert_with(|| cause.clone());
            self.due.insert(number);
            any = true;
        }
        any
    }

    /// Takes a host's answer to its share.
    pub(super) fn set_refusal(&mut self, host: HostId, refusal: Option<Error>) {
        let Some(cause) = refusal else {
            self.refusals.remove(&host);
            return;
        };
        self.fail(&cause, |it| {
            it.senders.contains(&host) || it.awaited.contains(&host)
        });
        for (&number, _) in self.moved.iter().filter(|it| it.1.has_heir(host)) {
            self.losses.insert((number, host), cause.clone());
            self.due.insert(number);
        }
        self.refusals.insert(host, cause);
    }

    pub(super) fn has_loss_on(&self, host: HostId) -> bool {
        self.losses.keys().any(|it| it.1 == host)
    }

    pub(super) fn refusal(&self, host: HostId) -> Option<&Error> {
        self.refusals.get(&host)
    }

    /// The terms of the flows of the saved batches that keep files.
    ///
    /// Other lost flows are told from their receiver's sum, which waits for every sender. A sender that sends
    /// a kept file on waits for that file, so the two would wait for each other.
    pub(super) fn kept_terms(&self) -> impl Iterator<Item = Reading> {
        let sums = self
            .keeping
            .iter()
            .flat_map(|&it| self.sums.range(FlowId::all_of(it)));
        sums.map(|(&flow, &sum)| (flow, sum))
    }

    pub(super) fn note_shape(&mut self, number: u32, batch: &Batch) {
        let keeps_files = batch.groups.iter().all(|group| {
            matches!(&group.receivers[..], [only] if group.senders.iter().all(|it| it.host == only.host))
        });
        self.keeping.extend(keeps_files.then_some(number));
    }

    /// Adds to what a host is told the fate that the first `len` entries give the batch of these parts of its.
    pub(super) fn tell(&self, (log, len): (&Log, u32), parts: &[Part], fates: &mut Fates) {
        let batch = parts[0].batch;
        if let Some(cause) = log.drop_cause(batch, len) {
            let flows = parts.iter().flat_map(Part::runs).collect();
            fates.dropped.push(Dropped {
                batch,
                cause,
                flows,
            });
        } else if log.saved_at(batch).is_some_and(|at| at < len) {
            let sum = |first| Some((first, *self.sums.get(&first)?));
            fates.saved.push(batch);
            if self.moved.get(&batch).is_some_and(Succession::is_owed) {
                fates.owed.push(batch);
            }
            fates
                .sums
                .extend(parts.iter().flat_map(sources_of).filter_map(sum));
        }
    }
}

impl Tally {
    fn take_back(&mut self, host: HostId) {
        if self.whole.remove(&host).is_some() {
            self.awaited.insert(host);
            self.fails_at = None;
        }
    }
}

impl MemberView {
    /// Takes from its progress all that it may have counted of these parts, whose batch was `added` there.
    fn discount(&mut self, parts: &[Part], added: u32) {
        let entries = || parts.iter().flat_map(|part| &part.receives);
        if added < self.progress_below && entries().next().is_some() {
            let flows = parts.iter().map(Part::flows_in).sum();
            let bytes = entries().try_fold(0, |sum, it| Some(it.bytes?.saturating_add(sum)));
            let Saved {
                flows: had,
                bytes: all,
            } = self.progress;
            self.progress = Saved {
                flows: had.saturating_sub(flows),
                bytes: bytes.map_or(0, |it| all.saturating_sub(it)),
            };
        }
    }

    /// Takes away its parts of the batch that the entry at this position drops.
    fn give_up(&mut self, parts: &[Part], position: u32) {
        let changes = || parts.iter().filter_map(|part| part.change.as_ref());
        let receives = parts.iter().map(Part::flows_in).sum::<u64>();
        let sends = parts.iter().map(Part::flows_out).sum::<u64>();
        self.receives -= (receives - changes().map(|it| it.flows_in()).sum::<u64>()) as u32;
        self.sends -= (sends - changes().map(|it| it.flows_out).sum::<u64>()) as u32;
        (self.drop_serial, self.opened) = (self.serial + 1, 0);
        if receives > 0 {
            (self.saved, self.content, self.moved) = (0, None, position + 1);
        }
        if self.receives == 0 {
            self.progress = Default::default();
        }
        if self.is_replaced() {
            self.checked = self.shared;
        }
    }
}

impl Crew {
    /// Finds what has become of a batch that is shared out.
    pub(super) fn survey_batch(&mut self, (log, plans): (&Log, &Plans), number: u32) {
        let Some(batches) = &mut self.batches else {
            return;
        };
        if log.settled_at(number).is_none_or(|at| at >= self.shared)
            && let Some(batch) = Routed::of(log, self.shared, plans, number)
        {
            batches.track(number, &batch, 0);
        } else if log.dropped_at(number).is_none_or(|at| at >= self.shared)
            && let Some(succession) =
                Succession::of((log, plans), number, batches.moved.get(&number))
        {
            batches.moved.insert(number, succession);
            batches.reach.reviewed = None;
        }
    }

    pub fn on_batches(
        &mut self,
        cx: &mut Context,
        log: &Log,
        from: HostId,
        (ticket, brief): (Ticket, (Ballot, u32)),
        words: Vec<(u32, BatchWord)>,
    ) {
        let Some(at) = self.find(from).filter(|_| ticket == self.ticket()) else {
            return;
        };
        self.members.edit(at).hear_from();
        if !self.has_briefed(from, brief) {
            return;
        }
        for (number, word) in &words {
            self.hear_heir(cx, from, *number, matches!(word, BatchWord::Inherited));
            if matches!(word, BatchWord::Unknown | BatchWord::Fault(_)) {
                self.repeat_drop(cx, log, at, *number);
            }
        }
        let Some(batches) = &mut self.batches else {
            return;
        };
        for (number, word) in words {
            let is_saved = batches.sums.range(FlowId::all_of(number)).next().is_some();
            match (word, batches.pending.get_mut(&number)) {
                (BatchWord::Whole(terms), Some(tally)) => {
                    tally.take_back(from);
                    if tally.awaited.remove(&from) {
                        tally.whole.insert(from, terms);
                    }
                }
                (BatchWord::TakenBack, Some(tally)) => tally.take_back(from),
                (BatchWord::Fault(cause), Some(tally)) => _ = tally.fault.get_or_insert(cause),
                (BatchWord::Lost(cause), None) if is_saved => {
                    _ = batches.losses.insert((number, from), cause)
                }
                (BatchWord::TakenBack | BatchWord::Inherited, None) => {
                    _ = batches.losses.remove(&(number, from))
                }
                // It has crossed the batch's fate.
                _ => continue,
            }
            batches.due.insert(number);
        }
    }

    /// Tells a member again that a batch is dropped, if it is. A host that refuses the coflow hears no orders.
    fn repeat_drop(&mut self, cx: &mut Context, log: &Log, at: usize, number: u32) {
        let (ticket, mut fates) = (self.ticket(), Box::<Fates>::default());
        if let Some(position) = log.dropped_at(number).filter(|&it| it < self.shared)
            && let Some(added) = log.position_of(number)
            && let Ok(parts) = parts_before(log, added, position)
            && let Some(parts) = parts.get(&self.members[at].host)
            && let Some(batches) = &self.batches
        {
            batches.tell((log, self.shared), parts, &mut fates);
            self.members.edit(at).order(cx, ticket, Order::Fates(fates));
        }
    }

    pub fn has_due_batches(&self) -> bool {
        self.batches.as_ref().is_some_and(|it| !it.due.is_empty())
    }

    /// The log must have each ruling before the next is asked for.
    pub fn next_ruling(&mut self, cx: &mut Context, log: &Log) -> Option<(u32, Ruling)> {
        let mut from = 0;
        loop {
            let number = *self.batches.as_ref()?.due.range(from..).next()?;
            if let Some(ruling) = self.rule_on(cx, log, number) {
                return Some((number, ruling));
            }
            from = number.checked_add(1)?;
        }
    }

    fn rule_on(&mut self, cx: &mut Context, log: &Log, number: u32) -> Option<Ruling> {
        let batches = self.batches.as_mut()?;
        batches.due.remove(&number);
        if log.settled_at(number).is_some() {
            let (_, cause) = batches
                .losses
                .range((number, 0)..=(number, HostId::MAX))
                .next()?;
            let is_news = log.keeps(number) && log.lost_at(number).is_none();
            return is_news.then(|| Ruling::Lose(cause.clone()));
        }
        let tally = batches.pending.get_mut(&number)?;
        if let Some(cause) = &tally.fault {
            return Some(Ruling::Fail(cause.clone()));
        } else if let Some(cause) = tally.whole.keys().find_map(|&host| removal_of(cx, host)) {
            return Some(Ruling::Fail(cause));
        } else if !tally.awaited.is_empty() {
            return None;
        }
        // It stays due for as long as it waits for a host.
        batches.due.insert(number);
        // The sources may go once it is saved, so the word of a receiver that has since gone silent will not do.
        if tally.whole.keys().any(|&host| is_absent(cx, host)) {
            (tally.fails_at, batches.look_at) = (None, Some(next_look(cx)));
            return None;
        }
        self.prove(cx, log, number)
    }

    /// Shows that the receivers of a batch have one version of each source, as a verdict does of a coflow.
    fn prove(&mut self, cx: &mut Context, log: &Log, number: u32) -> Option<Ruling> {
        let tally = self.batches.as_ref()?.pending.get(&number)?;
        let has_more_to_say = |it: &MemberView| {
            it.owes_check() || it.unnoted.range(FlowId::all_of(number)).next().is_some()
        };
        let mut senders = tally.senders.iter().filter_map(|&host| self.member(host));
        if senders.any(has_more_to_say) || self.is_behind_on_reroutes(log) {
            return None;
        }
        let sums = self
            .gathering
            .as_ref()?
            .received(tally.whole.values().map(Vec::as_slice));
        if let Err(cause) = self.check_firsts(&sums) {
            return Some(Ruling::Fail(cause));
        }
        let reopened = Vec::from_iter(sums.iter().filter_map(|it| Some((it.1, self.noted(it.0)?))));
        let batches = self.batches.as_mut()?;
        let tally = batches.pending.get_mut(&number)?;
        if let Some((_, noted)) = reopened.iter().find(|(sum, noted)| *sum != noted.sum) {
            if tally.fails_at.is_none() {
                // The offers may be on their way.
                tally.ask_at = cx.now() + cx.link().patience();
            }
            let fails_at = *tally
                .fails_at
                .get_or_insert(cx.now() + cx.config().host_timeout);
            let message = format!(
                "a source of batch {number} changed on host {} after it was sent",
                noted.sender
            );
            let cause = Error::new(Code::SourceChanged, message).at(noted.sender);
            batches.look_at = Some(next_look(cx));
            if tally.ask_at <= cx.now() {
                // The pause doubles, since each offer may cost a read of the source.
                let waited = (cx.now() + cx.config().host_timeout).saturating_sub(fails_at);
                tally.ask_at = cx.now() + waited.max(cx.link().patience());
                self.offer_last_openings(cx, log, number, &sums);
            }
            return (fails_at <= cx.now()).then_some(Ruling::Fail(cause));
        } else if !reopened.is_empty() {
            // Some disk may have another version, and the source may go.
            tally.read = tally.whole.values().flatten().copied().collect();
        }
        batches.sums.extend(sums.iter().copied());
        let read = tally.read.clone().into_iter().collect();
        Some(Ruling::Save { sums, read })
    }

    /// Has the sources offered again of which a batch's receivers have other versions than the log. A receiver
    /// that has restarted may have missed the first offer. It then takes the stand-in's bytes, or fails the batch.
    fn offer_last_openings(
        &mut self,
        cx: &mut Context,
        log: &Log,
        number: u32,
        received: &[SourceSum],
    ) {
        let (Some(batches), Some(gathering)) = (&self.batches, &self.gathering) else {
            return;
        };
        let differs = |&flow: &FlowId| {
            let first = gathering.source_of(flow).0;
            (self.noted(first)).is_some_and(|it| {
                sum_of(received, first) != Some(it.sum) && !is_absent(cx, it.sender)
            })
        };
        let wanted = batches.pending[&number].whole.iter().map(|(&host, terms)| {
            (
                host,
                Vec::from_iter(terms.iter().map(|it| it.0).filter(differs)),
            )
        });
        for (host, flows) in Vec::from_iter(wanted.filter(|it| !it.1.is_empty())) {
            let place = (host, (host, self.ticket()));
            self.fetch_from_sources(cx, log, None, place, (flows, Vec::new()));
        }
    }

    pub fn batches_deadline(&self) -> Option<Nanos> {
        let batches = self.batches.as_ref()?;
        batches
            .due
            .iter()
            .filter_map(|it| batches.pending.get(it)?.fails_at)
            .chain(batches.look_at)
            .min()
    }

    /// Shares out the fate that comes next in the log, to every host that has had a part in its batch.
    pub fn share_fate(&mut self, cx: &mut Context, log: &Log) {
        let (position, ticket) = (self.shared, self.ticket());
        let (number, is_drop) = (log.get(position).number(), log.get(position).is_drop());
        self.shared += 1;
        let Some(added) = log
            .position_of(number)
            .filter(|_| log.lost_at(number) != Some(position))
        else {
            return;
        };
        let parts = match parts_before(log, added, position) {
            Ok(parts) => parts,
            Err(error) => return self.note_fault(None, error),
        };
        let Some(batches) = &mut self.batches else {
            return;
        };
        let tally = batches.untrack(number);
        for (host, parts) in parts {
            cx.charge_step(2 * parts.iter().map(Part::work).sum::<u64>());
            let Some(mut member) = self.members.edit_host(host) else {
                continue;
            };
            let mut fates = Box::<Fates>::default();
            batches.tell((log, self.shared), &parts, &mut fates);
            if is_drop {
                member.rouse(cx);
                member.discount(&parts, added);
                member.give_up(&parts, position);
            } else {
                fates.read = of_flows(&parts, &tally.read);
            }
            member.is_settled = !batches.needs_sender(host);
            member
                .unnoted
                .edit(|all| all.extract_if(FlowId::all_of(number), |_| true).count());
            member.order(cx, ticket, Order::Fates(fates));
            self.rounds.edit(|all| all.remove(&host));
        }
        if is_drop {
            self.forget_batch(number);
        }
    }

    /// What is known to be saved, for a verdict that ends this log. It counts no batch that the log drops.
    pub fn saved_at_end(&mut self, log: &Log) -> Saved {
        // Members hear of no drop that is in doubt.
        let told = if log.doubts_drops { 0 } else { self.shared };
        for position in (told..log.len()).filter(|&at| log.get(at).is_drop()) {
            let Some(added) = log.position_of(log.get(position).number()) else {
                continue;
            };
            for (host, parts) in parts_before(log, added, position).unwrap_or_default() {
                if let Some(mut member) = self.members.edit_host(host) {
                    member.discount(&parts, added);
                }
            }
        }
        self.saved()
    }

    /// Fails the coflow, or only the source's batch if that is independent.
    pub(super) fn fail_source(&mut self, sender: HostId, first: FlowId, cause: Error) {
        let Some(batches) = &mut self.batches else {
            return self.note_fault(Some(sender), cause);
        };
        if let Some(tally) = batches.pending.get_mut(&first.batch) {
            tally.fault.get_or_insert(cause);
            batches.due.insert(first.batch);
        }
    }

    /// Leaves a dropped batch out of the sums.
    pub(super) fn forget_batch(&mut self, number: u32) {
        if let Some(batches) = &mut self.batches {
            batches
                .sums
                .extract_if(FlowId::all_of(number), |_, _| true)
                .count();
            batches.losses.retain(|it, _| it.0 != number);
            batches.moved.remove(&number);
        }
        if let Some(reopenings) = &mut self.reopenings {
            reopenings
                .noted
                .extract_if(FlowId::all_of(number), |_, _| true)
                .count();
        }
        if let Some(gathering) = &mut self.gathering {
            gathering.leave_out(number);
        }
        self.compare_again();
    }

    /// What a saved batch's source summed to.
    pub(super) fn saved_sum(&self, first: FlowId) -> Option<Digest> {
        self.batches.as_ref()?.sums.get(&first).copied()
    }

    /// Whether the log has a fate for each batch that needs one.
    pub fn has_settled_all(&self, log: &Log) -> bool {
        let mut pending = self.batches.iter().flat_map(|it| it.pending.keys());
        pending.all(|&number| log.settled_at(number).is_some())
    }

    /// Why a saved batch keeps the coflow from completing, if one does.
    pub fn standing_loss(&self, cx: &Context, log: &Log) -> Option<Error> {
        let batches = self.batches.as_ref()?;
        let cause_at = |host| {
            let removal = removal_of(cx, host)?;
            // It cannot say again that it had refused its flows.
            let own = batches.moved.iter().filter(|it| it.1.has_heir(host));
            let mut causes = own.filter_map(|it| Some(log.get(log.lost_at(*it.0)?).cause()));
            Some(causes.find(|it| it.host == Some(host)).unwrap_or(removal))
        };
        let told = batches.losses.values().next().cloned();
        told.or_else(|| self.absent_heirs(cx).find_map(cause_at))
    }

    /// Whether the member's silence holds up the verdict, or a batch of at least this age.
    pub(super) fn waits_for(&self, cx: &Context, member: &MemberView, age: Nanos) -> bool {
        match &self.batches {
            Some(batches) if !(self.has_told_seal && batches.pending.is_empty()) => batches
                .pending
                .values()
                .any(|tally| tally.since + age <= cx.now() && is_held_up_by(tally, member)),
            _ => !member.is_done() || self.absent_heirs(cx).any(|it| it == member.host),
        }
    }

    /// Fails the batches that a lost host has held up for the host timeout. Returns whether there are any.
    pub fn fail_batches_of(&mut self, cx: &Context, host: HostId) -> bool {
        let (Some(at), Some(batches)) = (self.find(host), &mut self.batches) else {
            return false;
        };
        batches.fail(&cx.host_lost(host), |tally| {
            tally.since + cx.config().host_timeout <= cx.now()
                && is_held_up_by(tally, &self.members[at])
        })
    }

    /// Whether every member that answers has acted on the drops that it was told of.
    pub fn has_heard_drops(&self, cx: &Context) -> bool {
        self.members.marked(Mark::MissesDrop).all(|it| {
            let has_refused =
                (self.batches.as_ref()).is_some_and(|all| all.refusal(it.host).is_some());
            has_refused || cx.link().is_silent(it.host)
        })
    }
}

/// Whether the flows that a host has said it has may be gone.
pub(super) fn is_absent(cx: &Context, host: HostId) -> bool {
    cx.link().is_suspect(host) || removal_of(cx, host).is_some()
}

pub(super) fn next_look(cx: &Context) -> Nanos {
    cx.now() + cx.link().patience() / 4
}

fn removal_of(cx: &Context, host: HostId) -> Option<Error> {
    let message = || {
        format!("host {host} has been removed from the cluster, with flows that it had received")
    };
    let has_left = cx.chain().seat(host).is_some_and(|seat| seat.has_left());
    has_left.then(|| Error::new(Code::HostLost, message()).at(host))
}

/// Each host's parts of the batch that was `added` there, as of this position in the log.
fn parts_before(
    log: &Log,
    added: u32,
    position: u32,
) -> Result<BTreeMap<HostId, Vec<Part>>, Error> {
    let plans = Plans::of(log, position)?;
    let batch = (added, log.get(added).unpack().ok_or_else(undecodable)?);
    parts_of(&mut Survey::new(None, None), (log, &plans), batch, |_| true)
}

fn is_held_up_by(tally: &Tally, member: &MemberView) -> bool {
    tally.awaited.contains(&member.host)
        || tally.whole.contains_key(&member.host)
        || (tally.senders.contains(&member.host) && !member.has_sent())
}

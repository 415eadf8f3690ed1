//! The keeper's role: vote on registers, and take over a coflow whose steward has gone.

mod archive;
mod catch_up;
mod copy;
mod lineage;
mod membership;
mod memory;
mod quota;
mod recall;
mod returned;
mod supply;
mod tombstones;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::archive::Archive;
pub use self::archive::age_of;
use self::catch_up::CatchUp;
use self::copy::{LogChange, Past, RegisterCopy, StoredBatches};
use self::memory::Boot;
use self::quota::{Charge, Usage};
pub use self::tombstones::Page as TombstonePage;
use super::context::{Context, Records, Timer};
use super::disk::{self, Key, StoredSlot};
use super::link::Watch;
use super::message::{Dated, Final, Message, Prepare, Promise, ToKeeper, ToSteward, Want};
use super::payer::Payer;
use super::placement::Digests;
use super::record::{Entry, Log, Tip, Value};
use super::register::{Ballot, Memory, Slot, Version};
use crate::{CoflowId, HostId, Nanos, Ticket};

/// With so many votes waiting for the disk, requests for more are as good as lost.
const MAX_HELD_VOTES: usize = 65_536;

/// A vote that waits for a sync.
struct HeldVote {
    /// That of the last write before it.
    token: u64,
    to: HostId,
    vote: Message,
}

#[derive(Default)]
pub struct Keeper {
    copies: BTreeMap<CoflowId, Box<RegisterCopy>>,
    archive: Archive,
    usage: Usage,
    boot: Boot,
    round: recall::Round,
    unsynced: VecDeque<HeldVote>,
    last_token: u64,
    synced_token: u64,
    /// The latest write of the drain or the host lists, which follows those of any repair.
    settings_token: u64,
    /// The disk has host lists, and what this boot last wrote of them.
    is_bound: bool,
    stored_lists: Option<(Digests, bool)>,
    catch_up: CatchUp,
    /// Unreleased coflows whose keepers have changed, and that no new term has written here
    /// since. Each has the term of the value that it held then.
    handovers: BTreeMap<CoflowId, Option<Ballot>>,
    passes: supply::Passes,
    /// The peers that will be asked for a receipt when the handover's pass ends.
    handed_to: BTreeSet<HostId>,
}

impl Keeper {
    pub fn boot(cx: &mut Context, records: Vec<(Key, Vec<u8>)>, founding: bool) -> Self {
        let mut keeper = Self {
            boot: Boot::new(cx, founding),
            ..Self::default()
        };
        let (mut slots, mut batches) = (Vec::new(), StoredBatches::new());
        for (key, bytes) in records {
            match key {
                Key::Mark => keeper
                    .archive
                    .restore_mark(disk::decode(&bytes).unwrap_or_default()),
                Key::Final(id) => {
                    if let Some(last) = disk::decode(&bytes) {
                        let since_ms = cx.running.since_ms(key);
                        (keeper.archive).restore(&mut keeper.usage, id, &last, since_ms);
                    }
                }
                Key::Tombstones(number) => {
                    let page = disk::decode(&bytes).unwrap_or_default();
                    keeper.archive.tombstones.restore(number, page);
                }
                Key::Hosts => keeper.is_bound = true,
                Key::Novice => keeper.catch_up.novice = true,
                Key::Gap => keeper.catch_up.lineage.gap = true,
                Key::Slot(id) => {
                    slots.push((id, disk::decode(&bytes).map(|it: StoredSlot| it.slot)))
                }
                Key::Batch(id, chain) => {
                    batches.extend(disk::decode(&bytes).map(|b| ((id, chain), b)))
                }
                _ => {}
            }
        }
        keeper.archive.end_boot(cx);
        cx.start_ageing();
        for (id, slot) in slots {
            let slot = slot.filter(|_| keeper.last(id).is_none() && !keeper.has_tombstone(id));
            match slot.and_then(|slot| RegisterCopy::load(cx, id, slot, &mut batches)) {
                Some(copy) => _ = keeper.copies.insert(id, Box::new(copy)),
                None => cx.erase(Key::Slot(id)),
            }
            keeper.follow(cx, id);
        }
        for (id, chain) in batches.into_keys() {
            cx.erase(Key::Batch(id, chain));
        }
        keeper.check_stewards(cx, |_| true);
        keeper
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        for (&id, copy) in &self.copies {
            assert!(
                self.archive.first_in(id..=id).is_none(),
                "a released coflow has no register"
            );
            assert_eq!(copy.watched, copy.value().map(|_| copy.slot.promised));
        }
        let watched = self.copies.values().filter(|copy| copy.watched.is_some());
        assert_eq!(self.usage.total.live, watched.count());
        assert_eq!(self.usage.total.records, self.kept());
        assert!(self.handovers.keys().all(|id| self.copies.contains_key(id)));
        assert!(
            self.unsynced
                .iter()
                .all(|held| held.token > self.synced_token)
        );
        self.copies.len() + self.unsynced.len()
    }

    pub fn kept(&self) -> usize {
        self.copies.len() + self.archive.len()
    }

    pub fn handovers(&self, cx: &Context) -> usize {
        let unsynced = usize::from(!self.settings_synced());
        let passing = usize::from(self.passes.contains_key(&None));
        let registers = self.handovers.len() + self.usage.total.unsure;
        let apart = usize::from(self.is_joining() || !self.has_heard_most(cx));
        let questions = self.catch_up.unanswered() + self.recalls_left(cx);
        registers + questions + passing + unsynced + apart
    }

    pub fn settings_synced(&self) -> bool {
        self.synced_token >= self.settings_token
    }

    pub fn last(&self, id: CoflowId) -> Option<Final> {
        self.archive.get(id)
    }

    pub fn has_tombstone(&self, id: CoflowId) -> bool {
        self.archive.tombstones.get(id).is_some()
    }

    /// Those of these tickets that this keeper knows to be released.
    pub fn released_among(&self, tickets: &BTreeSet<Ticket>) -> Vec<Ticket> {
        self.archive.released_among(tickets)
    }

    /// The tickets of the unreleased coflows that it keeps.
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> + '_ {
        self.copies
            .values()
            .filter_map(|copy| Some(copy.value()?.ticket))
    }

    /// How long it has run since it got this ticket of the ID, if it has.
    pub fn age_ms(&self, cx: &Context, id: CoflowId, ticket: Ticket) -> u64 {
        let since = self.copies.get(&id).and_then(|copy| copy.since);
        (since.filter(|since| since.0 == ticket)).map_or(0, |since| cx.running_ms() - since.1)
    }

    pub fn store_running_time(&self, cx: &mut Context) {
        cx.start_ageing();
        self.archive.store_mark(cx);
    }

    /// The latest term that this keeper knows of.
    pub fn promised(&self, id: CoflowId) -> Option<Ballot> {
        let copy = self.copies.get(&id)?;
        Some(copy.slot.promised).filter(|ballot| !ballot.is_floor())
    }

    /// What a new term on this host starts from: a round to beat, and the log at hand.
    pub fn known(&self, id: CoflowId) -> (u32, Log) {
        match self.copies.get(&id) {
            Some(copy) => (copy.slot.promised.round, copy.log.clone()),
            None => (0, Log::default()),
        }
    }

    pub fn handle(&mut self, cx: &mut Context, from: HostId, id: CoflowId, message: ToKeeper) {
        match message {
            ToKeeper::Withdraw(ballot) => return self.withdraw(cx, id, ballot),
            ToKeeper::CaughtUp { boot } => return self.on_caught_up(cx, id, boot),
            ToKeeper::Issued { boot } => return self.on_issued(cx, id, boot),
            _ => {}
        }
        if let Some(last) = self.last(id) {
            return cx.send(from, Message::Final(id, last));
        }
        if !self.copies.contains_key(&id)
            && let Some(ticket) = self.archive.tombstones.get(id)
        {
            return cx.send(from, Message::Tombstone(id, ticket));
        }
        if self.unsynced.len() >= MAX_HELD_VOTES && !matches!(message, ToKeeper::Copy(..)) {
            return;
        }
        let (mut payer, mut slot) = (None, self.archive.empty_slot(cx, id));
        slot.blank &= !self.boot.has_issued(id);
        if let ToKeeper::Prepare(prepare) = message {
            if self.awaited_disk(cx, id).is_some() || self.postpone(cx, from, id, prepare) {
                return;
            }
            payer = Some(prepare.payer);
            if !prepare.old {
                // One of the two clocks is wrong. If it is this one, a floor would depose every term.
                slot.promised = Ballot::default();
            }
        }
        self.bind_to_lists(cx);
        let fresh = || Box::new(RegisterCopy::fresh(slot));
        let mut copy = self.copies.remove(&id).unwrap_or_else(fresh);
        let (promised, version) = (copy.slot.promised, copy.slot.version());
        let vote = match message {
            ToKeeper::Prepare(prepare) => Some(self.prepare(cx, id, &mut copy, prepare)),
            ToKeeper::Accept {
                version,
                value,
                base,
                entries,
            } => Some(self.accept(cx, id, &mut copy, (version, value), (base, entries))),
            ToKeeper::Copy(slot, entries) => {
                self.merge(cx, from, id, &mut copy, (slot, entries));
                None
            }
            ToKeeper::Withdraw(_) | ToKeeper::CaughtUp { .. } | ToKeeper::Issued { .. } => None,
        };
        assert!(
            copy.slot.promised >= promised && copy.slot.version() >= version,
            "a keeper takes back no vote"
        );
        if !copy.is_unused() {
            if copy.charge.is_none() {
                copy.charge = payer.map(Charge::record);
                self.usage.replace(None, copy.charge);
            }
            self.copies.insert(id, copy);
            self.follow(cx, id);
        }
        // Even a vote that wrote nothing may speak of an earlier write that is not yet synced.
        match vote.map(|vote| Message::Steward(id, vote)) {
            Some(vote) if self.synced_token == self.last_token => cx.send(from, vote),
            Some(vote) => self.unsynced.push_back(HeldVote {
                token: self.last_token,
                to: from,
                vote,
            }),
            None => {}
        }
    }

    fn prepare(
        &mut self,
        cx: &mut Context,
        id: CoflowId,
        copy: &mut RegisterCopy,
        prepare: Prepare,
    ) -> ToSteward {
        let Prepare {
            ballot,
            poll,
            have,
            lists,
            payer,
            ..
        } = prepare;
        // A first round comes from a host that knows nothing of the ID, such as one where a client
        // repeats its submission. It is sent to the steward that there is, and deposes no one.
        let promised = copy.slot.promised;
        if ballot.round == 1 && ![Ballot::default(), ballot].contains(&promised) {
            return ToSteward::Refused { ballot, promised };
        }
        if let Err(promised) = copy.slot.promise(ballot) {
            return ToSteward::Refused { ballot, promised };
        }
        copy.add_bidder(ballot);
        if ballot != promised {
            copy.store(cx, id, None, self.next_token());
        }
        let same_lists = lists == cx.placement().digests();
        let promise = Promise {
            poll,
            slot: copy.slot.clone(),
            entries: (copy.log.tip() != have).then(|| copy.log.since(0)),
            sets: if same_lists {
                Vec::new()
            } else {
                cx.placement().sets(id)
            },
            memory: match copy.slot.blank && copy.slot.accepted.is_none() {
                // It has either never had the register, or has dropped its release.
                true if self.boot.has_all_traces(cx, id) => Memory::Sure,
                _ => self.boot.memory(cx, id, copy),
            },
            // Under another list it may speak of other hosts than the steward counts.
            view: match same_lists {
                true => self.boot.view(cx, id),
                false => self.boot.name,
            },
            full: self.usage.check(cx.config(), payer),
            age: age_of(cx, id),
            dated: Dated {
                in_this_boot: copy.past != Past::Doubtful && self.is_first_list(cx, id),
                in_future: false,
            },
            marked: self.archive.floor_for(cx, id).is_some(),
            alone: copy.bidders.as_ref().is_some_and(|all| all.len() == 1),
            placed: (copy.placed && !self.is_contradicted(cx)) || self.can_place(cx, id),
        };
        ToSteward::Promise(ballot, promise)
    }

    fn withdraw(&mut self, cx: &mut Context, id: CoflowId, ballot: Ballot) {
        self.catch_up.withdraw(id, ballot);
        if let Some(copy) = self.copies.get_mut(&id)
            && let Some(bidders) = &mut copy.bidders
        {
            bidders.retain(|bidder| *bidder != ballot);
            if bidders.is_empty() {
                self.forget(cx, id);
            }
        }
    }

    fn accept(
        &mut self,
        cx: &mut Context,
        id: CoflowId,
        copy: &mut RegisterCopy,
        (version, value): (Version, Value),
        (base, entries): (Tip, Vec<Entry>),
    ) -> ToSteward {
        let ballot = version.ballot;
        let newer = ballot >= copy.slot.promised && copy.slot.is_behind(version);
        let tip = entries.iter().fold(base, Tip::after);
        if newer && !(copy.log.starts_with(base) && tip == Tip::of(&value)) {
            let have = copy.log.tip();
            return ToSteward::Behind { version, have };
        }
        // A term repeats its value to learn whether it still leads. That needs no sync.
        let held = copy.slot.accepted.as_ref();
        let same_term = held.is_some_and(|held| held.0.ballot == ballot);
        let repeat = same_term && held.is_some_and(|held| held.1 == value);
        if let Err(promised) = copy.slot.accept(version, value) {
            return ToSteward::Refused { ballot, promised };
        }
        copy.bidders = None;
        if !std::mem::replace(&mut copy.placed, true) && repeat && self.catch_up.lineage.gap {
            copy.store_slot(cx, id, None);
        }
        self.catch_up.end_novitiate(cx);
        // A peer's copy of this term's write may have come first, so `same_term` does not tell.
        if self
            .handovers
            .get(&id)
            .is_some_and(|&old| old != Some(ballot))
        {
            self.handovers.remove(&id);
        }
        if !repeat {
            let keep = base.len;
            let log = newer.then_some(LogChange { keep, entries });
            copy.store(cx, id, log, self.next_token());
        }
        assert!(
            !copy.slot.is_behind(version),
            "a keeper holds what it votes for, or later"
        );
        let memory = self.boot.memory(cx, id, copy);
        ToSteward::Accepted { version, memory }
    }

    /// Takes in a peer's copy.
    fn merge(
        &mut self,
        cx: &mut Context,
        from: HostId,
        id: CoflowId,
        copy: &mut RegisterCopy,
        (slot, entries): (Slot<Value>, Vec<Entry>),
    ) {
        let (before, newer) = (copy.slot.clone(), slot.version() > copy.slot.version());
        copy.slot.merge(slot);
        // The peer may have missed a release that this keeper has dropped. An empty disk has dropped none.
        copy.slot.blank |= before.blank && !self.catch_up.owes(Want::Restock, from);
        self.boot.review_past(cx, id, copy);
        // Even a bare promise is a trace, as a write that this keeper accepted may be on its way to the peer.
        copy.past = match copy.past {
            Past::Unseen | Past::Hearsay if copy.slot.accepted.is_none() => Past::Hearsay,
            Past::Known => Past::Known,
            _ => Past::Doubtful,
        };
        if copy.bidders.take().is_some() || copy.slot != before {
            let log = newer.then_some(LogChange { keep: 0, entries });
            copy.store(cx, id, log, self.next_token());
        }
        if copy.slot.promised.host == cx.host() {
            // The term may be one of an earlier boot, which ended without a word.
            cx.send(cx.host(), Message::Check(id, copy.slot.promised));
        }
    }

    fn next_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    pub fn on_persisted(&mut self, cx: &mut Context, token: u64) {
        self.synced_token = self.synced_token.max(token);
        while let Some(held) = self.unsynced.pop_front_if(|held| held.token <= token) {
            cx.send(held.to, held.vote);
        }
    }

    pub fn on_final(&mut self, cx: &mut Context, id: CoflowId, last: &Final) {
        self.archive.add(cx, &mut self.usage, id, last);
        self.forget(cx, id);
    }

    /// A copy goes only for a tombstone that is kept in its place, as the sender may leave the cluster.
    pub fn on_tombstone(&mut self, cx: &mut Context, id: CoflowId, ticket: Ticket) {
        if self.copies.contains_key(&id) {
            self.on_tombstones(cx, vec![(id, ticket)]);
        }
    }

    pub fn on_tombstones(&mut self, cx: &mut Context, all: TombstonePage) {
        self.archive.bury(cx, &all);
        // Any copy is stale, and would answer in the tombstone's place.
        all.into_iter().for_each(|(id, _)| self.forget(cx, id));
    }

    /// Drops the copy of a register that is final, has expired, or is now kept by others.
    pub fn forget(&mut self, cx: &mut Context, id: CoflowId) {
        if let Some(mut copy) = self.copies.remove(&id) {
            copy.erase(cx, id);
            self.usage.replace_live(cx, copy.charge, None);
            cx.rewatch(copy.watched.map(|term| term.host), None, Watch::Close);
            cx.set_timer(Timer::Keeper(id), None);
            self.handovers.remove(&id);
        }
    }

    /// A term on this host found that the other keepers have let the register expire.
    pub fn on_expired(&mut self, cx: &mut Context, id: CoflowId) {
        let copy = self.copies.get(&id).filter(|copy| copy.bidders.is_none());
        if let Some(floor) = copy.map(|copy| copy.slot.promised.round) {
            self.archive.retire(cx, id, floor);
            self.forget(cx, id);
        }
    }

    /// Counts the copy as what it now is.
    fn recount(&mut self, cx: &mut Context, id: CoflowId) {
        let Some(copy) = self.copies.get_mut(&id) else {
            return;
        };
        self.boot.review_past(cx, id, copy);
        let charge = match copy.value() {
            Some(record) => Charge {
                payer: Payer::of(&record.tenant),
                live: true,
                unsure: copy.past != Past::Known,
                bytes: copy.log.bytes(),
            },
            None => Charge::record(copy.charge.map(|old| old.payer).unwrap_or_default()),
        };
        self.usage
            .replace_live(cx, copy.charge.replace(charge), Some(charge));
    }

    /// Watches the steward of an admitted coflow, and restarts the copy's timer if that changed.
    fn follow(&mut self, cx: &mut Context, id: CoflowId) {
        self.recount(cx, id);
        let Some(copy) = self.copies.get_mut(&id) else {
            return;
        };
        let term = copy.value().map(|_| copy.slot.promised);
        if term.is_none() || term != copy.watched {
            let old = std::mem::replace(&mut copy.watched, term);
            cx.rewatch(old.map(|t| t.host), term.map(|t| t.host), Watch::Close);
            copy.vacant = false;
            let is_stray = || !cx.placement().keepers(id).hosts.contains(&cx.host());
            let wait = match term {
                None => cx.config().retention,
                // A term that has left this keeper out will never catch it up.
                Some(_) if copy.past != Past::Known && is_stray() => handover_delay(cx, id),
                Some(_) => check_interval(cx),
            };
            // A steward on this host cannot end without a word.
            let remote = term.is_none_or(|term| term.host != cx.host());
            cx.set_timer(Timer::Keeper(id), remote.then_some(cx.now() + wait));
            if let Some((ballot, promised)) = old.zip(term) {
                cx.tell_steward(ballot.host, id, ToSteward::Refused { ballot, promised });
            }
        }
    }

    /// Asks the stewards on these hosts whether their terms still run.
    pub fn check_stewards(&self, cx: &mut Context, on: impl Fn(HostId) -> bool) {
        for (&id, copy) in &self.copies {
            if let Some(term) = copy.watched.filter(|term| on(term.host)) {
                cx.send(term.host, Message::Check(id, term));
            }
        }
    }

    /// Under two host lists, two keepers are each the first to take over, and could outbid each other for ever.
    pub fn on_deposed(&mut self, cx: &mut Context, id: CoflowId) {
        if let Some(copy) = self.copies.get_mut(&id) {
            let patience = cx.link().patience();
            copy.yields_until = cx.now() + cx.rng().u64(patience / 4..=patience);
        }
    }

    pub fn on_vacant(&mut self, cx: &mut Context, id: CoflowId, term: Ballot) {
        if let Some(copy) = self.copies.get_mut(&id)
            && copy.watched == Some(term)
        {
            copy.vacant = true;
            let at = copy.yields_until.max(cx.now() + takeover_delay(cx, id));
            cx.hasten_timer(Timer::Keeper(id), at);
        }
    }

    pub fn on_silence(&mut self, cx: &mut Context) {
        self.give_up_on_silent(cx);
        for (&id, copy) in &self.copies {
            if copy
                .watched
                .is_some_and(|term| cx.link().is_suspect(term.host))
            {
                let at = cx.now() + cx.link().patience() / 2 + takeover_delay(cx, id);
                cx.hasten_timer(Timer::Keeper(id), at);
            }
        }
    }

    /// Returns whether this host should take the coflow over.
    pub fn on_timer(&mut self, cx: &mut Context, id: CoflowId) -> bool {
        let Some(copy) = self.copies.get(&id) else {
            return false;
        };
        let at = cx.now() + check_interval(cx);
        cx.set_timer(Timer::Keeper(id), at);
        match copy.watched {
            Some(_) if self.is_leaderless(cx, id, copy) => {
                // In case the attempt comes to nothing.
                let patience = cx.link().patience();
                let again = cx.now() + cx.rng().u64(2 * patience..6 * patience);
                cx.set_timer(Timer::Keeper(id), again);
                return true;
            }
            Some(term) => cx.send(term.host, Message::Check(id, term)),
            None => {
                if self.archive.retire(cx, id, copy.slot.promised.round) {
                    self.forget(cx, id);
                }
            }
        }
        false
    }

    fn is_leaderless(&self, cx: &Context, id: CoflowId, copy: &RegisterCopy) -> bool {
        let wanted = copy.vacant || copy.past != Past::Known || self.handovers.contains_key(&id);
        copy.watched
            .is_some_and(|term| wanted || cx.link().is_suspect(term.host))
    }

    pub fn expire(&mut self, cx: &mut Context) {
        self.archive.expire(cx, &mut self.usage);
    }
}

/// Restarts and silence are noticed per peer. This slow check catches whatever else ends a term.
fn check_interval(cx: &Context) -> Nanos {
    2 * cx.config().host_timeout
}

/// How long it leaves to a steward, to write to all the keepers that there now are.
fn handover_delay(cx: &Context, id: CoflowId) -> Nanos {
    4 * cx.link().patience() + takeover_delay(cx, id)
}

/// How long this keeper leaves to those before it, so that they do not all take over at once.
fn takeover_delay(cx: &Context, id: CoflowId) -> Nanos {
    let keepers = cx.placement().keepers(id).hosts;
    let ahead = keepers.iter().take_while(|&&host| host != cx.host());
    let live = ahead.filter(|&&host| !cx.link().is_suspect(host)).count();
    (live + if cx.is_draining() { keepers.len() } else { 0 }) as u64 * cx.link().patience()
}

//! The keeper's role: vote on the registers of its groups, and take over a coflow whose steward has gone.
//!
//! Invariants:
//!
//! 1. **A vote is of one generation.** A keeper votes only in the latest that it knows of a group, only
//!    if that names it, and never after it has made or heard of a promise on that generation's `next`.
//! 2. **Sure means unbroken.** It is sure of a register only if the generation names its present boot,
//!    a term has caught it up, or its mates have shown that no earlier boot voted on it.
//! 3. **What it says is on its disk.** Every vote waits for the sync of all that was written before it.
//! 4. **A register goes only for what stands in its place:** a last record, a tombstone, a mark, or
//!    a later generation that has its copy.

mod absent;
mod archive;
mod by_group;
mod copy;
mod fence;
mod handover;
mod inheritance;
mod last_page;
mod last_records;
mod loss;
mod loss_date;
mod memory;
mod quota;
mod recall;
mod returned;
mod roles;
mod summary;
mod supply;
mod takeover;
mod tenure;
mod tombstones;
mod votes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::archive::Archive;
pub use self::archive::age_of;
use self::by_group::ByGroup;
use self::copy::{Past, RegisterCopy, StoredBatches};
pub use self::handover::take_root;
pub use self::inheritance::{Estate, list_to_inherit};
pub use self::last_page::{Last, LastPage};
pub use self::loss_date::may_predate_loss;
use self::memory::Boot;
use self::quota::{Charge, Usage};
pub use self::summary::Likeness;
pub use self::tenure::StoredTenure;
use self::tenure::Tenure;
pub use self::tombstones::Page as TombstonePage;
use super::chain::GroupId;
use super::context::{Context, Records, Settings, Timer};
use super::link::Watch;
use super::message::{Final, Message};
use super::record::Log;
use super::register::Ballot;
use crate::control::disk::{self, Key, StoredSlot};
use crate::control::record::payer::Payer;
use crate::{CoflowId, HostId, Ticket};

/// A vote that waits for a sync.
struct HeldVote {
    /// The disk's token for the last write before the vote.
    token: u64,
    to: HostId,
    vote: Message,
}

#[derive(Default)]
pub struct Keeper {
    copies: ByGroup<Box<RegisterCopy>>,
    archive: Archive,
    usage: Usage,
    boot: Boot,
    tenures: BTreeMap<GroupId, Tenure>,
    /// See [`Self::take_changed`].
    changed: BTreeSet<GroupId>,
    inheritance: inheritance::Inheritance,
    postponed: fence::Postponed,
    questions: recall::Questions,
    transfers: supply::Transfers,
    unsynced: VecDeque<HeldVote>,
    last_token: u64,
    synced_token: u64,
    /// The latest write of a drain, a confirmation or an acceptance.
    settings_token: u64,
    /// The host's directories must be marked as a copy until this is synced.
    copy_token: u64,
    /// Its token for the last write before a recall's latest answer.
    recalled_token: u64,
    /// It has heard of a release since that answer. Nothing else waits for a release's sync.
    has_new_releases: bool,
}

impl Keeper {
    pub fn boot(cx: &mut Context, records: Vec<(Key, Vec<u8>)>, founding: bool) -> Self {
        let mut keeper = Self {
            copies: ByGroup::new(cx.groups()),
            archive: Archive::new(cx.groups()),
            boot: Boot::new(cx, founding),
            copy_token: if cx.is_copy { u64::MAX } else { 0 },
            ..Self::default()
        };
        let (mut slots, mut batches) = (Vec::new(), StoredBatches::new());
        let (mut pages, mut loose) = (BTreeMap::new(), Vec::new());
        for (key, bytes) in records {
            match key {
                Key::Mark => keeper
                    .archive
                    .restore_mark(disk::decode(&bytes).unwrap_or_default()),
                Key::Final(id) => {
                    if let Some(last) = disk::decode(&bytes) {
                        let came_ms = cx.running.since_ms(key);
                        loose.push(Last { id, came_ms, last });
                    }
                }
                Key::Finals(number) => pages.extend(disk::decode(&bytes).map(|it| (number, it))),
                Key::Tombstones(number) => {
                    let page = disk::decode(&bytes).unwrap_or_default();
                    keeper.archive.tombstones.restore(number, page);
                }
                Key::Hosts => keeper.inheritance.lists = disk::decode(&bytes),
                Key::Gap => keeper.inheritance.has_gap = true,
                Key::Group(group) => {
                    if let Some(stored) = disk::decode::<StoredTenure>(&bytes) {
                        cx.note_generation(group, stored.voters.clone());
                        keeper.tenures.insert(group, Tenure::new(cx, stored));
                    }
                }
                Key::Slot(id) => slots.push((id, disk::decode::<StoredSlot>(&bytes))),
                Key::Batch(id, chain) => {
                    batches.extend(disk::decode(&bytes).map(|b| ((id, chain), b)))
                }
                _ => {}
            }
        }
        (keeper.archive).end_boot(cx, &mut keeper.usage, (pages, loose));
        cx.start_ageing();
        for (id, slot) in slots {
            let slot = slot.filter(|_| !keeper.is_released(id) && !keeper.has_retired(cx, id));
            match slot.and_then(|slot| RegisterCopy::load(cx, id, slot, &mut batches)) {
                Some(copy) => _ = keeper.copies.insert(id, Box::new(copy)),
                None => cx.erase(Key::Slot(id)),
            }
            keeper.follow(cx, id);
        }
        for (id, chain) in batches.into_keys() {
            cx.erase(Key::Batch(id, chain));
        }
        cx.lag.has_lost_state |= keeper.starts_with_loss(cx);
        keeper.on_epoch(cx);
        if founding {
            for group in Vec::from_iter(keeper.groups()) {
                keeper.become_sure(cx, group);
            }
        }
        keeper.check_stewards(cx, |_| true);
        keeper
    }

    /// Whether the ID's group has gone on without this host. It may have stopped as it dropped the
    /// registers, or have some pieces of a copy that a mover will send again.
    fn has_retired(&self, cx: &Context, id: CoflowId) -> bool {
        let group = cx.group_of(id);
        (self.tenures.get(&group)).is_some_and(|it| !it.is_voter && !it.stored.has_copy)
            && list_to_inherit(cx, group).is_none()
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        for (id, copy) in self.copies.iter() {
            assert!(
                !self.archive.contains(id),
                "a released coflow has no register"
            );
            assert_eq!(copy.watched, self.term_to_watch(id, copy));
        }
        let live = self.copies.iter().filter(|(_, it)| it.value().is_some());
        assert_eq!(self.usage.total.live, live.count());
        assert_eq!(self.usage.total.records, self.kept());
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

    /// The unreleased coflows that it has yet to catch up on, and the groups that it has yet to recall. What
    /// it has recalled must be synced too, since an operator may next wipe the mates that it came from.
    pub fn repairs(&self, cx: &Context) -> usize {
        self.usage.total.unsure
            + self.recalls_left(cx).max(self.groups_with_loss())
            + usize::from(cx.is_copy)
            + usize::from(!self.settings_synced() || self.synced_token < self.recalled_token)
    }

    pub fn set_draining(&mut self, cx: &mut Context, draining: bool) {
        cx.set_draining(draining);
        let value = draining.then(|| disk::encode(&()));
        cx.persist(Key::Draining, value, Some(self.token_for_setting()));
    }

    /// The host has not caught up until the write with this token is synced.
    pub fn token_for_setting(&mut self) -> u64 {
        self.settings_token = self.next_token();
        self.settings_token
    }

    pub fn set_moving(&mut self, cx: &mut Context, is_moving: bool) {
        (cx.is_moving, self.settings_token) = (is_moving, self.next_token());
        cx.may_stop &= is_moving;
        let value =
            is_moving.then(|| disk::encode_since(&(), cx.may_stop.then(|| cx.running_ms())));
        cx.persist(Key::Moving, value, Some(self.settings_token));
    }

    pub fn settings_synced(&self) -> bool {
        self.synced_token >= self.settings_token
    }

    pub fn last(&self, id: CoflowId) -> Option<Final> {
        self.archive.get(id)
    }

    pub fn released_ticket(&self, id: CoflowId) -> Option<Ticket> {
        let kept = self.last(id).map(|last| last.record.ticket);
        kept.or(self.archive.tombstones.get(id))
    }

    pub fn has_tombstone(&self, id: CoflowId) -> bool {
        self.archive.tombstones.get(id).is_some()
    }

    pub fn is_released(&self, id: CoflowId) -> bool {
        self.archive.contains(id) || self.has_tombstone(id)
    }

    /// Those of these tickets that this keeper knows to be released.
    pub fn released_among(&self, tickets: &BTreeSet<Ticket>) -> Vec<Ticket> {
        self.archive.released_among(tickets)
    }

    /// The tickets of the unreleased coflows that it keeps.
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> + '_ {
        self.copies
            .iter()
            .filter_map(|(_, copy)| Some(copy.value()?.ticket))
    }

    /// How long it has run since it got this ticket of the ID, if it has.
    pub fn age_ms(&self, cx: &Context, id: CoflowId, ticket: Ticket) -> u64 {
        let since = self.copies.get(id).and_then(|copy| copy.since);
        (since.filter(|since| since.0 == ticket)).map_or(0, |since| cx.running_ms() - since.1)
    }

    pub fn store_running_time(&self, cx: &mut Context) {
        cx.start_ageing();
        self.archive.store_mark(cx);
    }

    /// The latest term that this keeper knows of.
    pub fn promised(&self, id: CoflowId) -> Option<Ballot> {
        let copy = self
            .office(self.copies.group_of(id))
            .and(self.copies.get(id))?;
        Some(copy.slot.promised).filter(|ballot| !ballot.is_floor())
    }

    pub fn has_accepted(&self, id: CoflowId) -> bool {
        (self.copies.get(id)).is_some_and(|copy| copy.slot.accepted.is_some())
    }

    /// What a new term on this host starts from: a round to beat, and the log at hand.
    pub fn known(&self, id: CoflowId) -> (u32, Log) {
        match self.copies.get(id) {
            Some(copy) => (copy.slot.promised.round, copy.log.clone()),
            None => (0, Log::default()),
        }
    }

    fn next_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    /// Even a vote that wrote nothing may speak of an earlier write that is not yet synced.
    fn send_when_synced(&mut self, cx: &mut Context, to: HostId, vote: Message) {
        if self.synced_token == self.last_token {
            return cx.send(to, vote);
        }
        let token = self.last_token;
        self.unsynced.push_back(HeldVote { token, to, vote });
    }

    /// The peer restarted, or messages to or from it were lost.
    pub fn on_reset(&mut self, cx: &mut Context, peer: HostId) {
        self.boot.ask_again(cx, peer);
        self.recall_again(cx, peer);
        self.renew_claim(cx, peer);
        self.abandon_fetches(peer);
        self.check_stewards(cx, |host| host == peer);
    }

    pub fn on_persisted(&mut self, cx: &mut Context, token: u64) {
        self.synced_token = self.synced_token.max(token);
        while let Some(held) = self.unsynced.pop_front_if(|held| held.token <= token) {
            cx.send(held.to, held.vote);
        }
    }

    pub fn on_final(&mut self, cx: &mut Context, id: CoflowId, last: &Final) {
        self.has_new_releases = true;
        self.tell_forebears(cx, id, last);
        self.archive.add(cx, &mut self.usage, id, last);
        self.forget(cx, id);
    }

    /// A copy goes only for a tombstone that is kept in its place, as the sender may leave the cluster.
    pub fn on_tombstone(&mut self, cx: &mut Context, id: CoflowId, ticket: Ticket) {
        if self.copies.contains(id) {
            self.on_tombstones(cx, vec![(id, ticket)]);
        }
    }

    pub fn on_tombstones(&mut self, cx: &mut Context, all: TombstonePage) {
        self.has_new_releases = true;
        self.archive.bury(cx, &all);
        // Any copy is stale, and would answer in the tombstone's place.
        all.into_iter().for_each(|(id, _)| self.forget(cx, id));
    }

    /// Drops the copy of a register that is final, has expired, or is now kept by others.
    pub fn forget(&mut self, cx: &mut Context, id: CoflowId) {
        if let Some(mut copy) = self.copies.remove(id) {
            copy.erase(cx, id);
            self.usage.replace_live(cx, copy.charge, None);
            cx.rewatch(copy.watched.map(|term| term.host), None, Watch::Close);
            cx.set_timer(Timer::Keeper(id), None);
            self.review_loss(cx, cx.group_of(id));
        }
    }

    /// A term on this host found that the other keepers have let the register expire.
    pub fn on_expired(&mut self, cx: &mut Context, id: CoflowId) {
        let copy = self.copies.get(id).filter(|copy| copy.bidders.is_none());
        if let Some(floor) = copy.map(|copy| copy.slot.promised.round) {
            self.archive.retire(cx, id, floor);
            self.forget(cx, id);
        }
    }

    /// Counts the copy as what it now is.
    fn recount(&mut self, cx: &mut Context, id: CoflowId) {
        let office = self.office(cx.group_of(id));
        let loss = office.and_then(|it| it.stored.loss);
        let (is_voter, is_new) = (office.is_some(), self.is_sure_if_unseen(cx, id));
        let Some(copy) = self.copies.get_mut(id) else {
            return;
        };
        copy.review_past(is_new);
        if copy.past == Past::Known {
            copy.mended_loss = loss;
        }
        let charge = match copy.value() {
            Some(record) => Charge {
                live: true,
                unsure: is_voter && copy.past != Past::Known,
                bytes: copy.log.held_bytes(),
                reading_bytes: copy.log.reading_bytes(),
                ..Charge::record(Payer::of(&record.tenant))
            },
            None => Charge::record(copy.charge.map(|old| old.payer).unwrap_or_default()),
        };
        self.usage
            .replace_live(cx, copy.charge.replace(charge), Some(charge));
    }

    pub fn expire(&mut self, cx: &mut Context) {
        self.archive.expire(cx, &mut self.usage);
    }
}

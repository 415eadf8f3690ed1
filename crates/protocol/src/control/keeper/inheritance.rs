//! Brings the registers of disk formats 1 to 3, which were placed by ID, to their groups.
//!
//! The upgrade stopped every daemon, so no vote under the host lists is still to come. A group's first
//! generation *inherits*: in each boot its voters claim its registers from every *forebear*, which is a
//! host of the last list. So does each later one, until a move has had every forebear's answer. Only then
//! do forebears drop what they have. No record says who has answered, so a crash only repeats some claims.
//!
//! A voter promises on an ID once all of the ID's old keepers have answered, as they all had to after
//! a power cut. Only a destroyed host is excused.
//! `journal/inheritance.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};

use super::Keeper;
use super::fence::Fence;
use super::supply::{Closing, Part, Transfer};
use crate::control::chain::{GroupId, HostList};
use crate::control::context::{Context, Timer};
use crate::control::disk::StoredLists;
use crate::control::link::Watch;
use crate::control::message::groups::{Bequest, Lineage};
use crate::control::message::{Final, Message};
use crate::{CoflowId, HostId};

/// The most live forebears that a voter waits for at a time.
const WINDOW: usize = 16;

#[derive(Default)]
pub struct Inheritance {
    /// What this host's own disk says of the lists.
    pub lists: Option<StoredLists>,
    pub has_gap: bool,
    claims: BTreeMap<HostId, Claim>,
    /// Counts the tenures that have begun since the boot.
    era: u64,
    /// The era in which each of those began, and up to which each forebear has answered for them.
    began_in: BTreeMap<GroupId, u64>,
    heard_to: BTreeMap<HostId, u64>,
    bequests: BTreeMap<HostId, Bequest>,
    /// Forebears that could not answer for every group, and are asked again after a pause.
    unready: BTreeSet<HostId>,
}

/// An open question about the tenures up to this era.
#[derive(Clone, Copy)]
struct Claim {
    number: u32,
    era: u64,
}

/// How much a voter has of what a group's forebears kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Estate {
    Whole,
    /// A forebear that may well be running has yet to answer.
    Coming,
    /// It lacks only the answers of silent hosts that were evicted or removed.
    Partial,
}

impl Inheritance {
    /// Each generation claims everything again, as its copy may lack some.
    pub fn on_tenure(&mut self, group: GroupId) {
        self.era += 1;
        self.began_in.insert(group, self.era);
    }

    fn era_of(&self, group: GroupId) -> u64 {
        self.began_in.get(&group).copied().unwrap_or(0)
    }

    fn is_unheard(&self, host: HostId, group: GroupId) -> bool {
        self.heard_to.get(&host) < Some(&self.era_of(group))
    }

    /// Whether a forebear that kept the ID, by the lists that it ran with, may have dropped its release.
    fn may_have_dropped(&self, last: &HostList, id: CoflowId) -> bool {
        // Most hosts ran with the same lists, and finding keepers takes a hash for each host.
        let mut keepers = BTreeMap::new();
        for (host, bequest) in &self.bequests {
            if id.created_ms() >= bequest.dropped_ms || bequest.held.contains(&id) {
                continue;
            }
            let lists = match &bequest.lineage {
                Lineage::Moving(lists) => lists,
                Lineage::Settled | Lineage::Unknown => std::slice::from_ref(last),
            };
            for list in lists {
                if (keepers.entry(list).or_insert_with(|| list.keepers(id))).contains(host) {
                    return true;
                }
            }
        }
        false
    }
}

/// The last host list, if this generation of the group has yet to bring in what was kept under it.
pub fn list_to_inherit(cx: &Context, group: GroupId) -> Option<&HostList> {
    let inherits = cx.generation(group)?.inherits;
    cx.chain().forebears().filter(|_| inherits)
}

impl Keeper {
    fn inheriting(&self, cx: &Context) -> Vec<GroupId> {
        let inherits = |&group: &GroupId| list_to_inherit(cx, group).is_some();
        self.groups().filter(inherits).collect()
    }

    fn is_unheard(&self, cx: &Context, host: HostId, group: GroupId) -> bool {
        self.inheritance.is_unheard(host, group) && !cx.chain().is_destroyed(host)
    }

    /// `None` unless the group inherits, and this host votes in it.
    pub fn estate(&self, cx: &Context, group: GroupId) -> Option<Estate> {
        list_to_inherit(cx, group).and(self.office(group))?;
        let mut estate = Estate::Whole;
        for host in self.unheard_forebears(cx, group) {
            if cx.chain().is_active(host) || !cx.link().is_suspect(host) {
                return Some(Estate::Coming);
            }
            estate = Estate::Partial;
        }
        Some(estate)
    }

    /// A forebear that never heard of the release would offer the coflow again after its tombstones are gone.
    pub(super) fn tell_forebears(&self, cx: &mut Context, id: CoflowId, last: &Final) {
        let group = cx.group_of(id);
        if let Some(list) = list_to_inherit(cx, group)
            && last.record.epoch == 1
            && self.office(group).is_some()
            && self.copies.contains(id)
        {
            for host in list.keepers(id) {
                cx.send(host, Message::Final(id, last.clone()));
            }
        }
    }

    fn unheard_forebears(&self, cx: &Context, group: GroupId) -> impl Iterator<Item = HostId> {
        let hosts = list_to_inherit(cx, group)
            .into_iter()
            .flat_map(|it| it.hosts.iter());
        hosts
            .copied()
            .filter(move |&host| self.is_unheard(cx, host, group))
    }

    /// The forebears that a promise on this ID waits for.
    pub(super) fn unheard_keepers(&self, cx: &Context, id: CoflowId) -> Vec<HostId> {
        let group = cx.group_of(id);
        let Some(list) = list_to_inherit(cx, group).filter(|_| !self.is_past_lists(id)) else {
            return Vec::new();
        };
        let mut keepers = list.keepers(id);
        let bequests = keepers
            .iter()
            .filter_map(|it| self.inheritance.bequests.get(it));
        let lineages = Vec::from_iter(bequests.map(|it| &it.lineage));
        keepers.retain(|&host| self.is_unheard(cx, host, group));
        // Otherwise the register may be with its keepers under another list.
        let settled = lineages.iter().filter(|it| matches!(it, Lineage::Settled));
        let is_moving = lineages.iter().any(|it| matches!(it, Lineage::Moving(_)));
        let is_placed = settled.count() >= list.quorum() && !is_moving;
        match is_placed || !keepers.is_empty() {
            true => keepers,
            false => self.unheard_forebears(cx, group).collect(),
        }
    }

    /// Some forebears that the ID's voters are likely to be waiting for. This host need not be one of those.
    pub(super) fn absent_keepers(&self, cx: &Context, id: CoflowId) -> Vec<HostId> {
        let Inheritance {
            claims, unready, ..
        } = &self.inheritance;
        let mut hosts = self.unheard_keepers(cx, id);
        hosts.retain(|host| {
            claims.contains_key(host) || unready.contains(host) || !cx.chain().is_active(*host)
        });
        hosts.truncate(WINDOW);
        hosts
    }

    /// Whether the ID is newer than the lists, or has a value that builds on all that was kept under them.
    pub(super) fn is_past_lists(&self, id: CoflowId) -> bool {
        let version = self.copies.get(id).and_then(|copy| copy.slot.version());
        self.boot.has_issued(id) || version.is_some_and(|it| it.ballot.generation >= HostList::HEIR)
    }

    /// An inherited value is blank just if one of its old keepers may have dropped its release. What
    /// this voter has dropped of other IDs says nothing of it. A bare promise may have come before the
    /// marks that make it blank.
    pub(super) fn inherit_blank(&mut self, cx: &mut Context, id: CoflowId) {
        let list = list_to_inherit(cx, cx.group_of(id)).filter(|_| !self.is_past_lists(id));
        let Some((list, copy)) = list.zip(self.copies.get_mut(id)) else {
            return;
        };
        let is_blank = match copy.slot.accepted {
            Some(_) => self.inheritance.may_have_dropped(list, id),
            None => copy.slot.blank || self.archive.is_blank(id),
        };
        if std::mem::replace(&mut copy.slot.blank, is_blank) != is_blank {
            copy.store_slot(cx, id, None);
        }
    }

    /// Opens as many claims as the window allows, and closes those that are no longer needed.
    pub(super) fn claim(&mut self, cx: &mut Context) {
        if cx.chain().forebears().is_none() && self.inheritance.claims.is_empty() {
            return;
        }
        let groups = self.inheriting(cx);
        let latest = groups.iter().max_by_key(|&&it| self.inheritance.era_of(it));
        let mut unheard = Vec::from_iter(
            latest
                .filter(|_| cx.is_confirmed())
                .into_iter()
                .flat_map(|&it| self.unheard_forebears(cx, it)),
        );
        let this = &mut self.inheritance;
        for (host, _) in this
            .claims
            .extract_if(.., |host, _| unheard.binary_search(host).is_err())
        {
            cx.rewatch(Some(host), None, Watch::Loose);
        }
        unheard.retain(|host| !this.claims.contains_key(host) && !this.unready.contains(host));
        // Each voter begins with the hosts after it, so that all do not ask the same at once.
        unheard.sort_unstable_by_key(|host| host.wrapping_sub(cx.host()));
        let open = this
            .claims
            .keys()
            .filter(|&&host| !cx.link().is_doubtful(host));
        let room = WINDOW.saturating_sub(open.count());
        if unheard.len() > room || !this.unready.is_empty() {
            cx.hasten_timer(Timer::Inheritance, cx.now() + cx.link().patience() / 2);
        }
        for host in unheard.into_iter().take(room) {
            let number = cx.rng().u32(..);
            let era = this.era;
            this.claims.insert(host, Claim { number, era });
            cx.rewatch(None, Some(host), Watch::Loose);
            let lacking = groups.iter().filter(|&&it| this.is_unheard(host, it));
            let asked = lacking.map(|&it| (it, self.tenures[&it].generation()));
            cx.send(host, Message::Claim(number, asked.collect()));
        }
    }

    pub fn claim_again(&mut self, cx: &mut Context) {
        self.inheritance.unready.clear();
        self.claim(cx);
    }

    /// The forebear has restarted or come back, so a claim or its answer may have been lost.
    pub(super) fn renew_claim(&mut self, cx: &mut Context, host: HostId) {
        if self.inheritance.claims.remove(&host).is_some() {
            cx.rewatch(Some(host), None, Watch::Loose);
            self.claim(cx);
        }
    }

    pub fn on_claim(
        &mut self,
        cx: &mut Context,
        from: HostId,
        number: u32,
        mut groups: Vec<(GroupId, u32)>,
    ) {
        groups.retain(|&(group, generation)| {
            Self::compare(cx, from, group, generation) == Fence::Open
        });
        let parts = groups
            .iter()
            .map(|&(group, generation)| Part::whole(group, generation));
        let closing = Closing::Bequeathed(number, groups.clone());
        self.supply(cx, from, Transfer::new(parts.collect(), closing));
    }

    /// Completes an answer whose pieces have all been sent.
    pub(super) fn close_claim(
        &self,
        cx: &Context,
        number: u32,
        mut asked: Vec<(GroupId, u32)>,
    ) -> Message {
        asked.retain(|&(group, generation)| {
            (cx.generation(group)).is_some_and(|it| it.generation == generation)
        });
        let groups = Vec::from_iter(asked.into_iter().map(|(group, _)| group));
        let dropped_ms =
            (self.archive.mark().dropped_ms).min(self.archive.mark().blank_before_ms());
        let copies = groups.iter().flat_map(|&group| self.copies.of(group, None));
        let held = copies.filter(|(id, copy)| id.created_ms() < dropped_ms && !copy.slot.blank);
        let is_last = |list: &HostList| Some(list) == cx.chain().forebears();
        let lineage = match &self.inheritance.lists {
            Some(it) if it.previous.is_some() || !is_last(&it.current) => Lineage::Moving(
                [&it.current]
                    .into_iter()
                    .chain(&it.previous)
                    .cloned()
                    .collect(),
            ),
            Some(it) if !it.under_repair && !self.inheritance.has_gap => Lineage::Settled,
            _ => Lineage::Unknown,
        };
        let bequest = Bequest {
            held: held.map(|(id, _)| id).collect(),
            groups,
            lineage,
            mark: self.archive.mark(),
            dropped_ms,
        };
        Message::Bequest(number, Box::new(bequest))
    }

    pub fn on_bequest(
        &mut self,
        cx: &mut Context,
        from: HostId,
        number: u32,
        mut bequest: Bequest,
    ) {
        let claim = self.inheritance.claims.get(&from);
        let Some(&Claim { era, .. }) = claim.filter(|it| it.number == number) else {
            return;
        };
        self.inheritance.claims.remove(&from);
        cx.rewatch(Some(from), None, Watch::Loose);
        let (mut groups, answered) = (self.inheriting(cx), std::mem::take(&mut bequest.groups));
        let this = &mut self.inheritance;
        groups.retain(|&it| this.is_unheard(from, it) && this.era_of(it) <= era);
        if groups.iter().all(|it| answered.binary_search(it).is_ok()) {
            self.archive.raise_mark(cx, bequest.mark);
            let held = this
                .bequests
                .remove(&from)
                .into_iter()
                .flat_map(|it| it.held);
            let is_of_others = |&id: &CoflowId| answered.binary_search(&cx.group_of(id)).is_err();
            bequest.held.extend(held.filter(is_of_others));
            this.bequests.insert(from, bequest);
            this.heard_to.insert(from, era);
        } else {
            this.unready.insert(from);
        }
        self.claim(cx);
        if (groups.first()).is_some_and(|&it| self.estate(cx, it) != Some(Estate::Coming)) {
            self.changed.extend(groups);
        }
        self.retry_all_postponed(cx);
    }
}

//! A keeper's standing in one generation of a group, and how it passes to the next.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};

use super::copy::Past;
use super::loss_date::StoredAge;
use super::{Keeper, list_to_inherit};
use crate::control::chain::{GroupId, Voters};
use crate::control::context::{Context, Records, Timer};
use crate::control::disk::{self, Key};
use crate::control::message::Message;
use crate::control::message::groups::Successor;
use crate::control::register::{Ballot, Recall, Slot};
use crate::{HostId, Nanos};

/// The value under [`Key::Group`].
#[derive(Clone, Debug, Encode, Decode)]
pub struct StoredTenure {
    #[n(0)]
    pub voters: Voters,
    /// The disk has had the whole group in this generation, from a copy or from its mates.
    #[n(1)]
    pub is_stocked: bool,
    /// It has the copy that the next generation starts from, and so takes no more pieces.
    #[n(2)]
    pub has_copy: bool,
    #[n(3)]
    pub next: Slot<Successor>,
    /// The copy is [partial](crate::control::message::groups::Inventory::is_partial).
    #[n(4)]
    pub is_partial: bool,
    /// The boot that found a [loss](super::loss), until the keeper has caught up in the group.
    #[n(5)]
    pub loss: Option<u32>,
    /// When the group last [lost a quorum](super::loss). It passes to every later voter.
    #[n(6)]
    pub lost_ms: Option<u64>,
    /// The disk has had no part in the group before, nor kept coflows under a host list.
    #[n(7)]
    pub is_first: Option<bool>,
    /// Of `lost_ms`.
    #[n(8)]
    pub loss_age: Option<StoredAge>,
}

/// A host has one for each group that it votes in, has voted in, or has been asked to take.
pub struct Tenure {
    pub stored: StoredTenure,
    pub is_voter: bool,
    pub recall: Recall,
    /// It remembers its votes on `next`, of which there is a trace.
    pub knows_next: bool,
    /// It has itself found a lost quorum, and dated that.
    pub has_dated_loss: bool,
    /// The hosts whose requests the seal has refused. They are told of the next generation.
    pub turned_away: BTreeSet<HostId>,
    pub fetch: Option<Fetch>,
    /// When another host's mover was last known to be at work.
    pub mover_heard_at: Option<Nanos>,
}

/// An open question for a mover's copy.
#[derive(Clone, Copy)]
pub struct Fetch {
    pub mover: Ballot,
    pub number: u32,
}

impl Tenure {
    pub fn new(cx: &Context, stored: StoredTenure) -> Self {
        let is_voter = stored.voters.hosts.contains(&cx.host());
        let mut tenure = Self {
            stored,
            is_voter,
            recall: Recall::default(),
            knows_next: false,
            has_dated_loss: false,
            turned_away: BTreeSet::new(),
            fetch: None,
            mover_heard_at: None,
        };
        if is_voter && tenure.voters().hosts.len() == 1 {
            (tenure.recall, tenure.stored.is_stocked) = (Recall::whole(), true);
        }
        tenure
    }

    pub fn voters(&self) -> &Voters {
        &self.stored.voters
    }

    pub fn generation(&self) -> u32 {
        self.voters().generation
    }

    /// Whether it has made or heard of any promise on `next`. It then votes on nothing else.
    pub fn is_sealed(&self) -> bool {
        self.stored.next.promised != Ballot::default()
    }

    pub fn is_sure_of_next(&self) -> bool {
        self.knows_next || (self.recall.is_whole() && !self.is_sealed())
    }

    /// The mates that have yet to answer its recall.
    pub fn unheard(&self, own: HostId) -> impl Iterator<Item = HostId> {
        let hosts = self.voters().hosts.iter().copied();
        hosts.filter(move |&host| self.is_voter && host != own && self.recall.lacks_answer(host))
    }
}

impl Keeper {
    /// The chain has a new epoch, or has been confirmed.
    pub fn on_epoch(&mut self, cx: &mut Context) {
        for group in cx.groups().all() {
            self.enter_latest(cx, group, &[]);
        }
        self.keep_time(cx);
        self.recall_soon(cx);
        self.retry_all_postponed(cx);
    }

    /// Takes a peer's word that a generation was chosen, if it [may](Context::heeds_only_voters).
    pub fn on_word_of_move(
        &mut self,
        cx: &mut Context,
        from: HostId,
        group: GroupId,
        successor: Successor,
    ) {
        let has_sender = |voters: &Voters| voters.hosts.contains(&from);
        if !cx.heeds_only_voters()
            || has_sender(&successor.voters)
            || cx.generation(group).is_some_and(has_sender)
        {
            self.on_generation(cx, group, successor);
        }
    }

    /// Takes word that a generation was chosen.
    pub fn on_generation(&mut self, cx: &mut Context, group: GroupId, successor: Successor) {
        let generation = successor.voters.generation;
        cx.note_generation(group, successor.voters);
        if (cx.generation(group)).is_some_and(|known| known.generation == generation) {
            self.enter_latest(cx, group, &successor.holders);
        }
    }

    /// Begins a tenure in the latest generation that the host knows of, unless it has that or needs none.
    pub(super) fn enter_latest(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        holders: &[(HostId, u32)],
    ) {
        // Until the chain has its seat, a host cannot tell which generations mean it.
        if cx.chain().joined(cx.host()).is_none() || (group != GroupId::ROOT && !cx.is_confirmed())
        {
            return;
        }
        let Some(voters) = cx.generation(group) else {
            return;
        };
        let is_new = match self.tenures.get(&group) {
            // A first epoch that was never confirmed may have given way to another cluster's.
            Some(tenure) => tenure.voters() != voters,
            None => {
                voters.hosts.contains(&cx.host()) || self.copies.first_of(group, None).is_some()
            }
        };
        if is_new {
            self.begin_tenure(cx, group, voters.clone());
        }
        if holders.contains(&(cx.host(), self.boot.name)) {
            self.become_sure(cx, group);
        }
        self.review_loss(cx, group);
        if is_new {
            if self.office(group).is_some_and(|it| !it.recall.is_whole()) {
                self.recall_soon(cx);
            }
            self.retry_postponed(cx, group);
        }
    }

    pub(super) fn begin_tenure(&mut self, cx: &mut Context, group: GroupId, voters: Voters) {
        let old = self.tenures.remove(&group);
        let has_copy =
            |old: &Tenure| old.stored.has_copy && old.generation() + 1 == voters.generation;
        let stored = StoredTenure {
            is_stocked: old.as_ref().is_some_and(has_copy),
            voters: voters.clone(),
            has_copy: false,
            is_partial: false,
            loss: old.as_ref().and_then(|it| it.stored.loss),
            lost_ms: old.as_ref().and_then(|it| it.stored.lost_ms),
            loss_age: old.as_ref().and_then(|it| it.stored.loss_age),
            is_first: (old.is_none()
                && self.inheritance.lists.is_none()
                && voters.generation > 0
                && !voters.inherits)
                .then_some(true),
            next: Slot::default(),
        };
        // A move installs its copy on a lone voter, so one without it is all that a lost quorum has left.
        let is_bereft = voters.hosts == [cx.host()]
            && voters.generation > 0
            && !voters.inherits
            && !stored.is_stocked;
        let tenure = Tenure::new(cx, stored);
        let is_voter = tenure.is_voter;
        self.tenures.insert(group, tenure);
        if is_bereft {
            self.mark_gone_back(cx, self.copies.ids_of(group).into_iter());
            self.boot.forget_issued(|id| cx.group_of(id) == group);
            self.date_loss(cx, group);
        }
        self.note_tenure(cx, group);
        self.changed.insert(group);
        if is_voter && voters.generation > 0 {
            // Its bonds and its issues need the present boots, and a host that was no mate may have restarted unseen.
            let was_mate =
                |mate| (old.iter()).any(|it| it.is_voter && it.voters().hosts.contains(mate));
            for &mate in voters
                .hosts
                .iter()
                .filter(|it| voters.hosts.len() == 3 || !was_mate(*it))
            {
                cx.send(mate, Message::WhichBoot(0));
            }
        }
        if is_voter && voters.inherits {
            self.inheritance.on_tenure(group);
            cx.hasten_timer(Timer::Inheritance, cx.now());
        }

        let mut told = old.map_or_else(BTreeSet::new, |old| old.turned_away);
        let mut terms = Vec::new();
        for id in self.copies.ids_of(group) {
            match self.copies.get_mut(id).filter(|_| is_voter) {
                Some(copy) => {
                    (copy.past, copy.bidders) = (Past::Doubtful, None);
                    terms.extend(copy.value().map(|_| (id, copy.slot.promised)));
                    self.follow(cx, id);
                }
                None if list_to_inherit(cx, group).is_some() => self.follow(cx, id),
                None => self.forget(cx, id),
            }
        }
        // A steward that hears of the generation starts a new term before it is asked about the old one.
        told.extend(terms.iter().map(|(_, term)| term.host));
        for host in told {
            cx.send(host, Message::Generation(group, voters.clone().into()));
        }
        for (id, term) in terms {
            cx.send(term.host, Message::Check(id, term));
        }
        if group == GroupId::ROOT && !is_voter {
            cx.retire_from_root();
        }
    }

    /// The generation names this boot, so no earlier one has voted in it, and the disk has its copy.
    pub(super) fn become_sure(&mut self, cx: &mut Context, group: GroupId) {
        let Some(tenure) = self.tenures.get_mut(&group).filter(|it| it.is_voter) else {
            return;
        };
        (tenure.recall, tenure.knows_next) = (Recall::whole(), true);
        if !std::mem::replace(&mut tenure.stored.is_stocked, true) {
            self.note_tenure(cx, group);
        }
        for id in self.copies.ids_of(group) {
            self.on_caught_up(cx, id);
        }
        if group == GroupId::ROOT {
            cx.be_sure_of_root(self.tenures[&group].generation());
        }
    }

    /// No answer leaves until this is synced.
    pub(super) fn store_tenure(&mut self, cx: &mut Context, group: GroupId) {
        let value = disk::encode(&self.tenures[&group].stored);
        cx.persist(Key::Group(group), Some(value), Some(self.next_token()));
    }

    /// The same for a change that no answer rests on, but for votes that write more behind it.
    pub(super) fn note_tenure(&self, cx: &mut Context, group: GroupId) {
        cx.store(Key::Group(group), &self.tenures[&group].stored);
    }

    /// Its tenure in the group, if it votes there.
    pub fn office(&self, group: GroupId) -> Option<&Tenure> {
        self.tenures.get(&group).filter(|tenure| tenure.is_voter)
    }

    /// The groups that it votes in.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        let voting = self.tenures.iter().filter(|(_, tenure)| tenure.is_voter);
        voting.map(|(&group, _)| group)
    }

    /// The groups whose generation or seal has changed since the last call.
    pub fn take_changed(&mut self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.changed)
    }
}

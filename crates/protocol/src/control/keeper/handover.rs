//! A voter's part in a move: it seals the old generation, takes the copy for the new one, and votes
//! on `next`.
//!
//! A copy is gathered and installed in place. Its pieces merge into the host's own registers as a
//! mate's would, and the [`Inventory`] that follows them drops whatever the copy lacks.

use std::collections::BTreeMap;

use super::copy::Past;
use super::fence::{Fence, Request};
use super::returned::lacks_witness;
use super::summary::Likeness;
use super::supply::{Closing, Part, Transfer};
use super::tenure::{Fetch, Tenure};
use super::tombstones::first_id_of;
use super::{Estate, Keeper};
use crate::HostId;
use crate::control::chain::{Epoch, GroupId, Voters};
use crate::control::context::Context;
use crate::control::message::groups::{
    Carried, Inventory, Register, Sealed, Successor, Summary, ToMover, ToVoter,
};
use crate::control::message::membership::RootCopy;
use crate::control::message::{Mark, Message, membership};
use crate::control::register::{Ballot, Holding, Holdings, Version};

impl Keeper {
    /// Takes a message about the move that ends the generation of these `voters`.
    pub fn on_move(
        &mut self,
        cx: &mut Context,
        from: HostId,
        group: GroupId,
        voters: Voters,
        message: ToVoter,
    ) {
        self.on_generation(cx, group, voters.clone().into());
        let has_seat = cx.chain().joined(cx.host()).is_some();
        match Self::compare(cx, from, group, voters.generation) {
            Fence::Open if has_seat => {}
            Fence::Shut => return,
            _ => return (self.postponed).push(group, from, Request::Move(voters, message)),
        }
        // The disk that is missing may have later votes, and nobody else could say so.
        if self.office(group).is_some() && lacks_witness(cx, group) {
            return;
        }
        self.recall_group(cx, group);
        if self.awaits_vouchers(cx, group) {
            return (self.postponed).push(group, from, Request::Move(voters, message));
        }
        let is_heir = self.estate(cx, group) == Some(Estate::Coming);
        match message {
            ToVoter::Look(_) | ToVoter::Seal { .. } if is_heir => {}
            ToVoter::Look(ballot) => {
                let is_sure = self.is_sure_of_group(cx, group);
                let is_vouched_for = cx.is_confirmed()
                    || cx.is_accepted
                    || cx.lag.was_young
                    || self.inheritance.lists.is_some()
                    || cx.root.slot().accepted.is_some();
                let was_empty = (!is_vouched_for).then_some(true);
                // A host whose disk hangs must not pass for ready.
                let boot = self.boot.name;
                self.tell_mover(
                    cx,
                    group,
                    ballot,
                    ToMover::Ready {
                        is_sure,
                        was_empty,
                        boot,
                    },
                );
            }
            ToVoter::Seal { .. } if self.awaits_stock(cx, group) => {
                (self.postponed).push(group, from, Request::Move(voters, message))
            }
            ToVoter::Seal {
                ballot,
                poll,
                number,
                summary,
            } => self.seal(cx, group, ballot, (poll, number), summary),
            // The root's copy ends a wiped voter's wait. Only a seal that has followed this boot's answer to the look
            // shows that no other mover had made the host a voter by then.
            ToVoter::Install(.., boot)
                if group == GroupId::ROOT && cx.was_wiped() && boot != Some(self.boot.name) => {}
            ToVoter::Install(ballot, epoch, _) => self.install(cx, group, voters, (ballot, epoch)),
            ToVoter::Fetch(number, summary) => self.on_fetch(cx, from, group, (number, summary)),
            ToVoter::Fetched(number, inventory) => self.on_fetched(cx, group, number, inventory),
            ToVoter::Accept(version, successor) => self.choose(cx, group, version, successor),
            ToVoter::CaughtUp { boot } => {
                if let Some(tenure) = self.tenures.get_mut(&group) {
                    tenure.knows_next |= boot == self.boot.name;
                }
            }
            ToVoter::Moving(ballot) => {
                if let Some(tenure) = self.tenures.get_mut(&group) {
                    note_mover(cx, tenure, ballot);
                }
            }
        }
    }

    fn is_sure_of_group(&mut self, cx: &mut Context, group: GroupId) -> bool {
        let is_sure = |it: &Tenure| it.recall.is_whole() && it.is_sure_of_next();
        self.office(group).is_some_and(is_sure)
            && cx.substitute(group).is_none()
            && (self.holdings(cx, group).registers.values()).all(|it| it.is_sure)
    }

    fn holdings(&mut self, cx: &mut Context, group: GroupId) -> Holdings<Register> {
        let mut registers = BTreeMap::new();
        let has_copy = self.tenures[&group].stored.has_copy;
        for id in self.copies.ids_of(group) {
            if !has_copy {
                self.inherit_blank(cx, id);
            }
            self.recount(cx, id);
            let copy = self.copies.get(id).expect("it was just listed");
            let holding = Holding {
                version: copy.slot.version(),
                is_sure: copy.past == Past::Known,
                is_blank: copy.slot.blank,
            };
            registers.insert(Register::Coflow(id), holding);
        }
        if group == GroupId::ROOT {
            let holding = Holding {
                version: cx.root.copy().version(),
                is_sure: cx.is_sure_of_root(),
                is_blank: false,
            };
            registers.insert(Register::Chain, holding);
        }
        let before = |ms| (ms > 0).then(|| Register::Coflow(first_id_of(ms)));
        Holdings {
            boot: self.boot.name,
            registers,
            has_recalled: self.tenures[&group].recall.is_whole(),
            blank_before: before(self.archive.mark().blank_before_ms()),
            unsure_before: before(self.boot.unsure_before_ms(cx)),
        }
    }

    /// Promises on `next`, which seals the generation here for good. Returns whether it may.
    fn promise_next(&mut self, cx: &mut Context, group: GroupId, ballot: Ballot) -> bool {
        let Some(tenure) = self.tenures.get_mut(&group).filter(|it| it.is_voter) else {
            return false;
        };
        let before = tenure.stored.next.promised;
        tenure.knows_next = tenure.is_sure_of_next();
        if let Err(promised) = tenure.stored.next.promise(ballot) {
            self.tell_mover(cx, group, ballot, ToMover::Refused(promised));
            return false;
        }
        note_mover(cx, tenure, ballot);
        if before != ballot {
            self.store_tenure(cx, group);
            self.changed.insert(group);
        }
        true
    }

    fn seal(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        ballot: Ballot,
        (poll, number): (u32, u32),
        summary: Summary,
    ) {
        if !self.promise_next(cx, group, ballot) {
            return;
        }
        let bonds = self.bonds(cx, group);
        let (holdings, tenure) = (self.holdings(cx, group), &self.tenures[&group]);
        let sealed = Sealed {
            poll,
            number,
            next: tenure.stored.next.clone(),
            memory: cx.memory(group, self.boot.name, tenure.knows_next),
            view: self.boot.view(cx, &tenure.voters().hosts),
            holdings,
            bonds,
            remembered: self.remembered_since_loss(group),
            latest_ms: cx.own_latest_ms(),
            lost: self.loss_date(cx, group),
            // With a copy it has taken no more pieces, whoever has answered since.
            is_partial: tenure.stored.is_partial || self.estate(cx, group) == Some(Estate::Partial),
            mark: Mark::default(),
            root: root_copy(cx, group),
        };
        let part = Part::whole(group, ballot.generation);
        let closing = Closing::Sealed(group, ballot, Box::new(sealed));
        let transfer = Transfer::new(vec![part], closing).without([(group, summary)].into());
        self.supply(cx, ballot.host, transfer);
    }

    pub(super) fn close_seal(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        ballot: Ballot,
        mut sealed: Box<Sealed>,
    ) {
        if self.tenures[&group].generation() == ballot.generation {
            sealed.mark = self.archive.mark();
            let blank_ms = self.archive.mark().blank_before_ms();
            let blank_before = (blank_ms > 0).then(|| Register::Coflow(first_id_of(blank_ms)));
            sealed.holdings.blank_before = sealed.holdings.blank_before.max(blank_before);
            self.tell_mover(cx, group, ballot, ToMover::Sealed(sealed));
        }
    }

    fn install(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        voters: Voters,
        (ballot, epoch): (Ballot, Epoch),
    ) {
        if cx.chain().joined(cx.host()) > Some(epoch) {
            return;
        }
        if !self.tenures.contains_key(&group) {
            self.begin_tenure(cx, group, voters.clone());
        }
        if self.tenures[&group].is_voter && !self.promise_next(cx, group, ballot) {
            return;
        }
        let tenure = self.tenures.get_mut(&group).expect("it has begun");
        // Every mover's copy has all that the generation can choose, so any one will do.
        if tenure.stored.has_copy {
            return self.tell_installed(cx, group, ballot);
        }
        if tenure.fetch.is_none_or(|fetch| fetch.mover != ballot) {
            let (mover, number) = (ballot, cx.rng().u32(..));
            tenure.fetch = Some(Fetch { mover, number });
            cx.send(
                mover.host,
                Message::Voter(
                    group,
                    voters,
                    ToVoter::Fetch(number, self.summary(group, Likeness::Version)),
                ),
            );
        }
    }

    fn on_fetch(
        &mut self,
        cx: &mut Context,
        from: HostId,
        group: GroupId,
        (number, summary): (u32, Summary),
    ) {
        let Some(tenure) = self.tenures.get(&group).filter(|it| it.stored.has_copy) else {
            return;
        };
        let mut registers = Vec::new();
        for (id, copy) in self.copies.of(group, None) {
            registers.extend(copy.slot.version().map(|version| Carried {
                id,
                version,
                is_disputed: copy.slot.blank,
            }));
        }
        let inventory = Inventory {
            registers,
            is_partial: tenure.stored.is_partial,
            lost: self.loss_date(cx, group),
            given_up: cx.chain().given_up(),
            mark: Mark::default(),
            root: root_copy(cx, group),
        };
        let part = Part::whole(group, tenure.generation());
        let closing = Closing::Fetched(part, number, inventory);
        let transfer = Transfer::new(vec![part], closing).without([(group, summary)].into());
        self.supply(cx, from, transfer);
    }

    pub(super) fn close_fetch(
        &mut self,
        cx: &mut Context,
        to: HostId,
        Part {
            group, generation, ..
        }: Part,
        (number, mut inventory): (u32, Inventory),
    ) {
        let voters = self.tenures[&group].voters().clone();
        if voters.generation == generation {
            inventory.mark = self.archive.mark();
            cx.send(
                to,
                Message::Voter(group, voters, ToVoter::Fetched(number, inventory)),
            );
        }
    }

    fn on_fetched(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        number: u32,
        mut inventory: Inventory,
    ) {
        let tenure = self.tenures.get_mut(&group);
        let fetch = tenure.and_then(|it| it.fetch.take_if(|it| it.number == number));
        if let Some(fetch) = fetch.filter(|_| cx.chain().given_up() < inventory.given_up) {
            cx.send(
                fetch.mover.host,
                membership::Message::Beat(cx.chain().tip()).into(),
            );
        } else if let Some(fetch) = fetch
            && take_root(cx, fetch.mover.host, inventory.root.take())
            && self.take_copy(cx, group, inventory)
        {
            self.tell_installed(cx, group, fetch.mover);
        }
    }

    fn tell_installed(&mut self, cx: &mut Context, group: GroupId, mover: Ballot) {
        let (boot, is_partial) = (self.boot.name, self.tenures[&group].stored.is_partial);
        self.tell_mover(cx, group, mover, ToMover::Installed { boot, is_partial });
    }

    /// Makes what it has of the group the next generation's copy. Returns false if a piece is missing.
    pub fn take_copy(&mut self, cx: &mut Context, group: GroupId, inventory: Inventory) -> bool {
        if self.tenures[&group].stored.has_copy {
            return true;
        }
        let is_here = |it: &Carried| match self.copies.get(it.id) {
            Some(copy) => !copy.slot.is_behind(it.version),
            None => self.is_released(it.id),
        };
        if !inventory.registers.iter().all(is_here) {
            return false;
        }
        self.archive.raise_mark(cx, inventory.mark);
        if self.raise_loss_date(cx, group, inventory.lost) {
            // The voters that are gone may have admitted those without this one.
            self.boot.forget_issued(|id| cx.group_of(id) == group);
        }
        let carried = BTreeMap::from_iter(inventory.registers.iter().map(|it| (it.id, it)));
        for id in self.copies.ids_of(group) {
            let Some((copy, carried)) = self.copies.get_mut(id).zip(carried.get(&id)) else {
                // This host may be the forebear that the copy did without.
                if !inventory.is_partial || self.is_past_lists(id) {
                    self.forget(cx, id);
                }
                continue;
            };
            if std::mem::replace(&mut copy.slot.blank, carried.is_disputed) != carried.is_disputed {
                copy.store_slot(cx, id, None);
            }
        }
        let tenure = self.tenures.get_mut(&group).expect("it was looked at");
        (tenure.stored.has_copy, tenure.stored.is_partial) = (true, inventory.is_partial);
        tenure.stored.loss = None;
        self.store_tenure(cx, group);
        true
    }

    fn choose(&mut self, cx: &mut Context, group: GroupId, version: Version, successor: Successor) {
        if !self.promise_next(cx, group, version.ballot) {
            return;
        }
        let tenure = self.tenures.get_mut(&group).expect("it has promised");
        let accepted = tenure.stored.next.accept(version, successor);
        assert!(accepted.is_ok(), "it has promised this ballot");
        let vote = ToMover::Accepted(
            version.write,
            cx.memory(group, self.boot.name, tenure.knows_next),
            self.bonds(cx, group),
        );
        self.store_tenure(cx, group);
        self.tell_mover(cx, group, version.ballot, vote);
    }

    /// Answers a mover, once all that this keeper has written is synced.
    fn tell_mover(&mut self, cx: &mut Context, group: GroupId, ballot: Ballot, message: ToMover) {
        self.send_when_synced(cx, ballot.host, Message::Mover(group, ballot, message));
    }

    /// The peer has restarted, or pieces from it may have been lost. Its mover asks again.
    pub(super) fn abandon_fetches(&mut self, peer: HostId) {
        for tenure in self.tenures.values_mut() {
            tenure.fetch.take_if(|fetch| fetch.mover.host == peer);
        }
    }
}

fn note_mover(cx: &Context, tenure: &mut Tenure, ballot: Ballot) {
    if ballot.host != cx.host() && ballot >= tenure.stored.next.promised {
        tenure.mover_heard_at = Some(cx.now());
    }
}

fn root_copy(cx: &Context, group: GroupId) -> Option<RootCopy> {
    (group == GroupId::ROOT).then(|| cx.root.copy())
}

/// Merges a copy of the root's register, if there is one. Returns false if the chain is too far behind for it.
pub fn take_root(cx: &mut Context, from: HostId, copy: Option<RootCopy>) -> bool {
    copy.is_none_or(|copy| cx.install_root(from, copy))
}

//! Counts the votes of one term, and finds when a keeper that may have forgotten has caught up.
//!
//! A quorum is of sure keepers, or else of all keepers, none of them blank. The hard part is a vote that its keeper
//! forgets while the term still counts it. `journal/restored-keepers.md` has the races that each
//! rule here closes.

use super::{Ballot, Bonds, Keepers, Memory, Slot, Substitute, Version};
use crate::HostId;
use crate::sparse::Sparse;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Promised {
    sure: bool,
    blank: bool,
    empty: bool,
    /// It is blank and empty, and has forgotten no vote. So it never had the register, or dropped its release.
    cleared: bool,
    /// It holds the latest value that the term has heard of.
    latest: bool,
    /// It was asked after the term's last news, and so has outlasted any restart that this showed.
    pub informed: bool,
    view: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Vote {
    pub host: HostId,
    pub promised: Option<Promised>,
    /// The latest write that it accepted, and whether it is sure of that.
    pub accepted: u32,
    pub sure: bool,
    pub substitute: Option<Substitute>,
    pub bonds: Option<Bonds>,
}

impl Vote {
    fn is_estranged_from(&self, other: &Self) -> bool {
        (self.bonds.zip(other.bonds))
            .is_some_and(|(own, other)| !own.iter().any(|it| other.contains(it)))
    }
}

/// A keeper that has said that it is unsure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Doubt {
    pub host: HostId,
    pub boot: u32,
    /// The first write that is made after the term heard so. `None` once it has caught up.
    pub write: Option<u32>,
}

#[derive(Clone, Debug)]
pub struct Proposer<V> {
    pub ballot: Ballot,
    keepers: Keepers,
    /// A quorum is blank, so the register has expired, or they have lost it.
    pub(super) spent: bool,
    pub(super) votes: Vec<Vote>,
    pub(super) doubts: Sparse<Vec<Doubt>>,
    pub(super) latest: Option<Box<(Version, V)>>,
    /// Rises with each piece of news: a later value, a keeper's restart, another view, or a blank that may hide a value.
    poll: u32,
    /// Promises have differed in their [views](super::view), so one may have been forgotten.
    pub(super) mixed: bool,
    written: u32,
}

impl<V> Proposer<V> {
    pub fn new(ballot: Ballot, keepers: Keepers) -> Self {
        assert!(
            !keepers.hosts.is_empty(),
            "a term with no keepers would choose anything"
        );
        let vote = |&host: &HostId| Vote {
            host,
            ..Vote::default()
        };
        Self {
            ballot,
            votes: keepers.hosts.iter().map(vote).collect(),
            keepers,
            spent: false,
            doubts: Sparse::default(),
            latest: None,
            poll: 0,
            mixed: false,
            written: 0,
        }
    }

    pub fn keepers(&self) -> impl Iterator<Item = HostId> + '_ {
        self.votes.iter().map(|vote| vote.host)
    }

    /// The number for a request for promises, which its answers repeat.
    pub fn poll(&self) -> u32 {
        self.poll
    }

    /// There is news, so no promise so far is informed.
    pub(super) fn next_poll(&mut self) {
        self.poll += 1;
        for promised in self.votes.iter_mut().flat_map(|vote| &mut vote.promised) {
            promised.informed = false;
        }
    }

    /// Call it before each vote is counted. Voters of groups of other sizes name none.
    pub fn note_bonds(&mut self, from: HostId, bonds: Option<Bonds>) {
        if let Some(vote) = self.votes.iter_mut().find(|vote| vote.host == from) {
            vote.bonds = bonds;
        }
    }

    pub fn on_promise(
        &mut self,
        from: HostId,
        poll: u32,
        slot: Slot<V>,
        (memory, view): (Memory, u32),
    ) {
        let Some(at) = self.votes.iter().position(|vote| vote.host == from) else {
            return;
        };
        self.note_machine(at, memory);
        let (version, known) = (slot.version(), self.latest.as_ref().map(|held| held.0));
        let turned_blank = slot.blank && !self.votes[at].promised.is_some_and(|old| old.blank);
        let differs = |vote: &Vote| vote.promised.is_some_and(|other| other.view != view);
        let new_view = match self.votes[at].promised {
            Some(old) => old.view != view,
            None => self.votes.iter().any(differs),
        };
        self.mixed |= new_view;
        if self.note_doubt(from, memory) || version > known || turned_blank || new_view {
            self.next_poll();
            for promised in self.votes.iter_mut().flat_map(|vote| &mut vote.promised) {
                promised.latest &= version <= known;
            }
        }
        self.votes[at].promised = Some(Promised {
            sure: memory == Memory::Sure && !slot.blank,
            blank: slot.blank,
            empty: version.is_none(),
            cleared: memory == Memory::Sure && slot.blank && version.is_none(),
            latest: version >= known,
            informed: poll == self.poll,
            view,
        });
        if version > known {
            self.latest = slot.accepted.map(Box::new);
        }
        self.spent |= self.promises(|p| p.blank && p.empty) >= self.keepers.quorum();
    }

    pub fn has_promised(&self, host: HostId) -> bool {
        self.vote(host).is_some_and(|vote| vote.promised.is_some())
    }

    /// Whether the keeper has promised since the last news.
    pub fn is_informed(&self, host: HostId) -> bool {
        (self.vote(host)).is_some_and(|vote| vote.promised.is_some_and(|it| it.informed))
    }

    /// Whether the term may write. Its writes must build on [`Self::take_latest`].
    pub fn is_prepared(&self) -> bool {
        self.has_promises(|promised| promised.informed)
    }

    /// Whether the keepers that have promised would be enough, if they were asked again.
    pub fn is_nearly_prepared(&self) -> bool {
        self.has_promises(|_| true)
    }

    fn has_promises(&self, informed: impl Fn(Promised) -> bool) -> bool {
        let quorum = self.keepers.quorum();
        // The one keeper that remembered a release may have dropped it since.
        let are_all = self.are_all(|vote| vote.promised.is_some_and(|p| !p.blank));
        let are_current = self.promises(|p| p.sure && p.latest) >= quorum && !self.mixed;
        let are_witnessed = self.promises(&informed) >= quorum
            && self.promises(|p| p.sure && informed(p)) >= self.keepers.witnesses();
        !self.spent && (are_all || are_current || are_witnessed)
    }

    /// The latest value that an earlier term may have had chosen.
    pub fn take_latest(&mut self) -> Option<V> {
        assert!(self.is_prepared(), "only a quorum shows the latest value");
        self.latest.take().map(|latest| latest.1)
    }

    /// Whether the register is gone, if there ever was one: no keeper has a value and some is blank, or
    /// one of every quorum is known to have let it go. Blanks alone may be keepers that have lost it.
    pub fn is_expired(&self) -> bool {
        (self.spent && self.promises(|p| p.cleared) >= self.keepers.witnesses())
            || (self.latest.is_none() && self.is_at_impasse())
    }

    /// The latest value, if nobody can tell whether it was released, and a keeper that would know
    /// but is blank.
    pub fn disputed(&self) -> Option<(&V, HostId)> {
        let latest = self.latest.as_ref().filter(|_| self.is_at_impasse())?;
        Some((&latest.1, self.blank_keeper()?))
    }

    /// Every keeper has promised, and a blank keeps that from being enough.
    fn is_at_impasse(&self) -> bool {
        self.are_all(|vote| vote.promised.is_some()) && !self.is_nearly_prepared()
    }

    fn blank_keeper(&self) -> Option<HostId> {
        let is_blank = |vote: &&Vote| vote.promised.is_some_and(|promised| promised.blank);
        self.votes.iter().find(is_blank).map(|vote| vote.host)
    }

    /// Whether the keepers that are `up` include a quorum.
    pub fn has_quorum_of(&self, up: impl Fn(HostId) -> bool) -> bool {
        self.keepers().filter(|&host| up(host)).count() >= self.keepers.quorum()
    }

    /// Numbers the term's next write.
    pub fn next_write(&mut self) -> u32 {
        self.written += 1;
        self.written
    }

    pub fn last_write(&self) -> u32 {
        self.written
    }

    /// Whether a keeper can catch up only if there is another write, even of the same value.
    pub fn wants_write(&self) -> bool {
        let unmade = |doubt: &Doubt| doubt.write > Some(self.written);
        self.written > 0 && self.doubts.iter().any(unmade)
    }

    /// Returns the keepers that have now caught up, each with its boot.
    pub fn on_accepted(&mut self, from: HostId, write: u32, memory: Memory) -> Vec<(HostId, u32)> {
        let Some(at) = self.votes.iter().position(|vote| vote.host == from) else {
            return Vec::new();
        };
        self.note_machine(at, memory);
        self.note_doubt(from, memory);
        let caught_up = |boot| {
            let (host, write) = (from, None);
            self.doubts.contains(&Doubt { host, boot, write })
        };
        if write >= self.votes[at].accepted {
            self.votes[at].sure = match memory {
                Memory::Sure => true,
                Memory::Unsure { boot } => caught_up(boot),
                Memory::Substitute(_) => false,
            };
            self.votes[at].accepted = write;
        }
        let mut caught_up = Vec::new();
        for at in 0..self.doubts.len() {
            let Doubt { host, boot, write } = self.doubts[at];
            // The write shows that no later term had its promises when the keeper started.
            let shown = |write| self.has_accepted(write, Keepers::witnesses);
            let holds = |vote: &Vote| write.is_some_and(|w| vote.accepted >= w && shown(w));
            if let Some(vote) = self.votes.iter().position(|v| v.host == host && holds(v)) {
                self.votes[vote].sure = true;
                self.doubts.edit(|all| all[at].write = None);
                caught_up.push((host, boot));
            }
        }
        caught_up
    }

    /// Two machines' votes must not add up to one voter's.
    fn note_machine(&mut self, at: usize, memory: Memory) {
        let substitute = match memory {
            Memory::Substitute(substitute) => Some(substitute),
            Memory::Sure | Memory::Unsure { .. } => None,
        };
        if self.votes[at].substitute != substitute {
            self.on_restart(self.votes[at].host);
            self.votes[at].substitute = substitute;
        }
    }

    /// Returns whether the keeper is unsure in a boot that the term has not heard of.
    fn note_doubt(&mut self, host: HostId, memory: Memory) -> bool {
        let Memory::Unsure { boot } = memory else {
            self.doubts
                .edit(|all| all.retain(|doubt| doubt.host != host));
            return false;
        };
        let news = !self.doubts.iter().any(|d| (d.host, d.boot) == (host, boot));
        if news {
            let write = Some(self.written + 1);
            self.doubts
                .edit(|all| all.retain(|doubt| doubt.host != host));
            self.doubts
                .edit(|all| all.push(Doubt { host, boot, write }));
        }
        news
    }

    /// The keeper restarted, so it must vote again. That keeps one long term from counting on
    /// several keepers that lost their disks in turn.
    pub fn on_restart(&mut self, host: HostId) {
        self.doubts
            .edit(|all| all.retain(|doubt| doubt.host != host));
        if let Some(vote) = self.votes.iter_mut().find(|vote| vote.host == host) {
            *vote = Vote {
                host,
                bonds: vote.bonds,
                ..Vote::default()
            };
        }
    }

    /// Whether every later term will build on this write.
    pub fn is_chosen(&self, write: u32) -> bool {
        self.has_accepted(write, Keepers::quorum)
    }

    /// Whether a quorum has accepted the write, of whom enough are sure.
    fn has_accepted(&self, write: u32, sure_needed: fn(&Keepers) -> usize) -> bool {
        let all = self.count(|vote| vote.accepted >= write);
        let sure = self.count(|vote| vote.accepted >= write && vote.sure);
        self.are_all(|vote| vote.accepted >= write)
            || (all >= self.keepers.quorum() && sure >= sure_needed(&self.keepers))
    }

    fn promises(&self, counts: impl Fn(Promised) -> bool) -> usize {
        self.count(|vote| vote.promised.is_some_and(&counts))
    }

    /// It leaves out substitutes, and one of two that share no bond.
    fn count(&self, counts: impl Fn(&Vote) -> bool) -> usize {
        let named = self.votes.iter().filter(|vote| vote.substitute.is_none());
        let mut counted = named.filter(|vote| counts(vote));
        match (counted.clone().count(), counted.next(), counted.next()) {
            (2, Some(one), Some(other)) if one.is_estranged_from(other) => 1,
            (count, ..) => count,
        }
    }

    /// Whether this holds of every keeper, and the machines that bare ones stand for are no quorum.
    fn are_all(&self, holds: impl Fn(&Vote) -> bool) -> bool {
        let is_bare = |vote: &&Vote| vote.substitute == Some(Substitute::Bare);
        self.votes.iter().all(holds)
            && self.votes.iter().filter(is_bare).count() < self.keepers.quorum()
    }

    pub(super) fn vote(&self, host: HostId) -> Option<&Vote> {
        self.votes.iter().find(|vote| vote.host == host)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const UNSURE: Memory = Memory::Unsure { boot: 7 };

    fn term() -> Proposer<()> {
        let hosts = (0..6).collect();
        Proposer::new(Ballot::default(), Keepers { hosts, size: 6 })
    }

    /// The keepers answer two polls, so that what they say in the first is no longer news.
    fn promise(term: &mut Proposer<()>, groups: &[(Range<HostId>, Memory, bool)]) -> bool {
        for (hosts, memory, blank) in groups.iter().chain(groups).cloned() {
            for host in hosts {
                term.on_promise(
                    host,
                    term.poll(),
                    Slot::new(blank.then_some(Ballot::floor(0, 0))),
                    (memory, 0),
                );
            }
        }
        term.is_prepared()
    }

    #[test]
    fn a_keeper_that_restarts_must_vote_again() {
        let mut term = term();
        (0..3).for_each(|host| drop(term.on_accepted(host, 1, Memory::Sure)));
        term.on_restart(0);
        term.on_accepted(3, 1, Memory::Sure);
        assert!(!term.is_chosen(1));
        term.on_accepted(0, 1, Memory::Sure);
        assert!(term.is_chosen(1));
    }

    #[test]
    fn substitutes_count_only_with_all_others_and_bare_ones_only_short_of_a_quorum() {
        use Substitute::{Bare, Furnished};
        for (sure, all, disk, counts) in [
            (3, 5, Furnished, false),
            (0, 6, Furnished, true),
            (3, 6, Bare, true),
            (2, 6, Bare, false),
        ] {
            let substitutes = (sure..all, Memory::Substitute(disk), false);
            let (mut term, groups) = (term(), [(0..sure, Memory::Sure, false), substitutes]);
            assert_eq!(promise(&mut term, &groups), counts);
            let write = term.next_write();
            for (hosts, memory, _) in groups {
                for host in hosts {
                    assert_eq!(term.on_accepted(host, write, memory), []);
                }
            }
            assert_eq!(term.is_chosen(write), counts);
            assert!(!term.is_expired());
        }
    }

    #[test]
    fn five_of_six_need_three_witnesses() {
        for sure in [2, 3] {
            let groups = [(0..sure, Memory::Sure, false), (sure..5, UNSURE, false)];
            let mut term = term();
            assert_eq!(promise(&mut term, &groups), sure == 3);
            let write = term.next_write();
            for (hosts, memory, _) in groups {
                hosts.for_each(|host| drop(term.on_accepted(host, write, memory)));
            }
            assert_eq!(term.is_chosen(write), sure == 3);
        }
    }

    #[test]
    fn an_answer_to_a_poll_from_before_the_news_does_not_count() {
        let mut term = term();
        let early = term.poll();
        promise(&mut term, &[(3..4, UNSURE, false)]);
        (0..3).for_each(|host| term.on_promise(host, early, Slot::new(None), (Memory::Sure, 0)));
        assert!(term.is_nearly_prepared() && !term.is_prepared());
        assert!(promise(&mut term, &[(0..3, Memory::Sure, false)]));
    }

    #[test]
    fn a_blank_is_news_as_the_release_that_it_hides_would_be() {
        let mut term = term();
        let sure = [(0..3, Memory::Sure, false)];
        promise(&mut term, &sure);
        promise(&mut term, &[(3..4, Memory::Sure, true)]);
        assert!(!term.is_prepared() && promise(&mut term, &sure));
    }

    #[test]
    fn blanks_show_an_expiry_only_if_enough_have_forgotten_nothing_or_all_agree() {
        for (sure, all, expired) in [(0, 4, false), (2, 5, false), (3, 4, true), (0, 6, true)] {
            let mut term = term();
            promise(
                &mut term,
                &[(0..sure, Memory::Sure, true), (sure..all, UNSURE, true)],
            );
            assert_eq!(term.is_expired(), expired, "{sure} of {all}");
        }
    }
}

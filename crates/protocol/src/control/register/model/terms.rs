//! Checks [`Slot`] and [`Proposer`] in every interleaving of a few terms.
//!
//! A value is the list of all writes that it builds on, and the property is that of any two chosen
//! values one starts with the other. Every race between two changes to a record comes down to
//! that: complete against cancel or timeout, seal against add, and two admissions of one ID.

use super::*;

#[derive(Clone, Copy, Default)]
struct Rules {
    keepers: u32,
    terms: usize,
    writes: u32,
    /// These keepers, as bits, can go back to an empty disk, or with `backups` to any earlier state.
    forgetful: u8,
    backups: bool,
    /// How often keepers restart, in all.
    restarts: u32,
    /// The power has been cut, so every keeper begins unsure.
    power_cut: bool,
    /// The first term's last write is a release, after which keepers may let their copies expire.
    expiry: bool,
    /// Once a value is chosen, keepers that lack it may turn blank. Nobody may then call it expired.
    blanks: bool,
    /// A keeper that restarts with no trace of the register asks its peers for theirs.
    recall: bool,
    /// Keepers restart, and the second term runs, only once the first has had a write chosen and is over.
    in_turn: bool,
    /// The machine that a restart has replaced was only frozen, and may be resumed in its successor's place.
    twins: bool,
    /// Keepers notice what they forget, and no term goes on that has found a quorum of those.
    notices: bool,
    /// A part of the protocol to leave out, to show that the search can tell.
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    /// A keeper that restarts is unsure. Taking the ID for new by its date would let a wrong clock undo this.
    Doubt,
    /// After news, a promise counts only once it has been asked for again.
    SecondPoll,
    /// A peer vouches only if it has itself recalled.
    Vouching,
    /// Promises whose views differ are asked for again.
    Views,
    Floor,
    Bonds,
    /// A blank quorum shows no expiry, unless enough of it has forgotten nothing.
    Clearance,
}

#[derive(Clone, Hash)]
struct Node {
    slot: Slot<History>,
    backup: Option<Slot<History>>,
    boot: u32,
    sure: bool,
    /// Neither its disk nor a peer has shown it a trace of the register.
    unseen: bool,
    recall: Recall,
    /// The boots that it knows the keepers to be in.
    boots: [u8; 8],
}

impl Node {
    fn memory(&self) -> Memory {
        match self.sure {
            true => Memory::Sure,
            false => Memory::Unsure { boot: self.boot },
        }
    }
}

#[derive(Clone)]
struct Term {
    proposer: Proposer<History>,
    writes: Vec<History>,
    /// The keepers, as bits, that have said that they have lost state.
    forgetful: u8,
}

#[derive(Clone)]
struct State {
    nodes: Vec<Node>,
    frozen: Option<Box<(usize, Node)>>,
    has_resumed: bool,
    terms: Vec<Term>,
    /// The longest chosen value, and the round in which a release was chosen.
    chosen: History,
    released_in: Option<u32>,
    broken: bool,
}

impl Rules {
    fn voters(self) -> Keepers {
        Keepers {
            hosts: (0..self.keepers).collect(),
            size: self.keepers as u8,
        }
    }

    fn start(self) -> State {
        let term = |n: usize| {
            let ballot = Ballot {
                round: n as u32 + 1,
                ..Ballot::default()
            };
            Term {
                proposer: Proposer::new(ballot, self.voters()),
                writes: Vec::new(),
                forgetful: 0,
            }
        };
        let node = |_| Node {
            slot: Slot::new(None),
            backup: None,
            boot: 0,
            sure: !self.power_cut,
            unseen: true,
            recall: Recall::whole(),
            boots: [0; 8],
        };
        State {
            nodes: (0..self.keepers).map(node).collect(),
            terms: (0..self.terms).map(term).collect(),
            frozen: None,
            has_resumed: false,
            chosen: 0,
            released_in: None,
            broken: false,
        }
    }

    fn bonds(self, node: &Node, k: usize) -> Option<Bonds> {
        let bond = |mate: usize| {
            let boot = node.recall.is_whole().then_some(node.boots[mate].into());
            view([(k as HostId, Some(node.boot)), (mate as HostId, boot)].into_iter())
        };
        (self.twins && self.without != Some(Safeguard::Bonds))
            .then(|| [1, 2].map(|it| bond((k + it) % 3)))
    }

    fn prepare(self, state: &mut State, t: usize, k: usize, request: Request) {
        let (node, term) = (&mut state.nodes[k], &mut state.terms[t]);
        let promised = node.slot.promise(term.proposer.ballot).is_ok();
        if promised && request != Request::Unanswered && term.writes.is_empty() {
            let poll = request.poll(term.proposer.poll());
            let boots = (0..).zip(node.boots.map(|boot| Some(boot.into())));
            let viewed = self.recall && self.without != Some(Safeguard::Views);
            let memory = match self.blanks && node.slot.blank && node.slot.accepted.is_none() {
                true if node.recall.is_whole() => Memory::Sure,
                _ => node.memory(),
            };
            let standing = (memory, if viewed { view(boots) } else { 0 });
            term.forgetful |= u8::from(self.notices && node.boot > 0 && !node.sure) << k;
            term.proposer.note_bonds(k as HostId, self.bonds(node, k));
            (term.proposer).on_promise(k as HostId, poll, node.slot.clone(), standing);
            let is_hasty = self.without == Some(Safeguard::Clearance) && term.proposer.spent;
            state.broken |= self.blanks && (is_hasty || term.proposer.is_expired());
        }
    }

    fn is_prepared(self, term: &Term) -> bool {
        match self.without {
            _ if term
                .proposer
                .has_quorum_of(|it| term.forgetful >> it & 1 == 1) =>
            {
                false
            }
            Some(Safeguard::SecondPoll) => term.proposer.is_nearly_prepared(),
            _ => term.proposer.is_prepared(),
        }
    }

    fn write(self, state: &mut State, t: usize) {
        let term = &mut state.terms[t];
        let found = term.proposer.latest.take().map(|latest| latest.1);
        let before = term.writes.last().copied().or(found).unwrap_or(0);
        let number = term.proposer.next_write();
        let releases = self.expiry && t == 0 && number == self.writes;
        term.writes.push(match before & 0xf {
            RELEASE => before,
            _ if releases => before << 4 | RELEASE,
            _ => before << 4 | (t as u32 * self.writes + number),
        });
    }

    fn accept(self, state: &mut State, t: usize, k: usize, write: u32) {
        let (node, term) = (&mut state.nodes[k], &mut state.terms[t]);
        let (ballot, value) = (term.proposer.ballot, term.writes[write as usize - 1]);
        if node.slot.accept(Version { ballot, write }, value).is_err() {
            return;
        }
        term.proposer.note_bonds(k as HostId, self.bonds(node, k));
        for (host, boot) in term.proposer.on_accepted(k as HostId, write, node.memory()) {
            let node = &mut state.nodes[host as usize];
            node.sure |= node.boot == boot;
        }
        for (write, &value) in (1..).zip(&term.writes) {
            if term.proposer.is_chosen(write) {
                let (short, long) = (value.min(state.chosen), value.max(state.chosen));
                state.broken |= !starts_with(long, short);
                state.chosen = long;
                if value & 0xf == RELEASE {
                    state.released_in.get_or_insert(ballot.round);
                }
            }
        }
    }

    fn term_steps(self, state: &State, t: usize, step: &mut Steps<State>) {
        if self.in_turn && (t == 0) != (state.chosen == 0) {
            return;
        }
        let term = &state.terms[t];
        let prepared = !term.writes.is_empty() || self.is_prepared(term);
        if prepared && (term.writes.len() as u32) < self.writes {
            step(&|next| self.write(next, t));
        }
        for k in term.proposer.keepers().map(|it| it as usize) {
            for request in [Request::Unanswered, Request::Old, Request::New] {
                step(&|next| self.prepare(next, t, k, request));
            }
            for write in 1..=term.writes.len() as u32 {
                step(&|next| self.accept(next, t, k, write));
            }
        }
    }

    fn keeper_steps(self, state: &State, k: usize, step: &mut Steps<State>) {
        let node = &state.nodes[k];
        let restart = |next: &mut State, slot: Slot<History>| {
            next.frozen = self.twins.then(|| Box::new((k, node.clone())));
            next.nodes[k].boot += 1;
            let boots = std::array::from_fn(|k| next.nodes.get(k).map_or(0, |it| it.boot as u8));
            next.nodes[k] = Node {
                unseen: self.recall && slot == Slot::new(None),
                slot,
                backup: None,
                boot: node.boot + 1,
                sure: self.without == Some(Safeguard::Doubt),
                recall: Recall::default(),
                boots: if self.recall { boots } else { [0; 8] },
            };
        };
        let restarts: u32 = state.nodes.iter().map(|node| node.boot).sum();
        let is_time = (!self.in_turn || state.chosen > 0) && !state.has_resumed;
        if let Some((_, first)) = state.frozen.as_deref().filter(|it| it.0 == k) {
            step(&|next| {
                (next.nodes[k], next.frozen, next.has_resumed) = (first.clone(), None, true)
            });
        }
        if self.forgetful >> k & 1 == 1 && restarts < self.restarts && is_time {
            step(&|next| restart(next, Slot::new(None)));
            if self.backups {
                step(&|next| next.nodes[k].backup = Some(node.slot.clone()));
            }
            if let Some(backup) = &node.backup {
                step(&|next| restart(next, backup.clone()));
            }
        }
        self.recall_steps(state, k, step);
        if self.blanks && state.chosen > 0 && node.slot.accepted.is_none() {
            step(&|next| (next.nodes[k].slot.blank, next.nodes[k].sure) = (true, false));
        }
        if let Some(round) = state.released_in {
            let floor = (self.without != Some(Safeguard::Floor)).then_some(Ballot::floor(0, round));
            step(&|next| next.nodes[k].slot = Slot::new(floor));
        }
    }

    fn recall_steps(self, state: &State, k: usize, step: &mut Steps<State>) {
        let (host, keepers) = (k as HostId, self.voters());
        let asks = |&peer: &HostId| peer != host && state.nodes[k].recall.lacks_answer(peer);
        for peer in (0..self.keepers).filter(|_| self.recall).filter(asks) {
            let answer = &state.nodes[peer as usize];
            let vouches =
                answer.recall.vouches_to(host) || self.without == Some(Safeguard::Vouching);
            step(&|next| {
                next.nodes[peer as usize].boots[k] = state.nodes[k].boot as u8;
                let node = &mut next.nodes[k];
                node.unseen &= answer.slot == Slot::new(None);
                node.slot.merge(answer.slot.clone());
                node.recall.on_answer(&keepers, peer, vouches);
                if node.recall.is_whole() {
                    node.sure |= std::mem::replace(&mut node.unseen, true);
                }
            });
        }
    }

    /// Keepers that play the same part can swap places, so their order is left out.
    fn fingerprint(self, state: &State) -> u64 {
        let keeper = |(k, node): (usize, &Node)| {
            let host = k as HostId;
            let vote = |term: &Term| {
                let vote = term.proposer.vote(host)?;
                let doubt = term.proposer.doubts.iter().find(|doubt| doubt.host == host);
                let doubt = doubt.map(|doubt| (doubt.boot, doubt.write));
                // Promises no longer matter once a term writes.
                let promise = vote.promised.filter(|_| term.writes.is_empty());
                Some((
                    promise,
                    vote.accepted,
                    vote.sure,
                    doubt,
                    vote.bonds,
                    term.forgetful >> k & 1,
                ))
            };
            let votes = Vec::from_iter(state.terms.iter().map(vote));
            let part = (
                self.forgetful >> k & 1,
                (self.twins || self.recall && self.forgetful >> k & 1 == 1).then_some(k),
            );
            hash((part, node, votes))
        };
        let term = |t: &Term| {
            let mixed = t.proposer.mixed && t.writes.is_empty();
            hash((mixed, &t.writes, &t.proposer.latest, t.proposer.spent))
        };
        let keepers = (state.nodes.iter().enumerate())
            .map(keeper)
            .fold(0, u64::wrapping_add);
        let terms: Vec<_> = state.terms.iter().map(term).collect();
        hash((
            keepers,
            terms,
            &state.frozen,
            state.has_resumed,
            state.chosen,
            state.released_in,
            state.broken,
        ))
    }

    /// Returns whether every reachable state is safe.
    fn holds(self) -> bool {
        let mut longest = 0;
        let steps = |state: &State, step: &mut Steps<State>| {
            longest = longest.max(state.chosen);
            // The last steps are followed first, and keepers do most harm by forgetting late.
            for k in 0..state.nodes.len() {
                self.keeper_steps(state, k, step);
            }
            for t in 0..self.terms {
                self.term_steps(state, t, step);
            }
        };
        let holds = search(
            self.start(),
            steps,
            |it| self.fingerprint(it),
            |it| it.broken,
        );
        assert!(!holds || longest > 0xf, "no term ever built on a write");
        holds
    }
}

/// Two terms of one write, and as many restarts as there are forgetful keepers.
fn rules(keepers: u32, forgetful: u8) -> Rules {
    Rules {
        keepers,
        forgetful,
        restarts: forgetful.count_ones(),
        terms: 2,
        writes: 1,
        ..Rules::default()
    }
}

impl Rules {
    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn without(self, safeguard: Safeguard) -> Self {
        self.with(|rules| rules.without = Some(safeguard))
    }
}

#[test]
fn one_keeper_is_safe_only_while_it_remembers() {
    assert!(rules(1, 0).with(|r| (r.terms, r.writes) = (3, 2)).holds());
    assert!(!rules(1, 0b1).holds());
}

#[test]
fn all_but_one_keeper_of_a_quorum_may_forget() {
    let twice = |r: &mut Rules| (r.writes, r.restarts, r.backups) = (2, 2, true);
    assert!(rules(2, 0b1).with(twice).holds());
    assert!(rules(3, 0b1).with(|r| r.backups = true).holds());
    assert!(rules(3, 0b1).with(|r| r.power_cut = true).holds());
    assert!(!rules(3, 0b11).holds());
    assert!(rules(4, 0b11).holds());
}

#[test]
fn one_may_forget_and_still_think_itself_sure() {
    for keepers in [2, 4] {
        assert!(rules(keepers, 0b1).without(Safeguard::Doubt).holds());
    }
    assert!(!rules(3, 0b1).without(Safeguard::Doubt).holds());
    assert!(!rules(4, 0b11).without(Safeguard::Doubt).holds());
}

#[test]
fn a_keeper_is_sure_once_it_has_recalled() {
    let recalling = |keepers, forgetful| rules(keepers, forgetful).with(|r| r.recall = true);
    assert!(recalling(3, 0b1).holds());
    assert!(!recalling(3, 0b1).without(Safeguard::Views).holds());
}

#[test]
#[ignore = "takes minutes"]
fn two_that_forget_cannot_vouch_for_each_other() {
    let four = rules(4, 0b11).with(|r| (r.recall, r.in_turn) = (true, true));
    assert!(four.holds());
    assert!(!four.without(Safeguard::Vouching).holds());
}

#[test]
#[ignore = "takes minutes"]
fn one_of_three_may_be_resumed_after_another_machine_has_run_for_it() {
    let twins = rules(3, 0b1).with(|r| (r.recall, r.twins) = (true, true));
    assert!(twins.holds());
    assert!(!twins.without(Safeguard::Bonds).holds());
}

#[test]
fn any_number_may_forget_between_two_terms_if_they_notice() {
    for keepers in 2..=3 {
        let all = rules(keepers, (1 << keepers) - 1).with(|r| r.in_turn = true);
        assert!(!all.holds() && all.with(|r| r.notices = true).holds());
    }
}

#[test]
fn a_forgotten_promise_is_asked_for_again() {
    assert!(
        !rules(3, 0b1)
            .with(|r| r.writes = 2)
            .without(Safeguard::SecondPoll)
            .holds()
    );
    assert!(rules(3, 0b1).with(|r| r.writes = 2).holds());
}

#[test]
fn an_expired_id_gets_no_second_life() {
    let expiry = |r: &mut Rules| (r.expiry, r.writes) = (true, 2);
    assert!(rules(4, 0).with(expiry).holds());
    assert!(rules(3, 0b1).with(expiry).holds());
    assert!(!rules(2, 0).with(expiry).without(Safeguard::Floor).holds());
}

#[test]
fn blank_keepers_call_no_live_register_expired() {
    let blank = |r: &mut Rules| (r.blanks, r.in_turn) = (true, true);
    assert!(rules(4, 0b11).with(blank).holds());
    assert!(rules(3, 0b1).with(blank).with(|r| r.recall = true).holds());
    assert!(
        !rules(4, 0b11)
            .with(blank)
            .without(Safeguard::Clearance)
            .holds()
    );
}

#[test]
fn three_of_six_may_forget_between_two_terms() {
    assert!(rules(6, 0b111).with(|r| r.in_turn = true).holds());
}

#[test]
#[ignore = "takes minutes"]
fn four_of_six_may_not() {
    assert!(!rules(6, 0b1111).with(|r| r.in_turn = true).holds());
}

#[test]
#[ignore = "takes hours, and has not yet been run to its end"]
fn three_of_six_may_forget_while_terms_race() {
    assert!(rules(6, 0b111).holds());
}

longer_races! {
    six_of_which_one_is_wrongly_sure: rules(6, 0b1).without(Safeguard::Doubt),
    six_of_which_one_forgets: rules(6, 0b1),
    six_of_which_two_forget: rules(6, 0b11),
    six_of_which_three_forget_after_a_power_cut: rules(6, 0b111).with(|r| (r.power_cut, r.in_turn) = (true, true)),
    six_of_which_three_are_restored: rules(6, 0b111).with(|r| (r.backups, r.in_turn) = (true, true)),
    six_of_which_three_forget_among_blanks: rules(6, 0b111).with(|r| (r.blanks, r.in_turn) = (true, true)),
    four_after_a_power_cut: rules(4, 0b11).with(|r| r.power_cut = true),
    four_with_backups: rules(4, 0b11).with(|r| r.backups = true),
    four_with_three_restarts: rules(4, 0b1).with(|r| (r.restarts, r.backups) = (3, true)),
    four_with_two_writes: rules(4, 0b11).with(|r| r.writes = 2),
    four_that_expire: rules(4, 0b1).with(|r| (r.expiry, r.writes, r.backups) = (true, 2, true)),
    four_that_expire_as_two_forget: rules(4, 0b11).with(|r| (r.expiry, r.writes) = (true, 2)),
    four_with_three_terms: rules(4, 0b1).with(|r| r.terms = 3),
    six_with_two_writes: rules(6, 0b1).with(|r| r.writes = 2),
    three_with_two_restarts: rules(3, 0b1).with(|r| (r.writes, r.restarts) = (2, 2)),
    three_that_recall: rules(3, 0b1).with(|r| (r.recall, r.writes, r.backups) = (true, 2, true)),
    three_that_recall_twice: rules(3, 0b1).with(|r| (r.recall, r.restarts) = (true, 2)),
    three_with_three_terms: rules(3, 0b1).with(|r| r.terms = 3),
}

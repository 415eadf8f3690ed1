//! Checks a group's move while its one register is written, released and expires.
//!
//! Generation 0 has a steward and one or two movers. Instead of running stewards in generation 1,
//! every state asks what any set of its voters would tell one. They must not lose a chosen value,
//! undo a release, or call a live register expired. No generation may have two successors.

use super::*;

/// The register's key, and one that stands for a later date.
const KEY: u8 = 0;
const LATER: u8 = 1;

#[derive(Clone, Copy, Default)]
struct Rules {
    /// The voters of the two generations, as bits.
    old: u8,
    new: u8,
    movers: usize,
    /// The steward has had its first write chosen by all, so only its release is still to come.
    admitted: bool,
    /// The steward is over before any mover starts.
    in_turn: bool,
    /// Voters may cut a release down to a tombstone, and then drop that.
    expiry: bool,
    /// Voters may drop the tombstones of later IDs, whatever became of this one.
    blanks: bool,
    /// A recall leaves out old tombstones.
    holds_back: bool,
    /// These hosts, as bits, can go back to an empty disk, or with `backups` to any earlier one.
    forgetful: u8,
    backups: bool,
    restarts: u32,
    /// Any voter's slot may reach any host, as a late piece of a recall, a seal or a copy.
    strays: bool,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, PartialEq, Debug)]
enum Safeguard {
    Seal,
    SealInRecall,
    Views,
    /// After news, a seal counts only once it has been asked for again.
    SecondPoll,
    /// A mover counts blanks as a steward does.
    Blanks,
    /// A register that blanks leave in doubt is held as blank.
    Disputes,
    /// The copy has the releases that any answer showed.
    Tombstones,
    /// The copy has the highest mark.
    Marks,
    /// That also covers tombstones which a recall held back.
    HeldBack,
    /// A host that takes the copy drops what the copy lacks.
    Pruning,
    NamedBoots,
}

/// What a host has of the register.
#[derive(Clone, Default, Hash, PartialEq)]
struct Contents {
    slot: Slot<History>,
    tombstone: bool,
    /// Its mark is past the ID.
    marked: bool,
    /// That is for tombstones which it has dropped itself, and not only for its mates'.
    has_dropped: bool,
}

impl Contents {
    /// The slot that it votes with.
    fn slot(&self) -> Slot<History> {
        let is_blank = self.marked && self.slot == Slot::default();
        match is_blank {
            true => Slot::new(Some(Ballot::floor(0, 1))),
            false => self.slot.clone(),
        }
    }

    fn take_piece(&mut self, from: &Self, is_restock: bool) {
        if from.tombstone {
            (self.tombstone, self.slot) = (true, Slot::default());
        } else if !self.tombstone && from.slot != Slot::default() {
            self.slot = self.slot();
            let was_blank = self.slot.blank;
            self.slot.merge(from.slot.clone());
            self.slot.blank |= was_blank && (self.has_dropped || !is_restock);
        }
    }
}

#[derive(Clone, Default, Hash)]
struct Disk {
    generation: u32,
    contents: Contents,
    /// It has had the whole group in this generation, and has the copy for the next.
    is_stocked: bool,
    has_copy: bool,
    next: Slot<usize>,
}

#[derive(Clone, Default, Hash)]
struct Node {
    disk: Disk,
    backup: Option<Disk>,
    boot: u32,
    /// It has caught up on the register, and on `next`.
    known: [bool; 2],
    recall: Recall,
    held_back: bool,
    boots: [u8; 8],
}

impl Node {
    fn memory(&self, is_sure: bool) -> Memory {
        match is_sure {
            true => Memory::Sure,
            false => Memory::Unsure { boot: self.boot },
        }
    }

    fn is_sure(&self) -> bool {
        let Contents { slot, marked, .. } = &self.disk.contents;
        match *slot == Slot::default() {
            true => self.recall.is_whole() && (*marked || !self.held_back),
            false => self.known[0],
        }
    }

    fn is_sure_of_next(&self) -> bool {
        self.known[1] || (self.recall.is_whole() && self.disk.next == Slot::default())
    }

    fn view(&self) -> u32 {
        view((0..).zip(self.boots.map(|boot| Some(boot.into()))))
    }
}

#[derive(Clone)]
struct Mover {
    census: Census<u8, usize>,
    copy: Contents,
    is_settled: bool,
    /// The boots that hold the copy.
    holders: [Option<u32>; 8],
    /// The mover whose successor it proposes.
    proposal: Option<usize>,
}

#[derive(Clone)]
struct State {
    nodes: Vec<Node>,
    steward: Proposer<History>,
    movers: Vec<Mover>,
    chosen: History,
    successor: Option<usize>,
    has_two_successors: bool,
}

/// The steward's two writes.
const WRITES: [History; 2] = [1, 1 << 4 | RELEASE];

fn hosts(set: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |k| set >> k & 1 == 1)
}

fn keepers(set: u8) -> Keepers {
    Keepers {
        hosts: hosts(set).map(|k| k as HostId).collect(),
        size: set.count_ones() as u8,
    }
}

fn ballot(round: usize) -> Ballot {
    Ballot {
        round: round as u32 + 1,
        ..Ballot::default()
    }
}

impl Rules {
    fn lacks(self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }

    fn voters(self, generation: u32) -> u8 {
        [self.old, self.new][generation as usize]
    }

    fn start(self) -> State {
        let node = |k: u32| Node {
            disk: Disk {
                is_stocked: self.old >> k & 1 == 1,
                ..Disk::default()
            },
            recall: Recall::whole(),
            ..Node::default()
        };
        let mover = |m| Mover {
            census: Census::new(ballot(m), keepers(self.old)),
            copy: Contents::default(),
            is_settled: false,
            holders: [None; 8],
            proposal: None,
        };
        let mut state = State {
            nodes: (0..=(self.old | self.new).ilog2()).map(node).collect(),
            steward: Proposer::new(ballot(0), keepers(self.old)),
            movers: (0..self.movers).map(mover).collect(),
            chosen: 0,
            successor: None,
            has_two_successors: false,
        };
        if self.admitted {
            state.steward.next_write();
            for k in hosts(self.old) {
                self.accept(&mut state, k, 1);
            }
            state.steward.next_write();
        }
        state
    }

    /// Has the voter promise the steward's ballot, if it may. Returns its memory and view.
    fn promise(self, node: &mut Node) -> Option<(Memory, u32)> {
        let is_sealed = node.disk.next != Slot::default() || node.disk.has_copy;
        if node.disk.generation > 0
            || node.disk.contents.tombstone
            || (is_sealed && !self.lacks(Safeguard::Seal))
        {
            return None;
        }
        let mut slot = node.disk.contents.slot();
        slot.promise(ballot(0)).ok()?;
        (node.known[0], node.disk.contents.slot) = (node.is_sure(), slot);
        Some((node.memory(node.known[0]), node.view()))
    }

    fn prepare(self, state: &mut State, k: usize) {
        if let Some(standing) = self.promise(&mut state.nodes[k]) {
            let (term, slot) = (&mut state.steward, state.nodes[k].disk.contents.slot());
            term.on_promise(k as HostId, term.poll(), slot, standing);
        }
    }

    fn admit(state: &mut State) {
        state.steward.next_write();
        // Promises no longer matter.
        for vote in &mut state.steward.votes {
            vote.promised = None;
        }
    }

    fn accept(self, state: &mut State, k: usize, write: u32) {
        let node = &mut state.nodes[k];
        let Some((memory, _)) = self.promise(node) else {
            return;
        };
        let (ballot, value) = (ballot(0), WRITES[write as usize - 1]);
        let taken = (node.disk.contents.slot).accept(Version { ballot, write }, value);
        assert!(taken.is_ok());
        for (host, boot) in state.steward.on_accepted(k as HostId, write, memory) {
            let node = &mut state.nodes[host as usize];
            node.known[0] |= node.boot == boot && node.disk.generation == 0;
        }
        for (write, value) in (1..).zip(WRITES) {
            if state.steward.is_chosen(write) {
                state.chosen = state.chosen.max(value);
            }
        }
    }

    fn seal(self, state: &mut State, m: usize, k: usize, request: Request) {
        let (node, mover) = (&mut state.nodes[k], &mut state.movers[m]);
        node.known[1] = node.is_sure_of_next();
        let is_promised = node.disk.generation == 0 && node.disk.next.promise(ballot(m)).is_ok();
        if !is_promised || request == Request::Unanswered {
            return;
        }
        let contents = &node.disk.contents;
        let heeds_blanks = !self.lacks(Safeguard::Blanks);
        let holding = Holding {
            version: contents.slot.version(),
            is_sure: node.is_sure(),
            is_blank: contents.slot.blank && heeds_blanks,
        };
        let holdings = Holdings {
            boot: node.boot,
            registers: (contents.slot != Slot::default())
                .then_some((KEY, holding))
                .into_iter()
                .collect(),
            has_recalled: node.recall.is_whole(),
            blank_before: (contents.marked && heeds_blanks).then_some(LATER),
            unsure_before: (node.held_back && !self.lacks(Safeguard::HeldBack)).then_some(LATER),
        };
        if !(contents.tombstone && self.lacks(Safeguard::Tombstones)) {
            mover.copy.take_piece(contents, true);
        }
        mover.copy.marked |= contents.marked && !heeds_blanks;
        let view = node.view() * u32::from(!self.lacks(Safeguard::Views));
        let next = (node.disk.next.clone(), (node.memory(node.known[1]), view));
        let poll = request.poll(mover.census.next.poll());
        mover.census.on_sealed(k as HostId, poll, next, holdings);
        if self.lacks(Safeguard::SecondPoll) {
            for promised in (mover.census.next.votes.iter_mut()).flat_map(|it| &mut it.promised) {
                promised.informed = true;
            }
        }
    }

    /// Ends a mover's count, if it can.
    fn settle(self, mover: &mut Mover) {
        if mover.census.next.is_prepared()
            && let Some(found) = mover.census.next.take_latest()
        {
            (mover.proposal, mover.copy) = (Some(found), Contents::default());
        } else if let Some(fates) = mover.census.fates(|_| mover.copy.tombstone) {
            let slot = &mut mover.copy.slot;
            match fates.first() {
                Some((_, Fate::Kept(_))) => slot.blank = false,
                Some((_, Fate::Disputed(_))) => slot.blank = !self.lacks(Safeguard::Disputes),
                Some((_, Fate::Dropped)) | None => *slot = Slot::default(),
            }
            mover.copy.marked |= mover.census.blank_before().is_some();
            mover.copy.marked &= !self.lacks(Safeguard::Marks);
            mover.is_settled = true;
        } else {
            return;
        }
        // Promises no longer matter.
        let doubts = mover.census.next.doubts.clone();
        mover.census = Census::new(mover.census.next.ballot, keepers(self.old));
        if self.movers > 1 {
            mover.census.next.doubts = doubts;
        }
    }

    fn install(self, state: &mut State, m: usize, k: usize) {
        let (node, mover) = (&mut state.nodes[k], &mut state.movers[m]);
        if node.disk.generation > 0 {
            return;
        }
        if !std::mem::replace(&mut node.disk.has_copy, true) {
            let (own, copy) = (&mut node.disk.contents, &mover.copy);
            own.take_piece(copy, true);
            own.marked |= copy.marked;
            if copy.slot.accepted.is_some() {
                own.slot.blank = copy.slot.blank && !own.tombstone;
            } else if !self.lacks(Safeguard::Pruning) {
                own.slot = Slot::default();
            }
        }
        if mover.proposal.is_none() {
            mover.holders[k] = Some(node.boot);
        }
    }

    fn choose(self, state: &mut State, m: usize, k: usize, write: u32) {
        let (node, mover) = (&mut state.nodes[k], &mut state.movers[m]);
        let (ballot, Some(proposal)) = (ballot(m), mover.proposal) else {
            return;
        };
        node.known[1] = node.is_sure_of_next();
        if node.disk.generation > 0
            || (node.disk.next.accept(Version { ballot, write }, proposal)).is_err()
        {
            return;
        }
        let next = &mut mover.census.next;
        for (host, boot) in next.on_accepted(k as HostId, write, node.memory(node.known[1])) {
            let node = &mut state.nodes[host as usize];
            node.known[1] |= node.boot == boot;
        }
        if next.is_chosen(write) {
            state.has_two_successors |= *state.successor.get_or_insert(proposal) != proposal;
        }
    }

    fn enter(self, node: &mut Node, holder: Option<u32>) {
        let is_stocked = node.disk.has_copy;
        let is_named = holder == Some(node.boot) || self.lacks(Safeguard::NamedBoots);
        let contents = std::mem::take(&mut node.disk.contents);
        node.disk = Disk {
            generation: 1,
            contents,
            is_stocked,
            ..Disk::default()
        };
        node.known = [is_named; 2];
        node.recall = match is_named {
            true => Recall::whole(),
            false => Recall::default(),
        };
    }

    fn recall(self, state: &mut State, k: usize, peer: usize) {
        state.nodes[peer].boots[k] = state.nodes[k].boot as u8;
        let answer = state.nodes[peer].clone();
        let node = &mut state.nodes[k];
        let (mut sent, is_restock) = (answer.disk.contents, !node.disk.is_stocked);
        let holds_back = self.holds_back && !is_restock;
        sent.tombstone &= !holds_back;
        if !node.disk.has_copy {
            node.known[0] &= node.disk.contents.slot != Slot::default();
            node.disk.contents.take_piece(&sent, is_restock);
        }
        node.disk.contents.marked |= sent.marked && is_restock;
        node.held_back |= holds_back || answer.held_back || sent.marked;
        if !self.lacks(Safeguard::SealInRecall) {
            node.disk.next.merge(answer.disk.next);
        }
        let voters = keepers(self.voters(node.disk.generation));
        let vouches = answer.recall.vouches_to(k as HostId);
        node.recall.on_answer(&voters, peer as HostId, vouches);
        node.disk.is_stocked |= node.recall.is_whole();
    }

    fn restart(self, state: &mut State, k: usize, disk: Disk) {
        let boot = state.nodes[k].boot + 1;
        state.nodes[k].boot = boot;
        let boots = std::array::from_fn(|k| state.nodes.get(k).map_or(0, |it| it.boot as u8));
        state.nodes[k] = Node {
            disk,
            boot,
            boots,
            ..Node::default()
        };
    }

    fn host_steps(self, state: &State, k: usize, step: &mut Steps<State>) {
        let node = &state.nodes[k];
        let restarts: u32 = state.nodes.iter().map(|node| node.boot).sum();
        if self.forgetful >> k & 1 == 1 && restarts < self.restarts {
            step(&|next| self.restart(next, k, Disk::default()));
            if self.backups {
                step(&|next| next.nodes[k].backup = Some(node.disk.clone()));
            }
            if let Some(backup) = &node.backup {
                step(&|next| self.restart(next, k, backup.clone()));
            }
        }
        let voters = self.voters(node.disk.generation);
        let is_voter = voters >> k & 1 == 1;
        for peer in hosts(voters).filter(|&peer| peer != k) {
            let other = &state.nodes[peer].disk;
            if other.generation != node.disk.generation {
                continue;
            }
            if is_voter && node.recall.lacks_answer(peer as HostId) {
                step(&|next| self.recall(next, k, peer));
            }
            if self.strays && !node.disk.has_copy && other.generation == 0 && self.new >> k & 1 == 1
            {
                step(&|next| {
                    let node = &mut next.nodes[k];
                    node.known[0] &= node.disk.contents.slot != Slot::default();
                    node.disk.contents.take_piece(&other.contents, false);
                });
            }
        }
        // A retired voter that hears of the move only falls silent.
        if let Some(m) = state.successor
            && node.disk.generation == 0
            && self.new >> k & 1 == 1
        {
            let holder = state.movers[m].holders[k];
            step(&|next| self.enter(&mut next.nodes[k], holder));
        }
        let contents = &node.disk.contents;
        let has_release = (contents.slot.accepted.as_ref()).is_some_and(|it| it.1 == WRITES[1]);
        if self.expiry && has_release && state.chosen == WRITES[1] {
            step(&|next| {
                let contents = &mut next.nodes[k].disk.contents;
                (contents.tombstone, contents.slot) = (true, Slot::default());
            });
        }
        if contents.tombstone || (self.blanks && is_voter && !contents.marked) {
            step(&|next| {
                let contents = &mut next.nodes[k].disk.contents;
                (contents.tombstone, contents.marked, contents.has_dropped) = (false, true, true);
            });
        }
    }

    fn mover_steps(self, state: &State, m: usize, step: &mut Steps<State>) {
        let mover = &state.movers[m];
        // A lone mover's seal that goes unanswered only silences a voter, as a lost request does.
        let has_rival = self.movers > 1;
        let is_counting = !mover.is_settled && mover.proposal.is_none();
        for k in hosts(self.old) {
            if is_counting {
                step(&|next| self.seal(next, m, k, Request::New));
            }
            if has_rival {
                step(&|next| self.seal(next, m, k, Request::Unanswered));
            }
            for write in 1..=mover.census.next.last_write() {
                step(&|next| self.choose(next, m, k, write));
            }
        }
        if mover.is_settled {
            for k in hosts(self.new) {
                step(&|next| self.install(next, m, k));
            }
        } else if is_counting && mover.census.next.is_prepared() {
            step(&|next| self.settle(&mut next.movers[m]));
        }
        let may_write = match (mover.census.next.last_write(), mover.proposal) {
            (0, None) => mover.holders.iter().flatten().count() >= keepers(self.new).quorum(),
            (0, Some(_)) => true,
            (written, _) => written == 1 && mover.census.next.wants_write(),
        };
        if may_write && !has_rival {
            // Votes on its proposal could only seal more voters.
            step(&|next| (next.movers[m].proposal, next.successor) = (Some(m), Some(m)));
        } else if may_write {
            step(&|next| {
                next.movers[m].proposal.get_or_insert(m);
                next.movers[m].census.next.next_write();
            });
        }
    }

    fn steps(self, state: &State, step: &mut Steps<State>) {
        for k in 0..state.nodes.len() {
            self.host_steps(state, k, step);
        }
        for m in 0..self.movers {
            self.mover_steps(state, m, step);
        }
        let has_moved = |node: &Node| node.disk.next != Slot::default() || node.disk.generation > 0;
        if self.in_turn && state.nodes.iter().any(has_moved) {
            return;
        }
        match state.steward.last_write() {
            0 if state.steward.is_prepared() => step(&Self::admit),
            1 if self.expiry => step(&|next| _ = next.steward.next_write()),
            _ => {}
        }
        for k in hosts(self.old) {
            if state.steward.last_write() == 0 {
                step(&|next| self.prepare(next, k));
            }
            for write in 1 + u32::from(self.admitted)..=state.steward.last_write() {
                step(&|next| self.accept(next, k, write));
            }
        }
    }

    /// Whether a steward of generation 1 that hears these voters would be misled.
    fn misleads(self, state: &State, set: u8) -> bool {
        let mut term = Proposer::new(Ballot::default(), keepers(self.new));
        for k in hosts(set).chain(hosts(set)) {
            let node = &state.nodes[k];
            if node.disk.generation == 0 || node.disk.contents.tombstone {
                return false;
            }
            let standing = (node.memory(node.is_sure()), 0);
            term.on_promise(
                k as HostId,
                term.poll(),
                node.disk.contents.slot(),
                standing,
            );
        }
        match term.is_prepared() {
            true => !starts_with(term.take_latest().unwrap_or(0), state.chosen),
            false => term.is_expired() && state.chosen == WRITES[0],
        }
    }

    fn is_broken(self, state: &State) -> bool {
        let mut sets = (1..=self.new).filter(|set| set & !self.new == 0);
        state.has_two_successors
            || (state.successor.is_some() && sets.any(|set| self.misleads(state, set)))
    }

    /// Returns whether every reachable state is safe.
    fn holds(self) -> bool {
        let mut has_moved = false;
        let steps = |state: &State, step: &mut Steps<State>| {
            has_moved |= state.successor.is_some() && state.chosen > 0;
            self.steps(state, step);
        };
        let holds = search(self.start(), steps, fingerprint, |it| self.is_broken(it));
        assert!(!holds || has_moved, "no chosen value ever moved");
        holds
    }

    /// Returns whether so many random walks meet only safe states.
    fn holds_in_walks(self, walks: u64) -> bool {
        let mut moved = 0;
        for seed in 0..walks {
            let (mut rng, mut state) = (fastrand::Rng::with_seed(seed), self.start());
            let mut count = 0;
            // A step that a walk shuns stands for a slow link or a late fault.
            let shunned = [rng.u128(..) & rng.u128(..), rng.u128(..) & rng.u128(..)];
            for turn in 0..400 {
                count = 0;
                self.steps(&state, &mut |_| count += 1);
                let (drawn, mut at, before) = (rng.usize(..count), 0, state.clone());
                if shunned[turn / 200] >> (drawn % 128) & 1 == 1 && rng.u8(..8) > 0 {
                    continue;
                }
                self.steps(&before, &mut |change| {
                    if at == drawn {
                        change(&mut state);
                    }
                    at += 1;
                });
                if self.is_broken(&state) {
                    println!("walk {seed} is broken");
                    return false;
                }
            }
            moved += u64::from(state.successor.is_some() && count > 0);
        }
        println!("{moved} of {walks} walks moved");
        assert!(moved > 0, "no walk ever moved");
        true
    }

    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn forgetting(self, forgetful: u8) -> Self {
        self.with(|r| (r.forgetful, r.restarts) = (forgetful, forgetful.count_ones()))
    }

    fn without(self, safeguard: Safeguard) -> Self {
        self.with(|rules| rules.without = Some(safeguard))
    }
}

fn fingerprint(state: &State) -> u64 {
    fn votes<V: Hash>(count: &Proposer<V>) -> u64 {
        let doubts = &count.doubts[..];
        hash((
            &count.votes,
            doubts,
            &count.latest,
            count.mixed,
            count.last_write(),
        ))
    }
    let mover = |it: &Mover| {
        let census = (
            votes(&it.census.next),
            &it.census.answers,
            &it.census.latest,
        );
        hash((census, &it.copy, it.is_settled, it.holders, it.proposal))
    };
    let movers = Vec::from_iter(state.movers.iter().map(mover));
    let outcome = (state.chosen, state.successor, state.has_two_successors);
    hash((&state.nodes, votes(&state.steward), movers, outcome))
}

/// One mover, and a release that races it.
fn rules(old: u8, new: u8) -> Rules {
    Rules {
        old,
        new,
        movers: 1,
        admitted: true,
        ..Rules::default()
    }
}

impl Rules {
    fn expiring(self) -> Self {
        self.with(|r| r.expiry = true)
    }

    /// The admission races the move too.
    fn admitting(self) -> Self {
        self.with(|r| r.admitted = false)
    }

    fn in_turn(self) -> Self {
        self.with(|r| r.in_turn = true)
    }

    /// The rules hold, and none of these safeguards can be left out.
    #[track_caller]
    fn assert_need(self, safeguards: &[Safeguard]) {
        assert!(self.holds());
        for &safeguard in safeguards {
            assert!(!self.without(safeguard).holds(), "{safeguard:?}");
        }
    }
}

#[test]
fn an_admission_races_a_voter_that_forgets_its_seal() {
    use Safeguard::{Seal, SealInRecall, SecondPoll, Views};
    let racing = rules(0b111, 0b1000).admitting().forgetting(0b10);
    racing.assert_need(&[Seal, SealInRecall, Views, SecondPoll]);
}

#[test]
fn a_release_is_not_undone_by_a_voter_that_missed_it() {
    use Safeguard::{Blanks, Disputes, Marks, Pruning, Tombstones};
    let moving_to = |new| rules(0b111, new).expiring().in_turn();
    moving_to(0b1000).assert_need(&[Blanks, Disputes, Tombstones, Marks]);
    moving_to(0b100).assert_need(&[Pruning]);
}

#[test]
fn a_live_register_is_not_dropped_for_blanks() {
    assert!(rules(0b111, 0b1000).with(|r| r.blanks = true).holds());
}

#[test]
fn a_new_voter_that_forgets_is_not_sure() {
    let growing = rules(0b1, 0b111).expiring().forgetting(0b10);
    growing.assert_need(&[Safeguard::NamedBoots]);
}

#[test]
fn two_movers_choose_one_successor() {
    assert!(rules(0b111, 0b1000).with(|r| r.movers = 2).holds());
}

#[test]
fn random_walks_of_larger_groups_meet_no_violation() {
    for rules in large() {
        assert!(rules.holds_in_walks(100));
    }
}

/// Every kind of step, with as many forgetful voters as the sizes allow.
fn large() -> [Rules; 4] {
    let sets = [
        (0b111, 0b1110, 0b100),
        (0b1111, 0b11110, 0b110),
        (0b111111, 0b1111110, 0b1110),
        (0b111111, 0b1110000, 0b10000),
    ];
    sets.map(|(old, new, forgetful)| {
        let rules = rules(old, new).admitting().expiring().forgetting(forgetful);
        rules.with(|r| {
            (r.movers, r.backups, r.holds_back, r.strays, r.blanks) = (2, true, true, true, true)
        })
    })
}

#[test]
#[ignore = "takes minutes"]
fn many_random_walks_meet_none() {
    for rules in large() {
        assert!(rules.holds_in_walks(100_000));
    }
}

#[test]
#[ignore = "takes minutes"]
fn a_tombstone_that_a_recall_held_back_is_not_left_behind() {
    let restored = rules(0b111, 0b1000)
        .admitting()
        .expiring()
        .in_turn()
        .forgetting(0b10);
    (restored.with(|r| (r.backups, r.holds_back) = (true, true)))
        .assert_need(&[Safeguard::HeldBack]);
}

longer_races! {
    one_voter_is_replaced_during_a_release: rules(0b111, 0b1110).expiring(),
    one_voter_is_replaced_among_blanks: rules(0b111, 0b1110).expiring().with(|r| r.blanks = true),
    one_voter_is_replaced_among_stray_pieces: rules(0b111, 0b1110).expiring().in_turn().with(|r| r.strays = true),
    a_voter_of_both_forgets_during_an_admission: rules(0b111, 0b1110).admitting().forgetting(0b10),
    a_voter_of_both_forgets_after_a_release: rules(0b111, 0b1110).expiring().in_turn().forgetting(0b100),
    a_voter_is_restored_during_a_release: rules(0b111, 0b1000).expiring().forgetting(0b10).with(|r| r.backups = true),
    a_voter_forgets_among_blanks: rules(0b111, 0b1000).expiring().in_turn().forgetting(0b10).with(|r| r.blanks = true),
}

//! Asks peers for signs of life, and calls witnesses when one gives none.

use super::board::Word;
use super::sight::{LONGEST_WAIT, Wait};
use super::{Ailment, Hints, PULSE, Witnesses};
use crate::control::chain::Chain;
use crate::{HostId, Nanos};

/// So many hosts are called at random, once no neighbour has answered for a second.
const MORE_WITNESSES: usize = 2;

impl Hints {
    /// Asks the peer for signs of life from a moment from now, until as many calls to [`Self::stop_looking_out_for`].
    pub fn look_out_for(&mut self, now: Nanos, host: HostId) {
        let sight = self.sights.entry(host).or_default();
        sight.lookouts += 1;
        if sight.lookouts == 1 && sight.wait.is_none() {
            self.looks
                .hasten(host, now + self.tempo.pause(self.sights.len()));
        }
    }

    pub fn stop_looking_out_for(&mut self, now: Nanos, host: HostId) {
        if let Some(sight) = self.sights.get_mut(&host) {
            sight.lookouts -= 1;
            if sight.lookouts == 0 && sight.wait.is_none() && !sight.is_on_probation(now) {
                self.forget(host);
            }
        }
    }

    fn forget(&mut self, host: HostId) {
        if self.sights.remove(&host).is_some_and(|it| it.is_silent()) {
            self.changed.push(host);
        }
        self.looks.set(host, None);
        self.put_off.remove(&host);
    }

    pub(super) fn awaits(&self, host: HostId) -> bool {
        self.sights.get(&host).is_some_and(|it| it.wait.is_some())
    }

    /// Asks for a sign of life, again and again until one comes.
    pub(super) fn ask(&mut self, now: Nanos, host: HostId) {
        let sight = self.sights.entry(host).or_default();
        if sight.wait.is_none() {
            sight.wait = Some(Wait::new(now));
            let via = sight.via;
            self.looks.set(host, now + self.tempo.step(now));
            self.send_question(now, host, None, via);
        }
    }

    pub(super) fn note_reach(
        &mut self,
        now: Nanos,
        chain: &Chain,
        by: HostId,
        took: Nanos,
        is_repeat: bool,
    ) {
        self.tempo.on_round_trip(now, by, took, is_repeat);
        let witnesses = &mut self.witnesses[usize::from(self.is_far(chain, by))];
        *witnesses = Witnesses {
            answered: witnesses.answered.max(Some(now - took)),
            called: None,
        };
        while let Some((host, at)) = self.put_off.pop_first() {
            self.looks.hasten(host, at.max(now + took));
        }
    }

    pub(super) fn on_answer(
        &mut self,
        now: Nanos,
        host: HostId,
        via: Option<HostId>,
        pause: Nanos,
    ) {
        let Some(sight) = self.sights.get_mut(&host).filter(|it| it.wait.is_some()) else {
            return;
        };
        self.changed.extend(sight.is_silent().then_some(host));
        self.counts.withdrawn += u64::from(sight.is_silent());
        sight.pause = pause;
        if let Some(took) = sight.on_answer(now, via) {
            let stutters = sight.stutters(now);
            // A longer absence was an outage or a restart.
            let is_from_load = !stutters && took < LONGEST_WAIT;
            self.tempo.on_lapse(now, host, is_from_load.then_some(took));
            if stutters {
                self.send_question(now, host, Some(Ailment::Stuttering), None);
            }
        }
        self.end_wait(now, host);
    }

    /// The peer has shown life. Sets the time of the next look, if one is wanted.
    pub(super) fn end_wait(&mut self, now: Nanos, host: HostId) {
        let (pause, is_neighbour) = (self.tempo.pause(self.sights.len()), self.ring.has(host));
        let Some(sight) = self.sights.get_mut(&host) else {
            return;
        };
        sight.wait = None;
        self.put_off.remove(&host);
        match sight.lookouts > 0 || (is_neighbour && sight.is_on_probation(now)) {
            true => self.looks.set(host, now + pause.max(sight.pause)),
            false if is_neighbour && sight.via.is_some() => self.looks.set(host, now + PULSE),
            false => self.forget(host),
        }
    }

    pub(super) fn on_miss(
        &mut self,
        now: Nanos,
        chain: &Chain,
        peer: (HostId, bool),
        mut wait: Wait,
    ) {
        let ((host, has_met), step) = (peer, self.tempo.step(now));
        let is_neighbour = self.ring.has(host);
        let is_vouched = self.is_vouched(chain, host, wait.asked_at.saturating_sub(step / 2));
        let next = wait.miss(now, step, is_vouched, has_met);
        let sight = self.sights.get_mut(&host).expect("it has a timer");
        let (was_silent, via) = (sight.is_silent(), sight.via);
        sight.wait = Some(wait);
        (self.changed).extend((sight.is_silent() != was_silent).then_some(host));
        self.counts.suspicions += u64::from(sight.is_silent() && !was_silent);
        let is_known = self.board.get(host).is_silent() || wait.is_stale(now);
        if sight.lookouts == 0 && !is_neighbour && is_known {
            return self.forget(host);
        }
        let word = Word {
            ailment: Some(Ailment::Silent),
            ..self.board.get(host)
        };
        // Thousands of silent peers share the budget for looks.
        let pause = self.tempo.pause(self.sights.len());
        let next = if wait.is_believed() {
            next.max(pause)
        } else {
            next
        };
        self.looks.set(host, now + next);
        self.put_off.remove(&host);
        if wait.is_unwitnessed && !wait.is_believed() && next < LONGEST_WAIT {
            self.put_off.insert(host, now + next);
            self.looks.set(host, now + LONGEST_WAIT);
        }
        if is_neighbour && wait.is_worth_telling() {
            return self.take_word(now, chain, host, word);
        }
        let detour = wait.needs_detour().then(|| self.third_host(host)).flatten();
        self.send_question(now, host, None, detour.or(via));
        if wait.needs_witnesses(is_neighbour) && now >= self.called_at + step / 2 {
            self.call_witnesses(now, chain, wait);
        }
    }

    /// Whether some host has answered a question from after `since`, which shows that this one could reach the peer.
    /// A mate in a rack that may be cut off shows nothing about hosts beyond it.
    fn is_vouched(&self, chain: &Chain, host: HostId, since: Nanos) -> bool {
        let has_answered = self.witnesses.map(|it| it.answered >= Some(since));
        let mut others = self.ring.hosts().filter(|&it| it != host).peekable();
        let is_alone = others.peek().is_none();
        let needs_far = self.is_far(chain, host) && others.any(|it| self.is_far(chain, it));
        is_alone || has_answered[1] || (has_answered[0] && !needs_far)
    }

    fn call_witnesses(&mut self, now: Nanos, chain: &Chain, wait: Wait) {
        self.called_at = now;
        for at in 0..self.ring.neighbours.len() {
            let host = self.ring.neighbours[at].host;
            let witnesses = &mut self.witnesses[usize::from(self.is_far(chain, host))];
            witnesses.called.get_or_insert(now);
            // Hosts often die together, so each neighbour is then waited for in its own right.
            if wait.is_believed() {
                self.ask(now, host);
            } else if !self.awaits(host) {
                self.send_question(now, host, None, None);
            }
        }
        // All the neighbours may be dead.
        let widens = wait.is_unwitnessed && now >= wait.since + LONGEST_WAIT;
        for _ in 0..MORE_WITNESSES * usize::from(widens) {
            let other = self
                .rng
                .choice(chain.active())
                .filter(|&&it| it != self.host);
            other.inspect(|&&host| self.send_question(now, host, None, None));
        }
    }

    fn third_host(&mut self, to: HostId) -> Option<HostId> {
        let is_late = |host| (self.sights.get(&host)?.wait).filter(|wait| wait.misses > 0);
        let sound = self
            .ring
            .hosts()
            .filter(|&it| it != to && is_late(it).is_none());
        self.rng.choice(Vec::from_iter(sound))
    }
}

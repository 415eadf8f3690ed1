//! Puts words on the board, and gives neighbours those that they lack.

use super::board::{Serial, Word};
use super::own::Own;
use super::{Ailment, Condition, Hints, PULSE};
use crate::control::chain::{Chain, Change};
use crate::{HostId, Nanos};

/// Among so few hosts, it costs little to pass on the first word of each at once.
const FEW_HOSTS: usize = 16;
/// Words can come before the epochs in which their hosts joined. The board takes so many beyond its chain's hosts.
const MOST_STRANGERS: usize = 1_024;

impl Hints {
    /// The chain has gained these changes, or with `None` any at all.
    pub fn on_epoch(&mut self, now: Nanos, chain: &Chain, changes: Option<&[Change]>) {
        let named = match changes {
            Some(changes) => Vec::from_iter(changes.iter().filter_map(Change::host)),
            None => Vec::from_iter(self.board.iter().map(|it| it.0)),
        };
        for &host in named.iter().filter(|&&host| has_left(chain, host)) {
            self.board.remove(host);
            self.changed.push(host);
        }
        if changes.is_none() || named.iter().any(|&it| self.ring.depends_on(self.host, it)) {
            self.rebuild_ring(now, chain);
        }
        self.tempo.set_hosts(chain.active().len());
        if self.pulse_at.is_none() {
            self.pulse_at = Some(now + PULSE / 4 + self.rng.u64(..PULSE / 2));
        }
    }

    fn rebuild_ring(&mut self, now: Nanos, chain: &Chain) {
        self.ring.rebuild(self.host, chain, &self.board);
        self.witnesses.iter_mut().for_each(|it| it.called = None);
        self.hasten_push(now);
    }

    #[inline]
    pub fn set_condition(&mut self, now: Nanos, condition: Condition) {
        let signs = |own: &Own| (own.condition.is_closed, own.room().map(|room| room == 0));
        let before = signs(&self.own);
        self.own.condition = condition;
        if signs(&self.own) != before {
            self.speak_after(now, self.board.get(self.host));
        }
    }

    /// Tells a host what this one has found it to be, so that it tells the rest.
    pub fn complain(&mut self, now: Nanos, chain: &Chain, host: HostId, ailment: Ailment) {
        if host == self.host {
            self.own.hear_complaint(now, ailment);
            self.speak_if_news(now, chain);
        } else {
            self.send_question(now, host, Some(ailment), None);
        }
    }

    /// Replaces a word on this host with the truth.
    fn speak_after(&mut self, now: Nanos, word: Word) {
        let (before, new) = (self.board.get(self.host), self.own.say_after(now, word));
        self.board.post(self.host, new);
        self.on_news(now, self.host, [before.max(word), new], true);
    }

    pub(super) fn speak_if_news(&mut self, now: Nanos, chain: &Chain) {
        let word = self.board.get(self.host);
        if self.own.has_news(now, word, chain.active().len()) {
            self.speak_after(now, word);
        }
    }

    /// A change of room can wait for the pulse. A host's first word cannot, since the answers show what is said of it.
    fn on_news(&mut self, now: Nanos, host: HostId, [old, new]: [Word; 2], matters: bool) {
        if old.ailment != new.ailment {
            self.changed.push(host);
        }
        let is_first = old.room.is_none() && (host == self.host || self.board.len() <= FEW_HOSTS);
        if (matters && old.ailment != new.ailment) || is_first {
            self.urgent = self.board.last();
            self.hasten_push(now);
        }
    }

    pub(super) fn take_word(&mut self, now: Nanos, chain: &Chain, host: HostId, word: Word) {
        if host == self.host {
            if word > self.board.get(host) {
                self.counts.denials += u64::from(word.is_silent());
                self.speak_after(now, word);
            }
            return;
        }
        let is_crowded = || self.board.len() > chain.active().len() + MOST_STRANGERS;
        if has_left(chain, host) || (!chain.is_member(host) && is_crowded()) {
            return;
        }
        let Some(old) = self.board.post(host, word) else {
            return;
        };
        // Thousands of busy senders would keep every host busy with such words, and no steward needs them at once.
        let is_minor =
            |it: Word| matches!(it.ailment, None | Some(Ailment::Slow | Ailment::Stuttering));
        let is_stable = chain.seat(host).is_some_and(|seat| seat.stable);
        self.on_news(
            now,
            host,
            [old, word],
            is_stable || !is_minor(old) || !is_minor(word),
        );
        if old.is_silent() != word.is_silent() {
            if !word.is_silent() {
                self.end_wait(now, host);
            }
            // No ring will have it, so this is how it soon hears what it may deny.
            if word.is_silent() && self.ring.has(host) && !self.awaits(host) {
                self.send_question(now, host, None, None);
            }
            if self.ring.depends_on(self.host, host) {
                self.rebuild_ring(now, chain);
            }
        }
    }

    /// A host that is said to be silent gets no other words, and must hear this one to deny it.
    pub(super) fn charge_against(&self, host: HostId) -> Option<(HostId, Word)> {
        Some((host, self.board.get(host))).filter(|it| it.1.is_silent())
    }

    pub(super) fn note_told(&mut self, now: Nanos, host: HostId, [after, upto]: [Serial; 2]) {
        if let Some(neighbour) = self.ring.get(host) {
            if after <= neighbour.told {
                neighbour.told = neighbour.told.max(upto.min(self.board.last()));
            }
            if neighbour.told < self.urgent {
                self.hasten_push(now);
            }
        }
    }

    pub(super) fn hasten_push(&mut self, now: Nanos) {
        self.push_at = Some(now.max(self.tempo.push_at()));
    }

    /// Asks the neighbours that lack urgent words. One that has a question open gets more
    /// when it answers.
    pub(super) fn push(&mut self, now: Nanos) {
        let (count, first) = (self.ring.neighbours.len(), self.rng.usize(..12));
        for at in (first..first + count).map(|at| at % count) {
            let it = &self.ring.neighbours[at];
            if it.told < self.urgent && !self.awaits(it.host) {
                if now < self.tempo.push_at() {
                    return self.hasten_push(now);
                }
                self.ask(now, it.host);
            }
        }
    }
}

fn has_left(chain: &Chain, host: HostId) -> bool {
    chain.has_used(host) && !chain.is_member(host)
}

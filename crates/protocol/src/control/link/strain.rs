//! Notices overload, by how late the answers of live peers are.
//!
//! Every reaction to silence costs work: repeats, detours, and takeovers with all their messages. If
//! the silence came from overload, that work deepens it. So a host's tick grows with the delay that it
//! sees. Only peers that it hears from count, so dead or cut-off ones, however many, slow nothing.
//!
//! `journal/collapse-at-4000-hosts.md` has the measurements behind its numbers.

use std::collections::VecDeque;

use crate::{HostId, Nanos, SECOND};

/// How many peers' answers are remembered.
const WITNESSES: usize = 16;
/// A longer wait counts as this long, which bounds how slow a host can get.
const LONGEST_WAIT: Nanos = 8 * SECOND;
/// An answer stands for this many times its wait, since the next may take longer still.
const LIFE_IN_WAITS: u64 = 4;

struct Answer {
    from: HostId,
    wait: Nanos,
    at: Nanos,
}

#[derive(Default)]
pub struct Strain {
    /// The latest answer of each peer, oldest first.
    answers: VecDeque<Answer>,
}

impl Strain {
    /// `wait` runs from the first sending, so it includes repeats and this host's own delays.
    pub fn on_answer(&mut self, now: Nanos, from: HostId, wait: Nanos) {
        let wait = wait.min(LONGEST_WAIT);
        self.answers.retain(|answer| answer.from != from);
        if self.answers.len() == WITNESSES {
            self.answers.pop_front();
        }
        self.answers.push_back(Answer {
            from,
            wait,
            at: now,
        });
    }

    /// The wait that over a quarter of the peers needed, and at least two: one may have been paused.
    pub fn delay(&self, now: Nanos) -> Nanos {
        let mut waits: Vec<Nanos> = self.fresh(now).map(|answer| answer.wait).collect();
        waits.sort_unstable_by(|a, b| b.cmp(a));
        // Prompt answers from before the delay began say nothing against it.
        let began = self.fresh(now).map(|a| a.at - a.wait).min().unwrap_or(now);
        let witnesses = self.answers.iter().filter(|a| a.at >= began).count();
        let rank = (witnesses / 4).max(1);
        waits.get(rank).copied().unwrap_or(0)
    }

    /// Some of the peers whose latest answers took longer than `limit`, to ask again. While the last answer of all
    /// is one of those, that alone, or the questions would keep a slow host behind.
    pub fn to_ask_again(&self, now: Nanos, limit: Nanos) -> Vec<HostId> {
        let late = self.fresh(now).filter(|answer| answer.wait > limit);
        match self.answers.back() {
            Some(last) if last.wait > limit => vec![last.from],
            _ => late.map(|answer| answer.from).collect(),
        }
    }

    fn fresh(&self, now: Nanos) -> impl Iterator<Item = &Answer> {
        self.answers
            .iter()
            .filter(move |a| now < a.at + LIFE_IN_WAITS * a.wait)
    }
}

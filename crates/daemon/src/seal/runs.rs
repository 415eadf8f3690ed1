//! Tells a peer that has restarted from two daemons that have run with its key at once, even at one address.
//!
//! Each *run* of a daemon has a random number. A handshake shows that its run was alive after this host began
//! its part. **A run that is alive after another has taken its place gets no session**: it is sure of its
//! votes, and has missed the other's.

use std::collections::VecDeque;

use tagflow_protocol::Nanos;

const MOST_REMEMBERED: usize = 8;

struct Run {
    number: u32,
    met_at: Nanos,
    replaced_at: Option<Nanos>,
}

/// The runs of one peer that this host has met, oldest first.
#[derive(Default)]
pub struct Runs(VecDeque<Run>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Current,
    /// The run has been replaced, and may have ended before that.
    Late,
    Overlapped,
}

impl Runs {
    /// Takes in a handshake that has just ended, and in which this host took part from `asked_at`.
    pub fn meet(&mut self, now: Nanos, number: u32, asked_at: Nanos) -> Finding {
        let known = self.0.iter().find(|run| run.number == number);
        match known.map(|run| run.replaced_at) {
            Some(Some(at)) if at < asked_at => return Finding::Overlapped,
            Some(Some(_)) => return Finding::Late,
            Some(None) => {}
            None => self.0.push_back(Run {
                number,
                met_at: now,
                replaced_at: None,
            }),
        }
        if self.0.len() > MOST_REMEMBERED {
            self.0.pop_front();
        }
        for run in &mut self.0 {
            if run.number != number && run.met_at < asked_at {
                run.replaced_at.get_or_insert(now);
            }
        }
        Finding::Current
    }

    pub fn is_replaced(&self, number: u32) -> bool {
        (self.0.iter()).any(|run| run.number == number && run.replaced_at.is_some())
    }
}

#[test]
fn a_late_handshake_neither_replaces_a_run_nor_accuses_one() {
    let mut runs = Runs::default();
    assert_eq!(runs.meet(10, 1, 5), Finding::Current);
    assert_eq!(runs.meet(30, 3, 25), Finding::Current);
    assert_eq!(runs.meet(31, 1, 12), Finding::Late);
    // Run 2 came and went between those two.
    assert_eq!(runs.meet(32, 2, 20), Finding::Current);
    assert_eq!(runs.meet(41, 3, 40), Finding::Current);
    assert_eq!(runs.meet(51, 1, 50), Finding::Overlapped);
}

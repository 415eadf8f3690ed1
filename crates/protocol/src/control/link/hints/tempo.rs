//! How long a question is waited for, and how many are asked and answered.

use std::collections::VecDeque;

use crate::control::link::Pace;
use crate::control::link::strain::Strain;
use crate::delay::Delay;
use crate::{HostId, MICROSECOND, MILLISECOND, Nanos, SECOND};

/// A live host on shared cores is often this late.
const LEAST_STEP: Nanos = 20 * MILLISECOND;
const LONGEST_STEP: Nanos = 2 * SECOND;
/// The step of a host that has had no answer, in its first second. The whole cluster may be starting.
const FIRST_STEP: Nanos = 400 * MILLISECOND;
const STRAINED_STEP: Nanos = 200 * MILLISECOND;
/// Lapses of so many peers are remembered for so long, and lengthen the step this far.
const LAPSED_PEERS: usize = 8;
const LAPSE_LIFE: Nanos = 30 * SECOND;
const LONGEST_STEP_FOR_LAPSES: Nanos = 125 * MILLISECOND;
/// The time between looks at a peer. A stage that ends sooner costs none.
const LEAST_PAUSE: Nanos = 40 * MILLISECOND;
/// Each of words, looks and the answers to looks takes at most one part in so many of the link.
const LINK_PARTS: u64 = 400;
/// Beside a fast link the CPU is the limit. A note without words has about so many bytes on the wire.
const TIME_PER_LOOK: Nanos = 500 * MICROSECOND;
pub const BARE_BYTES: u64 = 100;
/// Every host passes on each word, so the more hosts there are, the longer words gather between pushes. A push that
/// is full takes the least time, since the neighbour is catching up.
const TIME_PER_PUSH: std::ops::RangeInclusive<Nanos> = 12 * MILLISECOND..=100 * MILLISECOND;
const PUSH_TIME_PER_HOST: Nanos = 50 * MICROSECOND;
/// So many pushes may run ahead of their budget, and at least so much time.
const PUSH_BURST: (u64, Nanos) = (12, 400 * MILLISECOND);
/// The span over which questions to this host are counted.
const COUNTED_FOR: Nanos = 250 * MILLISECOND;

pub struct Tempo {
    /// The usual round trip, and a sudden delay in several peers' answers.
    round_trip: Delay,
    strain: Strain,
    unsure_until: Nanos,
    /// Each peer's latest: how long it was, and when it ended.
    lapses: VecDeque<(HostId, Nanos, Nanos)>,
    /// The link's time for a million bytes, and for a full queue.
    time_per_mb: Nanos,
    queue_time: Nanos,
    /// The least step, by how late the link's own answers are.
    pub strained_step: Nanos,
    time_per_push: Nanos,
    pushes_paid_at: Nanos,
    /// When the count of questions began, the count, and the pause that the last count called for.
    questions: (Nanos, u64),
    pause_to_ask_for: Nanos,
}

impl Tempo {
    pub fn new(now: Nanos, pace: &Pace) -> Self {
        Self {
            round_trip: Delay::new(MILLISECOND),
            strain: Strain::default(),
            unsure_until: now + SECOND,
            lapses: VecDeque::new(),
            time_per_mb: pace.time_of(1_000_000),
            queue_time: pace.queue_time(),
            strained_step: 0,
            time_per_push: *TIME_PER_PUSH.start(),
            pushes_paid_at: 0,
            questions: (now, 0),
            pause_to_ask_for: 0,
        }
    }

    /// How long an answer is waited for. Where two peers have lately been away and come back, hosts are busy, and
    /// four steps outlast such a lapse twice over.
    pub fn step(&self, now: Nanos) -> Nanos {
        let fresh = self.lapses.iter().filter(|it| now < it.2 + LAPSE_LIFE);
        let longest_two = |[a, b]: [Nanos; 2], next: Nanos| [a.max(next), b.max(a.min(next))];
        let [_, lapse] = fresh.map(|it| it.1).fold([0; 2], longest_two);
        let measured = self.round_trip.longest().max(2 * self.strain.delay(now));
        (measured.clamp(LEAST_STEP, LONGEST_STEP))
            .max(u64::from(now < self.unsure_until) * FIRST_STEP)
            .max((lapse / 2).min(LONGEST_STEP_FOR_LAPSES))
            .max(self.queue_time / 2)
            .max(self.strained_step.min(LONGEST_STEP))
    }

    /// Whether questions that can wait should.
    pub fn is_strained(&self) -> bool {
        self.strained_step > STRAINED_STEP + 4 * self.queue_time
    }

    pub fn on_round_trip(&mut self, now: Nanos, host: HostId, took: Nanos, is_repeat: bool) {
        self.unsure_until = 0;
        self.strain.on_answer(now, host, took);
        // A sample may span a peer's pause, after which it answers all its repeats. So one can do only so much.
        if !is_repeat {
            let most = self.round_trip.longest().max(LEAST_STEP / 2);
            self.round_trip.sample(took.min(most));
        }
    }

    /// With `None`, the peer's lapses are its own ailment, and say nothing of other hosts.
    pub fn on_lapse(&mut self, now: Nanos, host: HostId, took: Option<Nanos>) {
        self.lapses.retain(|it| it.0 != host);
        self.lapses.extend(took.map(|took| (host, took, now)));
        if self.lapses.len() > LAPSED_PEERS {
            self.lapses.pop_front();
        }
    }

    /// The time in which so many bytes are within one budget.
    pub fn cost(&self, bytes: u64) -> Nanos {
        self.time_per_mb.saturating_mul(bytes * LINK_PARTS) / 1_000_000
    }

    fn cost_of_looks(&self, count: u64) -> Nanos {
        self.cost(BARE_BYTES).max(TIME_PER_LOOK) * count
    }

    /// The time between looks at each of so many peers.
    pub fn pause(&self, peers: usize) -> Nanos {
        self.cost_of_looks(peers as u64).max(LEAST_PAUSE)
    }

    /// Counts a question, and returns the pause at which all who ask would keep the answers within their budget.
    pub fn on_question(&mut self, now: Nanos) -> Nanos {
        let (since, count) = (self.questions.0, self.questions.1 + 1);
        let span = now - since;
        self.questions = (since, count);
        if span >= COUNTED_FOR.max(self.pause_to_ask_for) {
            let pause = u128::from(self.pause_to_ask_for.max(LEAST_PAUSE));
            let pause = pause * u128::from(self.cost_of_looks(count)) / u128::from(span);
            self.pause_to_ask_for = pause.min(u128::from(10 * SECOND)) as Nanos;
            self.questions = (now, 0);
        }
        self.pause_to_ask_for
    }

    pub fn set_hosts(&mut self, count: usize) {
        let time = PUSH_TIME_PER_HOST * count as u64;
        self.time_per_push = time.clamp(*TIME_PER_PUSH.start(), *TIME_PER_PUSH.end());
    }

    pub fn push_at(&self) -> Nanos {
        let burst = (PUSH_BURST.0 * self.time_per_push).max(PUSH_BURST.1);
        self.pushes_paid_at.saturating_sub(burst)
    }

    pub fn charge_push(&mut self, now: Nanos, bytes: u64, is_full: bool) {
        let least = if is_full {
            *TIME_PER_PUSH.start()
        } else {
            self.time_per_push
        };
        let cost = self.cost(bytes + BARE_BYTES).max(least);
        self.pushes_paid_at = self.pushes_paid_at.max(now) + cost;
    }
}

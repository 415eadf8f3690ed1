//! The bursts that the transport has let go, until the senders have sent them.
//!
//! They wait here in rank order, so that a sender needs nothing of the transport. The length of the
//! queue sets how many senders are awake. See `journal/senders-and-receivers.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use tagflow_protocol::io::Burst;
use tagflow_protocol::{MILLISECOND, Nanos};

use super::crew::Crew;
use crate::net::Progress;

/// A burst costs a sender at least as much as so many bytes do.
const LEAST_COST: u64 = 16 << 10;
/// One sender is awake for so many loads in the queue. With fewer, each would sleep more often.
const LOADS_PER_SENDER: u64 = 2;
/// Senders that have taken nothing for so long may all hang in their sources.
const STUCK: Nanos = 20 * MILLISECOND;

pub fn cost_of(burst: &Burst) -> u64 {
    LEAST_COST.max(burst.length.into())
}

/// A burst in a thread's hands, and how far it has got.
#[derive(Clone)]
pub struct Errand {
    pub burst: Burst,
    pub progress: Arc<Progress>,
}

impl Errand {
    pub fn new(burst: Burst) -> Self {
        Self {
            burst,
            progress: Arc::default(),
        }
    }
}

pub struct Errands {
    /// Best first, each with the time that it came.
    queue: VecDeque<(Nanos, Burst)>,
    cost: u64,
    most_cost: u64,
    /// What a sender takes at once.
    load: u64,
    /// From reaching `most_cost` until half of that is left.
    is_full: bool,
    /// When a sender last took a load, or the queue was last empty.
    moved_at: Nanos,
    /// Each sender's load, oldest first.
    in_hand: Vec<(usize, Nanos, Arc<[Errand]>)>,
    /// A load of which nothing has left for so long is taken over.
    abandoned_after: Nanos,
    crew: Crew,
    /// These bytes may have left twice.
    pub bytes_taken_over: u64,
}

impl Errands {
    pub fn new(senders: usize, patience: Nanos, load: u64) -> Self {
        Self {
            queue: VecDeque::new(),
            cost: 0,
            most_cost: LOADS_PER_SENDER * senders as u64 * load,
            load,
            is_full: false,
            moved_at: 0,
            in_hand: Vec::new(),
            abandoned_after: 2 * patience,
            crew: Crew::new(senders, patience),
            bytes_taken_over: 0,
        }
    }

    /// A long burst counts as one load, since it has work for only one sender.
    fn cost_of(&self, burst: &Burst) -> u64 {
        cost_of(burst).min(self.load)
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.in_hand.is_empty()
    }

    pub fn room(&self) -> u64 {
        self.most_cost.saturating_sub(self.cost)
    }

    /// When it counts as stuck, unless a sender takes a load first.
    pub fn stuck_at(&self) -> Option<Nanos> {
        (!self.queue.is_empty()).then_some(self.moved_at + STUCK)
    }

    /// While this holds, no worker wakes for the sake of bursts. The sender that ends it calls one.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn push(&mut self, now: Nanos, burst: Burst) {
        if self.queue.is_empty() {
            self.moved_at = now;
        }
        // A flow's bursts stay in order, or its receiver would take those that were passed for lost.
        let flow = |it: &Burst| (it.to, it.cargo.first());
        let stays_ahead = |(_, it): &(_, Burst)| it.rank <= burst.rank || flow(it) == flow(&burst);
        let place = (self.queue.iter().rposition(stays_ahead)).map_or(0, |at| at + 1);
        self.cost += self.cost_of(&burst);
        self.is_full |= self.room() == 0;
        self.queue.insert(place, (now, burst));
    }

    fn pop(&mut self, now: Nanos) -> Option<Burst> {
        let (came_at, mut burst) = self.queue.pop_front()?;
        self.cost -= self.cost_of(&burst);
        self.is_full &= self.cost > self.most_cost / 2;
        // The receiver would take a wait that it is not told of for a queue in the network.
        if let Some(news) = &mut burst.header.news {
            news.wait(now.saturating_sub(came_at));
        }
        Some(burst)
    }

    /// Empties the queue, for a worker that finds it stuck.
    pub fn take_back(&mut self, now: Nanos) -> Vec<Burst> {
        Vec::from_iter(std::iter::from_fn(|| self.pop(now)))
    }

    /// The place of a load whose sender must have lost its core.
    fn abandoned(&self, now: Nanos) -> Option<usize> {
        let is_old = |at: Nanos| at + self.abandoned_after <= now;
        self.in_hand.iter().position(|(_, taken_at, load)| {
            is_old(*taken_at) && load.iter().all(|it| is_old(it.progress.sent_at()))
        })
    }

    /// The senders that the caller must wake.
    pub fn call(&mut self, now: Nanos) -> Vec<usize> {
        let wanted = self.cost.div_ceil(self.load * LOADS_PER_SENDER) as usize;
        let wanted = wanted.max(self.abandoned(now).is_some().into());
        Vec::from_iter((self.crew.at_work(now)..wanted).map_while(|_| self.crew.call(now)))
    }

    /// Ends a sender's load, and gives it the next: the rest of one whose sender must have lost its
    /// core, or else the best bursts. With none it rests until it is called.
    pub fn next_load(&mut self, sender: usize, now: Nanos) -> Option<Arc<[Errand]>> {
        self.in_hand.retain(|held| held.0 != sender);
        let (mut load, mut cost) = (Vec::new(), 0);
        if let Some(at) = self.abandoned(now) {
            for errand in self.in_hand.remove(at).2.iter() {
                if let Some(rest) = errand.progress.take_over(errand.burst.clone()) {
                    self.bytes_taken_over += u64::from(rest.length);
                    cost += cost_of(&rest);
                    load.push(Errand::new(rest));
                }
            }
        }
        while let Some((_, next)) = self.queue.front()
            && (load.is_empty() || cost + cost_of(next) <= self.load)
        {
            cost += cost_of(next);
            load.extend(self.pop(now).map(Errand::new));
            self.moved_at = now;
        }
        if load.is_empty() {
            self.crew.rest(sender);
            return None;
        }
        let load = Arc::<[_]>::from(load);
        self.crew.see(sender, now);
        self.in_hand.push((sender, now, load.clone()));
        Some(load)
    }
}

#[cfg(test)]
mod tests {
    use tagflow_protocol::io::{Cargo, SourceRef};
    use tagflow_protocol::transport::{DataHeader, Shape};

    use super::*;

    const PATIENCE: Nanos = 400;
    const LOAD: u32 = 64 << 10;

    fn burst(token: u64, rank: u64, length: u32) -> Burst {
        Burst {
            to: 1,
            header: DataHeader::decode(&[0; 20]).unwrap().0,
            cargo: Cargo::Flow(SourceRef { token, part: 0 }),
            offset: 0,
            length,
            shape: Shape {
                datagram_bytes: 1_472,
                batched: true,
            },
            stripe: 0,
            is_short: false,
            rank,
        }
    }

    /// Three senders, and a whole load for each of these sources and ranks.
    fn queued(loads: impl IntoIterator<Item = (u64, u64)>) -> Errands {
        let mut errands = Errands::new(3, PATIENCE, LOAD.into());
        for (token, rank) in loads {
            errands.push(0, burst(token, rank, LOAD));
        }
        errands
    }

    fn next(errands: &mut Errands, sender: usize, now: Nanos) -> Vec<(u64, u64)> {
        let load = errands.next_load(sender, now).unwrap_or_default();
        Vec::from_iter(
            load.iter()
                .map(|it| (it.burst.cargo.token(), it.burst.rank)),
        )
    }

    #[test]
    fn a_better_burst_passes_those_of_other_flows_and_never_its_own() {
        let mut errands = queued([(1, 9), (2, 9), (3, 5), (1, 4)]);
        let order = [0; 5].map(|_| next(&mut errands, 0, 0)).concat();
        assert_eq!(order, [(3, 5), (1, 9), (1, 4), (2, 9)]);
        assert!(errands.is_idle());
    }

    #[test]
    fn short_bursts_share_a_load() {
        let mut errands = queued([]);
        for token in 0..5 {
            errands.push(0, burst(token, 0, 100));
        }
        assert_eq!([0; 3].map(|_| next(&mut errands, 0, 0).len()), [4, 1, 0]);
    }

    #[test]
    fn senders_wake_with_the_queue_and_one_that_gets_no_core_is_replaced() {
        let mut errands = queued([(1, 0); 3]);
        assert_eq!(errands.call(0), [0, 1]);
        assert_eq!(errands.call(PATIENCE - 1), [0; 0]);
        assert_eq!(errands.call(PATIENCE), [2]);
    }

    #[test]
    fn work_in_hand_is_taken_over_once_and_only_when_overdue() {
        let mut errands = queued([(1, 0), (2, 0)]);
        assert_eq!(
            [0, 1].map(|sender| next(&mut errands, sender, 100)),
            [[(1, 0)], [(2, 0)]]
        );
        let overdue = 100 + 2 * PATIENCE;
        assert_eq!(next(&mut errands, 0, overdue - 1), []);
        assert_eq!(errands.call(overdue), [0]);
        assert_eq!(next(&mut errands, 0, overdue), [(2, 0)]);
        assert_eq!(next(&mut errands, 2, overdue), []);
        assert_eq!(errands.bytes_taken_over, u64::from(LOAD));
    }

    #[test]
    fn a_long_burst_is_one_senders_for_as_long_as_its_bytes_keep_leaving() {
        let mut errands = queued([]);
        errands.push(0, burst(1, 0, 3 * LOAD));
        assert_eq!(errands.call(0), [0]);
        let load = errands.next_load(0, 0).unwrap();
        load[0].progress.note(PATIENCE, LOAD);
        assert_eq!(next(&mut errands, 1, 3 * PATIENCE - 1), []);
        assert_eq!(next(&mut errands, 1, 3 * PATIENCE), [(1, 0)]);
        assert_eq!(errands.bytes_taken_over, 2 * u64::from(LOAD));
    }

    #[test]
    fn a_full_queue_stays_so_until_half_is_left_and_can_be_taken_back() {
        let mut errands = queued([(1, 0); 6]);
        let fullness = [10, 20, 30].map(|now| {
            next(&mut errands, 0, now);
            errands.is_full()
        });
        assert_eq!(fullness, [true, true, false]);
        assert_eq!(errands.stuck_at(), Some(30 + STUCK));
        assert_eq!((errands.take_back(40).len(), errands.stuck_at()), (3, None));
    }
}

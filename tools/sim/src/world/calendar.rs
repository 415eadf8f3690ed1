//! Pending events, in a ring with one bucket for each window of time.
//!
//! A window's events come out group by group, and in order of time within a group. Groups must not
//! affect each other within a window. Each is then brought into the cache only once.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tagflow_protocol::Nanos;

use super::NEVER;

/// Enough to hold a full queue of the coarsest chunks. Later events wait in a heap.
const BUCKETS: usize = 2048;

/// A group, a time, a number that breaks ties, and where the event is kept.
type Key = (u32, Nanos, u64, u32);

pub struct Calendar<T> {
    /// The length of a window, and the number of the open one.
    span: Nanos,
    window: u64,
    /// The open window's events, latest first.
    open: Vec<Key>,
    /// Events that were added to the window after it opened.
    heap: BinaryHeap<Reverse<Key>>,
    far: BinaryHeap<Reverse<(u64, Key)>>,
    buckets: Vec<Vec<Key>>,
    occupied: [u64; BUCKETS / 64],
    /// Emptied buckets and slots are reused at once, while they are still in the cache.
    spare_buckets: Vec<Vec<Key>>,
    events: Vec<Option<T>>,
    spare_slots: Vec<u32>,
}

impl<T> Calendar<T> {
    pub fn new(span: Nanos) -> Self {
        Self {
            span,
            window: 0,
            open: Vec::new(),
            heap: BinaryHeap::new(),
            far: BinaryHeap::new(),
            buckets: vec![Vec::new(); BUCKETS],
            occupied: [0; BUCKETS / 64],
            spare_buckets: Vec::new(),
            events: Vec::new(),
            spare_slots: Vec::new(),
        }
    }

    pub fn push(&mut self, group: u32, at: Nanos, order: u64, event: T) {
        let slot = self.spare_slots.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[slot as usize] = Some(event);
        let (key, window) = ((group, at, order, slot), at / self.span);
        if window <= self.window {
            self.heap.push(Reverse(key));
        } else if window - self.window < BUCKETS as u64 {
            let index = window as usize % BUCKETS;
            let bucket = &mut self.buckets[index];
            if bucket.is_empty() {
                *bucket = self.spare_buckets.pop().unwrap_or_default();
                self.occupied[index / 64] |= 1 << (index % 64);
            }
            bucket.push(key);
        } else {
            self.far.push(Reverse((window, key)));
        }
    }

    /// Moves on to `window`. No earlier event may be left.
    pub fn open(&mut self, window: u64) {
        self.window = window;
        let index = window as usize % BUCKETS;
        if !self.buckets[index].is_empty() {
            self.occupied[index / 64] &= !(1 << (index % 64));
            let bucket = std::mem::take(&mut self.buckets[index]);
            let emptied = std::mem::replace(&mut self.open, bucket);
            self.spare_buckets.push(emptied);
        }
        while let Some(&Reverse((_, key))) = self.far.peek().filter(|far| far.0.0 <= window) {
            self.far.pop();
            self.open.push(key);
        }
        // Fetched together, the events cost one wait for memory instead of one each.
        for key in &self.open {
            std::hint::black_box(self.events[key.3 as usize].is_some());
        }
        self.open.sort_unstable_by(|a, b| b.cmp(a));
    }

    /// The open window's next event.
    pub fn pop(&mut self) -> Option<(Nanos, T)> {
        let (_, at, _, slot) = match (self.open.last(), self.heap.peek()) {
            (Some(sorted), Some(added)) if added.0 < *sorted => self.heap.pop()?.0,
            (Some(_), _) => self.open.pop()?,
            (None, _) => self.heap.pop()?.0,
        };
        self.spare_slots.push(slot);
        Some((at, self.events[slot as usize].take()?))
    }

    /// The next window with an event, once the open one is empty.
    pub fn next_window(&self) -> u64 {
        let far = self.far.peek().map_or(NEVER, |far| far.0.0);
        let mut window = self.window + 1;
        while window < far && window < self.window + BUCKETS as u64 {
            let index = window as usize % BUCKETS;
            let ahead = self.occupied[index / 64] >> (index % 64);
            if ahead != 0 {
                return far.min(window + u64::from(ahead.trailing_zeros()));
            }
            window += 64 - window % 64;
        }
        far
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_come_out_in_order_however_far_ahead_they_were_put() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut calendar, mut model) = (Calendar::new(50_000), BinaryHeap::new());
        let (mut window, mut pushed) = (0, 1);
        calendar.push(0, 0, 0, 0);
        model.push(Reverse((0, 0)));
        while window != NEVER {
            calendar.open(window);
            while let Some((now, order)) = calendar.pop() {
                assert_eq!(model.pop(), Some(Reverse((now, order))));
                assert_eq!(now / 50_000, window);
                for _ in 0..(20_000 - pushed).min(2) {
                    let scale = rng.u32(..32);
                    let at = now + rng.u64(..1 << scale);
                    calendar.push(0, at, pushed, pushed);
                    model.push(Reverse((at, pushed)));
                    pushed += 1;
                }
            }
            window = calendar.next_window();
        }
        assert!(model.is_empty() && pushed == 20_000);
    }
}

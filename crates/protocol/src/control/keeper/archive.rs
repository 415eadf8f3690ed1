//! The last records of released coflows, kept until they expire.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;

use crate::control::context::{Context, Records, Timer};
use crate::control::disk::{self, Key};
use crate::control::message::{Final, Mark};
use crate::{CoflowId, MILLISECOND, Nanos, SECOND};

/// How long a record is kept when there are too many, if the retention is longer.
const LEAST_RETENTION: Nanos = 60 * SECOND;

#[derive(Default)]
pub struct Archive {
    /// Encoded, as they are many and seldom read.
    records: BTreeMap<CoflowId, Box<[u8]>>,
    /// When each came, oldest first.
    queue: VecDeque<(Nanos, CoflowId)>,
    mark: Mark,
}

impl Archive {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn first_in(&self, range: impl RangeBounds<CoflowId>) -> Option<CoflowId> {
        self.records.range(range).next().map(|(id, _)| *id)
    }

    pub fn get(&self, id: CoflowId) -> Option<Final> {
        disk::decode(self.records.get(&id)?)
    }

    pub fn add(&mut self, cx: &mut Context, id: CoflowId, last: &Final) {
        if !self.records.contains_key(&id) {
            cx.store(Key::Final(id), last);
            self.restore(cx, id, disk::encode(last));
        }
    }

    pub fn restore(&mut self, cx: &mut Context, id: CoflowId, encoded: Vec<u8>) {
        self.records.insert(id, encoded.into());
        self.queue.push_back((cx.now(), id));
        self.schedule(cx);
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    pub fn restore_mark(&mut self, mark: Mark) {
        self.mark = mark;
    }

    /// The mark is stored before the deletions that it covers, and the disk keeps that order.
    pub fn raise_mark(&mut self, cx: &mut Context, to: Mark) {
        let raised = Mark {
            before_ms: self.mark.before_ms.max(to.before_ms),
            floor: self.mark.floor.max(to.floor),
        };
        if raised != self.mark {
            self.mark = raised;
            cx.store(Key::Mark, &raised);
        }
    }

    /// Lets go of an ID if it was made `age` ago, and raises the mark over it. Callers have held
    /// it that long by the monotonic clock too, so a jump of the wall clock expires nothing early.
    pub fn retire(&mut self, cx: &mut Context, id: CoflowId, floor: u32, age: Nanos) -> bool {
        let old = id.created_ms() + age / MILLISECOND <= cx.wall_ms();
        if old {
            let before_ms = id.created_ms() + 1;
            self.raise_mark(cx, Mark { before_ms, floor });
        }
        old
    }

    pub fn expire(&mut self, cx: &mut Context) {
        loop {
            let age = self.retention(cx);
            let Some((_, id)) = self.queue.pop_front_if(|(came, _)| *came + age <= cx.now()) else {
                break;
            };
            if self.retire(cx, id, self.get(id).map_or(0, |last| last.round), age) {
                self.records.remove(&id);
                cx.erase(Key::Final(id));
            } else {
                self.queue.push_back((cx.now() + 1, id));
            }
        }
        if self.queue.len() < self.queue.capacity() / 4 {
            self.queue.shrink_to_fit();
        }
        self.schedule(cx);
    }

    pub fn least_retention(cx: &Context) -> Nanos {
        cx.config().retention.min(LEAST_RETENTION)
    }

    fn retention(&self, cx: &Context) -> Nanos {
        if self.len() > cx.config().max_coflows {
            Self::least_retention(cx)
        } else {
            cx.config().retention
        }
    }

    fn schedule(&self, cx: &mut Context) {
        if let Some((came, _)) = self.queue.front() {
            let at = (came + self.retention(cx)).max(cx.now() + SECOND);
            cx.hasten_timer(Timer::Expiry, at);
        }
    }
}

//! The IDs that this host may admit with no promises.
//!
//! Promises show that no lower ballot has had a value chosen. None is lower than round 0 of the
//! generation in which an ID was issued, since nobody knew the ID before. So **that round is used only by the boot
//! that issued the ID, only in that generation, and only once.** `journal/cost-of-a-stage.md` has what it gains.

use std::collections::{BTreeMap, VecDeque};

use crate::control::context::Context;
use crate::{CoflowId, Nanos};

#[derive(Default)]
pub struct Birthrights {
    /// Each with the generation of its group at the issue.
    generations: BTreeMap<CoflowId, u32>,
    /// When each ends. An ID that has waited may have been used at another host, and bytes would move in vain.
    ends: VecDeque<(Nanos, CoflowId)>,
    /// Until then none is used, because keepers have turned one away. Each such bar is twice as long as the last.
    barred_until: Nanos,
    bar: Nanos,
}

impl Birthrights {
    pub fn on_issue(&mut self, cx: &Context, id: CoflowId) {
        let generation = cx.generation(cx.group_of(id)).map(|it| (id, it.generation));
        self.generations.extend(generation);
        self.ends.push_back((cx.now() + cx.link().patience(), id));
        self.expire(cx);
    }

    fn expire(&mut self, cx: &Context) {
        while let Some((_, id)) = self.ends.pop_front_if(|it| it.0 <= cx.now()) {
            self.generations.remove(&id);
        }
    }

    /// Whether the ID's round 0 may be used now. It never may afterwards.
    pub fn take(&mut self, cx: &Context, id: CoflowId) -> bool {
        self.expire(cx);
        let generation = cx.generation(cx.group_of(id)).map(|it| it.generation);
        (self.generations.remove(&id)).is_some_and(|it| Some(it) == generation)
            && self.barred_until <= cx.now()
    }

    /// A keeper that is full, or that doubts new IDs, wants to be asked first. The next coflow would fare no better.
    pub fn on_refusal(&mut self, cx: &Context) {
        if self.barred_until <= cx.now() {
            self.bar = (2 * self.bar).max(cx.config().host_timeout);
            self.barred_until = cx.now() + self.bar;
        }
    }
}

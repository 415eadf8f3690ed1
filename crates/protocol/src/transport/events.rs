//! What the transport has yet to tell the control plane, and how soon.

use std::collections::VecDeque;

use super::types::Event;
use crate::{MILLISECOND, Nanos};

/// A pass of the control plane costs as much as twenty flows' events do. So those that no verdict can be waiting
/// for gather for up to this long: `journal/cost-of-a-flow.md`.
pub const LINGER: Nanos = 2 * MILLISECOND;

#[derive(Default)]
pub(super) struct Events {
    queue: VecDeque<Event>,
    /// Set while all of them may wait.
    linger_until: Option<Nanos>,
}

impl Events {
    pub fn push_back(&mut self, event: Event) {
        self.queue.push_back(event);
        self.linger_until = None;
    }

    pub fn extend(&mut self, event: Option<Event>) {
        event.into_iter().for_each(|event| self.push_back(event));
    }

    pub fn push_lingering(&mut self, now: Nanos, event: Event) {
        if self.queue.is_empty() {
            self.linger_until = Some(now + LINGER);
        }
        self.queue.push_back(event);
    }

    pub fn pop_front(&mut self) -> Option<Event> {
        self.linger_until = None;
        self.queue.pop_front()
    }

    pub fn are_due(&self) -> bool {
        !self.queue.is_empty() && self.linger_until.is_none()
    }

    pub fn deadline(&self) -> Option<Nanos> {
        self.linger_until
    }

    pub fn handle_timeout(&mut self, now: Nanos) {
        self.linger_until.take_if(|until| *until <= now);
    }
}

//! The latest that it may be now, which dates a [lost quorum](crate::control::keeper). A keeper's clock may go back as
//! its mates lose their state, so **it stores its time every hour, and goes by that or a mate's if its clock is behind.**
//!
//! The clock may instead have been fast and put right. So a time counts for one day of running.

use super::{Context, Records, Timer};
use crate::MILLISECOND;
use crate::control::disk::{self, Found, Key};

const HOUR_MS: u64 = 3_600_000;
const SHELF_LIFE_MS: u64 = 24 * HOUR_MS;

#[derive(Default)]
pub struct Latest {
    stored: Option<Reading>,
    /// It is neither stored nor passed on, or mates would keep a wrong one alive.
    heard: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    wall_ms: u64,
    running_ms: u64,
}

impl Reading {
    /// What that clock would show by now.
    fn at(self, running_ms: u64) -> Option<u64> {
        let age_ms = running_ms.saturating_sub(self.running_ms);
        (age_ms < SHELF_LIFE_MS).then_some(self.wall_ms.saturating_add(age_ms))
    }
}

impl Latest {
    pub fn new(found: &Found) -> Self {
        let read = |bytes| {
            let (wall_ms, running_ms) = (disk::decode(bytes)?, disk::since_ms(bytes)?);
            Some(Reading {
                wall_ms,
                running_ms,
            })
        };
        let stored = found.value(Key::Latest).and_then(read);
        Self {
            stored,
            heard: None,
        }
    }
}

impl Context {
    /// By this host's clock, now or before it went back.
    pub fn own_latest_ms(&self) -> u64 {
        let stored = self.latest.stored.and_then(|it| it.at(self.running_ms()));
        self.wall_ms().max(stored.unwrap_or(0))
    }

    /// The same, or by a mate's.
    pub fn latest_ms(&self) -> u64 {
        let heard = self.latest.heard.and_then(|it| it.at(self.running_ms()));
        self.own_latest_ms().max(heard.unwrap_or(0))
    }

    pub fn hear_latest(&mut self, wall_ms: u64) {
        if wall_ms > self.latest_ms() {
            let running_ms = self.running_ms();
            self.latest.heard = Some(Reading {
                wall_ms,
                running_ms,
            });
        }
    }

    /// Stores the time if that is due. [`Timer::Latest`] says when to call it again.
    pub fn keep_latest(&mut self) {
        self.hasten_timer(Timer::Latest, self.now + HOUR_MS * MILLISECOND);
        let (wall_ms, running_ms) = (self.wall_ms(), self.running_ms());
        let is_due =
            |it: Reading| it.at(running_ms).is_none() || it.wall_ms + HOUR_MS / 2 <= wall_ms;
        if self.latest.stored.is_none_or(is_due) {
            self.store_since(Key::Latest, &wall_ms, running_ms);
            self.latest.stored = Some(Reading {
                wall_ms,
                running_ms,
            });
        }
    }
}

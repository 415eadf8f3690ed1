//! What this host says of itself, and how often.

use super::board::{Ailment, Room, Word};
use crate::{MILLISECOND, Nanos, SECOND};

/// How long it owns up to what a peer has found. One that goes on stuttering is told so again.
const STUTTERS_FOR: Nanos = 3 * SECOND;
const SLOW_FOR: Nanos = 5 * SECOND;
/// More room than this is no limit, and goes without saying.
const BOUNDLESS_BYTES: u64 = 1 << 50;
/// Room is news once it has changed by one part in so many.
const ROOM_PARTS: u64 = 8;
/// All hosts together tell of their room at most this often. Every host hears each word four times.
const TIME_PER_ROOM: Nanos = 10 * MILLISECOND;

/// What the host's roles know of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Condition {
    pub is_closed: bool,
    /// The bytes that its disk can take and has not promised.
    pub room: u64,
}

pub struct Own {
    pub condition: Condition,
    stutters_until: Nanos,
    slow_until: Nanos,
    said_at: Nanos,
}

impl Own {
    pub fn new() -> Self {
        Self {
            condition: Condition {
                is_closed: false,
                room: u64::MAX,
            },
            stutters_until: 0,
            slow_until: 0,
            said_at: 0,
        }
    }

    pub fn hear_complaint(&mut self, now: Nanos, ailment: Ailment) {
        match ailment {
            Ailment::Stuttering => self.stutters_until = now + STUTTERS_FOR,
            Ailment::Slow => self.slow_until = now + SLOW_FOR,
            Ailment::Full | Ailment::Closed | Ailment::Silent => {}
        }
    }

    pub fn ailment(&self, now: Nanos) -> Option<Ailment> {
        let all = [
            (self.condition.is_closed, Ailment::Closed),
            (now < self.stutters_until, Ailment::Stuttering),
            (self.condition.room == 0, Ailment::Full),
            (now < self.slow_until, Ailment::Slow),
        ];
        all.into_iter().find(|it| it.0).map(|it| it.1)
    }

    pub fn room(&self) -> Option<u64> {
        Some(self.condition.room).filter(|&room| room < BOUNDLESS_BYTES)
    }

    /// Whether the word that stands is worth replacing, among so many hosts.
    pub fn has_news(&self, now: Nanos, word: Word, hosts: usize) -> bool {
        let has_other_room = match (word.room.map(Room::bytes), self.room()) {
            (Some(said), Some(room)) => {
                said.abs_diff(room) > said.min(room) / ROOM_PARTS
                    && now >= self.said_at + TIME_PER_ROOM * hosts as u64
            }
            (said, room) => said != room,
        };
        has_other_room || word.ailment != self.ailment(now)
    }

    /// The word that outranks this one.
    pub fn say_after(&mut self, now: Nanos, word: Word) -> Word {
        self.said_at = now;
        Word {
            version: word.version.saturating_add(1),
            ailment: self.ailment(now),
            room: self.room().map(Room::of),
        }
    }
}

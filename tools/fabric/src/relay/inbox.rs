//! Passes datagrams between a relay's threads, waking one only if it would oversleep.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, MutexGuard};

use rustix::event::{EventfdFlags, eventfd};

use super::switch::{MAX_HELD_BYTES, Packet};
use crate::model::Nanos;

pub(super) struct Inbox {
    state: Mutex<State>,
    bell: OwnedFd,
}

#[derive(Default)]
struct State {
    packets: Vec<Packet>,
    bytes: usize,
    earliest: Option<Nanos>,
    /// When the owner will wake unasked. Zero while it is awake.
    asleep_until: Nanos,
}

impl Inbox {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            state: Mutex::default(),
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    /// Empties `packets` into the inbox, and returns how many found no room.
    pub fn post(&self, packets: &mut Vec<Packet>) -> u64 {
        let Some(earliest) = packets.iter().map(|packet| packet.at).min() else {
            return 0;
        };
        let mut state = self.state();
        if state.bytes > MAX_HELD_BYTES {
            return packets.drain(..).count() as u64;
        }
        state.bytes += packets.iter().map(Packet::held_bytes).sum::<usize>();
        state.packets.append(packets);
        state.earliest = Some(state.earliest.map_or(earliest, |at| at.min(earliest)));
        if earliest < state.asleep_until {
            state.asleep_until = 0;
            drop(state);
            self.ring();
        }
        0
    }

    /// Called by the owner on waking.
    pub fn take(&self) -> Vec<Packet> {
        std::mem::take(&mut *self.state()).packets
    }

    /// Called by the owner before it sleeps. Brings `deadline` forward for what is waiting here.
    pub fn plan_sleep(&self, deadline: Option<Nanos>) -> Option<Nanos> {
        let mut state = self.state();
        let deadline = deadline.into_iter().chain(state.earliest).min();
        state.asleep_until = deadline.unwrap_or(Nanos::MAX);
        deadline
    }

    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    // An eventfd fails only when it is already in the state that is asked for.
    pub fn ring(&self) {
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    pub fn silence(&self) {
        let _ = rustix::io::read(&self.bell, &mut [0; 8]);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a relay thread failed")
    }
}

//! Things that a scenario means to do later.

use rustc_hash::FxHashMap;
use tagflow_protocol::{HostId, Nanos};

use crate::world::World;

pub struct Alarms<T> {
    pending: FxHashMap<u64, T>,
    set: u64,
}

impl<T> Alarms<T> {
    pub fn new() -> Self {
        Self {
            pending: FxHashMap::default(),
            set: 0,
        }
    }

    pub fn set(&mut self, world: &mut World, host: HostId, at: Nanos, alarm: T) {
        self.set += 1;
        self.pending.insert(self.set, alarm);
        world.wake(host, at, self.set);
    }

    /// What a [`Notice::Wake`](crate::world::Notice::Wake) was for.
    pub fn take(&mut self, token: u64) -> T {
        self.pending.remove(&token).expect("each alarm rings once")
    }
}

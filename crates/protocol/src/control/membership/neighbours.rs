//! The few hosts that this one tells of each epoch, and listens for.
//!
//! Active hosts lie on two rings, in the order of two hashes, and a host's neighbours are those
//! beside it. So news reaches 10,000 hosts in about ten steps, each host is listened for by up to
//! four, and no host's cost grows with the cluster.

use std::collections::{BTreeMap, BTreeSet};

use super::{Chain, Change};
use crate::HostId;
use crate::ids::hash_host;

const RINGS: u64 = 2;
/// A host is proposed for eviction when it has left so many beats in a row unanswered.
pub const BEATS_TO_EVICT: u32 = 10;

#[derive(Default)]
pub struct Neighbours {
    /// Each with the beats that it has been sent since it was last heard.
    unanswered: BTreeMap<HostId, u32>,
    /// Those that have sent a beat of their own since this host's last, which serves for both.
    beaten_by: BTreeSet<HostId>,
}

impl Neighbours {
    /// Follows these changes, or with `None` any at all. Returns the hosts to tell of them:
    /// its neighbours, and those that it had before, since a host that has just joined may not run yet.
    pub fn update(
        &mut self,
        chain: &Chain,
        own: HostId,
        changes: Option<&[Change]>,
    ) -> BTreeSet<HostId> {
        let candidates = match changes {
            Some(changes) if self.hosts().all(|host| chain.is_active(host)) => {
                let changed = changes.iter().filter_map(Change::host);
                let active = changed.filter(|&host| chain.is_active(host));
                &Vec::from_iter(self.hosts().chain(active))
            }
            _ => chain.active(),
        };
        let others = || candidates.iter().copied().filter(|&host| host != own);
        let before = std::mem::take(&mut self.unanswered);
        for ring in 0..RINGS {
            let place = |host: HostId| hash_host(host, ring);
            let ahead = |host: &HostId| place(*host).wrapping_sub(place(own));
            let beside = [others().min_by_key(ahead), others().max_by_key(ahead)];
            for host in beside.into_iter().flatten() {
                let beats = before.get(&host).copied().unwrap_or(0);
                self.unanswered.insert(host, beats);
            }
        }
        // Hosts that come and go between the two must not keep a dead one from being counted out.
        let is_owing = |&(&host, &beats): &(&HostId, &u32)| beats > 0 && chain.is_active(host);
        self.unanswered.extend(before.iter().filter(is_owing));
        let former = before.into_keys().filter(|&host| chain.is_active(host));
        self.hosts().chain(former).collect()
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.unanswered.keys().copied()
    }

    pub fn are_all_silent(&self) -> bool {
        self.unanswered
            .values()
            .min()
            .is_some_and(|&beats| beats > 1)
    }

    /// Whether some have left their last beat unanswered, and at most one is left to bring news.
    pub fn are_few_left(&self) -> bool {
        let answering = self.unanswered.values().filter(|&&it| it == 0).count();
        answering <= 1 && answering < self.unanswered.len()
    }

    pub fn on_heard(&mut self, host: HostId, is_beat: bool) {
        if let Some(beats) = self.unanswered.get_mut(&host) {
            *beats = 0;
            self.beaten_by.extend(is_beat.then_some(host));
        }
    }

    /// Returns the neighbours that need a beat, each with the earlier ones that it has left unanswered.
    pub fn beat(&mut self) -> Vec<(HostId, u32)> {
        let (spared, mut due) = (std::mem::take(&mut self.beaten_by), Vec::new());
        for (&host, beats) in &mut self.unanswered {
            if !spared.contains(&host) {
                due.push((host, *beats));
                *beats = beats.saturating_add(1);
            }
        }
        due
    }
}

//! Hosts that lose their cores for some milliseconds at a time, as to a hypervisor or to tasks.

use tagflow_protocol::{HostId, Nanos};

use super::{Action, World};

/// A slice lasts from a tenth of the longest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Steal {
    pub share: f64,
    pub longest: Nanos,
}

impl World {
    /// Lets the host run for a random while, so that slices take the setup's share of its time.
    pub fn give_cores(&mut self, host: HostId) {
        let Steal { share, longest } = self.setup.steal;
        let mean = 0.55 * longest as f64 * (1.0 / share - 1.0);
        let runs_for = -mean * (1.0 - self.node_mut(host).rng.f64()).ln();
        let until = self.now.saturating_add(runs_for as Nanos);
        self.resume(host);
        self.schedule(host, until, host, Action::TakeCores);
    }

    pub(super) fn take_cores(&mut self, host: HostId) {
        let longest = self.setup.steal.longest;
        let slice = self.node_mut(host).rng.u64(longest / 10..=longest);
        self.pause(host);
        self.schedule(host, self.now + slice, host, Action::GiveCores);
    }
}

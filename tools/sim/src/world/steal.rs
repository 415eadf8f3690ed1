//! Hosts that lose their cores for a while at a time, as to a hypervisor or to tasks.

use tagflow_protocol::{HostId, MICROSECOND, MILLISECOND, Nanos};

use super::{Action, World};

/// The network's own threads were frozen too, so a host's timers run this long before what it has missed comes.
const THAW: Nanos = 200 * MICROSECOND;

impl World {
    /// Lets the host run for a random while, so that pauses take the mix's share of its time.
    pub fn give_cores(&mut self, host: HostId) {
        let Some((share, longest)) = self.setup.mix.stolen else {
            return;
        };
        let ratio = longest as f64 / MILLISECOND as f64;
        let mean_pause = MILLISECOND as f64 * (ratio - 1.0) / ratio.ln();
        let luck = -(1.0 - self.node_mut(host).rng.f64()).ln();
        let runs_for = luck * mean_pause * (1.0 / share - 1.0);
        for input in self.unpause(host) {
            self.schedule(host, self.now + THAW, host, Action::Input(input));
        }
        let until = self.now.saturating_add(THAW + 1 + runs_for as Nanos);
        self.schedule(host, until, host, Action::TakeCores(longest));
    }

    pub(super) fn take_cores(&mut self, host: HostId, longest: Nanos) {
        let pause = crate::mix::spread(self.node_mut(host).rng.f64(), longest);
        self.pause(host);
        self.schedule(host, self.now + pause, host, Action::GiveCores);
    }
}

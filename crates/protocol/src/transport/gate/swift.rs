use crate::transport::{common::Common, config::Config, outstanding::Outstanding};
use crate::{HostId, Nanos, knob};
pub struct Swift {
    w: f64,
    at: Nanos,
}
impl Swift {
    pub fn new(config: &Config) -> Self {
        Self {
            w: config.quanta(8.0) as f64,
            at: 0,
        }
    }
    pub fn sample(
        &mut self,
        now: Nanos,
        common: &mut Common,
        from: HostId,
        slot: usize,
        issued: Nanos,
        took: Nanos,
        empty: Nanos,
        granted: u64,
    ) {
        if knob!("DELAY", 0) > 0.0 && common.rack.is_crossed_to(from) {
            let coflow = &common.coflows.all[slot];
            let lateness = coflow
                .rank
                .time
                .saturating_sub(coflow.progress.profile().ticket.micros);
            common
                .rack
                .by_delay
                .sample(now, slot, lateness, issued, took - empty);
        }
        if knob!("SW", 0) > 0.0 && common.rack.is_crossed_to(from) {
            let q = common.config.quantum() as f64;
            let target = (empty + common.config.time_of((q * knob!("SW", 0)) as u64)) as f64;
            if (took as f64) < target {
                self.w = (self.w
                    + knob!("AI", 0.25) * q * common.config.burst_bytes as f64 * knob!("SPLIT", 1)
                        / self.w)
                    .min(8.0 * q);
            } else if issued >= self.at {
                self.at = now;
                self.w = (self.w.min(granted as f64 + q)
                    * (1.0 - 0.8 * (took as f64 - target) / took as f64).max(0.5))
                .max(q * knob!("WMIN", 1));
            }
        }
    }
    pub fn has_room(
        &self,
        _now: Nanos,
        common: &Common,
        sender: HostId,
        _slot: usize,
        outstanding: &Outstanding,
    ) -> bool {
        let crossing = || outstanding.cost(&common.config, |c| common.rack.is_crossed_to(c.sender));
        knob!("SW", 0) == 0.0
            || !common.rack.is_crossed_to(sender)
            || crossing() as f64 + common.config.quantum() as f64 * knob!("SPLIT", 1)
                <= self.w * 1.01
    }
    pub fn grant(&self, common: &Common, from: HostId) -> Option<u64> {
        (knob!("SPLIT", 1) < 1.0 && common.rack.is_crossed_to(from)).then(|| {
            common
                .config
                .bytes_of(
                    (common.config.datagrams_in(common.config.quantum_bytes) as f64
                        * knob!("SPLIT", 1)) as u32,
                )
                .into()
        })
    }
}

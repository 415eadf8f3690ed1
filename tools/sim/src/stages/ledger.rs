//! What has been saved of each stage, over all shards.

use tagflow_measure::workload::Stage;
use tagflow_protocol::Nanos;

use crate::world::nanos;

/// Shards write here in any order within a window. So waits are counted in whole windows, which
/// gives the same result in every order.
pub struct Account {
    /// The flow bytes in existence, from each time at which a sender becomes ready.
    ready: Vec<(Nanos, u64)>,
    flows: u64,
    saved_bytes: u64,
    saved_flows: u64,
    latest_advance: Nanos,
    longest_wait: Nanos,
}

impl Account {
    pub fn new(stage: &Stage) -> Self {
        let mut ready: Vec<_> = (stage.senders.iter().enumerate())
            .map(|(entry, sender)| {
                (
                    nanos(stage.arrival_ms + sender.ready_ms),
                    stage.sent_by(entry).sum(),
                )
            })
            .collect();
        ready.sort_unstable();
        for later in 1..ready.len() {
            ready[later].1 += ready[later - 1].1;
        }
        Self {
            ready,
            flows: stage.flows(),
            saved_bytes: 0,
            saved_flows: 0,
            latest_advance: 0,
            longest_wait: 0,
        }
    }

    pub fn save(&mut self, window_start: Nanos, bytes: u64, ends_flow: bool) {
        if window_start > self.latest_advance {
            self.longest_wait = self.longest_wait(window_start);
            self.latest_advance = window_start;
        }
        self.saved_bytes += bytes;
        self.saved_flows += u64::from(ends_flow);
    }

    /// The longest gap between advances with data ready, the gap that is open `now` included.
    pub fn longest_wait(&self, now: Nanos) -> Nanos {
        let unsaved = self
            .ready
            .partition_point(|ready| ready.1 <= self.saved_bytes);
        let since = self
            .ready
            .get(unsaved)
            .map_or(now, |ready| ready.0.max(self.latest_advance));
        self.longest_wait.max(now.saturating_sub(since))
    }

    /// What is missing, if anything.
    pub fn shortfall(&self) -> Option<String> {
        let bytes = self.ready.last().map_or(0, |ready| ready.1);
        let (saved_flows, flows, saved_bytes) = (self.saved_flows, self.flows, self.saved_bytes);
        // A receiver that restarts stores again what lay beyond a gap, so more is no fault.
        (saved_flows < flows || saved_bytes < bytes).then(|| {
            format!("{saved_flows} of {flows} flows and {saved_bytes} of {bytes} bytes saved")
        })
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes
    }
}

#[cfg(test)]
mod tests {
    use tagflow_measure::workload::Workload;

    use super::*;

    #[test]
    fn waiting_for_a_late_sender_is_no_wait() {
        let text = r#"{"hosts": 3, "link_gbps": 1}
            {"id": "s", "arrival_ms": 10, "senders": [[0, 1, 0], [1, 1, 500]], "receivers": [[2, 200]]}"#;
        let mut account = Account::new(&Workload::parse(text).unwrap().stages[0]);
        account.save(nanos(13.0), 60, false);
        account.save(nanos(20.0), 40, true);
        assert_eq!(account.longest_wait(nanos(512.0)), nanos(7.0));
        assert_eq!(account.longest_wait(nanos(530.0)), nanos(20.0));
        assert!(account.shortfall().is_some());
        account.save(nanos(540.0), 100, true);
        assert_eq!(account.longest_wait(nanos(900.0)), nanos(30.0));
        assert_eq!(account.shortfall(), None);
    }
}

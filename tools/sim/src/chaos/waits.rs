//! The longest gap between durable advances of a stage, while it had data ready and its hosts were
//! live and connected.

use std::collections::BTreeSet;

use tagflow_measure::history::Outages;
use tagflow_measure::workload::Stage;
use tagflow_protocol::{FlowId, Nanos};

use crate::world::{millis, nanos};

/// One job's.
#[derive(Default)]
pub struct Waits {
    /// The flows that the client knows to be admitted and that are not saved, by when they are ready.
    unsaved: BTreeSet<(Nanos, FlowId)>,
    saved: BTreeSet<FlowId>,
    latest_advance: Nanos,
    longest_ms: f64,
}

impl Waits {
    pub fn admit(&mut self, now: Nanos, stage: &Stage, entry: usize, first: FlowId) {
        let ready = nanos(stage.arrival_ms + stage.senders[entry].ready_ms).max(now);
        let filled = (first.index..)
            .zip(stage.sent_by(entry))
            .filter(|flow| flow.1 > 0);
        let flows = filled.map(|(index, _)| FlowId { index, ..first });
        let unsaved = flows.filter(|flow| !self.saved.contains(flow));
        self.unsaved.extend(unsaved.map(|flow| (ready, flow)));
    }

    /// A piece was synced, and perhaps it `ended` a flow.
    pub fn advance(&mut self, now: Nanos, ended: Option<FlowId>, stage: &Stage, outages: &Outages) {
        self.longest_ms = self.longest_ms(Some(now), stage, outages);
        self.latest_advance = now;
        self.saved.extend(ended);
        while (self.unsaved.first()).is_some_and(|first| self.saved.contains(&first.1)) {
            self.unsaved.pop_first();
        }
    }

    /// With the gap that is still `open_at` that time.
    pub fn longest_ms(&self, open_at: Option<Nanos>, stage: &Stage, outages: &Outages) -> f64 {
        let Some((&(ready, _), now)) = self.unsaved.first().zip(open_at) else {
            return self.longest_ms;
        };
        let gap = millis(ready.max(self.latest_advance))..millis(now);
        if gap.end - gap.start <= self.longest_ms {
            return self.longest_ms;
        }
        let calm_ms = outages.longest_calm_ms(gap, |host| stage.involves(host));
        self.longest_ms.max(calm_ms)
    }
}

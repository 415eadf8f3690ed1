//! How far ahead of the link each end works. Each margin trades an idle link against a queue, and on a
//! slow link against messages too. The figures are from `journal/one-controller.md`.

/// The window on a short path, in quanta. It covers late threads and a short wait at the senders.
const WINDOW: f64 = 8.0;
/// A flow is offered while fewer quanta than this are in sight ahead of it.
const OFFER_BELOW: f64 = 2.0;
/// Credit that would wait behind more quanta of other flows is handed back. Less makes for more
/// messages, and more strands a receiver's window.
const HOLD: f64 = 5.0;
/// New credit is handed back while its coflow owes the rack's link so many quanta. With more, its
/// hosts' bursts overflow that link: `journal/tenants.md`.
const OWING: f64 = 0.5;
/// Grants are paced this much below the link's rate. That leaves room for messages, and lets a queue
/// that has formed drain.
const PACE_SLACK: f64 = 0.005;
/// Under so many bytes a quantum's messages come near 1% of the link, and the margins widen in
/// proportion, up to so many times.
const THRIFT: (f64, f64) = (60_000.0, 2.4);

/// In bytes, but for the last two.
#[derive(Clone, Copy)]
pub(super) struct Margins {
    pub window: u64,
    pub offer_below: u64,
    pub hold: u64,
    pub owing: f64,
    pub pace_slack: f64,
}

impl Margins {
    pub fn new(quantum: u64) -> Self {
        let thrift = (THRIFT.0 / quantum as f64).clamp(1.0, THRIFT.1);
        // These stand in a queue, so they widen far less.
        let wider = thrift.sqrt().sqrt();
        Self {
            window: (WINDOW * wider).round() as u64 * quantum,
            offer_below: (OFFER_BELOW * wider * quantum as f64) as u64,
            hold: (HOLD * thrift).round() as u64 * quantum,
            // Each return costs a grant and an offer too: `journal/control-bytes.md`.
            owing: OWING * thrift * thrift,
            pace_slack: PACE_SLACK * thrift,
        }
    }
}

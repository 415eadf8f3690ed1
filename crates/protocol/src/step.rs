//! The steps of a coflow, for `scripts/tier`. The driver's log gives each its time, at the level `trace`.

use crate::CoflowId;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The steward has a call.
    Asked,
    /// A member has its share.
    Shared,
    /// A sender has opened a source.
    Opened,
    /// A sender has heard that its flows are saved.
    Delivered,
    /// A receiver has saved its flows.
    Saved,
    /// The steward has all reports, and proposes the verdict.
    Reported,
}

impl Step {
    pub fn log(self, coflow: CoflowId) {
        let coflow = u128::from_be_bytes(coflow.0);
        tracing::trace!(coflow = %format_args!("{coflow:032x}"), step = ?self);
    }
}

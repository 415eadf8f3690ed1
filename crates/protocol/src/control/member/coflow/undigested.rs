//! Flows of a coflow that completed before 0.3.0, until their receiver has read them for their digests.
//!
//! Nothing else could prove another copy, so one that is missing is not fetched. Nor is it called lost,
//! since the disk that has it was most likely swapped in the stop for the upgrade.
//! See `journal/old-disks.md`.

use super::Member;
use crate::FlowId;
use crate::control::context::Context;
use crate::request::{Code, Error};

impl Member {
    /// Whether it is such a flow, and this disk has no trace of it.
    pub(super) fn needs_old_disk(&self, flow: FlowId) -> bool {
        self.is_complete()
            && self.owes_sum()
            && self.incoming.get(&flow) == Some(&None)
            && self.copies.aside(flow).is_none()
    }
}

pub(super) fn refusal(cx: &Context) -> Error {
    let message = format!(
        "the flow was saved before release 0.3.0, and host {} has started without the disk that has it. \
         No digest was recorded, so no source can replace it. Start that host on its old disk, or release \
         the coflow to give it up",
        cx.host()
    );
    Error::new(Code::Unavailable, message).at(cx.host())
}

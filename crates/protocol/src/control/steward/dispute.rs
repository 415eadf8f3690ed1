//! A coflow that may have been released, so long ago that the keeper which would know is blank.
//!
//! To go on with it could bring it back, and to call it expired could lose it. Only a release is
//! right either way. `journal/restored-keepers.md` shows that nothing tells the two apart.

use super::{Asked, End, Steward};
use crate::HostId;
use crate::control::context::{Context, Stewardship};
use crate::control::message::{Answer, Op};
use crate::control::record::Record;
use crate::request::{Code, Error};

impl Steward {
    /// The term goes on asking, as one with no quorum does. If it ended, the next would start at once.
    pub(super) fn on_dispute(&mut self, cx: &mut Context, record: &Record, keeper: HostId) {
        self.scrap_draft(cx);
        let releases = |Asked { ask, .. }: &Asked| {
            matches!(ask.op, Op::Release) && record.permit(&ask.caller, &ask.op).is_ok()
        };
        if self.parked.iter().any(releases) {
            return self.stop(End::Buried(record.ticket));
        }
        cx.note_dispute(self.id);
        let message = format!(
            "this coflow may have been released: host {keeper} no longer knows of releases so old, \
             and too few keepers are sure. If its data is still wanted, empty that host's disk, once \
             nothing else there is. If not, release the coflow, which deletes its data"
        );
        let error = Error::new(Code::Unavailable, message).at(keeper);
        for Asked { from, ask, .. } in self.parked.take() {
            cx.answer(from, ask.call, Answer::Error(error.clone()));
        }
    }
}

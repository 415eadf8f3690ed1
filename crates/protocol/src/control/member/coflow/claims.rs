//! Has senders vouch for saved flows that are withheld.
//!
//! The verdict's sum for this host proves its flows only all together. So while it lacks one, it asks
//! the senders of the unproven ones to offer them again, with their digests. A reader is refused for
//! another flow's loss only after its own flow's sender has failed to vouch.

use super::Member;
use crate::FlowId;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::request::{Code, Error};

impl Member {
    /// The saved flows that their senders should offer again, for the sake of readers.
    pub(super) fn wanted_claims(&self) -> impl Iterator<Item = FlowId> {
        let doubts = self.content.doubts.iter().filter(|_| self.is_complete());
        let unproven = doubts.flat_map(|doubts| doubts.unproven.iter().copied());
        // A silent sender may return, and to ask it costs nothing.
        let is_open = |flow: &FlowId| self.content.rebuff(*flow).is_none_or(|it| it.is_some());
        (unproven.filter(move |flow| self.lacks_flows() && is_open(flow)))
            .chain(self.awaiting_stand_ins())
            .filter(|_| self.content.has_readers)
    }

    /// Whether an unproven flow's sender has yet to say if it can vouch.
    pub(super) fn may_yet_be_proved(&self, flow: FlowId) -> bool {
        self.lacks_flows() && self.content.is_unproven(flow) && self.content.rebuff(flow).is_none()
    }

    /// A saved flow's sender cannot vouch for it, for this cause or because its source is another.
    pub(super) fn on_rebuff(
        &mut self,
        cx: &Context,
        all: &Resources,
        flow: FlowId,
        cause: Option<Error>,
    ) {
        if self.content.is_unproven(flow) {
            let doubts = self.content.doubts();
            let silence = cause.filter(|error| error.code == Code::HostLost);
            if doubts.rebuffs.insert(flow, silence).is_none() {
                doubts.rebuffed_at = cx.now();
                if all.readers.any_of(self.ticket) {
                    // The answer for the missing flows may have come first.
                    self.hurry(cx);
                }
            }
        }
    }

    /// Sources may have been put right since, so a new reader is a reason to ask again.
    pub(super) fn forget_old_rebuffs(&mut self, cx: &Context) {
        if let Some(doubts) = &mut self.content.doubts
            && doubts.rebuffed_at + cx.link().patience() <= cx.now()
        {
            doubts.rebuffs.clear();
        }
    }

    /// This host's flows cannot make the verdict's sum.
    pub(super) fn refuse_unproven(&self, cx: &mut Context, all: &mut Resources, error: &Error) {
        for flow in all.readers.flows(self.ticket) {
            if self.content.is_unproven(flow) && !self.may_yet_be_proved(flow) {
                let silence = self.content.rebuff(flow).flatten();
                (all.readers).refuse(cx, self.key_of(flow), silence.unwrap_or(error));
            }
        }
    }
}

//! Leaves a wide submission to a keeper, which has a session with every member. This host would first have to make them.
//!
//! A keeper that deals out thousands of shares answers late, and a second draft would end the first. So **the call goes
//! only to a keeper that has just answered,** and then waits for it as for any steward. If none answers, this host leads.
//!
//! `journal/cold-sessions.md` has the measurements behind its numbers.

use crate::control::Control;
use crate::control::context::Timer;
use crate::control::message::Op;
use crate::control::shares::packed_call::Cut;
use crate::{CoflowId, HostId};

/// Handshakes with more members than this take longer than the way through a keeper.
const MOST_STRANGERS: usize = 16;
/// A handshake takes as long as it does to send so much of a packed manifest, and to cut it again.
const BYTES_PER_STRANGER: usize = 1 << 10;

/// Who is to lead a coflow that is being submitted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Leader {
    ThisHost,
    FirstToAnswer,
    Keeper(HostId),
}

impl Control {
    pub(super) fn leader_for(&self, id: CoflowId, op: &Op, cut: Option<&Cut>) -> Leader {
        let (
            Op::Submit {
                whole: Some(entry), ..
            },
            Some(cut),
        ) = (op, cut)
        else {
            return Leader::ThisHost;
        };
        let strangers = (self.cx.chain()).strangers_to(self.cx.host(), cut.parts.keys().copied());
        let is_cheaper = entry.manifest_bytes() <= strangers * BYTES_PER_STRANGER;
        let is_known = self.stewards.contains_key(&id) || self.members.steward_of(id).is_some();
        match strangers > MOST_STRANGERS && is_cheaper && !is_known {
            true => Leader::FirstToAnswer,
            false => Leader::ThisHost,
        }
    }

    pub(super) fn seek_leader(&mut self, id: CoflowId, number: u64) {
        let cx = &mut self.cx;
        for host in cx.keepers_of(id).to_vec() {
            self.keeper.greet(cx, host);
        }
        self.front.leaderless.insert(number);
        cx.set_timer(Timer::Call(number), cx.now() + cx.link().patience() / 4);
    }

    /// The host has answered a greeting.
    pub(in crate::control) fn offer_lead(&mut self, host: HostId) {
        for number in self.front.leaderless.clone() {
            let keeps = |id| self.cx.keepers_of(id).contains(&host);
            if let Some(call) = self.front.calls.get_mut(&number).filter(|it| keeps(it.id)) {
                call.leader = Leader::Keeper(host);
                self.retry_call(number);
            }
        }
    }
}

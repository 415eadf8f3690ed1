//! Keeps a coflow's lease alive for the holds, reads and fetches that are under way at this host.
//!
//! **From a hold's start to its end, the steward has heard of it within the last renewal period, or this
//! host is trying to tell it.** The steward adds that period to the lease. None of this depends on this host
//! having a part in the coflow, or on being asked in a roll call.

use std::collections::BTreeMap;

use super::Origin;
use crate::control::Control;
use crate::control::context::{Clients, Timer};
use crate::control::message::Op;
use crate::control::record::renewal_period;
use crate::request::{Caller, Code, RequestId, Response};
use crate::{CoflowId, Nanos, SECOND};

/// A hold on an ID that is not in use looks for its coflow so many times in a host timeout.
const LOOKS_PER_HOST_TIMEOUT: u64 = 4;
/// Between renewals, a member's hold looks so often for a verdict or release that may make it needless.
const REVIEW: Nanos = 5 * SECOND;

/// The coflow, and the request that began the hold.
pub type HoldId = (CoflowId, RequestId);

#[derive(Default)]
pub struct Holds {
    all: BTreeMap<HoldId, Hold>,
    by_request: BTreeMap<RequestId, HoldId>,
}

/// All of one caller's requests share it. The steward judges that caller at each renewal.
struct Hold {
    caller: Caller,
    requests: Vec<RequestId>,
    /// An end before this time needs no further renewal.
    covered_until: Nanos,
    renewal_due: Nanos,
}

impl Holds {
    fn of(&self, id: CoflowId) -> impl Iterator<Item = (&HoldId, &Hold)> {
        self.all.range((id, 0)..=(id, RequestId::MAX))
    }

    /// Those who hold the lease, or have done so without the steward knowing.
    pub fn callers(&self, id: CoflowId) -> impl Iterator<Item = &Caller> {
        self.of(id).map(|(_, hold)| &hold.caller)
    }
}

impl Control {
    pub(super) fn start_hold(&mut self, request: RequestId, id: CoflowId, caller: Caller) {
        let covered_until = self.members.note_hold(&mut self.cx, &caller, id);
        let covered_until = covered_until.filter(|_| !self.members.know_of_no_lease(id));
        let caller = Caller {
            tenant: caller.tenant,
            key: caller.key,
            operator: caller.operator,
            ..Caller::default()
        };
        let holds = &mut self.front.holds;
        let shared = holds.of(id).find(|(_, hold)| hold.caller == caller);
        let key = shared.map_or((id, request), |(&key, _)| key);
        let covered_until = covered_until.unwrap_or(self.cx.now());
        let hold = holds.all.entry(key).or_insert(Hold {
            caller,
            requests: Vec::new(),
            covered_until,
            renewal_due: covered_until,
        });
        hold.requests.push(request);
        holds.by_request.insert(request, key);
        if key.1 == request {
            self.await_renewal(key, covered_until);
        }
    }

    fn await_renewal(&mut self, key: HoldId, mut due: Nanos) {
        if self.members.know_of_a_lease(key.0) {
            due = due.min(self.cx.now() + REVIEW);
        }
        self.cx.set_timer(Timer::Hold(key), due);
    }

    /// A hold that the steward has not heard of lately stays until it has.
    pub(in crate::control) fn end_hold(&mut self, request: RequestId) {
        let holds = &mut self.front.holds;
        if let Some(key) = holds.by_request.remove(&request)
            && let Some(hold) = holds.all.get_mut(&key)
        {
            hold.requests.retain(|&it| it != request);
            if hold.requests.is_empty() && self.cx.now() < hold.covered_until {
                self.drop_hold(key);
            }
        }
    }

    fn drop_hold(&mut self, key: HoldId) {
        self.cx.set_timer(Timer::Hold(key), None);
        let hold = self.front.holds.all.remove(&key);
        for request in hold.into_iter().flat_map(|it| it.requests) {
            self.front.holds.by_request.remove(&request);
            self.cx.reply(request, Response::NothingToHold);
        }
    }

    pub(in crate::control) fn renew_hold(&mut self, key: HoldId) {
        let Some(hold) = self.front.holds.all.get(&key) else {
            return;
        };
        if self.cx.now() < hold.renewal_due && self.members.know_of_a_lease(key.0) {
            return self.await_renewal(key, hold.renewal_due);
        }
        self.start_call(key.0, hold.caller.clone(), Op::Renew, Origin::Hold(key));
    }

    pub(super) fn on_hold_renewed(&mut self, key: HoldId, response: Response) {
        let Some(hold) = self.front.holds.all.get_mut(&key) else {
            return;
        };
        let (now, patience) = (self.cx.now(), self.cx.link().patience());
        let has_ended = hold.requests.is_empty();
        let pause = match response {
            Response::Status(status) if has_ended || status.released => None,
            Response::Status(status) => match status.lease_ms.map(renewal_period) {
                Some(0) => None,
                Some(period) => {
                    hold.covered_until = if status.flows > 0 { now + period } else { now };
                    Some(period)
                }
                None => Some(patience),
            },
            Response::Error(error) => match error.code {
                Code::Forbidden | Code::Expired | Code::Released => None,
                Code::Unavailable => Some(patience),
                _ => (!has_ended).then(|| self.cx.config().host_timeout / LOOKS_PER_HOST_TIMEOUT),
            },
            _ => None,
        };
        match pause {
            Some(pause) => {
                hold.renewal_due = now + pause;
                self.await_renewal(key, now + pause);
            }
            None => self.drop_hold(key),
        }
    }
}

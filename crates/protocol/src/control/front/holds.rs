//! Keeps a coflow's lease alive for the holds, reads and fetches that are under way at this host.
//!
//! **From a hold's start to its end, the steward has heard of it within the last renewal period, or this
//! host is trying to tell it.** The steward adds that period to the lease. None of this depends on this host
//! having a part in the coflow, or on being asked in a roll call.
//!
//! If the lease could delete flows, a renewal also puts the hold in the coflow's record. The lease then
//! outlasts any silence of this host, so the host must also report the hold's end.

use std::collections::BTreeMap;

use super::Origin;
use crate::control::Control;
use crate::control::context::{Clients, Timer};
use crate::control::message::{HoldNews, Op};
use crate::control::record::renewal_period;
use crate::request::{Caller, Code, RequestId, Response};
use crate::{CoflowId, Nanos, SECOND};

/// A hold on an ID that is not in use looks for its coflow so many times in a host timeout.
const LOOKS_PER_HOST_TIMEOUT: u64 = 4;
/// Between renewals, a member's hold looks so often for a verdict or release that may make it needless.
const REVIEW: Nanos = 5 * SECOND;
/// A receiver's hold is recorded within this time of its start, and any hold's end within as long. So
/// a stream of short reads causes few writes.
const UNTOLD: Nanos = 5 * SECOND;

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
    is_renewing: bool,
    /// Requests that get the answer to that renewal.
    askers: Vec<RequestId>,
    /// Set once the coflow's record may have it.
    number: Option<u64>,
    is_recorded: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Holding,
    /// It has ended, and needs no renewal, but a new request may still take it up.
    Spent,
    /// The steward is being told of its end.
    Ending,
}

/// What the steward judges.
fn rights_of(caller: &Caller) -> Caller {
    Caller {
        tenant: caller.tenant.clone(),
        key: caller.key,
        operator: caller.operator,
        ..Caller::default()
    }
}

impl Holds {
    fn of(&self, id: CoflowId) -> impl Iterator<Item = (&HoldId, &Hold)> {
        self.all.range((id, 0)..=(id, RequestId::MAX))
    }

    /// Those who hold the lease, or have done so without the steward knowing.
    pub fn callers(&self, id: CoflowId) -> impl Iterator<Item = &Caller> {
        let holding = self.of(id).filter(|it| it.1.stage == Stage::Holding);
        holding.map(|(_, hold)| &hold.caller)
    }

    /// Whether every steward waits for this host, and will hear of the hold again before it ends.
    pub fn has_recorded(&self, id: CoflowId) -> bool {
        (self.of(id)).any(|(_, it)| it.is_recorded && it.stage == Stage::Holding)
    }

    /// A steward that has this host's answer no longer waits for it.
    pub fn doubt_spent(&mut self, id: CoflowId) {
        for (_, hold) in self.all.range_mut((id, 0)..=(id, RequestId::MAX)) {
            hold.is_recorded &= hold.stage == Stage::Holding;
        }
    }

    fn shared_by(&self, id: CoflowId, caller: &Caller) -> Option<(&HoldId, &Hold)> {
        (self.of(id)).find(|(_, hold)| hold.caller == *caller && hold.stage != Stage::Ending)
    }

    pub fn news_of(&self, key: HoldId) -> Option<HoldNews> {
        let hold = self.all.get(&key)?;
        Some(HoldNews {
            number: hold.number?,
            has_ended: hold.stage == Stage::Ending,
        })
    }
}

impl Control {
    pub(super) fn start_hold(&mut self, request: RequestId, id: CoflowId, caller: Caller) {
        let covered_until = self.members.note_hold(&mut self.cx, &caller, id);
        let covered_until = covered_until.filter(|_| !self.members.know_of_no_lease(id));
        let (caller, now) = (rights_of(&caller), self.cx.now());
        let holds = &mut self.front.holds;
        let shared = holds.shared_by(id, &caller);
        let key = shared.map_or((id, request), |(&key, _)| key);
        let covered_until = covered_until.unwrap_or(now);
        let renewal_due = match self.members.know_that_lease_keeps_flows(id) {
            true => covered_until,
            false => covered_until.min(now + UNTOLD),
        };
        let hold = holds.all.entry(key).or_insert(Hold {
            caller,
            requests: Vec::new(),
            covered_until,
            renewal_due,
            is_renewing: false,
            askers: Vec::new(),
            number: None,
            is_recorded: false,
            stage: Stage::Holding,
        });
        hold.requests.push(request);
        hold.stage = Stage::Holding;
        holds.by_request.insert(request, key);
        if key.1 == request {
            self.await_renewal(key, renewal_due);
        }
    }

    /// The caller's hold, if a long silence of this host could still have flows deleted under it.
    pub(super) fn unrecorded_hold(&self, id: CoflowId, caller: &Caller) -> Option<HoldId> {
        let (&key, hold) = self.front.holds.shared_by(id, &rights_of(caller))?;
        (!hold.is_recorded && !self.members.know_that_lease_keeps_flows(id)).then_some(key)
    }

    pub(super) fn record_hold(&mut self, key: HoldId, asker: RequestId) {
        if let Some(hold) = self.front.holds.all.get_mut(&key) {
            hold.askers.push(asker);
            hold.renewal_due = self.cx.now();
            self.renew_hold(key);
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
                self.spend_hold(key);
            }
        }
    }

    fn spend_hold(&mut self, key: HoldId) {
        match self.front.holds.all.get_mut(&key) {
            Some(hold) if hold.number.is_some() => {
                hold.stage = Stage::Spent;
                let due = hold.renewal_due.min(self.cx.now() + UNTOLD);
                self.cx.set_timer(Timer::Hold(key), due);
            }
            _ => self.drop_hold(key),
        }
    }

    fn drop_hold(&mut self, key: HoldId) {
        self.cx.set_timer(Timer::Hold(key), None);
        let hold = self.front.holds.all.remove(&key);
        for request in hold
            .into_iter()
            .flat_map(|it| [it.requests, it.askers].concat())
        {
            self.front.holds.by_request.remove(&request);
            self.cx.reply(request, Response::NothingToHold);
        }
    }

    pub(in crate::control) fn renew_hold(&mut self, key: HoldId) {
        let hold = self.front.holds.all.get_mut(&key);
        let Some(hold) = hold.filter(|it| !it.is_renewing) else {
            return;
        };
        if hold.stage != Stage::Holding {
            // So its end renews nothing.
            (hold.stage, hold.caller.waits_idly) = (Stage::Ending, true);
        } else if self.cx.now() < hold.renewal_due && self.members.know_of_a_lease(key.0) {
            let due = hold.renewal_due;
            return self.await_renewal(key, due);
        } else if !self.members.know_that_lease_keeps_flows(key.0) {
            hold.number.get_or_insert(HoldNews::number(
                self.cx.link().boot(),
                self.front.last_call,
            ));
        }
        hold.is_renewing = true;
        let caller = hold.caller.clone();
        self.start_call(key.0, caller, Op::Renew, Origin::Hold(key));
    }

    pub(super) fn on_hold_renewed(&mut self, key: HoldId, response: Response) {
        let Some(hold) = self.front.holds.all.get_mut(&key) else {
            return;
        };
        let (now, patience) = (self.cx.now(), self.cx.link().patience());
        let has_ended = hold.requests.is_empty();
        let is_heard = matches!(response, Response::Status(_));
        hold.is_renewing = false;
        hold.is_recorded |= is_heard;
        for asker in hold.askers.drain(..) {
            self.cx.reply(asker, response.clone());
        }
        let pause = match response {
            Response::Status(status) if hold.stage == Stage::Ending || status.released => None,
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
                match has_ended && is_heard {
                    true => self.spend_hold(key),
                    false => self.await_renewal(key, now + pause),
                }
            }
            None => self.drop_hold(key),
        }
    }
}

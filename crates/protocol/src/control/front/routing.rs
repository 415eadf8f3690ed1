//! Carries a call to its coflow's steward, until it is answered or its time is up.

use std::collections::BTreeSet;

use super::wide::Leader;
use super::{Origin, Pending};
use crate::control::Control;
use crate::control::context::{Clients, Context, Timer};
use crate::control::member::Members;
use crate::control::message::{Answer, Ask, Binding, Message, Op, Route};
use crate::control::record;
use crate::control::register::Ballot;
use crate::control::shares::packed_call::Cut;
use crate::control::steward::NO_CALL;
use crate::request::{Caller, Code, Error, Response, Troubles};
use crate::transport::Port;
use crate::{CoflowId, HostId, MILLISECOND, Nanos, SECOND};

/// Hops after which a call pauses between tries, as stewards may be duelling.
const EAGER_HOPS: u32 = 4;

impl Pending {
    /// Its steward, if that is silent, though not yet for as long as it may be busy. One that has left will not be
    /// heard again.
    fn hushed(&self, cx: &Context, members: &Members) -> Option<Ballot> {
        let longest = (cx.config().call_timeout).min(cx.config().host_timeout / 2);
        let (term, longest) = match self.origin {
            Origin::Member(ticket) => (members.term_of(ticket)?, longest),
            // It must still have time for a takeover, if it alone is cut off from the steward.
            _ => (self.via?, longest / 3),
        };
        let is_silent = cx.is_peer(term.host) && cx.link().is_suspect(term.host);
        (is_silent && cx.link().silence(term.host) < longest).then_some(term)
    }
}

impl Control {
    pub(super) fn start_call(&mut self, id: CoflowId, caller: Caller, op: Op, origin: Origin) {
        self.start_step(id, caller, (op, None), origin, (None, None));
    }

    pub(super) fn start_step(
        &mut self,
        id: CoflowId,
        mut caller: Caller,
        (op, cut): (Op, Option<Box<Cut>>),
        origin: Origin,
        (watch, unbound): (Option<Troubles>, Option<u64>),
    ) {
        self.front.last_call += 1;
        let waits = matches!(origin, Origin::Waiter(_, until) if self.cx.now() < until);
        let binds = op.entry_key().is_some() && (!waits || matches!(op, Op::Bind(_)));
        let unbound = unbound.or(op.entry_key()).filter(|_| !binds);
        let leader = self.leader_for(id, &op, cut.as_deref());
        let taken_at = caller
            .taken_at
            .take()
            .unwrap_or(Nanos::MAX)
            .min(self.cx.now());
        let mut pending = Pending {
            taken: (taken_at, self.cx.date_at(taken_at)),
            leader,
            leaves_at: (caller.wait_ms).map(|ms| self.cx.now() + ms * MILLISECOND),
            may_outrun_issue: matches!(op, Op::Submit { .. }) && id.is_issued(),
            id,
            caller,
            op,
            cut,
            origin,
            watch,
            unbound,
            binds,
            target: None,
            via: self.members.steward_of(id).or(match origin {
                // A steward that was silent for a moment may be heard again, and a keeper could only end its draft.
                Origin::Member(ticket) => self.members.term_of(ticket),
                _ => None,
            }),
            avoid: None,
            hops: 0,
            began: Some(self.cx.now()),
            deadline: 0,
        };
        pending.renew_deadline(&self.cx);
        self.front.insert(self.front.last_call, Box::new(pending));
        match leader {
            Leader::FirstToAnswer => self.seek_leader(id, self.front.last_call),
            _ => self.send_call(self.front.last_call),
        }
    }

    /// Picks the host that is most likely to be the steward, or to know who is.
    fn route(&self, call: &Pending) -> (HostId, Route) {
        let (cx, id) = (&self.cx, call.id);
        let usable = |host| cx.is_peer(host) && !cx.link().is_suspect(host);
        let promised = self.keeper.promised(id);
        let via = call.via.filter(|term| usable(term.host));
        let avoid = call.via.or(call.avoid);
        let submits = matches!(call.op, Op::Submit { .. }) && call.hops == 0 && !cx.is_draining();
        if self.stewards.contains_key(&id) || self.keeper.last(id).is_some() {
            (cx.host(), Route::Steward)
        } else if let Some(term) = via {
            (term.host, Route::Steward)
        } else if let (Leader::Keeper(host), 0) = (call.leader, call.hops) {
            (host, Route::Keeper { avoid })
        } else if submits || promised.is_some() {
            (cx.host(), Route::Keeper { avoid })
        } else {
            let keepers = cx.keepers_of(id).iter().copied();
            let leaving = |host| cx.is_draining() && host == cx.host();
            let keepers = keepers.filter(|&h| usable(h) && !leaving(h));
            let keeper = keepers
                .min_by_key(|&host| (cx.link().is_doubtful(host), cx.link().is_congested(host)));
            (keeper.unwrap_or(cx.host()), Route::Keeper { avoid })
        }
    }

    fn send_call(&mut self, number: u64) {
        let Some((target, route)) = self.front.calls.get(&number).map(|call| self.route(call))
        else {
            return;
        };
        let Some(call) = self.front.calls.get_mut(&number) else {
            return;
        };
        self.front.leaderless.remove(&number);
        self.cx
            .rewatch(call.target.replace(target), Some(target), call.closeness());
        // Any keeper will do, so one that may be dead is not waited for.
        let choice = route != Route::Steward
            && target != self.cx.host()
            && call.leader != Leader::Keeper(target);
        let review = choice.then(|| self.cx.now() + self.cx.link().doubt_time());
        let at = review.map_or(call.deadline, |at| at.min(call.deadline));
        self.cx.set_timer(Timer::Call(number), at);
        call.hops += 1;
        let ask = Ask {
            call: number,
            route,
            again: call.hops > 1,
            caller: call.caller.clone(),
            op: call.op.clone(),
            hold: match call.origin {
                Origin::Hold(key) => self.front.holds.news_of(key),
                _ => None,
            },
            binding: call.binds.then(|| Binding {
                watch: call.watch.clone(),
            }),
            hushed: call.hushed(&self.cx, &self.members),
            left_ms: (call.waits_until().or(call.leaves_at))
                .map(|until| until.saturating_sub(self.cx.now()) / MILLISECOND),
            date: call.op.names_sources().then(|| call.date(&self.cx)),
            taken_at: 0,
            cut: call.cut.take(),
            waits_until: match call.origin {
                Origin::Waiter(_, until) => until,
                _ => 0,
            },
        };
        self.cx.send(target, Message::Ask(call.id, ask));
    }

    pub(super) fn retry_call(&mut self, number: u64) {
        let Some(call) = self.front.calls.get_mut(&number) else {
            return;
        };
        let cleans_up = matches!(call.op, Op::Cancel | Op::Release);
        if let Origin::Client(id) | Origin::Waiter(id, _) = call.origin
            && !cleans_up
            && !self.cx.is_waiting(id)
        {
            // Its client may be asking elsewhere, and must not be surprised by this call later.
            self.take_call(number);
            return;
        } else if matches!(call.origin, Origin::Loan(loan) if !self.loans.has(loan)) {
            self.take_call(number);
            return;
        } else if call.hops < EAGER_HOPS {
            return self.send_call(number);
        }
        let cx = &mut self.cx;
        cx.rewatch(call.target.take(), None, call.closeness());
        // A keeper finds a dead steward silent only a moment later.
        let is_prompt =
            call.hushed(cx, &self.members).is_some() && !matches!(call.op, Op::Rejoin(..));
        let longest = cx.link().patience() / if is_prompt { 4 } else { 1 };
        let most = (MILLISECOND << call.hops.min(20)).min(longest);
        let at = cx.now() + cx.rng().u64(most / 4..most);
        cx.set_timer(Timer::Call(number), at.min(call.deadline));
    }

    /// Sends again the calls that are with these hosts.
    pub(in crate::control) fn retry_calls(&mut self, at: impl Fn(&Self, HostId) -> bool) {
        let calls = self.front.calls.iter();
        let stuck = calls.filter(|(_, call)| call.target.is_some_and(|host| at(self, host)));
        for number in stuck.map(|(number, _)| *number).collect::<Vec<_>>() {
            self.retry_call(number);
        }
    }

    /// Sends a steward those of its coflow's calls that are still looking for it.
    pub(in crate::control) fn redirect_calls(&mut self, id: CoflowId, term: Ballot) {
        let numbers = self.front.numbers.range((id, 0)..=(id, u64::MAX));
        for number in Vec::from_iter(numbers.map(|it| it.1)) {
            let call = self.front.calls.get_mut(&number);
            if let Some(call) = call.filter(|call| call.target != Some(term.host)) {
                (call.via, call.hops) = (Some(term), 1);
                self.retry_call(number);
            }
        }
    }

    /// Renews the lease in the name of each call that has not been sent to this steward, such as one
    /// that another term on this host still holds. The steward judges whether its caller may.
    pub(in crate::control) fn renew_for_calls(&mut self, id: CoflowId, steward: HostId) {
        let numbers = self.front.numbers.range((id, 0)..=(id, u64::MAX));
        let calls = numbers.map(|it| &self.front.calls[&it.1]);
        let calls = calls.filter(|call| call.target != Some(steward));
        let calls = calls.map(|call| match call.op {
            Op::Renew | Op::Locate(..) | Op::Borrow(_) | Op::Partitions(_) | Op::Rejoin(..) => {
                (&call.caller, Op::Renew)
            }
            _ => (&call.caller, Op::Status),
        });
        let readers = self.front.parked.get(&id).into_iter().flatten();
        let readers = readers.filter(|reader| self.cx.is_waiting(reader.request));
        let readers = readers.map(|it| (&it.caller, Op::Renew));
        let announced = self.front.announced.values().filter(|it| it.0 == id);
        let announced = announced.map(|it| (&it.1, Op::Status));
        let holds = self.front.holds.callers(id).map(|it| (it, Op::Renew));
        let mut asks = Vec::from_iter(calls.chain(readers).chain(holds).chain(announced));
        asks.dedup_by_key(|(caller, op)| (*caller, std::mem::discriminant(op)));
        for (caller, op) in asks {
            let ask = Ask {
                call: NO_CALL,
                route: Route::Steward,
                again: false,
                caller: caller.clone(),
                op,
                hold: None,
                binding: None,
                hushed: None,
                left_ms: None,
                date: None,
                taken_at: 0,
                waits_until: 0,
                cut: None,
            };
            self.cx.send(steward, Message::Ask(id, ask));
        }
    }

    pub(in crate::control) fn on_call_timer(&mut self, net: &mut Port, number: u64) {
        let call = self.front.calls.get(&number);
        if let Some(call) = call.filter(|call| self.cx.now() < call.deadline) {
            let doubtful = |host| self.cx.link().is_doubtful(host);
            return match call.target {
                None => self.send_call(number),
                Some(host) if doubtful(host) && !doubtful(self.route(call).0) => {
                    self.retry_call(number)
                }
                Some(_) => self.cx.set_timer(Timer::Call(number), call.deadline),
            };
        }
        let seconds = self.cx.config().call_timeout as f64 / SECOND as f64;
        let mut message = format!(
            "too few of the coflow's keepers answered in {seconds} s; if most have restarted, all must"
        );
        let absent = call.map_or(Vec::new(), |call| self.keeper.absentees(&self.cx, call.id));
        if !absent.is_empty() {
            let hosts = Vec::from_iter(absent.iter().map(|host| format!("host {host}")));
            message += &format!(
                ". Start {}, or run `tagflow hosts destroyed HOST` for one that will never run again, unless \
                 this host is cut off or has left",
                hosts.join(", ")
            );
        } else if let Some(call) = call {
            // One that cannot write its disk answers probes, and does not vote.
            let keepers = BTreeSet::from_iter(self.cx.keepers_of(call.id).iter().copied());
            let hosts = Vec::from_iter(keepers.iter().map(HostId::to_string)).join(" ");
            message += &format!(
                ". Mend or remove any that `tagflow fleet {hosts}` finds silent or faulty"
            );
        }
        if let Some(call) = call {
            message += &self.cx.disk_advice(self.cx.keepers_of(call.id));
        }
        let disk = call.and_then(|call| self.keeper.awaited_disk(&self.cx, call.id));
        if let Some(cause) = disk.or(self.membership.awaited(&self.cx)) {
            message = cause;
        }
        let error = Error::new(Code::Unavailable, message).retry_after(1_000);
        self.end_call(net, number, Response::Error(error));
    }

    pub(in crate::control) fn on_answer(
        &mut self,
        net: &mut Port,
        from: HostId,
        number: u64,
        answer: Answer,
    ) {
        let Some(call) = self.front.calls.get_mut(&number) else {
            return;
        };
        let current = call.target == Some(from);
        match answer {
            Answer::Status(status) => self.end_call(net, number, Response::Status(status)),
            Answer::Confirmed => self.end_call(net, number, Response::Permitted),
            Answer::Unbound(status, senders) => {
                self.end_call(net, number, Response::Unbound(status, senders))
            }
            Answer::Inventory(all) => self.end_call(net, number, Response::Inventory(all)),
            Answer::Batches(news) => self.end_call(net, number, Response::Batches(news)),
            Answer::Columns(all) => self.end_call(net, number, Response::Columns(all)),
            Answer::Lent(share, silent) => {
                if let Some(Origin::Loan(loan)) = self.take_call(number).map(|call| call.origin) {
                    self.on_lent(net, loan, share, silent);
                }
            }
            // After a lost quorum or wrong clocks the keepers admit only what its issuer has told them of, and this call
            // may have overtaken that.
            Answer::Error(error)
                if current
                    && call.may_outrun_issue
                    && [record::lost(), record::blank()].contains(&error) =>
            {
                call.may_outrun_issue = false;
                self.cx.rewatch(call.target.take(), None, call.closeness());
                let at = self.cx.now() + self.cx.link().patience() / 4;
                self.cx
                    .set_timer(Timer::Call(number), at.min(call.deadline));
            }
            Answer::Error(error) if current => self.end_call(net, number, Response::Error(error)),
            Answer::Waiting if current => {
                call.hops = 0;
                call.renew_deadline(&self.cx);
                if let Origin::Loan(loan) = call.origin {
                    self.on_loan_held(loan);
                }
                self.retry_call(number);
            }
            Answer::Queued if current => {
                call.renew_deadline(&self.cx);
                self.cx.set_timer(Timer::Call(number), call.deadline);
            }
            Answer::Undated if current => self.retry_call(number),
            Answer::Redirect(term) if current => {
                call.via = Some(term);
                self.retry_call(number);
            }
            Answer::NotSteward if current => {
                call.avoid = call.via.take().or(call.avoid);
                self.retry_call(number);
            }
            _ => {}
        }
    }

    pub(super) fn take_call(&mut self, number: u64) -> Option<Box<Pending>> {
        let call = self.front.calls.remove(&number)?;
        self.front.numbers.remove(&(call.id, number));
        self.front.leaderless.remove(&number);
        self.front.callers.remove(&call.caller.tenant, 1);
        if let Some(bytes) = call.op.large_manifest() {
            self.front.manifests.remove(&call.caller.tenant, bytes);
        }
        self.cx.rewatch(call.target, None, call.closeness());
        self.cx.set_timer(Timer::Call(number), None);
        Some(call)
    }
}

//! Finds a flow here for its reader, and asks the steward if this host does not know it.

use std::collections::VecDeque;

use super::{Origin, Pending, Reader};
use crate::control::Control;
use crate::control::context::Clients;
use crate::control::message::{Op, Standing};
use crate::control::record;
use crate::request::{Caller, Code, Error, RequestId, Response};
use crate::transport::Port;
use crate::{CoflowId, FlowId};

impl Control {
    pub(in crate::control) fn read(
        &mut self,
        net: &mut Port,
        request: RequestId,
        id: CoflowId,
        caller: Caller,
        flow: FlowId,
    ) {
        let Some(standing) = self.try_read(net, request, id, &caller, flow) else {
            return;
        };
        let borrows = standing == Standing::Lacks
            || (standing != Standing::Receives && self.awaits_loan(&caller));
        if borrows && self.borrow_for(request, &caller, flow) {
            return;
        }
        if let Some(parked) = self.front.parked.get_mut(&id) {
            if parked.len() == parked.capacity() {
                // Readers that have gone must not pile up behind a slow call.
                parked.retain(|reader| self.cx.is_waiting(reader.request));
            }
            parked.push_back(Reader {
                request,
                caller,
                flow,
            });
        } else {
            self.front.parked.insert(id, VecDeque::new());
            let op = self.question_for(id, &caller, flow, standing);
            self.start_call(id, caller, op, Origin::Reader(request, flow));
        }
    }

    fn question_for(&self, id: CoflowId, caller: &Caller, flow: FlowId, standing: Standing) -> Op {
        match self.members.need_permit(self.cx.now(), caller, id, flow) {
            true => Op::Renew,
            false => Op::Locate(flow, standing, None),
        }
    }

    /// Serves a reader from what this host knows. If it cannot, returns how much that is.
    pub(super) fn try_read(
        &mut self,
        net: &mut Port,
        request: RequestId,
        id: CoflowId,
        caller: &Caller,
        flow: FlowId,
    ) -> Option<Standing> {
        if !self.cx.is_waiting(request) {
            return None;
        }
        let may_borrow = caller.loan.is_some_and(|it| self.loans.has(it));
        self.members
            .locate(&mut self.cx, net, (request, caller), id, flow, may_borrow)
    }

    pub(super) fn end_read(
        &mut self,
        net: &mut Port,
        mut call: Box<Pending>,
        (request, flow): (RequestId, FlowId),
        response: Response,
    ) {
        let id = call.id;
        let response = match response {
            Response::Status(status) if status.released => Response::Error(record::released()),
            response => response,
        };
        let unavailable = matches!(&response, Response::Error(e) if e.code == Code::Unavailable);
        let is_early = self.members.awaits_share_for(id, flow);
        if is_early
            && matches!(&response, Response::Error(e) if matches!(e.code, Code::WrongHost | Code::Conflict))
        {
            let message = "this host has the flow, and has yet to rejoin its coflow";
            let error = Error::new(Code::Unavailable, message).retry_after(1_000);
            self.cx.reply(request, Response::Error(error));
        } else if let Response::Error(error) = &response {
            // A failed coflow's share may have come meanwhile, and revived a former copy.
            let is_taken = error.code == Code::WrongHost
                && (self
                    .try_read(net, request, id, &call.caller, flow)
                    .is_none()
                    || self.borrow_for(request, &call.caller, flow));
            if !is_taken {
                self.cx.reply(request, response.clone());
            }
        } else if let Some(standing) = self.try_read(net, request, id, &call.caller, flow)
            && !(standing == Standing::Lacks && self.borrow_for(request, &call.caller, flow))
        {
            let standing = match call.op {
                Op::Renew => standing,
                _ if standing == Standing::Lacks => standing,
                // The steward's word did not reach the member, which follows another term.
                _ => Standing::Outside,
            };
            (call.op, call.target) = (self.question_for(id, &call.caller, flow, standing), None);
            call.began = Some(self.cx.now());
            // A late answer to the last question must earn no permit from now.
            self.front.last_call += 1;
            self.front.insert(self.front.last_call, call);
            return self.retry_call(self.front.last_call);
        }
        let is_absent = matches!(&response, Response::Error(e) if matches!(e.code, Code::WrongHost | Code::NotFound));
        let mut parked = self.front.parked.remove(&id).unwrap_or_default();
        while let Some(reader) = parked.pop_front() {
            if unavailable {
                self.cx.reply(reader.request, response.clone());
            } else {
                self.read(net, reader.request, id, reader.caller, reader.flow);
            }
            // That answer served nobody else, so to try them all after each would take quadratic time.
            if let Some(behind) = self.front.parked.get_mut(&id).filter(|_| is_absent) {
                parked.append(behind);
                *behind = parked;
                return;
            }
        }
    }
}

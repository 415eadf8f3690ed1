//! Reads of flows that this host does not hold.
//!
//! Such a read takes a *loan*: a member under a ticket of its own, which only that read sees and which ends
//! with it. No register lists a loan, and no steward remembers one. So this host keeps asking for what is
//! missing, by ordinary calls, and those outlast the death of a holder or of the steward.

use std::collections::BTreeMap;

use crate::control::Control;
use crate::control::context::{Clients, Stewardship, Timer};
use crate::control::member::{Borrowed, PATIENCES_PER_RENEWAL};
use crate::control::message::{Borrowing, Brief, Share};
use crate::request::{Caller, Code, Error, RequestId, Response};
use crate::transport::{Port, Profile};
use crate::{CoflowId, FlowId, HostId, Nanos, Run};

/// A loan asks for the flows that its read waits for so many times in the link's patience.
const ASKS_PER_PATIENCE: u64 = 4;

/// By [`Caller::loan`].
#[derive(Default)]
pub struct Loans {
    all: BTreeMap<u64, Loan>,
    by_request: BTreeMap<RequestId, u64>,
}

impl Loans {
    pub fn has(&self, number: u64) -> bool {
        self.all.contains_key(&number)
    }
}

struct Loan {
    id: CoflowId,
    caller: Caller,
    /// All that its read wants. It begins only once one of those proves to be elsewhere.
    flows: Vec<Run>,
    in_order: bool,
    profile: Option<Profile>,
    /// What its read has had from this host's own copies before it began.
    spent: Vec<FlowId>,
    /// Readers that wait for a steward to say which of the flows it must have.
    parked: Vec<(RequestId, FlowId)>,
    parked_at: Nanos,
    is_calling: bool,
    renew_at: Nanos,
    /// The holders that did not answer the steward, as of its last answer.
    silent: Vec<HostId>,
}

impl Control {
    pub(in crate::control) fn allow_loan(
        &mut self,
        request: RequestId,
        id: CoflowId,
        caller: Caller,
        flows: Vec<Run>,
        in_order: bool,
    ) {
        let Some(number) = caller.loan else { return };
        let loan = Loan {
            id,
            caller,
            flows,
            in_order,
            profile: None,
            spent: Vec::new(),
            parked: Vec::new(),
            parked_at: 0,
            is_calling: false,
            renew_at: 0,
            silent: Vec::new(),
        };
        self.loans.all.insert(number, loan);
        self.loans.by_request.insert(request, number);
    }

    /// Deletes the loan of a read that has ended.
    pub(in crate::control) fn end_loan(&mut self, net: &mut Port, request: RequestId) {
        if let Some(number) = self.loans.by_request.remove(&request) {
            self.cx.set_timer(Timer::Loan(number), None);
            if let Some(profile) = self.loans.all.remove(&number).and_then(|it| it.profile) {
                self.members.leave(&mut self.cx, net, profile.ticket);
            }
        }
    }

    pub(in crate::control) fn spend_loan(&mut self, caller: &Caller, flows: Vec<FlowId>) {
        let found = (caller.loan).and_then(|it| Some((it, self.loans.all.get_mut(&it)?)));
        let Some((number, loan)) = found else { return };
        let Some(profile) = loan.profile else {
            return loan.spent.extend(flows);
        };
        if self.members.spend(profile.ticket, flows) {
            let soon = self.cx.now() + self.cx.link().patience() / 100;
            self.cx.hasten_timer(Timer::Loan(number), soon);
        }
    }

    /// Whether some reader of the caller's already waits for its loan to begin.
    pub(in crate::control) fn awaits_loan(&self, caller: &Caller) -> bool {
        let loan = caller.loan.and_then(|number| self.loans.all.get(&number));
        loan.is_some_and(|loan| !loan.parked.is_empty())
    }

    /// Has a reader's flow fetched from another host. Returns false if its read does not allow that.
    pub(in crate::control) fn borrow_for(
        &mut self,
        request: RequestId,
        caller: &Caller,
        flow: FlowId,
    ) -> bool {
        let found = (caller.loan).and_then(|it| Some((it, self.loans.all.get_mut(&it)?)));
        let Some((number, loan)) = found else {
            return false;
        };
        if loan.parked.is_empty() {
            loan.parked_at = self.cx.now();
        }
        loan.parked.push((request, flow));
        self.ask_for_loan(number);
        true
    }

    /// The steward holds the loan for the verdict, or for an independent batch to be saved.
    pub(in crate::control) fn on_loan_held(&mut self, number: u64) {
        if let Some(loan) = self.loans.all.get_mut(&number)
            && loan.caller.waits_idly
            && loan.parked_at + self.cx.config().host_timeout <= self.cx.now()
        {
            for (request, _) in std::mem::take(&mut loan.parked) {
                self.cx.reply(request, Response::Stalled);
            }
        }
    }

    pub(in crate::control) fn ask_for_loan(&mut self, number: u64) {
        let Some(loan) = self.loans.all.get_mut(&number).filter(|it| !it.is_calling) else {
            return;
        };
        let (now, patience) = (self.cx.now(), self.cx.link().patience());
        let needs_share = !loan.parked.is_empty();
        let asks_for_all = needs_share || loan.renew_at <= now;
        let flows = match loan.profile.filter(|_| !needs_share) {
            Some(profile) => self.members.lacking(profile.ticket, asks_for_all),
            None => needs_share.then(|| loan.flows.clone()),
        };
        self.cx
            .set_timer(Timer::Loan(number), now + patience / ASKS_PER_PATIENCE);
        let Some(flows) = flows.filter(|flows| !flows.is_empty()) else {
            return;
        };
        if asks_for_all {
            loan.renew_at = now + PATIENCES_PER_RENEWAL * patience;
        }
        let borrowing = Borrowing {
            micros: self.cx.issue_ticket().micros,
            profile: loan.profile,
            needs_share,
            priority: loan.caller.priority,
            flows,
        };
        loan.is_calling = true;
        let (id, caller) = (loan.id, loan.caller.clone());
        self.start_borrowing(number, id, caller, borrowing);
    }

    pub(in crate::control) fn on_lent(
        &mut self,
        net: &mut Port,
        number: u64,
        share: Option<(Box<Brief>, Share)>,
        silent: Vec<HostId>,
    ) {
        let Some(loan) = self.loans.all.get_mut(&number) else {
            return;
        };
        loan.is_calling = false;
        let mut next_at = self.cx.now() + self.cx.link().patience() / ASKS_PER_PATIENCE;
        if loan.silent != silent || (share.is_none() && !loan.parked.is_empty()) {
            // Some flows may have been ordered from a holder that has since died.
            (loan.silent, loan.renew_at, next_at) = (silent, 0, self.cx.now());
        }
        self.cx.set_timer(Timer::Loan(number), next_at);
        let Some((brief, share)) = share else { return };
        loan.profile = Some(brief.profile);
        let order = loan.flows.iter().copied().filter(|_| loan.in_order);
        let mut borrowed = Borrowed::new(number, order.collect(), loan.caller.waits_idly);
        borrowed.spend(std::mem::take(&mut loan.spent));
        if let Err(error) = self
            .members
            .borrow(&mut self.cx, net, borrowed, *brief, share)
        {
            return self.on_loan_refused(net, number, &error);
        }
        // A source's loan is idle, and its readers are not.
        let (id, caller) = (
            loan.id,
            Caller {
                waits_idly: false,
                ..loan.caller.clone()
            },
        );
        for (request, flow) in std::mem::take(&mut loan.parked) {
            self.read(net, request, id, caller.clone(), flow);
        }
    }

    pub(in crate::control) fn on_loan_refused(
        &mut self,
        net: &mut Port,
        number: u64,
        error: &Error,
    ) {
        let Some(loan) = self.loans.all.get_mut(&number) else {
            return;
        };
        loan.is_calling = false;
        for (request, _) in std::mem::take(&mut loan.parked) {
            self.cx.reply(request, Response::Error(error.clone()));
        }
        match loan.profile {
            Some(profile) if error.code == Code::Released => {
                self.members.leave(&mut self.cx, net, profile.ticket)
            }
            Some(profile) => self
                .members
                .refuse_readers(&mut self.cx, profile.ticket, error),
            None => {}
        }
        (self.cx).set_timer(
            Timer::Loan(number),
            self.cx.now() + self.cx.link().patience(),
        );
    }
}

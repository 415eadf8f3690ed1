//! The front's role: check each call at the host that takes it, carry it to the coflow's steward, and answer it.
//!
//! Invariants:
//!
//! 1. **A request is answered at most once,** and never after its client has abandoned it.
//! 2. **A front stores nothing and chooses nothing.** A crash costs only its calls in progress, which
//!    their clients may repeat at any host.
//! 3. **A call is dated once, here.** Its sources are judged by that date, however long it then waits.

pub(super) mod borrower;
pub(super) mod early;
pub(super) mod holds;
mod intake;
pub(super) mod interviews;
pub(super) mod issuer;
pub(super) mod listing;
mod manifests;
pub(super) mod presence;
mod reads;
mod roles;
mod routing;
mod wide;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::holds::{HoldId, Holds};
use self::wide::Leader;
use super::Control;
use super::context::{Clients, Context};
use super::link::Watch;
use super::message::{Borrowing, Op, Standing};
use super::record::Date;
use super::register::Ballot;
use crate::control::context::portion::{Holders, Overflow};
use crate::control::shares::packed_call::Cut;
use crate::request::{Call, Caller, Code, Error, RequestId, Response, Troubles};
use crate::transport::Port;
use crate::{CoflowId, FlowId, HostId, Nanos, Ticket};

/// New work is refused while this much waits to be sent to peers.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug)]
enum Origin {
    Client(RequestId),
    /// A client that also wants the verdict, if it comes by this time.
    Waiter(RequestId, Nanos),
    /// A reader, and those parked behind it.
    Reader(RequestId, FlowId),
    Member(Ticket),
    Lease(Ticket),
    Hold(HoldId),
    Readings(Ticket),
    Loan(u64),
    /// A search of roles, under this doubt.
    Role(u32),
}

struct Pending {
    id: CoflowId,
    caller: Caller,
    op: Op,
    /// Until the call is first sent.
    cut: Option<Box<Cut>>,
    leader: Leader,
    origin: Origin,
    /// The trouble that a waiter knows of, if it wants to hear of any other.
    watch: Option<Troubles>,
    /// The entry that a waiter's first step was about, until a step asks whether its sources are bound.
    unbound: Option<u64>,
    /// This step does.
    binds: bool,
    /// The host that has the call now.
    target: Option<HostId>,
    /// The term to try next, and one that was tried in vain.
    via: Option<Ballot>,
    avoid: Option<Ballot>,
    hops: u32,
    /// It submits an issued ID, and has yet to be repeated for that.
    may_outrun_issue: bool,
    /// When this host took it, by its own clock and the steady one.
    taken: (Nanos, Date),
    /// Unless this host has since given up its permits.
    began: Option<Nanos>,
    /// See [`Caller::wait_ms`].
    leaves_at: Option<Nanos>,
    deadline: Nanos,
}

impl Pending {
    /// Whether its status shows that a steward which still led has renewed the lease.
    fn earns_permit(&self) -> bool {
        let is_written =
            matches!(self.op, Op::Locate(_, standing, None) if standing != Standing::Receives);
        (is_written || matches!(self.op, Op::Renew)) && !self.caller.waits_idly
    }

    /// When its client stops waiting for the verdict, if that is what it now does.
    fn waits_until(&self) -> Option<Nanos> {
        match (self.origin, &self.op) {
            (Origin::Waiter(_, until), Op::Wait | Op::Watch(_)) => Some(until),
            _ => None,
        }
    }

    /// A client that watches the members must also hear soon if the steward is the one to die.
    fn closeness(&self) -> Watch {
        match self.op {
            Op::Watch(_) => Watch::Keen,
            _ if self.binds && self.watch.is_some() => Watch::Keen,
            _ => Watch::Close,
        }
    }

    /// Only a change of era has it read off the clock again.
    fn date(&self, cx: &Context) -> Date {
        let (at, date) = self.taken;
        cx.age_of(date).map_or_else(|| cx.date_at(at), |_| date)
    }

    fn renew_deadline(&mut self, cx: &Context) {
        let timeout = cx.now() + cx.config().call_timeout;
        self.deadline = timeout.min(self.waits_until().unwrap_or(timeout));
    }
}

#[derive(Default)]
pub struct Front {
    calls: BTreeMap<u64, Box<Pending>>,
    /// The numbers of each coflow's `calls`.
    numbers: BTreeSet<(CoflowId, u64)>,
    /// Those that have yet to be sent, since no keeper has answered.
    leaderless: BTreeSet<u64>,
    /// Whose `calls` they are.
    callers: Holders,
    /// The bytes of manifests that were taken although the links are backlogged.
    backlog: Overflow,
    /// The bytes of the manifests in `calls`, which no other limit counts until they are admitted.
    manifests: Holders,
    pub last_call: u64,
    /// Readers of a coflow that another reader is already asking the steward about.
    parked: BTreeMap<CoflowId, VecDeque<Reader>>,
    /// Calls that the daemon has yet to hand over.
    pub announced: BTreeMap<RequestId, (CoflowId, Caller)>,
    holds: Holds,
    roles: Option<Box<roles::Search>>,
}

struct Reader {
    request: RequestId,
    caller: Caller,
    flow: FlowId,
}

impl Front {
    /// Numbers calls from `first`, so that an answer meant for an earlier boot matches none.
    pub fn new(first: u32) -> Self {
        Self {
            last_call: first.into(),
            ..Self::default()
        }
    }

    fn takes_manifest(&mut self, cx: &Context, tenant: &str, call: &Call) -> bool {
        let bytes = match call {
            Call::Submit { .. } => 0,
            Call::Packed(packed) => packed.expanded_bytes,
            _ => return true,
        };
        let passed = cx.link().is_backlogged(MAX_BACKLOG_BYTES);
        let limit = passed.then_some(MAX_BACKLOG_BYTES as u64);
        self.backlog.takes(cx.config(), limit, tenant, || bytes)
    }

    fn insert(&mut self, number: u64, call: Box<Pending>) {
        self.callers.add(&call.caller.tenant, 1);
        if let Some(bytes) = call.op.large_manifest() {
            self.manifests.add(&call.caller.tenant, bytes);
        }
        self.numbers.insert((call.id, number));
        self.calls.insert(number, call);
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        let reads = self
            .calls
            .values()
            .filter(|call| matches!(call.origin, Origin::Reader(..)));
        let mut ids: Vec<_> = reads.map(|call| call.id).collect();
        ids.sort_unstable();
        assert!(
            self.parked.keys().eq(&ids),
            "readers are parked behind one call for each coflow"
        );
        self.calls.len()
    }
}

impl Control {
    pub(super) fn rejoin(&mut self, id: CoflowId, ticket: Ticket) {
        let op = Op::Rejoin(ticket, self.members.unlisted_flow(ticket));
        self.start_call(id, own_caller(), op, Origin::Member(ticket));
    }

    pub(super) fn renew(&mut self, id: CoflowId, ticket: Ticket) {
        self.start_call(id, own_caller(), Op::Renew, Origin::Lease(ticket));
    }

    pub(super) fn start_borrowing(
        &mut self,
        loan: u64,
        id: CoflowId,
        caller: Caller,
        borrowing: Borrowing,
    ) {
        self.start_call(id, caller, Op::Borrow(borrowing.into()), Origin::Loan(loan));
    }

    /// Asks the steward to record the flows that this host's readers are waiting for.
    pub(super) fn record_readings(&mut self, net: &mut Port, ticket: Ticket) {
        if let Some((id, readings)) = self.members.start_readings(&mut self.cx, net, ticket) {
            let (first, _) = readings.flows[0];
            let op = Op::Locate(first, Standing::Receives, Some(readings.into()));
            self.start_call(id, own_caller(), op, Origin::Readings(ticket));
        }
    }

    fn end_call(&mut self, net: &mut Port, number: u64, response: Response) {
        let Some(call) = self.take_call(number) else {
            return;
        };
        if let (Op::Release, Response::Error(error)) = (&call.op, &response)
            && call.caller.operator
            && matches!(
                error.code,
                Code::NotFound | Code::Expired | Code::Conflict | Code::BadManifest
            )
        {
            self.members.release_unknown(&mut self.cx, net, call.id);
        }
        if matches!(&response, Response::Status(it) if !it.released)
            && let Some(began) = call.began.filter(|_| call.earns_permit())
        {
            self.members.note_renewal(call.id, began);
        }
        match (call.origin, response) {
            (Origin::Client(request), response) => self.cx.reply(request, response),
            (Origin::Waiter(request, until), response) => {
                self.end_step(*call, (request, until), response)
            }
            (Origin::Reader(request, flow), response) => {
                self.end_read(net, call, (request, flow), response)
            }
            (Origin::Member(ticket), Response::Error(error)) => {
                self.members
                    .on_rejected(&mut self.cx, net, ticket, error.code)
            }
            (Origin::Member(ticket), Response::Status(status)) if status.released => {
                (self.members).on_rejected(&mut self.cx, net, ticket, Code::Released)
            }
            (Origin::Loan(loan), Response::Error(error)) => self.on_loan_refused(net, loan, &error),
            (Origin::Member(_) | Origin::Loan(_), _) => {}
            (Origin::Readings(ticket), response) => {
                (self.members).end_readings(&mut self.cx, net, ticket, response)
            }
            (Origin::Lease(ticket), response) => {
                self.members.end_renewal(&mut self.cx, ticket, &response)
            }
            (Origin::Role(doubt), response) => self.on_role_called(doubt, call.id, &response),
            (Origin::Hold(hold), response) => self.on_hold_renewed(hold, response),
        }
    }

    /// A waiter's steps are its own call, the wait, and the status if there is no verdict in time. Only a verdict
    /// answers it before a step has found its sources bound.
    fn end_step(&mut self, call: Pending, (request, until): (RequestId, Nanos), end: Response) {
        let in_time = self.cx.now() < until;
        let known = |trouble| (call.watch.as_ref()).is_none_or(|known| known.contains(trouble));
        let next = match (&call.op, &end) {
            (_, Response::Status(status))
                if status.verdict.is_none() && in_time && status.troubles.iter().all(known) =>
            {
                call.watch.clone().map_or(Op::Wait, Op::Watch)
            }
            (_, Response::Status(status))
                if let Some(key) = call.unbound
                    && status.verdict.is_none() =>
            {
                Op::Bind(key)
            }
            (Op::Wait | Op::Watch(_), Response::Error(_)) if !in_time => {
                call.unbound.map_or(Op::Status, Op::Bind)
            }
            // Any other code would tell the client that its own call was refused.
            (Op::Wait | Op::Watch(_) | Op::Status | Op::Bind(_), Response::Error(error)) => {
                let error = Error::new(Code::Unavailable, &error.message).retry_after(1_000);
                return self.cx.reply(request, Response::Error(error));
            }
            _ => return self.cx.reply(request, end),
        };
        if self.cx.is_waiting(request) {
            let waiter = (call.watch, call.unbound);
            self.start_step(call.id, call.caller, (next, None), call.origin, waiter);
        }
    }
}

/// The caller of what a host asks for itself.
fn own_caller() -> Caller {
    Caller {
        operator: true,
        ..Caller::default()
    }
}

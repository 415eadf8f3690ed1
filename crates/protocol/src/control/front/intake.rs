//! Checks a call, and makes of it what its steward is asked.

use super::Origin;
use crate::control::Control;
use crate::control::context::Clients;
use crate::control::message::{Ask, Op, Standing};
use crate::control::record::payer::Payer;
use crate::control::record::{Entry, Leases};
use crate::control::shares::packed_call::{Cut, PackedCall, Purpose};
use crate::control::shares::{self, routes};
use crate::request::{Call, Caller, Code, Error, Estimate, Request, RequestId, Response};
use crate::transport::Port;
use crate::{CoflowId, HostId, MILLISECOND};

const MIN_LEASE_MS: u64 = 100;

fn overloaded(host: HostId, reason: &str) -> Error {
    let error = Error::new(Code::Overloaded, format!("host {host} {reason}"));
    error.at(host).retry_after(200)
}

impl Control {
    pub(in crate::control) fn take_request(
        &mut self,
        net: &mut Port,
        request: RequestId,
        call: Request,
    ) {
        let Request {
            coflow: id,
            mut caller,
            call,
        } = call;
        // It would make two calls of one caller differ.
        let taken_at = caller.taken_at.take();
        // These cost nothing beyond the connection that they stand for, and must work in overload.
        let free = matches!(
            call,
            Call::Hold
                | Call::ReadOn
                | Call::Borrow { .. }
                | Call::Spend(_)
                | Call::Headway(_)
                | Call::Announce
                | Call::List(_)
                | Call::Accounts
                | Call::Interview(_)
                | Call::Propose(_)
        );
        self.cx
            .open_request(request, (!free).then_some(&caller.tenant));
        let now = self.cx.now();
        let is_held = self.front.holds.has_recorded(id);
        if is_held {
            self.members.note_renewal(id, now);
        }
        let waiter = |wait_ms| Origin::Waiter(request, now + wait_ms * MILLISECOND);
        let (call, origin, watch) = match call {
            Call::Borrow { flows, in_order } => {
                return self.allow_loan(request, id, caller, flows, in_order);
            }
            Call::Spend(flows) => return self.spend_loan(&caller, flows),
            Call::Hold => return self.start_hold(request, id, caller),
            Call::ReadOn if is_held || self.members.read_on(&mut self.cx, id) => {
                return self.cx.reply(request, Response::Renewed);
            }
            Call::Renew | Call::ReadOn if let Some(hold) = self.unrecorded_hold(id, &caller) => {
                return self.record_hold(hold, request);
            }
            Call::Renew if self.members.renew_here(&mut self.cx, &caller, id) => {
                return self.cx.reply(request, Response::Renewed);
            }
            Call::Announce => {
                self.front.announced.insert(request, (id, caller));
                return;
            }
            Call::Look(flows) => {
                let sights = self.members.look(&mut self.cx, net, &caller, id, &flows);
                return self.cx.reply(request, sights);
            }
            Call::Headway(batches) => {
                let headway = self.members.headway(net, &caller, id, &batches);
                return self.cx.reply(request, headway);
            }
            Call::LogSums(by) => {
                let logging = self.members.log_sums(&mut self.cx, net, id, by);
                return self.cx.reply(request, Response::Logging(logging));
            }
            Call::List(selection) => {
                let found = self.list(selection);
                return self.cx.reply(request, Response::Listed(found));
            }
            Call::Accounts => {
                let accounts = self.accounts();
                return self.cx.reply(request, Response::Accounts(accounts));
            }
            Call::Interview(step) => return self.interviews.take(&mut self.cx, request, step),
            Call::Propose(proposal) => {
                return self
                    .membership
                    .take_proposal(&mut self.cx, request, proposal);
            }
            Call::ThenWait { first, wait_ms } => (*first, waiter(wait_ms), None),
            Call::ThenWatch {
                first,
                wait_ms,
                known,
            } => (*first, waiter(wait_ms), Some(known)),
            call => (call, Origin::Client(request), None),
        };
        let checked = call.packed().and_then(|call| {
            self.check_load(id, &caller.tenant, &call)?;
            Ok(call)
        });
        if let Ok(Call::Issue) = checked {
            return self.issue(request, id);
        } else if let Ok(Call::Permit) = checked {
            return self.permit(request, id, caller);
        }
        let op = checked.and_then(|call| {
            let (op, cut) = self.op_for(call)?;
            Ok((
                op.check_memory(&self.cx, &self.front.manifests, &caller.tenant)?,
                cut,
            ))
        });
        match op {
            Ok((Op::Locate(flow, ..), _)) => self.read(net, request, id, caller, flow),
            Ok((op, cut)) => {
                let caller = Caller { taken_at, ..caller };
                self.start_step(id, caller, (op, cut), origin, (watch, None))
            }
            Err(error) => self.cx.reply(request, Response::Error(error)),
        }
    }

    /// Before the verdict this host may lack a share that a client has been told of. A steward's answer follows its
    /// shares in one stream, and a renewal's write shows that no other has taken a batch since.
    fn permit(&mut self, request: RequestId, id: CoflowId, caller: Caller) {
        match self.members.permit(&caller, id) {
            Some(response) => self.cx.reply(request, response),
            None => self.start_call(id, caller, Op::Renew, Origin::Client(request)),
        }
    }

    /// The repeat of a submission that this host knows of adds no work.
    fn check_throttle(
        &mut self,
        id: CoflowId,
        tenant: &str,
        hosts: impl FnOnce() -> Vec<HostId>,
    ) -> Result<(), Error> {
        if self.stewards.contains_key(&id)
            || self.keeper.promised(id).is_some()
            || self.keeper.is_released(id)
        {
            return Ok(());
        }
        let (now, payer) = (self.cx.now(), Payer::of(tenant));
        let (throttle, link) = self.cx.throttle();
        if let Some(slow) = throttle.due(now, link.pace(), payer) {
            let wait = |id| self.stewards.get(&id)?.wait(&self.cx);
            let waits = Vec::from_iter(slow.into_iter().map(|key| (key, wait(key.1))));
            let (throttle, link) = self.cx.throttle();
            throttle.review(now, link, payer, waits);
        }
        let cluster = self.cx.chain().active().len();
        let (throttle, link) = self.cx.throttle();
        if throttle.is_limited(payer) && throttle.refuses(now, link, (payer, &hosts()), cluster) {
            let reason = format!(
                "is being sent coflows of tenant {tenant:?} faster than the cluster admits them"
            );
            return Err(overloaded(self.cx.host(), &reason));
        }
        Ok(())
    }

    /// A submission that its front leaves to this host has its transit here, so the front cannot have judged it.
    pub(in crate::control) fn check_handed_over(
        &mut self,
        from: HostId,
        id: CoflowId,
        ask: &Ask,
    ) -> Result<(), Error> {
        match &ask.op {
            Op::Submit { whole, .. } if from != self.cx.host() && !ask.again => self
                .check_throttle(id, &ask.caller.tenant, || {
                    let batch = whole.as_ref().and_then(Entry::unpack);
                    batch.iter().flat_map(shares::hosts).collect()
                }),
            _ => Ok(()),
        }
    }

    /// A release is what relieves a full host, so it has room of its own.
    fn check_load(&mut self, id: CoflowId, tenant: &str, call: &Call) -> Result<(), Error> {
        if call.is_submission() {
            self.check_throttle(id, tenant, || match call {
                Call::Packed(packed) => packed.hosts.iter().copied().collect(),
                _ => Vec::new(),
            })?;
        }
        let (cx, front) = (&self.cx, &mut self.front);
        let most = cx.config().max_calls as u64;
        let most = most.saturating_mul(if matches!(call, Call::Release) { 2 } else { 1 });
        // A call may outlive its client for a while.
        let reason = if cx.requesters().is_over(cx.config(), tenant, most)
            || (front.callers).is_over(cx.config(), tenant, most.saturating_mul(2))
        {
            format!("has too many calls in progress to take more from tenant {tenant:?}")
        } else if !front.takes_manifest(cx, tenant, call) {
            "has too many manifests waiting to be sent".into()
        } else {
            return Ok(());
        };
        Err(overloaded(cx.host(), &reason))
    }

    /// A whole submission also gives its cut.
    fn packed_op(&self, packed: PackedCall) -> Result<(Op, Option<Box<Cut>>), Error> {
        shares::check_hosts(packed.hosts.into_iter(), self.cx.chain())?;
        Ok(match packed.purpose {
            Purpose::Submit {
                estimate,
                lease_ms,
                cut,
            } => (
                self.submission(Some(packed.entry), estimate, lease_ms)?,
                Some(cut),
            ),
            Purpose::Add => (Op::Add(packed.entry), None),
        })
    }

    fn submission(
        &self,
        whole: Option<Entry>,
        estimate: Option<Estimate>,
        lease_ms: Option<u64>,
    ) -> Result<Op, Error> {
        let config = self.cx.config();
        let allowed = MIN_LEASE_MS..=config.max_lease / MILLISECOND;
        if let Some(asked) = lease_ms.filter(|asked| !allowed.contains(asked)) {
            let (least, most) = allowed.into_inner();
            let message = format!("a lease of {asked} ms is not between {least} and {most}");
            return Err(Error::new(Code::BadManifest, message));
        }
        let complete_ms = lease_ms.or(config.complete_lease.map(|n| n / MILLISECOND));
        Ok(Op::Submit {
            whole,
            estimate,
            lease: Leases {
                ms: lease_ms.unwrap_or(config.lease / MILLISECOND),
                complete_ms,
                permit_ms: complete_ms.map(|_| config.evict_after / MILLISECOND),
            },
        })
    }

    fn op_for(&self, call: Call) -> Result<(Op, Option<Box<Cut>>), Error> {
        let cx = &self.cx;
        let op = match call {
            Call::Packed(packed) => return self.packed_op(*packed),
            Call::Submit {
                whole: None,
                estimate,
                lease_ms,
            } => self.submission(None, estimate, lease_ms)?,
            Call::Submit { .. } | Call::Add { .. } | Call::Attempt { .. } => {
                unreachable!("these have been packed")
            }
            Call::Reroute { number, reroute } => {
                routes::check_alone(&reroute, cx.chain())?;
                Op::Reroute(Entry::pack_reroute(number, &reroute)?)
            }
            Call::Withdraw { number } => Op::Withdraw(number),
            Call::Follow(following) => Op::Follow(following),
            Call::Partitions(query) => Op::Partitions(query),
            Call::Seal => Op::Seal,
            Call::Renew | Call::ReadOn => Op::Renew,
            Call::Status => Op::Status,
            Call::Wait => Op::Wait,
            Call::Watch(known) => Op::Watch(known),
            Call::Inventory => Op::Inventory,
            Call::Cancel => Op::Cancel,
            Call::Release => Op::Release,
            Call::Locate { flow } => Op::Locate(flow, Standing::Outside, None),
            Call::Hold
            | Call::Borrow { .. }
            | Call::Spend(_)
            | Call::Announce
            | Call::Look(_)
            | Call::Headway(_)
            | Call::Issue
            | Call::Permit
            | Call::LogSums(_)
            | Call::List(_)
            | Call::Accounts
            | Call::Interview(_)
            | Call::Propose(_)
            | Call::ThenWait { .. }
            | Call::ThenWatch { .. } => {
                unreachable!("these do not leave the host")
            }
        };
        Ok((op, None))
    }
}

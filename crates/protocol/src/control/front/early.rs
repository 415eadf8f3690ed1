//! Calls that wait at their front for a chain, or for the epoch in which a host that they name has joined.

use crate::control::Control;
use crate::control::chain::Chain;
use crate::control::context::{Clients, Timer};
use crate::control::membership::no_chain;
use crate::manifest::Batch;
use crate::request::{Call, Request, RequestId, Response};
use crate::transport::Port;
use crate::{HostId, Nanos};

const MAX_EARLY_CALLS: usize = 256;
/// Any tenant can name a host that never joins, so few such calls wait. The others are refused at once.
const MAX_AWAITING_HOSTS: usize = 64;

pub struct EarlyCall {
    deadline: Nanos,
    request: RequestId,
    call: Request,
}

fn needs_chain(call: &Call) -> bool {
    !matches!(
        call,
        Call::Hold
            | Call::Borrow { .. }
            | Call::Spend(_)
            | Call::Announce
            | Call::Look(_)
            | Call::Headway(_)
            | Call::List(_)
            | Call::Accounts
            | Call::Interview(_)
            | Call::Propose(_)
    )
}

/// Whether it names a number that has no seat, and may have one in a later epoch.
fn names_stranger(call: &Call, chain: &Chain) -> bool {
    let is_stranger = |host: HostId| chain.seat(host).is_none();
    let has_stranger = |batch: &Batch| crate::control::shares::hosts(batch).any(is_stranger);
    match call {
        Call::ThenWait { first, .. } | Call::ThenWatch { first, .. } => {
            names_stranger(first, chain)
        }
        Call::Submit { whole, .. } => whole.as_ref().is_some_and(has_stranger),
        Call::Add { batch, .. } | Call::Attempt { batch, .. } => has_stranger(batch),
        Call::Packed(packed) => packed.hosts.iter().copied().any(is_stranger),
        Call::Reroute { reroute, .. } => reroute.moves().any(|one| is_stranger(one.to)),
        _ => false,
    }
}

impl Control {
    /// An epoch reaches every host within moments, and so does the chain an empty disk, unless it is cut off.
    pub(in crate::control) fn take_or_hold(
        &mut self,
        net: &mut Port,
        request: RequestId,
        call: Request,
    ) {
        let cx = &mut self.cx;
        let patience = if cx.chain().epoch() == 0 && needs_chain(&call.call) {
            cx.config().call_timeout
        } else if self.early.len() < MAX_AWAITING_HOSTS && names_stranger(&call.call, cx.chain()) {
            self.membership.on_stranger(cx);
            cx.link().patience().min(cx.config().call_timeout)
        } else {
            return self.take_request(net, request, call);
        };
        cx.open_request(request, Some(&call.caller.tenant));
        if self.early.len() >= MAX_EARLY_CALLS {
            return cx.reply(request, Response::Error(no_chain().at(cx.host())));
        }
        let deadline = cx.now() + patience;
        cx.hasten_timer(Timer::EarlyCalls, deadline);
        self.early.push(EarlyCall {
            deadline,
            request,
            call,
        });
    }

    /// Takes the calls that need wait no longer, or have waited too long.
    pub(in crate::control) fn take_early_calls(&mut self, net: &mut Port) {
        for early in std::mem::take(&mut self.early) {
            let cx = &mut self.cx;
            let (has_chain, is_late) = (cx.chain().epoch() > 0, cx.now() >= early.deadline);
            if !cx.is_waiting(early.request) {
                continue;
            } else if has_chain && (is_late || !names_stranger(&early.call.call, cx.chain())) {
                self.take_request(net, early.request, early.call);
            } else if is_late {
                let mut error = no_chain().at(cx.host());
                error.message = self.membership.awaited(cx).unwrap_or(error.message);
                cx.reply(early.request, Response::Error(error));
            } else {
                cx.hasten_timer(Timer::EarlyCalls, early.deadline);
                self.early.push(early);
            }
        }
    }
}

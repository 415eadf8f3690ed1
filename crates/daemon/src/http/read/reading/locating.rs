//! Finds a read's flows on this host, and follows those that have moved.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tagflow_api::{Code, FlowId};
use tagflow_protocol::request::{self, Call, Lapse, Sight};

use super::{Reading, inward};
use crate::http::Refusal;
use crate::http::read::part::{Failure, Located, Part};

/// How long a read that is being repaired goes on asking while its flow is unavailable.
const RECOVERY: Duration = Duration::from_secs(3);

impl Reading {
    pub async fn locate(&self, flow: FlowId) -> Located {
        let (mut since, _wait) = (None, self.awaited.add(flow));
        loop {
            let located = self.locate_once(flow).await;
            let Err(failure) = &located else {
                return located;
            };
            if !self.may_pass(failure.refusal.0.code).await
                || since.get_or_insert_with(Instant::now).elapsed() >= RECOVERY
            {
                return located;
            }
            tokio::time::sleep(RECOVERY / 100).await;
        }
    }

    /// A read that may borrow outlasts the move or the reroute of the flow that it waits for.
    async fn may_pass(&self, code: Code) -> bool {
        if !matches!(code, Code::Unavailable | Code::WrongHost) {
            return false;
        }
        let found_here = *self.found_here.lock().unwrap();
        if let Some(flow) = found_here {
            self.follow_if_moved(flow).await;
        }
        self.loan.is_open() || (code == Code::Unavailable && self.repairing.load(Relaxed))
    }

    /// Lets the read borrow, if a flow that it found here has since been moved. Before the verdict that is
    /// a reroute, which its client must hear of.
    async fn follow_if_moved(&self, flow: FlowId) {
        let is_elsewhere = |it: Failure| it.refusal.0.code == Code::WrongHost;
        if !self.loan.is_open()
            && self.look([flow].into_iter()).await == [Sight::Unsaved]
            && self.locate_once(flow).await.is_err_and(is_elsewhere)
            && let Ok(request::Response::Status(status)) =
                self.app.call(self.id, &self.caller, Call::Status).await
            && status.verdict.is_some()
        {
            self.loan.open(&self.app, self.id, &self.caller);
        }
    }

    /// What this host has of each flow now. A refusal is left for [`Self::locate`] to find.
    pub async fn look(&self, flows: impl ExactSizeIterator<Item = FlowId>) -> Vec<Sight> {
        let flows = Vec::from_iter(flows);
        let call = Call::Look(flows.iter().copied().map(inward).collect());
        match self.app.call(self.id, &self.caller, call).await {
            Ok(request::Response::Looked(sights)) => {
                let is_readable = |it: &(_, &Sight)| matches!(it.1, Sight::Readable(_));
                if let Some((&flow, Sight::Readable(location))) =
                    flows.iter().zip(&sights).find(is_readable)
                {
                    self.note_found(flow, location.lapse);
                }
                sights
            }
            _ => vec![Sight::Unsaved; flows.len()],
        }
    }

    /// Asks again only if a look has not found the flow.
    pub async fn locate_seen(self: Arc<Self>, flow: FlowId, sight: Sight) -> Located {
        match Part::seen(flow, sight) {
            Some(part) => Ok(part),
            None => Box::pin(self.locate(flow)).await,
        }
    }

    fn note_found(&self, flow: FlowId, lapse: Lapse) {
        *self.found_here.lock().unwrap() = Some(flow);
        self.connection.loosen_hold(lapse);
        *self.lapse.lock().unwrap() = lapse;
    }

    async fn locate_once(&self, flow: FlowId) -> Located {
        let call = Call::Locate { flow: inward(flow) };
        let refusal = match self.app.call(self.id, &self.caller, call).await {
            Ok(request::Response::Located(location)) => {
                self.note_found(flow, location.lapse);
                return Ok(Part::whole(flow, location));
            }
            Ok(_) => Refusal::stopping(),
            Err(refusal) => refusal,
        };
        Err(Failure {
            flow,
            refusal,
            within_flow: false,
        })
    }
}

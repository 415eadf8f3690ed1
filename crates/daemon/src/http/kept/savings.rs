//! Learns when a coflow's flows are saved on other hosts. One question at a time serves all that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use tagflow_protocol::request::{Call, Code, Following, Response};
use tagflow_protocol::{FlowId, Run};
use tokio::sync::oneshot;
use tokio::time::sleep;

/// The pause after a question that the steward does not hold doubles between these.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Savings {
    known: Mutex<Known>,
    asking: tokio::sync::Mutex<Asking>,
}

#[derive(Default)]
struct Known {
    /// No more will be saved.
    is_over: bool,
    /// An independent coflow's batches that have a fate, or an ordinary one's saved flows.
    batches: BTreeSet<u32>,
    flows: BTreeSet<FlowId>,
    /// Each wait ends when its entry is dropped.
    waits: BTreeMap<(FlowId, u64), oneshot::Sender<()>>,
    serial: u64,
}

#[derive(Default)]
struct Asking {
    is_ordinary: bool,
    after: u32,
    pause: Duration,
}

struct Wait<'a>(&'a Savings, (FlowId, u64));

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.known.lock().unwrap().waits.remove(&self.1);
    }
}

impl Known {
    fn wake(&mut self, flows: RangeInclusive<FlowId>) {
        let keys = (*flows.start(), 0)..=(*flows.end(), u64::MAX);
        self.waits.extract_if(keys, |_, _| true).for_each(drop);
    }
}

impl Savings {
    /// Ends once somebody's [`Self::follow`] has shown that the flow is saved, or never will be.
    pub async fn settled(&self, flow: FlowId) {
        let (sender, woken) = oneshot::channel();
        let _wait = {
            let mut known = self.known.lock().unwrap();
            if known.is_over || known.batches.contains(&flow.batch) || known.flows.contains(&flow) {
                return;
            }
            known.serial += 1;
            let key = (flow, known.serial);
            known.waits.insert(key, sender);
            Wait(self, key)
        };
        let _ = woken.await;
    }

    /// An ordinary coflow's flow can cease to be saved before the verdict.
    pub fn forget(&self, flow: FlowId) {
        self.known.lock().unwrap().flows.remove(&flow);
    }

    /// Keeps asking the steward, whenever nobody else does.
    pub async fn follow<F: Future<Output = Response>>(
        &self,
        ask: impl Fn(Call) -> F,
    ) -> Infallible {
        let mut asking = self.asking.lock().await;
        loop {
            let (after, waits, watch) = (asking.after, true, None);
            let answer = match asking.is_ordinary {
                false => {
                    ask(Call::Follow(Following {
                        after,
                        waits,
                        watch,
                    }))
                    .await
                }
                true => match ask(Call::Status).await {
                    Response::Status(it) if it.verdict.is_none() && it.flows_saved > 0 => {
                        ask(Call::Inventory).await
                    }
                    answer => answer,
                },
            };
            if !self.hear(&mut asking, answer) {
                asking.pause = (2 * asking.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
                sleep(asking.pause).await;
            }
        }
    }

    /// Returns whether to ask again at once.
    fn hear(&self, asking: &mut Asking, answer: Response) -> bool {
        let (mut known, mut has_more) = (self.known.lock().unwrap(), false);
        known.is_over |= match answer {
            Response::Batches(news) => {
                for event in news.events {
                    known.batches.insert(event.batch);
                    known.wake(FlowId::all_of(event.batch));
                }
                (asking.after, has_more) = (news.next, true);
                news.status.verdict.is_some()
            }
            Response::Inventory(receivers) => {
                let saved = receivers.into_iter().flat_map(|it| it.stock);
                known.flows = saved.flat_map(|it| it.saved).flat_map(Run::flows).collect();
                let Known { waits, flows, .. } = &mut *known;
                waits.retain(|(flow, _), _| !flows.contains(flow));
                false
            }
            Response::Status(status) => status.verdict.is_some(),
            Response::Error(error)
                if matches!(error.code, Code::Unavailable | Code::Overloaded) =>
            {
                false
            }
            // Only an independent coflow can be followed. Any other refusal comes again for its status.
            _ => {
                has_more = true;
                std::mem::replace(&mut asking.is_ordinary, true)
            }
        };
        if known.is_over {
            known.waits.clear();
        }
        has_more && !known.is_over
    }
}

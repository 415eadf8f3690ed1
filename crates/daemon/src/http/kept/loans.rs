//! The loans by which sources fetch one coflow's flows.
//!
//! A loan costs a host as much as a coflow does, and frees its room only as a whole. So while few flows are
//! borrowed each has its own, and the more there are, the more of them share one.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use tagflow_api::{CoflowId, FlowRange};
use tagflow_protocol::FlowId;
use tagflow_protocol::request::Caller;
use tokio::time::sleep;

use crate::http::App;
use crate::http::read::loan::Loan;

/// A new loan takes one more flow for each so many that are borrowed.
const FLOWS_DIVISOR: usize = 32;
/// How long it waits for those.
const GATHERING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Loans {
    newest: Mutex<Weak<Group>>,
    /// Each borrowed flow has a clone.
    borrowed: Arc<()>,
}

struct Group {
    number: u64,
    flows: Mutex<BTreeSet<FlowId>>,
    loan: OnceLock<Loan>,
}

/// One flow's part in a loan, which ends with the last of those.
pub struct SharedLoan {
    group: Arc<Group>,
    _counted: Arc<()>,
}

impl SharedLoan {
    /// For [`Caller::loan`].
    pub fn number(&self) -> u64 {
        self.group.number
    }
}

impl Loans {
    /// Gives an open loan that covers the flow.
    pub async fn join(&self, app: &App, id: CoflowId, caller: &Caller, flow: FlowId) -> SharedLoan {
        let _counted = self.borrowed.clone();
        let (group, is_full) = self.add(flow);
        if !is_full {
            sleep(GATHERING).await;
        }
        let flows = group.flows.lock().unwrap();
        group.loan.get_or_init(|| {
            let range =
                |&FlowId { batch, index }| FlowRange::single(tagflow_api::FlowId { batch, index });
            let loan = Loan::new(flows.iter().map(range).collect(), false);
            loan.open(
                app,
                id,
                &Caller {
                    loan: Some(group.number),
                    ..caller.clone()
                },
            );
            loan
        });
        drop(flows);
        SharedLoan { group, _counted }
    }

    fn add(&self, flow: FlowId) -> (Arc<Group>, bool) {
        let most = 1 + Arc::strong_count(&self.borrowed) / FLOWS_DIVISOR;
        let mut newest = self.newest.lock().unwrap();
        if let Some(group) = newest.upgrade()
            && let mut flows = group.flows.lock().unwrap()
            && group.loan.get().is_none()
            && flows.len() < most
        {
            flows.insert(flow);
            return (group.clone(), flows.len() == most);
        }
        let group = Arc::new(Group {
            number: Loan::next_number(),
            flows: Mutex::new([flow].into()),
            loan: OnceLock::new(),
        });
        *newest = Arc::downgrade(&group);
        (group, most == 1)
    }
}

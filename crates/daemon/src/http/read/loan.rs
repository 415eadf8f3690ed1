//! A read's leave to fetch its flows from other hosts.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tagflow_api::{CoflowId, FlowId, FlowRange};
use tagflow_protocol::Run;
use tagflow_protocol::request::{Call, Caller, Response};

use super::reading::inward;
use crate::http::coflows::ranked;
use crate::http::{App, lease};

pub struct Loan {
    ranges: Arc<[FlowRange]>,
    in_order: bool,
    /// How many of their first flows the read has had.
    passed: AtomicU32,
    /// What it has borrowed is deleted when this is dropped.
    call: OnceLock<Mutex<BoxFuture<'static, Response>>>,
}

impl Loan {
    pub fn new(ranges: Arc<[FlowRange]>, in_order: bool) -> Self {
        Self {
            ranges,
            in_order,
            passed: AtomicU32::new(0),
            call: OnceLock::new(),
        }
    }

    /// For [`Caller::loan`].
    pub fn next_number() -> u64 {
        static LOANS: AtomicU64 = AtomicU64::new(0);
        LOANS.fetch_add(1, Relaxed)
    }

    pub fn is_open(&self) -> bool {
        self.call.get().is_some()
    }

    pub fn open(&self, app: &App, id: CoflowId, caller: &Caller) {
        self.call.get_or_init(|| {
            let (mut passed, mut flows) = (self.passed.load(Relaxed), Vec::new());
            for range in self.ranges.iter() {
                if passed < range.count {
                    let (batch, index) = (range.batch, range.index + passed * range.stride);
                    flows.push(Run {
                        first: inward(FlowId { batch, index }),
                        count: range.count - passed,
                        stride: range.stride,
                    });
                }
                passed = passed.saturating_sub(range.count);
            }
            let in_order = self.in_order;
            let ranked = ranked(&app.engine.config(), caller.clone(), None);
            let caller = &ranked.expect("it asks for no priority");
            let request = lease::request(id, caller, Call::Borrow { flows, in_order });
            Mutex::new(app.engine.request(request).boxed())
        });
    }

    /// The read has had all of these flows.
    pub fn spend(&self, app: &App, id: CoflowId, caller: &Caller, flows: &[FlowId]) {
        if self.in_order {
            self.passed.fetch_add(flows.len() as u32, Relaxed);
        }
        if self.is_open() && !flows.is_empty() {
            let call = Call::Spend(flows.iter().copied().map(inward).collect());
            drop(app.engine.request(lease::request(id, caller, call)));
        }
    }
}

//! What sources ask of the engine about the saved flows that they name. A stage may name one flow very many
//! times, so sources with the same rights share each question that is in progress, its loan, and each hold.

use std::hash::Hash;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagflow_api::{CoflowId, FlowRange};
use tagflow_protocol::FlowId;
use tagflow_protocol::request::{Call, Caller, Code, Response};
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::http::read::loan::Loan;
use crate::http::{App, lease};

/// Sources may take this fraction of the host's calls, so that clients are never locked out.
const CALLS_DIVISOR: usize = 4;
/// While all of those are taken, a call gives way to the next after so long.
const TURN: Duration = Duration::from_secs(5);
/// The least time between two looks for a batch that is yet to be added: by one inquiry, and by all.
const LOOK_PAUSE: Duration = Duration::from_millis(200);
const LOOK_GAP: Duration = Duration::from_millis(5);

/// A tenant, a key, and the coflow that they read.
type Reader = (String, [u8; 16], CoflowId);

/// Holds a coflow's lease until the last clone is dropped.
pub type Hold = Arc<JoinSet<()>>;

pub struct Inquiries {
    calls: Semaphore,
    looks: Semaphore,
    holds: InUse<Reader, JoinSet<()>>,
    flows: InUse<(Reader, FlowId, bool), Inquiry>,
}

/// Finds one flow. What it has borrowed is deleted when this is dropped.
pub struct Inquiry {
    id: CoflowId,
    flow: FlowId,
    caller: Caller,
    is_late: bool,
    loan: Loan,
    pub began: Instant,
    saved: OnceCell<Response>,
    fetched: OnceCell<Response>,
}

impl Inquiries {
    pub fn new(max_calls: usize) -> Self {
        Self {
            calls: Semaphore::new((max_calls / CALLS_DIVISOR).clamp(1, Semaphore::MAX_PERMITS)),
            looks: Semaphore::new(1),
            holds: InUse(Mutex::default()),
            flows: InUse(Mutex::default()),
        }
    }

    pub fn hold(&self, app: &App, id: CoflowId, caller: &Caller) -> Hold {
        let start = || {
            let (engine, caller) = (app.engine.clone(), caller.clone());
            JoinSet::from_iter([async move { lease::hold(&engine, id, &caller).await }])
        };
        self.holds.share(reader(id, caller), |_| true, start)
    }

    /// One that has its answer is not joined, since the flow may have been replaced or released since.
    pub fn join(&self, id: CoflowId, flow: FlowId, caller: &Caller, is_late: bool) -> Arc<Inquiry> {
        let is_open = |it: &Inquiry| match it.saved.get() {
            Some(Response::Fetching) => !it.fetched.initialized(),
            answer => answer.is_none(),
        };
        let FlowId { batch, index } = flow;
        let range = FlowRange::single(tagflow_api::FlowId { batch, index });
        let start = || Inquiry {
            id,
            flow,
            caller: Caller {
                loan: Some(Loan::next_number()),
                ..caller.clone()
            },
            is_late,
            loan: Loan::new([range].into(), false),
            began: Instant::now(),
            saved: OnceCell::new(),
            fetched: OnceCell::new(),
        };
        self.flows
            .share((reader(id, caller), flow, is_late), is_open, start)
    }

    /// Waits until the flow is saved, and holds no lease. Gives [`Response::Fetching`] if it is elsewhere.
    pub async fn saved<'a>(&self, app: &App, inquiry: &'a Inquiry) -> &'a Response {
        let ask = async || match self.locate_once_added(app, inquiry).await {
            Response::Error(error) if error.code == Code::WrongHost => {
                inquiry.loan.open(app, inquiry.id, &inquiry.caller(true));
                self.locate(app, inquiry, true).await
            }
            answer => answer,
        };
        inquiry.saved.get_or_init(|| Box::pin(ask())).await
    }

    pub async fn fetched<'a>(&self, app: &App, inquiry: &'a Inquiry) -> &'a Response {
        let ask = || Box::pin(self.locate(app, inquiry, false));
        inquiry.fetched.get_or_init(ask).await
    }

    /// A late source may name a batch that its coflow has yet to get.
    async fn locate_once_added(&self, app: &App, inquiry: &Inquiry) -> Response {
        let mut may_come = inquiry.is_late;
        loop {
            match self.locate(app, inquiry, true).await {
                Response::Error(error) if error.code == Code::NotFound && may_come => {}
                answer => return answer,
            }
            let turn = self.looks.acquire().await;
            sleep(LOOK_GAP).await;
            drop(turn);
            may_come = match self.ask(app, inquiry, true, Call::Status).await {
                Response::Status(status) => !status.sealed && status.verdict.is_none(),
                refusal => return refusal,
            };
            sleep(LOOK_PAUSE * u32::from(may_come)).await;
        }
    }

    async fn locate(&self, app: &App, inquiry: &Inquiry, waits_idly: bool) -> Response {
        let flow = inquiry.flow;
        self.ask(app, inquiry, waits_idly, Call::Locate { flow })
            .await
    }

    async fn ask(&self, app: &App, inquiry: &Inquiry, waits_idly: bool, call: Call) -> Response {
        let caller = inquiry.caller(waits_idly);
        loop {
            let _turn = self.calls.acquire().await;
            let request = lease::request(inquiry.id, &caller, call.clone());
            let mut call = pin!(app.engine.request(request));
            loop {
                match timeout(TURN, &mut call).await {
                    Ok(answer) => return answer,
                    Err(_) if self.calls.available_permits() == 0 => break,
                    Err(_) => {}
                }
            }
        }
    }
}

impl Inquiry {
    fn caller(&self, waits_idly: bool) -> Caller {
        Caller {
            waits_idly,
            ..self.caller.clone()
        }
    }
}

fn reader(id: CoflowId, caller: &Caller) -> Reader {
    (caller.tenant.clone(), caller.key, id)
}

struct InUse<K, V>(Mutex<FxHashMap<K, Weak<V>>>);

impl<K: Eq + Hash, V> InUse<K, V> {
    fn share(&self, key: K, serves: impl Fn(&V) -> bool, start: impl FnOnce() -> V) -> Arc<V> {
        let mut all = self.0.lock().unwrap();
        if let Some(found) = (all.get(&key).and_then(Weak::upgrade)).filter(|it| serves(it)) {
            return found;
        } else if all.len() == all.capacity() {
            all.retain(|_, it| it.strong_count() > 0);
            let left = all.len();
            all.reserve(left);
        }
        let new = Arc::new(start());
        all.insert(key, Arc::downgrade(&new));
        new
    }
}

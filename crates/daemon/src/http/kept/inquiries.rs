//! What sources ask of the engine about the saved flows that they name. A stage may name one flow very many
//! times, so sources with the same rights share each question that is in progress, its loan, and each hold.

use std::convert::Infallible;
use std::mem::discriminant;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tagflow_api::CoflowId;
use tagflow_protocol::FlowId;
use tagflow_protocol::request::{Call, Caller, Code, Response};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::loans::{Loans, SharedLoan};
use super::places::{Places, TURN};
use super::savings::Savings;
use crate::http::in_use::InUse;
use crate::http::lines::Lines;
use crate::http::shares::{Client, group};
use crate::http::{App, lease};

/// A flow is taken to be unsaved once a call has waited for so long, and never while that stands in line.
const HEARING: Duration = Duration::from_millis(500);
/// The least time between two looks for a batch that is yet to be added: by one inquiry, and by all.
const LOOK_PAUSE: Duration = Duration::from_millis(200);
const LOOK_GAP: Duration = Duration::from_millis(5);
/// How long what has been heard of a coflow is kept for further sources, at least.
const LINGER: Duration = Duration::from_secs(30);

/// A tenant, a key, and the coflow that they read.
type Reader = (String, [u8; 16], CoflowId);

/// Holds a coflow's lease until the last clone is dropped.
pub type Hold = Arc<JoinSet<()>>;

/// Where a tenant's sources take turns once they are short of room. It has the time when one last got its flows,
/// and how many have got theirs after a turn in vain.
pub type Line = tokio::sync::Mutex<(Instant, u64)>;

#[derive(Default)]
pub struct Inquiries {
    /// For calls, and for the sources that make them.
    places: Places,
    pub seats: Places,
    looks: Lines,
    holds: InUse<Reader, JoinSet<()>>,
    coflows: InUse<Reader, Named>,
    flows: InUse<(Reader, FlowId, Question), Inquiry>,
    lines: InUse<String, Line>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Question {
    /// Waits until the flow is saved, and holds no lease and no room. Gives [`Response::Fetching`] if it is elsewhere.
    Saved { is_late: bool },
    /// Brings such a flow here, which may take long.
    Fetch,
}

/// A coflow that sources name.
struct Named {
    id: CoflowId,
    caller: Caller,
    savings: Savings,
    lingers: std::sync::Once,
    loans: Loans,
}

/// One question about one flow. What it has borrowed may be deleted once this is dropped.
pub struct Inquiry {
    coflow: Arc<Named>,
    began: Instant,
    asked: Asked,
    answer: OnceCell<(Response, Option<SharedLoan>)>,
}

/// When a question got its place, unless it waits for one.
type Asked = Mutex<Option<Instant>>;

impl Inquiry {
    /// Ends once the question has had the time to be answered.
    async fn is_heard(&self) {
        while (self.asked.lock().unwrap()).is_none_or(|at| at.elapsed() < HEARING) {
            sleep(LOOK_PAUSE).await;
        }
    }
}

impl Inquiries {
    pub fn hold(&self, app: &App, id: CoflowId, caller: &Caller) -> Hold {
        let start = || {
            let (engine, caller) = (app.engine.clone(), caller.clone());
            JoinSet::from_iter([async move { lease::hold(&engine, id, &caller).await }])
        };
        self.holds.share(reader(id, caller), |_| true, start)
    }

    pub fn line(&self, caller: &Caller) -> Arc<Line> {
        (self.lines).share(
            caller.tenant.clone(),
            |_| true,
            || Line::new((Instant::now(), 0)),
        )
    }

    fn named(&self, id: CoflowId, caller: &Caller) -> Arc<Named> {
        let name = || Named {
            id,
            caller: Caller {
                waits_idly: true,
                ..caller.clone()
            },
            savings: Savings::default(),
            lingers: std::sync::Once::new(),
            loans: Loans::default(),
        };
        self.coflows.share(reader(id, caller), |_| true, name)
    }

    /// Ends once the steward says that the flow is saved, or never will be.
    pub async fn settled(&self, app: &App, caller: &Caller, (id, flow): (CoflowId, FlowId)) {
        let coflow = self.named(id, caller);
        tokio::select! {
            () = coflow.savings.settled(flow) => {}
            _ = self.follow(app, &coflow) => {}
        }
    }

    async fn follow(&self, app: &App, coflow: &Arc<Named>) -> Infallible {
        coflow.lingers.call_once(|| {
            let coflow = coflow.clone();
            tokio::spawn(async move {
                sleep(LINGER).await;
                drop(coflow);
            });
        });
        let asked = Asked::default();
        let ask = |call| self.ask(app, (coflow.id, &coflow.caller), call, &asked);
        coflow.savings.follow(ask).await
    }

    /// Gives nothing if there is no answer `until` then.
    pub async fn inquire(
        &self,
        app: &App,
        caller: &Caller,
        (id, flow): (CoflowId, FlowId),
        question: Question,
        until: Option<Instant>,
    ) -> Option<(Response, Arc<Inquiry>)> {
        let start = || Inquiry {
            coflow: self.named(id, caller),
            began: Instant::now(),
            asked: Asked::default(),
            answer: OnceCell::new(),
        };
        let began = Instant::now();
        loop {
            // One that has its answer is not joined, since the flow may have been replaced or released since.
            let is_open = |it: &Inquiry| !it.answer.initialized();
            let inquiry = (self.flows).share((reader(id, caller), flow, question), is_open, start);
            let ask = async || match question {
                Question::Saved { is_late } => (
                    Box::pin(self.saved(app, &inquiry, flow, is_late)).await,
                    None,
                ),
                Question::Fetch => Box::pin(self.fetch(app, &inquiry, flow)).await,
            };
            let is_overdue = async {
                sleep_until(until?).await;
                inquiry.is_heard().await;
                Some(())
            };
            let answer = tokio::select! {
                biased;
                answer = inquiry.answer.get_or_init(ask) => answer.0.clone(),
                Some(()) = is_overdue => return None,
            };
            match answer {
                // A refusal of an earlier question may be out of date.
                Response::Error(_) if inquiry.began < began => {}
                answer => return Some((answer, inquiry)),
            }
        }
    }

    async fn saved(&self, app: &App, inquiry: &Inquiry, flow: FlowId, is_late: bool) -> Response {
        let coflow = &inquiry.coflow;
        let ask = async {
            match self.locate_once_added(app, inquiry, flow, is_late).await {
                Response::Error(error) if error.code == Code::WrongHost => {}
                answer => return answer,
            }
            match Box::pin(self.follow(app, coflow)).await {}
        };
        tokio::select! {
            biased;
            () = coflow.savings.settled(flow) => Response::Fetching,
            answer = ask => answer,
        }
    }

    async fn fetch(
        &self,
        app: &App,
        Inquiry { coflow, asked, .. }: &Inquiry,
        flow: FlowId,
    ) -> (Response, Option<SharedLoan>) {
        let loan = coflow
            .loans
            .join(app, coflow.id, &coflow.caller, flow)
            .await;
        let caller = Caller {
            waits_idly: false,
            loan: Some(loan.number()),
            ..coflow.caller.clone()
        };
        let answer = (self.ask(app, (coflow.id, &caller), Call::Locate { flow }, asked)).await;
        if matches!(answer, Response::Stalled) {
            coflow.savings.forget(flow);
        }
        (answer, Some(loan))
    }

    /// A late source may name a batch that its coflow has yet to get.
    async fn locate_once_added(
        &self,
        app: &App,
        Inquiry { coflow, asked, .. }: &Inquiry,
        flow: FlowId,
        is_late: bool,
    ) -> Response {
        let ask = |call| self.ask(app, (coflow.id, &coflow.caller), call, asked);
        let mut may_come = is_late;
        loop {
            match ask(Call::Locate { flow }).await {
                Response::Error(error) if error.code == Code::NotFound && may_come => {}
                answer => return answer,
            }
            let tenant = Client::group_of(&coflow.caller.tenant);
            let turn = (self
                .looks
                .front([group((tenant, coflow.id)), tenant, Lines::ALL]))
            .await;
            sleep(LOOK_GAP).await;
            drop(turn);
            may_come = match ask(Call::Status).await {
                Response::Status(status) => !status.sealed && status.verdict.is_none(),
                refusal => return refusal,
            };
            sleep(LOOK_PAUSE * u32::from(may_come)).await;
        }
    }

    async fn ask(
        &self,
        app: &App,
        (id, caller): (CoflowId, &Caller),
        call: Call,
        asked: &Asked,
    ) -> Response {
        // So a flow that is saved is not fetched behind all those that are not.
        let kind = group((&caller.tenant, id, discriminant(&call), caller.waits_idly));
        loop {
            *asked.lock().unwrap() = None;
            let _place = self.places.take(&app.engine, &caller.tenant, kind).await;
            *asked.lock().unwrap() = Some(Instant::now());
            let request = lease::request(id, caller, call.clone());
            let mut call = pin!(app.engine.request(request));
            loop {
                match timeout(TURN, &mut call).await {
                    Ok(answer) => return answer,
                    Err(_) if self.places.are_wanted(&app.engine, &caller.tenant) => break,
                    Err(_) => {}
                }
            }
        }
    }
}

fn reader(id: CoflowId, caller: &Caller) -> Reader {
    (caller.tenant.clone(), caller.key, id)
}

//! Brings together on this host all that a source names.
//!
//! A source borrows nothing until all its flows are saved, and keeps nothing while it waits in line for room.
//! It needs a seat for any of that, and takes little memory while it has none.
//! It calls a flow missing only if a reader would be told that it has gone.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tagflow_api::{CoflowId, FLOW_PREFIX};
use tagflow_protocol::FlowId;
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{Code, Error, Location, Response};
use tokio::time::{Instant, sleep, timeout};

use super::BYTES_PREFIX;
use super::inquiries::{Hold, Inquiries, Inquiry, Question};
use super::places::{Place, TURN};
use crate::engine::fileless::Order;
use crate::http::App;
use crate::http::shares::group;
use crate::source::Blob;

/// Before another try at a flow that is unavailable.
pub const PAUSE: Duration = Duration::from_millis(200);
/// How many of its flows a source fetches at a time.
const WINDOW: usize = 256;

/// Stands for [`Response::Stalled`] among a fetch's errors, none of which has it otherwise.
const STALLED: Code = Code::NotFound;

/// By path.
pub type Blobs = FxHashMap<String, Blob>;
/// A path, and the flow that it names.
type Wanted = (String, (CoflowId, FlowId));
type Fetched = (String, Location, Arc<Inquiry>);

/// Keeps a source's flows, and their leases, until it is dropped.
#[derive(Default)]
pub struct Keeping {
    loans: Vec<Arc<Inquiry>>,
    /// One for each coflow that the source names, except while it waits for a flow to be saved.
    holds: Vec<Hold>,
}

pub struct Gathering<'a> {
    pub app: &'a App,
    pub all: &'a Inquiries,
    pub order: &'a Order,
    pub kept: Keeping,
    pub seat: Option<Place<'a>>,
}

pub fn fault(code: Code, path: &str, cause: impl std::fmt::Display) -> Error {
    Error::new(code, format!("source {path:?} {cause}"))
}

fn paths_of(source: &Source) -> BTreeSet<String> {
    match source {
        Source::Extents { extents, .. } => extents.iter().map(|it| it.path.to_string()).collect(),
        Source::Partitioned { path, index } | Source::Ranges { path, index, .. } => {
            [path.clone(), index.clone()].into()
        }
        Source::Slices { prefix, files, .. } => {
            let names = files.iter().flat_map(|(data, index)| [data, index]);
            names.map(|name| prefix.clone() + name).collect()
        }
        Source::AsUser { .. } | Source::AsReader { .. } | Source::Final { .. } => {
            unreachable!("the source is unwrapped")
        }
    }
}

fn flow_named(path: &str) -> Option<(CoflowId, FlowId)> {
    let (id, rest) = path.strip_prefix(FLOW_PREFIX)?.split_once('/')?;
    let (batch, index) = rest.split_once('/')?;
    let id = id
        .parse()
        .ok()
        .filter(|id: &CoflowId| matches!(id.get_version_num(), 7 | 8))?;
    Some((
        id,
        FlowId {
            batch: batch.parse().ok()?,
            index: index.parse().ok()?,
        },
    ))
}

fn flow_of_body(path: &str) -> Option<(CoflowId, FlowId)> {
    let (batch, _digest) = path.strip_prefix(BYTES_PREFIX)?.rsplit_once('/')?;
    flow_named(&format!("{FLOW_PREFIX}{batch}/0"))
}

/// What a reader's refusal means for a source.
fn unreadable(path: &str, error: Error) -> Error {
    let fault = |code| fault(code, path, format!("cannot be read: {error}"));
    match error.code {
        Code::NoSpace | Code::OverQuota | Code::Overloaded => Error {
            retry_after_ms: error.retry_after_ms,
            ..fault(error.code)
        },
        Code::Unavailable | Code::WrongHost => fault(Code::Unavailable),
        Code::HostLost => fault(Code::HostLost),
        Code::Forbidden => fault(Code::SourceForbidden),
        // It has gone, or this is why its batch or its coflow failed without it.
        _ => fault(Code::SourceMissing),
    }
}

impl Gathering<'_> {
    pub fn patience(&self) -> Duration {
        Duration::from_nanos(self.app.engine.config().control().host_timeout)
    }

    pub async fn gather(&mut self) -> Result<Blobs, Error> {
        self.kept.loans.clear();
        let paths = paths_of(&self.order.source);
        if let Some(path) = paths
            .first()
            .filter(|it| paths.len() == 1 && it.starts_with(BYTES_PREFIX))
        {
            return Ok(Blobs::from_iter([(
                path.clone(),
                Box::pin(self.body(path)).await?,
            )]));
        }
        let name = |path: String| match flow_named(&path) {
            Some(flow) => Ok((path, flow)),
            None => Err(fault(
                Code::BadManifest,
                &path,
                format!(
                    "is not {FLOW_PREFIX}ID/BATCH/INDEX: a source names only saved flows, or only files"
                ),
            )),
        };
        let wanted: Vec<Wanted> = paths.into_iter().map(name).collect::<Result<_, _>>()?;
        let coflows = Vec::from_iter(BTreeSet::from_iter(wanted.iter().map(|it| it.1.0)));
        self.hold_leases(&coflows);
        loop {
            match self.gather_flows(&wanted, &coflows).await {
                Err(error) if error.code == STALLED && self.order.late => {}
                Err(error) if error.code == STALLED => {
                    return Err(Error::new(Code::HostLost, error.message));
                }
                outcome => return outcome,
            }
        }
    }

    async fn gather_flows(
        &mut self,
        wanted: &[Wanted],
        coflows: &[CoflowId],
    ) -> Result<Blobs, Error> {
        let (mut blobs, mut elsewhere) = (Blobs::default(), Vec::new());
        for flow in wanted {
            let until = (!self.order.late).then(|| Instant::now() + self.patience());
            let location = loop {
                self.take_seat().await;
                match Box::pin(self.saved(flow, coflows, until)).await {
                    Some(location) => break location?,
                    None => self.seat = None,
                }
            };
            match location {
                Some(location) => _ = blobs.insert(flow.0.clone(), Blob::Flow(location)),
                None => elsewhere.push(flow),
            }
        }
        for (path, location, loan) in Box::pin(self.borrow(&elsewhere)).await? {
            blobs.insert(path, Blob::Flow(location));
            self.kept.loans.push(loan);
        }
        Ok(blobs)
    }

    async fn take_seat(&mut self) {
        if self.seat.is_none() {
            let (engine, Order { caller, ticket, .. }) = (&self.app.engine, self.order);
            let seat = self.all.seats.take(engine, &caller.tenant, group(ticket));
            self.seat = Some(seat.await);
        }
    }

    fn hold_leases(&mut self, coflows: &[CoflowId]) {
        let hold = |&id| self.all.hold(self.app, id, &self.order.caller);
        self.kept.holds = coflows.iter().map(hold).collect();
    }

    /// Its call may be repeated after a restart, unless its batch has been saved.
    async fn body(&self, path: &str) -> Result<Blob, Error> {
        let is_saved = async {
            let flow = flow_of_body(path).filter(|_| self.order.has_sum)?;
            Box::pin(self.all.settled(self.app, &self.order.caller, flow)).await;
            Some(())
        };
        tokio::select! {
            biased;
            bytes = self.app.kept_bodies.find(self.order, path) => return Ok(Blob::Memory(bytes)),
            Some(()) = is_saved => {}
            () = sleep(self.patience()) => {}
        }
        let message = "the bytes that were handed over went with their call";
        Err(Error::new(Code::SourceMissing, message))
    }

    /// Waits until a flow is saved, and says where it is if that is here. Gives nothing if it is to give up its seat.
    async fn saved(
        &mut self,
        (path, flow): &Wanted,
        coflows: &[CoflowId],
        until: Option<Instant>,
    ) -> Option<Result<Option<Location>, Error>> {
        let (app, all, order, is_late) = (self.app, self.all, self.order, self.order.late);
        let question = Question::Saved { is_late };
        let mut wait = pin!(all.inquire(app, &order.caller, *flow, question, until));
        let mut pause = PAUSE;
        let outcome = loop {
            match timeout(pause, &mut wait).await {
                Ok(outcome) => break outcome,
                Err(_)
                    if pause == TURN && all.seats.are_wanted(&app.engine, &order.caller.tenant) =>
                {
                    return None;
                }
                // A wait that lasts holds no lease, since nobody may be left to end it.
                Err(_) => (self.kept.holds, pause) = (Vec::new(), TURN),
            }
        };
        if self.kept.holds.is_empty() {
            self.hold_leases(coflows);
        }
        Some(match outcome.map(|it| it.0) {
            Some(Response::Located(location)) => Ok(Some(location)),
            Some(Response::Error(error)) => Err(unreadable(path, error)),
            Some(_) => Ok(None),
            None => {
                let patience = self.patience();
                let cause = format!("was not saved within {patience:?}, and is not late");
                Err(fault(Code::HostLost, path, cause))
            }
        })
    }

    /// Sources that each hold a part of their flows could wait for each other's room. So one that finds too
    /// little gives all of it back, and such sources go on one at a time. A turn is one try, since its source may never fit.
    async fn borrow(&self, flows: &[&Wanted]) -> Result<Vec<Fetched>, Error> {
        let may_pass = |it: &Error| it.retry_after_ms.is_some();
        match self.fetch(flows).await {
            Err(error) if may_pass(&error) => {}
            outcome => return outcome,
        }
        let (line, since) = (self.all.line(&self.order.caller), Instant::now());
        let (mut left, mut served_before) = (self.patience(), None);
        loop {
            let (moved_at, served) = &mut *line.lock().await;
            // Those that need only one turn may have been short of nothing but this one's room.
            let before = served_before.replace(*served);
            if before != served_before {
                left = self.patience();
            }
            let began = Instant::now();
            let until = (since.max(*moved_at) + self.patience()).min(began + left);
            match self.fetch(flows).await {
                Err(error) if may_pass(&error) && Instant::now() < until => sleep(PAUSE).await,
                Err(error) => return Err(error),
                Ok(fetched) => {
                    (*moved_at, *served) = (Instant::now(), *served + u64::from(before.is_some()));
                    return Ok(fetched);
                }
            }
            left = left.saturating_sub(began.elapsed());
        }
    }

    /// A flow that is elsewhere is borrowed, so no source keeps its flows from being moved.
    async fn fetch(&self, flows: &[&Wanted]) -> Result<Vec<Fetched>, Error> {
        let fetch = |at: usize| async move {
            let (path, flow) = flows[at];
            match (self.all)
                .inquire(self.app, &self.order.caller, *flow, Question::Fetch, None)
                .await
                .expect("it has no deadline")
            {
                (Response::Located(location), loan) => Ok((path.clone(), location, loan)),
                (Response::Error(error), _) => Err(unreadable(path, error)),
                (Response::Stalled, _) => {
                    Err(fault(STALLED, path, "was saved, and no host sends it"))
                }
                _ => unreachable!("a flow is located or refused"),
            }
        };
        stream::iter(0..flows.len())
            .map(fetch)
            .buffer_unordered(WINDOW)
            .try_collect()
            .await
    }
}

//! Streams saved bytes to clients. Flows are located, cut into loads of a good size for the disk,
//! and read a few loads ahead of the socket.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::{Stream, StreamExt, stream};
use serde::Deserialize;
use tagflow_api::frame::Header;
use tagflow_api::{Code, CoflowId, FlowId, FlowRange, ReadRequest, limits};
use tagflow_protocol::request::{self, Call, Caller};
use tagflow_store::{Reader, Span};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use utoipa::{IntoParams, ToSchema};

use super::auth::Known;
use super::extract::{Path, Query};
use super::{App, Refusal};

const LOADS_AHEAD: usize = 4;
/// Full-sized loads held for all clients together.
const LARGE_LOADS: usize = 24;
/// The size of a load when those are taken, so that stalled readers slow the others but never
/// stop them.
const SMALL_LOAD_BYTES: u64 = 128 << 10;
/// The most flows of one call that are being waited for at once.
const LOCATES_AHEAD: usize = 1_024;
/// Shorter runs are copied together, which costs less than writing each to the socket.
const JOIN_BYTES: usize = 16 << 10;
/// How often a load is read, with its flows fetched again in between, before the read fails.
const ATTEMPTS: u32 = 8;
const OCTETS: (header::HeaderName, &str) = (header::CONTENT_TYPE, "application/octet-stream");

pub struct Budget(Arc<Semaphore>);

impl Default for Budget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(LARGE_LOADS)))
    }
}

#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes a body")]
struct Octets(Vec<u8>);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Start {
    /// Bytes to skip, to resume a read that broke.
    #[serde(default)]
    #[param(required = false)]
    offset: u64,
}

/// Read a flow that this host receives, once it is saved
#[utoipa::path(get, path = "/v1/coflows/{id}/flows/{batch}/{index}",
    params(("id" = Uuid, Path), ("batch" = u32, Path), ("index" = u32, Path), Start),
    responses((status = 200, description = "The bytes", body = Octets, content_type = "application/octet-stream")))]
pub async fn read_flow(
    State(app): State<App>,
    Known(caller): Known,
    Path((id, batch, index)): Path<(CoflowId, u32, u32)>,
    Query(Start { offset }): Query<Start>,
) -> Result<Response, Refusal> {
    let reading = Arc::new(Reading { app, id, caller });
    let mut part = reading.locate(FlowId { batch, index }).await?;
    let Some(length) = part.span.length.checked_sub(offset) else {
        let message = format!("the offset is past the flow's {} bytes", part.span.length);
        return Err(Refusal::new(Code::BadRequest, message));
    };
    part.span = Span {
        offset,
        length,
        ..part.span
    };
    part.header = None;
    let body = reading.body(stream::iter([Ok(part)])).await?;
    Ok(([OCTETS], [(header::CONTENT_LENGTH, length)], body).into_response())
}

/// Read many flows that this host receives, each once it is saved
///
/// Each flow is a 16-byte header (batch, index and length, as big-endian integers of 32, 32 and
/// 64 bits) and then its bytes. A length of all ones means that the rest of the body is an error.
#[utoipa::path(post, path = "/v1/coflows/{id}/read", params(("id" = Uuid, Path)), request_body = ReadRequest,
    responses((status = 200, description = "Framed flows", body = Octets, content_type = "application/octet-stream")))]
pub async fn read_flows(
    State(app): State<App>,
    Known(caller): Known,
    Path(id): Path<CoflowId>,
    body: Body,
) -> Result<Response, Refusal> {
    let request = app.bodies.json(body, Code::BadRequest, checked).await?;
    let reading = Arc::new(Reading { app, id, caller });
    let locator = reading.clone();
    let flows = request
        .flows
        .into_iter()
        .filter_map(FlowRange::flows)
        .flatten();
    let locates = stream::iter(flows).map(move |flow| {
        let locator = locator.clone();
        async move { locator.locate(flow).await }
    });
    let parts = match request.any_order {
        true => locates.buffer_unordered(LOCATES_AHEAD).left_stream(),
        false => locates.buffered(LOCATES_AHEAD).right_stream(),
    };
    Ok(([OCTETS], reading.body(parts).await?).into_response())
}

fn checked(request: ReadRequest) -> Result<ReadRequest, Refusal> {
    if let Some(at) = request
        .flows
        .iter()
        .position(|range| range.flows().is_none())
    {
        let message = format!("flows[{at}] runs past the largest flow number");
        return Err(Refusal::new(Code::BadRequest, message));
    }
    let count: u64 = request
        .flows
        .iter()
        .map(|range| u64::from(range.count))
        .sum();
    if count > limits::READ_FLOWS {
        let message = format!(
            "one call reads at most {} flows, not {count}",
            limits::READ_FLOWS
        );
        return Err(Refusal::new(Code::TooLarge, message));
    }
    Ok(request)
}

/// A run of one flow's bytes, led by the flow's header if it starts a frame.
#[derive(Clone, Copy, Debug)]
struct Part {
    flow: FlowId,
    header: Option<Header>,
    span: Span,
}

#[derive(Debug)]
struct Failure {
    flow: FlowId,
    refusal: Refusal,
    /// A flow's length has been promised, so there is no place left to report the failure.
    within_flow: bool,
}

impl From<Failure> for Refusal {
    fn from(failure: Failure) -> Self {
        failure.refusal
    }
}

impl Failure {
    fn into_frame(self) -> io::Result<Bytes> {
        if self.within_flow {
            return Err(io::Error::other(self.refusal.0));
        }
        let header = Header {
            flow: self.flow,
            length: Header::FAILED,
        };
        Ok(
            [&header.encode()[..], &serde_json::to_vec(&self.refusal.0)?]
                .concat()
                .into(),
        )
    }
}

/// What is read from the disk in one call.
struct Load {
    parts: Vec<Part>,
    permit: Option<OwnedSemaphorePermit>,
}

/// One client's read of one coflow.
struct Reading {
    app: App,
    id: CoflowId,
    caller: Caller,
}

impl Reading {
    async fn locate(&self, flow: FlowId) -> Result<Part, Failure> {
        let call = Call::Locate {
            flow: tagflow_protocol::FlowId {
                batch: flow.batch,
                index: flow.index,
            },
        };
        let refusal = match self.app.call(self.id, &self.caller, call).await {
            Ok(request::Response::Located { key, length }) => {
                let header = Some(Header { flow, length });
                return Ok(Part {
                    flow,
                    header,
                    span: Span {
                        key,
                        offset: 0,
                        length,
                    },
                });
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

    /// Reads the first load before it returns, so that an early failure is a plain refusal.
    async fn body(
        self: Arc<Self>,
        parts: impl Stream<Item = Result<Part, Failure>> + Send + 'static,
    ) -> Result<Body, Refusal> {
        let budget = self.app.read_ahead.0.clone();
        let mut loads = parts
            .ready_chunks(LOCATES_AHEAD)
            .flat_map(move |parts| {
                let (mut parts, budget) = (VecDeque::from(parts), budget.clone());
                stream::iter(std::iter::from_fn(move || next_load(&mut parts, &budget)))
            })
            .map(move |load| self.clone().load(load))
            .buffered(LOADS_AHEAD)
            .boxed();
        let first = loads.next().await.transpose()?;
        let loads = stream::iter(first.map(Ok)).chain(loads);
        // A failure ends the body at once, without waiting for the flows after it.
        let chunks = stream::unfold(Some(loads), |loads| async move {
            let mut loads = loads?;
            let (chunks, permit, rest) = match loads.next().await? {
                Ok((chunks, permit)) => (chunks.into_iter().map(Ok).collect(), permit, Some(loads)),
                Err(failure) => (vec![failure.into_frame()], None, None),
            };
            // The load counts against the budget until the socket has taken its last chunk.
            Some((stream::iter(chunks).inspect(move |_| _ = &permit), rest))
        });
        Ok(Body::from_stream(chunks.flatten()))
    }

    async fn load(
        self: Arc<Self>,
        load: Result<Load, Failure>,
    ) -> Result<(Vec<Bytes>, Option<OwnedSemaphorePermit>), Failure> {
        let Load { parts, permit } = load?;
        let (flow, within_flow) = (parts[0].flow, parts[0].header.is_none());
        let fail = |refusal| Failure {
            flow,
            refusal,
            within_flow,
        };
        let parts = Arc::new(parts);
        let mut attempt = 0;
        loop {
            let (engine, wanted) = (self.app.engine.clone(), parts.clone());
            let read = tokio::task::spawn_blocking(move || {
                let spans = wanted
                    .iter()
                    .map(|part| part.span)
                    .filter(|span| span.length > 0);
                engine
                    .read(&spans.collect::<Vec<_>>())
                    .map(|data| framed(&wanted, data))
            });
            attempt += 1;
            match read.await.map_err(|_| fail(Refusal::stopping()))? {
                Ok(chunks) => return Ok((chunks, permit)),
                Err(error) if error.code == request::Code::Unavailable && attempt < ATTEMPTS => {}
                Err(error) => return Err(fail(error.into())),
            }
            // A damaged flow is being fetched again, and locating it waits for that.
            tokio::time::sleep(Duration::from_millis(1 << attempt)).await;
            for part in parts.iter() {
                let located = self.locate(part.flow).await;
                located.map_err(|failure| Failure {
                    within_flow,
                    ..failure
                })?;
            }
        }
    }
}

/// Takes a load's worth from the front of `parts`, or the failure that stands there.
fn next_load(
    parts: &mut VecDeque<Result<Part, Failure>>,
    budget: &Arc<Semaphore>,
) -> Option<Result<Load, Failure>> {
    let permit = budget.clone().try_acquire_owned().ok();
    let mut room = if permit.is_some() {
        Reader::BATCH_BYTES
    } else {
        SMALL_LOAD_BYTES
    };
    let mut taken = Vec::new();
    while let (Some(Ok(part)), 1..) = (parts.front_mut(), room) {
        let length = part.span.length.min(room);
        room -= length;
        taken.push(Part {
            span: Span {
                length,
                ..part.span
            },
            ..*part
        });
        part.header = None;
        part.span.offset += length;
        part.span.length -= length;
        if part.span.length == 0 {
            parts.pop_front();
        }
    }
    if taken.is_empty() {
        return parts.pop_front()?.err().map(Err);
    }
    Some(Ok(Load {
        parts: taken,
        permit,
    }))
}

/// Puts each part's header before its bytes. `data` is all their bytes, cut anywhere.
fn framed(parts: &[Part], data: Vec<Bytes>) -> Vec<Bytes> {
    let (mut data, mut current) = (data.into_iter(), Bytes::new());
    let (mut chunks, mut joined) = (Vec::new(), BytesMut::new());
    for part in parts {
        joined.extend(part.header.iter().flat_map(|header| header.encode()));
        let mut left = part.span.length as usize;
        while left > 0 {
            if !current.has_remaining() {
                current = data.next().expect("the store returns every byte asked for");
            }
            let run = current.split_to(left.min(current.len()));
            left -= run.len();
            if run.len() < JOIN_BYTES {
                joined.extend_from_slice(&run);
            } else {
                chunks.extend([joined.split().freeze(), run]);
            }
        }
    }
    chunks.push(joined.freeze());
    chunks.retain(|chunk| !chunk.is_empty());
    chunks
}

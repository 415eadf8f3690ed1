//! Streams saved bytes to clients. Flows are located, cut into loads of a good size for the disk,
//! and read a few loads ahead of the socket.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::{Stream, StreamExt, stream};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use tagflow_api::frame::Header;
use tagflow_api::{
    CRC32C_HEADER, Code, CoflowId, DIGEST_HEADER, Digest, FlowId, FlowRange, ReadRequest, limits,
};
use tagflow_protocol::FlowKey;
use tagflow_protocol::request::{self, Call, Caller};
use tagflow_store::{Content, Span};
use utoipa::{IntoParams, ToSchema};

use super::auth::Known;
use super::connections::Connection;
use super::extract::{Path, Query};
use super::lease::Hold;
use super::loads::{Allowance, LoadMemory};
use super::shares::Client;
use super::upload::Upload;
use super::{App, Refusal};

const LOADS_AHEAD: usize = 4;
/// Shorter runs are copied together, which costs less than writing each to the socket.
const JOIN_BYTES: usize = 16 << 10;
/// How often a load is read, with its flows fetched again in between, before the read fails.
const ATTEMPTS: u32 = 8;
/// How long a read that is being repaired goes on asking while its flow is unavailable.
const RECOVERY: Duration = Duration::from_secs(3);
const OCTETS: (header::HeaderName, &str) = (header::CONTENT_TYPE, "application/octet-stream");

#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes a body")]
struct Octets(Vec<u8>);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Start {
    /// Bytes to skip.
    #[serde(default)]
    #[param(required = false)]
    offset: u64,
    /// Refuse the read unless the whole flow has this digest. To resume a read that broke, give the
    /// one that it came with. `any` reads from the middle of whichever version is saved.
    #[param(required = false)]
    digest: Option<String>,
    /// Refuse the read unless the whole flow has this CRC-32C.
    #[param(required = false)]
    crc32c: Option<u32>,
}

/// Read a flow that this host receives, once it is saved
#[utoipa::path(get, path = "/v1/coflows/{id}/flows/{batch}/{index}",
    params(("id" = Uuid, Path), ("batch" = u32, Path), ("index" = u32, Path), Start),
    responses((status = 200, description = "The bytes", body = Octets, content_type = "application/octet-stream",
        headers(("Tagflow-Crc32c" = u32, description = "The CRC-32C of the whole flow"),
            ("Tagflow-Digest" = String, description = "The digest of the whole flow, in hexadecimal")))))]
pub async fn read_flow(
    State(app): State<App>,
    Known(caller): Known,
    connection: Connection,
    Path((id, batch, index)): Path<(CoflowId, u32, u32)>,
    Query(Start {
        offset,
        digest,
        crc32c,
    }): Query<Start>,
) -> Result<Response, Refusal> {
    let (flow, framing) = (FlowId { batch, index }, Framing::default());
    let named = digest.is_some();
    let digest = digest
        .filter(|text| text != "any")
        .map(|text| text.parse::<Digest>());
    let digest = (digest.transpose()).map_err(|cause| Refusal::new(Code::BadRequest, cause))?;
    let reading = Reading::start(app, id, caller, framing);
    let mut part = reading.locate(flow).await?;
    part.joins_blindly = offset > 0 && !named;
    part.check_place(&part)?;
    let length = part.flow_bytes.saturating_sub(offset);
    (part.span.offset, part.span.length) = (offset.min(part.flow_bytes), length);
    let (body, found) = reading
        .body(stream::iter([Ok(part)]), 1, connection)
        .await?;
    let found_digest = Digest(found.digest.0);
    if crc32c.is_some_and(|wanted| wanted != found.crc32c)
        || digest.is_some_and(|wanted| wanted != found_digest)
    {
        return Err(replaced(flow));
    } else if offset > part.flow_bytes {
        let message = format!("the offset is past the flow's {} bytes", part.flow_bytes);
        return Err(Refusal::new(Code::BadRequest, message));
    }
    let headers = (
        [(header::CONTENT_LENGTH, length)],
        [(CRC32C_HEADER, found.crc32c)],
        [(DIGEST_HEADER, found_digest.to_string())],
    );
    Ok(([OCTETS], headers.0, headers.1, headers.2, body).into_response())
}

/// Read many flows that this host receives, each once it is saved
///
/// Each flow is a 16-byte header (batch, index and length, as big-endian integers of 32, 32 and
/// 64 bits), with `checksums` its CRC-32C in 4 more, with `digests` its digest in 16 more, and then
/// its bytes. A length of all ones means that the rest of the body is an error.
#[utoipa::path(post, path = "/v1/coflows/{id}/read", params(("id" = Uuid, Path)), request_body = ReadRequest,
    responses((status = 200, description = "Framed flows", body = Octets, content_type = "application/octet-stream")))]
pub async fn read_flows(
    State(app): State<App>,
    Known(caller): Known,
    connection: Connection,
    Path(id): Path<CoflowId>,
    body: Upload,
) -> Result<Response, Refusal> {
    let request = app.bodies.json(body, Code::BadRequest, checked).await?;
    let client = connection.client();
    let ranges = app.bodies.keep(client, size_of_val(&request.flows[..]))?;
    let (window, locates) = app.read_ahead.window(client, flow_count(&request));
    let shares = (ranges, locates);
    let framing = Framing {
        headers: true,
        checksums: request.checksums,
        digests: request.digests,
    };
    let reading = Reading::start(app, id, caller, framing);
    let locator = reading.clone();
    let flows = request
        .flows
        .into_iter()
        .filter_map(FlowRange::flows)
        .flatten();
    let locates = stream::iter(flows).map(move |flow| {
        // They last as long as the answer.
        let (locator, _) = (locator.clone(), &shares);
        async move { locator.locate(flow).await }
    });
    let parts = match request.any_order {
        true => locates.buffer_unordered(window).left_stream(),
        false => locates.buffered(window).right_stream(),
    };
    Ok(([OCTETS], reading.body(parts, window, connection).await?.0).into_response())
}

fn flow_count(request: &ReadRequest) -> u64 {
    request
        .flows
        .iter()
        .map(|range| u64::from(range.count))
        .sum()
}

fn checked(mut request: ReadRequest) -> Result<ReadRequest, Refusal> {
    if let Some(at) = request
        .flows
        .iter()
        .position(|range| range.flows().is_none())
    {
        let message = format!("flows[{at}] runs past the largest flow number");
        return Err(Refusal::new(Code::BadRequest, message));
    }
    let count = flow_count(&request);
    if count > limits::READ_FLOWS {
        let message = format!(
            "one call reads at most {} flows, not {count}",
            limits::READ_FLOWS
        );
        return Err(Refusal::new(Code::TooLarge, message));
    }
    request.flows.retain(|range| range.count > 0);
    request.flows.shrink_to_fit();
    Ok(request)
}

fn replaced(FlowId { batch, index }: FlowId) -> Refusal {
    let message = format!(
        "flow {index} of batch {batch} has other bytes than the read began with: drop them, and \
         read it from the start"
    );
    Refusal::new(Code::SourceChanged, message)
}

fn perhaps_replaced(FlowId { batch, index }: FlowId) -> Refusal {
    let message = format!(
        "flow {index} of batch {batch} was sent again, so `offset` alone could join two versions: \
         give the `digest` that the first answer had, or read it from the start"
    );
    Refusal::new(Code::SourceChanged, message)
}

/// What goes before each flow's bytes.
#[derive(Clone, Copy, Debug, Default)]
struct Framing {
    headers: bool,
    checksums: bool,
    digests: bool,
}

impl Framing {
    fn write(self, flow: FlowId, content: Content, out: &mut BytesMut) {
        let length = content.length;
        if self.headers {
            out.extend_from_slice(&Header { flow, length }.encode());
        }
        if self.checksums {
            out.extend_from_slice(&content.crc32c.to_be_bytes());
        }
        if self.digests {
            out.extend_from_slice(&content.digest.0);
        }
    }
}

/// A run of one flow's bytes.
#[derive(Clone, Copy, Debug)]
struct Part {
    flow: FlowId,
    flow_bytes: u64,
    /// Of the copy that was located, if that is known.
    digest: Option<tagflow_protocol::Digest>,
    /// No earlier read can have had another version.
    original: bool,
    /// It carries on an earlier read, whose version the client has not named.
    joins_blindly: bool,
    /// It is the answer's first of this flow.
    leads: bool,
    span: Span,
}

impl Part {
    /// Refuses other bytes than were located. A slow reader's key can outlive its copy, and come to
    /// name one that has yet to be proved.
    fn check(&self, found: &Content) -> Result<(), Refusal> {
        let same =
            self.flow_bytes == found.length && self.digest.is_none_or(|it| it == found.digest);
        same.then_some(()).ok_or_else(|| replaced(self.flow))
    }

    /// Refuses to read from the copy that is `located` now, if that could join two versions.
    fn check_place(&self, located: &Self) -> Result<(), Refusal> {
        if located.flow_bytes != self.flow_bytes {
            Err(replaced(self.flow))
        } else if self.joins_blindly && !located.original {
            Err(perhaps_replaced(self.flow))
        } else {
            Ok(())
        }
    }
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
    fn into_frame(self, framing: Framing) -> io::Result<Bytes> {
        if self.within_flow {
            return Err(io::Error::other(self.refusal.0));
        }
        let (mut frame, length) = (BytesMut::new(), Header::FAILED);
        framing.write(
            self.flow,
            Content {
                length,
                ..Content::default()
            },
            &mut frame,
        );
        frame.extend(serde_json::to_vec(&self.refusal.0)?);
        Ok(frame.freeze())
    }
}

/// What is read from the disk in one call.
struct Load {
    parts: Vec<Part>,
    room: LoadMemory,
}

struct Loaded {
    chunks: Vec<Bytes>,
    /// The flow that it carries on from the load before, as it was found this time.
    continues: Option<(FlowId, Content)>,
    /// Of its last flow.
    content: Content,
}

impl Loaded {
    /// Refuses to join two versions of a flow that was fetched again between two loads.
    fn after(self, before: Content) -> Result<Self, Failure> {
        match self.continues {
            Some((flow, content)) if content != before => Err(Failure {
                flow,
                refusal: replaced(flow),
                within_flow: true,
            }),
            _ => Ok(self),
        }
    }
}

/// One client's read of one coflow.
struct Reading {
    app: App,
    id: CoflowId,
    caller: Caller,
    framing: Framing,
    /// It has found damage.
    repairing: AtomicBool,
    /// The copies that have taken the place of those that it located first.
    replacements: Mutex<FxHashMap<FlowKey, FlowKey>>,
    _hold: Hold,
}

impl Reading {
    fn start(app: App, id: CoflowId, caller: Caller, framing: Framing) -> Arc<Self> {
        Arc::new(Self {
            _hold: Hold::start(&app, id, &caller),
            app,
            id,
            caller,
            framing,
            repairing: AtomicBool::new(false),
            replacements: Mutex::default(),
        })
    }

    async fn locate(&self, flow: FlowId) -> Result<Part, Failure> {
        let mut since = None;
        loop {
            match self.locate_once(flow).await {
                Err(failure)
                    if failure.refusal.0.code == Code::Unavailable
                        && self.repairing.load(Relaxed)
                        && since.get_or_insert_with(Instant::now).elapsed() < RECOVERY => {}
                outcome => return outcome,
            }
            tokio::time::sleep(RECOVERY / 100).await;
        }
    }

    async fn locate_once(&self, flow: FlowId) -> Result<Part, Failure> {
        let call = Call::Locate {
            flow: tagflow_protocol::FlowId {
                batch: flow.batch,
                index: flow.index,
            },
        };
        let refusal = match self.app.call(self.id, &self.caller, call).await {
            Ok(request::Response::Located {
                key,
                length,
                digest,
                original,
            }) => {
                return Ok(Part {
                    flow,
                    flow_bytes: length,
                    digest,
                    original,
                    joins_blindly: false,
                    leads: true,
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
    /// Also gives the content of that load's last flow.
    async fn body(
        self: Arc<Self>,
        parts: impl Stream<Item = Result<Part, Failure>> + Send + 'static,
        window: usize,
        connection: Connection,
    ) -> Result<(Body, Content), Refusal> {
        let framing = self.framing;
        let mut allowance = self.app.read_ahead.for_call(connection);
        let (mut parts, mut waiting) = (parts.ready_chunks(window).boxed(), VecDeque::new());
        let cut = stream::poll_fn(move |cx| {
            if waiting.is_empty() {
                waiting = ready!(parts.poll_next_unpin(cx)).unwrap_or_default().into();
            }
            Poll::Ready(next_load(&mut waiting, &mut allowance))
        });
        let mut loads = cut
            .map(move |load| self.clone().load(load))
            .buffered(LOADS_AHEAD)
            .boxed();
        let first = loads.next().await.transpose()?;
        let content = first
            .as_ref()
            .map(|first| first.content)
            .unwrap_or_default();
        let loads = stream::iter(first.map(Ok)).chain(loads);
        // A failure ends the body at once, without waiting for the flows after it.
        let chunks = stream::unfold(Some((loads, content)), move |state| async move {
            let (mut loads, before) = state?;
            let next = loads.next().await?;
            let (chunks, rest) = match next.and_then(|next| next.after(before)) {
                Ok(next) => {
                    let chunks = next.chunks.into_iter().map(Ok).collect();
                    (chunks, Some((loads, next.content)))
                }
                Err(failure) => (vec![failure.into_frame(framing)], None),
            };
            Some((stream::iter(chunks), rest))
        });
        Ok((Body::from_stream(chunks.flatten()), content))
    }

    async fn load(self: Arc<Self>, load: Result<Load, Failure>) -> Result<Loaded, Failure> {
        let Load { parts, mut room } = load?;
        room.ready().await;
        let (flow, within_flow) = (parts[0].flow, !parts[0].leads);
        let fail = |refusal| Failure {
            flow,
            refusal,
            within_flow,
        };
        let parts = Arc::new(parts);
        let mut attempt = 0;
        loop {
            let (reading, wanted) = (self.clone(), parts.clone());
            let read =
                self.app
                    .threads
                    .pool
                    .run(Client::group_of(&self.caller.tenant), move || {
                        let spans = reading.spans(&wanted);
                        let (data, contents) = reading.app.engine.read(&spans)?;
                        let chunks = framed(reading.framing, &wanted, &contents, data);
                        Ok::<_, request::Error>((chunks, contents))
                    });
            attempt += 1;
            match read.await.map_err(|_| fail(Refusal::stopping()))? {
                Ok((chunks, contents)) => {
                    let mut found = parts.iter().zip(&contents);
                    found
                        .try_for_each(|(part, is)| part.check(is))
                        .map_err(fail)?;
                    return Ok(Loaded {
                        chunks: room.fill(chunks),
                        continues: within_flow.then_some((flow, contents[0])),
                        content: contents[contents.len() - 1],
                    });
                }
                Err(error) if error.code == request::Code::Unavailable && attempt < ATTEMPTS => {}
                Err(error) => return Err(fail(error.into())),
            }
            // A damaged flow is being read or fetched again, and locating it waits for that.
            self.repairing.store(true, Relaxed);
            tokio::time::sleep(Duration::from_millis(1 << attempt)).await;
            for part in parts.iter() {
                let located = self.locate(part.flow).await;
                let located = located.map_err(|failure| Failure {
                    within_flow,
                    ..failure
                })?;
                part.check_place(&located).map_err(fail)?;
                if located.span.key != part.span.key {
                    let mut replacements = self.replacements.lock().unwrap();
                    replacements.insert(part.span.key, located.span.key);
                }
            }
        }
    }

    fn spans(&self, parts: &[Part]) -> Vec<Span> {
        let replacements = self.replacements.lock().unwrap();
        let span = |&Part { span, .. }: &Part| Span {
            key: *replacements.get(&span.key).unwrap_or(&span.key),
            ..span
        };
        parts.iter().map(span).collect()
    }
}

/// Takes a load's worth from the front of `parts`, or the failure that stands there.
fn next_load(
    parts: &mut VecDeque<Result<Part, Failure>>,
    allowance: &mut Allowance,
) -> Option<Result<Load, Failure>> {
    if parts.front()?.is_err() {
        return parts.pop_front()?.err().map(Err);
    }
    let located = parts.iter().map_while(|part| part.as_ref().ok());
    let room = allowance.take(located.map(|part| part.span.length).sum());
    let mut left = room.bytes;
    let mut taken = Vec::new();
    while let (Some(Ok(part)), 1..) = (parts.front_mut(), left) {
        let length = part.span.length.min(left);
        left -= length;
        taken.push(Part {
            span: Span {
                length,
                ..part.span
            },
            ..*part
        });
        part.leads = false;
        part.span.offset += length;
        part.span.length -= length;
        if part.span.length == 0 {
            parts.pop_front();
        }
    }
    Some(Ok(Load { parts: taken, room }))
}

/// Puts each part's header before its bytes. `data` is all their bytes, cut anywhere.
fn framed(framing: Framing, parts: &[Part], contents: &[Content], data: Vec<Bytes>) -> Vec<Bytes> {
    let (mut data, mut current) = (data.into_iter(), Bytes::new());
    let (mut chunks, mut joined) = (Vec::new(), BytesMut::new());
    for (part, content) in parts.iter().zip(contents) {
        if part.leads {
            framing.write(part.flow, *content, &mut joined);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    fn located(bytes: &[u8], original: bool) -> (Part, Content) {
        let (digest, length) = (tagflow_store::digest::of(bytes), bytes.len() as u64);
        let key = FlowKey {
            ticket: tagflow_protocol::Ticket {
                micros: 0,
                host: 0,
                salt: 0,
            },
            flow: tagflow_protocol::FlowId { batch: 0, index: 0 },
        };
        let part = Part {
            flow: FlowId { batch: 0, index: 0 },
            flow_bytes: length,
            digest: Some(digest),
            original,
            joins_blindly: true,
            leads: true,
            span: Span {
                key,
                offset: 1,
                length,
            },
        };
        (
            part,
            Content {
                digest,
                length,
                ..Content::default()
            },
        )
    }

    #[test]
    fn a_read_takes_no_other_copy_for_the_one_that_it_located() {
        let ((part, old), (again, new)) = (located(b"old", true), located(b"new", false));
        assert!(part.check(&old).is_ok() && part.check(&new).is_err());
        assert!(part.check_place(&part).is_ok() && part.check_place(&again).is_err());
    }

    #[test]
    fn a_load_carries_on_only_the_version_that_the_answer_began_with() {
        let content = |bytes: &[u8]| Content {
            digest: tagflow_store::digest::of(bytes),
            ..Content::default()
        };
        let goes_on = |found| {
            let loaded = Loaded {
                chunks: Vec::new(),
                continues: Some((FlowId { batch: 0, index: 0 }, found)),
                content: found,
            };
            loaded.after(content(b"old")).is_ok()
        };
        assert!(goes_on(content(b"old")) && !goes_on(content(b"new")));
    }
}

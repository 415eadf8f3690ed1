//! Reads a range of partitions from every sender. Each of their flows starts with its index entries, which say
//! where in the flow the range is.

use std::ops::Range;
use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, Stream, StreamExt, stream};
use tagflow_api::{
    Code, CoflowId, FRAMES_HEADER, FlowId, FlowRange, PartitionRequest, limits, subject,
};
use tagflow_protocol::request::{self, Call, Column, PartitionQuery};
use tagflow_store::Span;

use super::loan::Loan;
use super::part::{Failure, Framing, Located, Part};
use super::reading::Reading;
use super::{OCTETS, Octets, in_order};
use crate::http::auth::Known;
use crate::http::connections::Connection;
use crate::http::convert::range;
use crate::http::extract::{Path, require_version_7};
use crate::http::lease::announce_read;
use crate::http::upload::Upload;
use crate::http::{App, Refusal};

const ENTRY_BYTES: u64 = 8;
/// The store reads and checks a whole extent for each excerpt, however short. So a load has only so many.
const MOST_EXCERPTS: usize = 64;
/// How many such groups have their entries read at once.
const GROUPS_AHEAD: usize = 2;

/// In order, each flow of an answer with all the partitions that it has.
type Flows = Vec<(FlowId, Range<u32>)>;

/// Read a range of partitions from every sender
///
/// Each flow that has any of them gives one frame, as in a read of many flows, in order of batch and index.
/// A frame has only the data of those partitions, and with `checksums` its own CRC-32C.
#[utoipa::path(post, path = "/v1/coflows/{id}/partitions", params(("id" = Uuid, Path)),
    request_body = PartitionRequest,
    responses((status = 200, description = "Framed partitions", body = Octets,
        content_type = "application/octet-stream",
        headers(("Tagflow-Frames" = u32, description = "How many frames the answer has"),
            ("Tagflow-Subject" = String, description = "The ID, `first`, `end`, `skip` and batches that were asked for")))))]
pub async fn read_partitions(
    State(app): State<App>,
    Known(caller): Known,
    connection: Connection,
    Path(id): Path<CoflowId>,
    body: Upload,
) -> Result<Response, Refusal> {
    require_version_7(id)?;
    let _announced = announce_read(&app, id, &caller, &body);
    let (request, _) = app.bodies.json(body, Code::BadRequest, checked).await?;
    let (client, wanted) = (connection.client(), request.first..request.end);
    let named = app
        .bodies
        .keep(client, request.batches.as_deref().map_or(0, size_of_val))?;
    let subject = subject::of_partitions(id, &request);
    let query = PartitionQuery {
        partitions: wanted.clone(),
        batches: request.batches,
    };
    let request::Response::Columns(columns) =
        app.call(id, &caller, Call::Partitions(query)).await?
    else {
        return Err(Refusal::stopping());
    };
    drop(named);
    let count = super::check_count(columns.iter().flat_map(Column::runs).map(|run| run.count))?;
    let listed = app.bodies.keep(
        client,
        count as usize * size_of::<(FlowId, Range<u32>, FlowRange)>(),
    )?;
    let flows = flows_of(&columns, request.skip as usize);
    let (window, locates) = app.read_ahead.window(client, flows.len() as u64);
    let framing = Framing {
        headers: true,
        checksums: request.checksums,
        digests: false,
    };
    let ranges: Arc<[_]> = flows.iter().map(|it| FlowRange::single(it.0)).collect();
    let loan = Loan::new(ranges.clone(), true);
    let reading = Reading::start(
        app,
        id,
        caller,
        framing,
        &connection,
        loan,
        request.anywhere,
    );

    let frames = flows.len();
    let narrowing = Arc::new(Narrowing {
        reading: reading.clone(),
        flows,
        wanted,
    });
    let located = in_order::located(reading.clone(), ranges, window);
    let groups = located.flat_map(|group| stream::iter(group).chunks(MOST_EXCERPTS));
    // The client's shares are held until the answer ends.
    let shares = (listed, locates);
    let parts = groups.map(move |group| {
        let _ = &shares;
        narrowing.clone().group(group)
    });
    let (body, _) = reading
        .clone()
        .body(parts.buffered(GROUPS_AHEAD).flatten(), connection)
        .await?;
    Ok((
        [OCTETS],
        [(FRAMES_HEADER, frames)],
        [(subject::HEADER, subject)],
        reading.lease_header(),
        body,
    )
        .into_response())
}

fn checked(request: PartitionRequest) -> Result<PartitionRequest, Refusal> {
    if request.first >= request.end {
        Err(Refusal::new(
            Code::BadRequest,
            "end must be greater than first",
        ))
    } else if request
        .batches
        .as_ref()
        .is_some_and(|it| it.len() as u64 > limits::READ_FLOWS)
    {
        Err(Refusal::new(
            Code::TooLarge,
            format!("one call reads at most {} batches", limits::READ_FLOWS),
        ))
    } else {
        Ok(request)
    }
}

fn flows_of(columns: &[Column], skip: usize) -> Flows {
    let mut flows = Vec::new();
    for column in columns {
        let names = column
            .runs()
            .filter_map(|run| range(&run).flows())
            .flatten();
        flows.extend(names.map(|flow| (flow, column.partitions.clone())));
    }
    flows.sort_by_key(|it| it.0);
    flows.into_iter().skip(skip).collect()
}

/// Narrows whole flows to the wanted partitions.
struct Narrowing {
    reading: Arc<Reading>,
    flows: Flows,
    wanted: Range<u32>,
}

impl Narrowing {
    /// If their indexes cannot be read at once, it gives the flows one by one. So none waits for a later
    /// one, which may need its room.
    async fn group(self: Arc<Self>, mut group: Vec<Located>) -> impl Stream<Item = Vec<Located>> {
        let heads = group
            .iter()
            .map_while(|it| Some(self.head(it.as_ref().ok()?)));
        let heads = Vec::from_iter(heads);
        if !heads.is_empty() {
            let Some(bytes) = self.reading.peek_at_once(heads).await else {
                let one = move |located| self.clone().one(located).map(|it| vec![it]);
                return stream::iter(group).then(one).boxed().right_stream();
            };
            let mut rest = &bytes[..];
            for located in &mut group {
                let Ok(part) = *located else { break };
                let head;
                (head, rest) = rest.split_at(self.head(&part).span.length as usize);
                *located = self.excerpt(part, head);
            }
        }
        stream::iter([group]).left_stream()
    }

    async fn one(self: Arc<Self>, located: Located) -> Located {
        let part = located?;
        self.excerpt(part, &self.reading.peek(self.head(&part)).await?)
    }

    fn cut_of(&self, part: &Part) -> Cut {
        let (_, held) = &self.flows[self.flows.partition_point(|it| it.0 < part.flow)];
        let entry = |partition: u32| u64::from(partition.clamp(held.start, held.end) - held.start);
        Cut {
            first: entry(self.wanted.start),
            end: entry(self.wanted.end),
            last: entry(held.end),
        }
    }

    fn head(&self, part: &Part) -> Part {
        let length = self.cut_of(part).head_bytes(part);
        Part {
            leads: false,
            span: Span {
                length,
                ..part.span
            },
            ..*part
        }
    }

    fn excerpt(&self, part: Part, head: &[u8]) -> Located {
        (self.cut_of(&part).excerpt(part, head)).ok_or_else(|| no_index(part.flow))
    }
}

/// Among a flow's index entries, those at the ends of the wanted partitions, and its last.
struct Cut {
    first: u64,
    end: u64,
    last: u64,
}

impl Cut {
    /// How much of the flow's start has the entries that are needed.
    fn head_bytes(&self, part: &Part) -> u64 {
        ((self.end + 1) * ENTRY_BYTES).min(part.flow_bytes)
    }

    fn excerpt(&self, part: Part, head: &[u8]) -> Option<Part> {
        let entry = |at: u64| {
            head.as_chunks()
                .0
                .get(at as usize)
                .copied()
                .map(u64::from_be_bytes)
        };
        let length = entry(self.end)?.checked_sub(entry(self.first)?)?;
        let offset = entry(self.first)?
            .checked_sub(entry(0)?)?
            .checked_add((self.last + 1) * ENTRY_BYTES)?;
        let end = offset.checked_add(length)?;
        (end <= part.flow_bytes).then_some(Part {
            excerpt: Some(end),
            span: Span {
                offset,
                length,
                ..part.span
            },
            ..part
        })
    }
}

fn no_index(flow @ FlowId { batch, index }: FlowId) -> Failure {
    let message =
        format!("flow {index} of batch {batch} does not fit the index that it starts with");
    Failure {
        flow,
        refusal: Refusal::new(Code::SourceChanged, message),
        within_flow: false,
    }
}

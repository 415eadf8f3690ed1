//! Reads a range of partitions from every sender. Each of their flows starts with its index entries, which say
//! where in the flow the range is.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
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
/// Entries that are no further apart are read as one span, which is checked only once.
const MOST_GAP_ENTRIES: u64 = 2_048;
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
        let parts = Vec::from_iter(group.iter().map_while(|it| it.as_ref().ok().copied()));
        if !parts.is_empty() {
            let cuts = Vec::from_iter(parts.into_iter().map(|it| (self.cut_of(&it), it)));
            let peeks = cuts.iter().flat_map(|(cut, part)| cut.peeks(*part));
            let peeks = Vec::from_iter(peeks);
            let narrow = move |data| {
                let mut data = Chunks::from(data);
                Vec::from_iter(cuts.iter().map(|(cut, part)| cut.excerpt(*part, &mut data)))
            };
            let Some(excerpts) = self.reading.peek_at_once(peeks, narrow).await else {
                let one = move |located| self.clone().one(located).map(|it| vec![it]);
                return stream::iter(group).then(one).boxed().right_stream();
            };
            group.splice(..excerpts.len(), excerpts);
        }
        stream::iter([group]).left_stream()
    }

    async fn one(self: Arc<Self>, located: Located) -> Located {
        let (part, mut data) = (located?, Vec::new());
        let cut = self.cut_of(&part);
        for peek in cut.peeks(part) {
            data.extend(self.reading.peek(peek).await?);
        }
        cut.excerpt(part, &mut Chunks::from(data))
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
}

/// Bytes that are cut anywhere.
struct Chunks(VecDeque<Bytes>);

impl From<Vec<Bytes>> for Chunks {
    fn from(chunks: Vec<Bytes>) -> Self {
        Self(chunks.into())
    }
}

impl Chunks {
    /// The next so many bytes, which are copied only if they span chunks.
    fn take(&mut self, count: usize) -> Bytes {
        let mut joined = Vec::new();
        while let Some(first) = self.0.front_mut() {
            if joined.is_empty() && first.len() >= count {
                return first.split_to(count);
            }
            joined.extend_from_slice(&first.split_to(first.len().min(count - joined.len())));
            if joined.len() == count {
                break;
            }
            self.0.pop_front();
        }
        joined.into()
    }
}

/// Among a flow's index entries, those at the ends of the wanted partitions, and its last.
struct Cut {
    first: u64,
    end: u64,
    last: u64,
}

impl Cut {
    /// The spans of the flow that have the three entries that are needed.
    fn peeks(&self, part: Part) -> impl Iterator<Item = Part> + use<> {
        let (first, end) = (self.first, self.end);
        let spans = match (first <= MOST_GAP_ENTRIES, end - first <= MOST_GAP_ENTRIES) {
            (true, true) => [Some((0, end)), None, None],
            (true, false) => [Some((0, first)), Some((end, end)), None],
            (false, true) => [Some((0, 0)), Some((first, end)), None],
            (false, false) => [Some((0, 0)), Some((first, first)), Some((end, end))],
        };
        spans.into_iter().flatten().map(move |(from, to)| {
            let [offset, end] = [from, to + 1].map(|it| (it * ENTRY_BYTES).min(part.flow_bytes));
            Part {
                leads: false,
                span: Span {
                    offset,
                    length: end - offset,
                    ..part.span
                },
                ..part
            }
        })
    }

    /// Takes the bytes of its [peeks](Self::peeks) from the front of `data`.
    fn excerpt(&self, part: Part, data: &mut Chunks) -> Located {
        let mut entries = [None; 3];
        for Part { span, .. } in self.peeks(part) {
            let bytes = data.take(span.length as usize);
            for (entry, number) in entries.iter_mut().zip([0, self.first, self.end]) {
                let at = (number * ENTRY_BYTES).checked_sub(span.offset);
                let found = at.and_then(|at| bytes.get(at as usize..)?.first_chunk());
                *entry = entry.or(found.copied().map(u64::from_be_bytes));
            }
        }
        (self.between(part, entries)).ok_or_else(|| no_index(part.flow))
    }

    fn between(&self, part: Part, [start, first, end]: [Option<u64>; 3]) -> Option<Part> {
        let length = end?.checked_sub(first?)?;
        let offset = first?
            .checked_sub(start?)?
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

#[cfg(test)]
#[test]
fn few_bytes_of_any_index_say_where_the_partitions_are() {
    use tagflow_protocol::request::{Lapse, Location};
    use tagflow_protocol::{FlowKey, Ticket};

    let (last, mut rng) = (10_000, fastrand::Rng::with_seed(1));
    let index = Bytes::from_iter((0..=last).flat_map(|n: u64| (70 + 3 * n).to_be_bytes()));
    let (flow, micros, host, salt) = (FlowId { batch: 0, index: 0 }, 0, 0, 0);
    let key = FlowKey {
        ticket: Ticket { micros, host, salt },
        flow: super::reading::inward(flow),
    };
    for _ in 0..2_000 {
        let first = rng.choice([0, 1, 2_048, 2_049, 5_000]).unwrap();
        let end = first + rng.choice([0, 1, 2_048, 2_049, 5_000]).unwrap();
        let (cut, whole) = (Cut { first, end, last }, index.len() as u64);
        let length = rng.choice([whole + 3 * last, 8 * end + 7, 3]).unwrap();
        let location = Location {
            key,
            length,
            digest: None,
            original: true,
            lapse: Lapse::Never,
        };
        let part = Part::whole(flow, location);
        let spans = cut.peeks(part).map(|it| it.span);
        let bytes = spans.map(|it| &index[it.offset as usize..][..it.length as usize]);
        let bytes = [Vec::from_iter(bytes).concat(), b"next".into()].concat();
        assert!(bytes.len() <= 33 << 10);
        let chunks = bytes.chunks(rng.choice([5, 4_096, 1 << 20]).unwrap());
        let mut data = Chunks(chunks.map(Bytes::copy_from_slice).collect());
        let found = cut.excerpt(part, &mut data).ok();
        let expected = (length > whole).then_some((whole + 3 * first, 3 * (end - first)));
        assert_eq!(found.map(|it| (it.span.offset, it.span.length)), expected);
        assert_eq!(data.take(4), "next");
    }
}

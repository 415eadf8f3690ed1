//! Opens a source whose paths name saved flows, or a call's body.
//!
//! A flow is located as for a reader with the source's rights. So only bytes that could be read are sent,
//! and those never change: a source needs no guard, and a power cut leaves it as it was.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagflow_api::{CoflowId, FLOW_PREFIX};
use tagflow_protocol::manifest::{MAX_SOURCE_BYTES, Source};
use tagflow_protocol::request::{Code, Error, Response};
use tagflow_protocol::{Digest, FlowId};
use tagflow_store::crc;
use tagflow_store::digest::Partial;
use tokio::time::{Instant, sleep, timeout};

use super::BYTES_PREFIX;
use super::inquiries::{Hold, Inquiries, Inquiry};
use crate::engine::fileless::Order;
use crate::http::App;
use crate::http::shares::Client;
use crate::source::{Blob, Pieces};

const ENTRY_BYTES: u64 = 8;
/// The most bytes in one read.
const STEP_BYTES: u64 = 1 << 20;
/// Before another try at a flow that is unavailable.
const PAUSE: Duration = Duration::from_millis(200);

/// Fills the engine's orders, for as long as the API is served.
pub fn serve(app: &App) {
    let all = Arc::new(Inquiries::new(app.engine.config().control().max_calls));
    let (Some(mut orders), app) = (app.engine.fileless_orders(), Arc::downgrade(app)) else {
        return;
    };
    tokio::spawn(async move {
        while let Some((order, mut closing)) = orders.recv().await
            && let Some(app) = app.upgrade()
        {
            // Boxed, so that an open source keeps none of its memory.
            let filling = Box::pin(fill(app, all.clone(), order));
            tokio::spawn(async move {
                let _kept = tokio::select! {
                    biased;
                    _ = &mut closing => return,
                    kept = filling => kept,
                };
                let _ = closing.await;
            });
        }
    });
}

/// The result keeps the source's flows, and their leases, until it is dropped.
async fn fill(app: App, all: Arc<Inquiries>, order: Order) -> (Vec<Arc<Inquiry>>, Vec<Hold>) {
    if let Err(refusal) = app.engine.permit(&order) {
        app.engine.fill(order, Err(refusal));
        return Default::default();
    }
    let mut opening = Opening {
        app: &app,
        all: &all,
        order: &order,
        blobs: FxHashMap::default(),
        loans: Vec::new(),
        holds: Vec::new(),
    };
    opening.hold_leases();
    let patience = Duration::from_nanos(app.engine.config().control().host_timeout);
    let mut failing_since = None;
    let found = loop {
        match opening.open().await {
            Err(error) if error.code == Code::Unavailable => {
                if failing_since.get_or_insert_with(Instant::now).elapsed() >= patience {
                    break Err(Error::new(Code::HostLost, error.message));
                }
                sleep(PAUSE).await
            }
            found => break found,
        }
        opening.blobs.clear();
        opening.loans.clear();
    };
    let Opening { loans, holds, .. } = opening;
    app.engine.fill(order, found);
    (loans, holds)
}

fn flow_named(path: &str) -> Option<(CoflowId, FlowId)> {
    let (id, rest) = path.strip_prefix(FLOW_PREFIX)?.split_once('/')?;
    let (batch, index) = rest.split_once('/')?;
    let id = id
        .parse()
        .ok()
        .filter(|id: &CoflowId| id.get_version_num() == 7)?;
    Some((
        id,
        FlowId {
            batch: batch.parse().ok()?,
            index: index.parse().ok()?,
        },
    ))
}

fn fault(code: Code, path: &str, cause: impl std::fmt::Display) -> Error {
    Error::new(code, format!("source {path:?} {cause}"))
}

struct Opening<'a> {
    app: &'a App,
    all: &'a Inquiries,
    order: &'a Order,
    /// By path.
    blobs: FxHashMap<String, Blob>,
    loans: Vec<Arc<Inquiry>>,
    /// One for each coflow that the source names, except while it waits for a flow to be saved.
    holds: Vec<Hold>,
}

impl Opening<'_> {
    fn hold_leases(&mut self) {
        let mut coflows = BTreeSet::new();
        let mut add = |path: &str| coflows.extend(flow_named(path).map(|it| it.0));
        match &self.order.source {
            Source::Extents { extents, .. } => extents.iter().for_each(|it| add(&it.path)),
            Source::Partitioned { path, index } | Source::Ranges { path, index, .. } => {
                [path, index].into_iter().for_each(|it| add(it))
            }
            Source::Slices { prefix, files, .. } => {
                let names = files.iter().flat_map(|(data, index)| [data, index]);
                names.for_each(|name| add(&(prefix.clone() + name)))
            }
            Source::AsUser { .. } | Source::AsReader { .. } => {
                unreachable!("the source is unwrapped")
            }
        }
        let hold = |id| self.all.hold(self.app, id, &self.order.caller);
        self.holds = coflows.into_iter().map(hold).collect();
    }

    /// A wait that lasts holds no lease, since nobody may be left to end it.
    async fn idly<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        if let Ok(outcome) = timeout(PAUSE, &mut wait).await {
            return outcome;
        }
        self.holds.clear();
        let outcome = wait.await;
        self.hold_leases();
        outcome
    }

    async fn open(&mut self) -> Result<(Pieces, Vec<Digest>), Error> {
        let (mut pieces, mut declared) = (Pieces::default(), None);
        match &self.order.source {
            Source::Extents { extents, crc32c } => {
                declared = *crc32c;
                for extent in extents {
                    let length = self.blob(&extent.path).await?.length();
                    let end = extent.length.map_or(length.max(extent.offset), |it| {
                        extent.offset.saturating_add(it)
                    });
                    self.push(&mut pieces, &extent.path, extent.offset..end)
                        .await?;
                }
            }
            Source::Partitioned { path, index } => {
                let parts = self.order.parts;
                if self.blob(index).await?.length() != (u64::from(parts) + 1) * ENTRY_BYTES {
                    return Err(fault(
                        Code::BadManifest,
                        index,
                        format!("is not an index of exactly {parts} partitions"),
                    ));
                }
                pieces.bounds = self.entries(index, &Vec::from_iter(0..=parts)).await?;
                let end = pieces.bounds[parts as usize];
                self.push(&mut pieces, path, 0..end).await?;
            }
            Source::Slices {
                prefix,
                files,
                first,
                end,
            } => {
                for (data, index) in files {
                    let [data, index] = [data, index].map(|name| prefix.clone() + name);
                    self.push_ranges(&mut pieces, (&data, &index), &[*first, *end])
                        .await?;
                }
            }
            Source::Ranges {
                path,
                index,
                bounds,
            } => {
                pieces.bounds = self.push_ranges(&mut pieces, (path, index), bounds).await?;
            }
            Source::AsUser { .. } | Source::AsReader { .. } => {
                unreachable!("the source is unwrapped")
            }
        }
        if self.order.check || declared.is_some() {
            return self.digest(pieces, declared).await;
        }
        Ok((pieces, Vec::new()))
    }

    /// Adds each range's index entries and then its data. Returns where the ranges start, and the last one's end.
    async fn push_ranges(
        &mut self,
        pieces: &mut Pieces,
        (data, index): (&str, &str),
        bounds: &[u32],
    ) -> Result<Vec<u64>, Error> {
        let (offsets, mut places) = (self.entries(index, bounds).await?, vec![pieces.length()]);
        for (numbers, offsets) in bounds.windows(2).zip(offsets.windows(2)) {
            let entries =
                u64::from(numbers[0]) * ENTRY_BYTES..(u64::from(numbers[1]) + 1) * ENTRY_BYTES;
            self.push(pieces, index, entries).await?;
            self.push(pieces, data, offsets[0]..offsets[1]).await?;
            places.push(pieces.length());
        }
        Ok(places)
    }

    async fn push(
        &mut self,
        pieces: &mut Pieces,
        path: &str,
        range: Range<u64>,
    ) -> Result<(), Error> {
        let blob = self.blob(path).await?;
        let (length, needed) = (blob.length(), range.end);
        if length < needed {
            return Err(fault(
                Code::SourceChanged,
                path,
                format!("has {length} bytes, and the flow needs it to have {needed}"),
            ));
        }
        pieces.push(&blob, range);
        if pieces.length() > MAX_SOURCE_BYTES {
            return Err(fault(
                Code::TooLarge,
                path,
                format!("makes its flow longer than {MAX_SOURCE_BYTES} bytes"),
            ));
        }
        Ok(())
    }

    /// The index's entries with these numbers. None between the first and the last may fall.
    async fn entries(&mut self, index: &str, numbers: &[u32]) -> Result<Vec<u64>, Error> {
        let (blob, first, last) = (
            self.blob(index).await?,
            numbers[0],
            numbers[numbers.len() - 1],
        );
        let range = u64::from(first) * ENTRY_BYTES..(u64::from(last) + 1) * ENTRY_BYTES;
        if first > last || blob.length() < range.end {
            return Err(fault(
                Code::BadManifest,
                index,
                format!("is not an index with entries {first} to {last}"),
            ));
        }
        let mut whole = Pieces::default();
        whole.push(&blob, 0..range.end);
        let (whole, mut found, mut previous) = (Arc::new(whole), Vec::new(), 0);
        for at in range.clone().step_by(STEP_BYTES as usize) {
            let bytes = self
                .read(&whole, at..range.end.min(at + STEP_BYTES), |it| it)
                .await?;
            for (number, &entry) in (at / ENTRY_BYTES..).zip(bytes.as_chunks().0) {
                let offset = u64::from_be_bytes(entry);
                if offset < std::mem::replace(&mut previous, offset) {
                    return Err(fault(
                        Code::BadManifest,
                        index,
                        "is not an index: its big-endian offsets do not rise",
                    ));
                }
                while numbers
                    .get(found.len())
                    .is_some_and(|&it| u64::from(it) == number)
                {
                    found.push(offset);
                }
            }
        }
        Ok(found)
    }

    /// Reads the whole source, and gives the digest of each distinct part.
    async fn digest(
        &self,
        pieces: Pieces,
        declared: Option<u32>,
    ) -> Result<(Pieces, Vec<Digest>), Error> {
        let (whole, pieces) = ([0, pieces.length()], Arc::new(pieces));
        let bounds = if pieces.bounds.is_empty() {
            &whole[..]
        } else {
            &pieces.bounds
        };
        let (mut digests, mut crc32c) = (Vec::new(), 0);
        for part in bounds.windows(2) {
            let (start, end, mut partial) = (part[0], part[1], Partial::default());
            for at in (start..end).step_by(STEP_BYTES as usize) {
                let step = at..end.min(at + STEP_BYTES);
                let sums = move |bytes: Vec<u8>| {
                    (
                        Partial::of(end - start, at - start, &bytes),
                        crc_fast::crc32_iscsi(&bytes),
                    )
                };
                let (more, checksum) = self.read(&pieces, step.clone(), sums).await?;
                partial.merge(more);
                crc32c = crc::join(crc32c, checksum, (step.end - at) as u32);
            }
            digests.push(partial.finish(end - start).expect("each byte was read"));
        }
        if let Some(declared) = declared.filter(|&declared| declared != crc32c) {
            let cause = format!("has the CRC-32C {crc32c}, and the manifest says {declared}");
            return Err(fault(Code::SourceChanged, &self.order.source.name(), cause));
        }
        Ok((Arc::unwrap_or_clone(pieces), digests))
    }

    /// Damage starts a repair, and gives `Unavailable`.
    async fn read<T: Send + 'static>(
        &self,
        pieces: &Arc<Pieces>,
        bytes: Range<u64>,
        then: impl FnOnce(Vec<u8>) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (engine, pieces) = (self.app.engine.clone(), pieces.clone());
        let read = move || {
            let chunks = pieces.read(bytes, |spans| engine.read(spans).map(Some))?;
            Ok(then(chunks.expect("the read waits").concat()))
        };
        let outcome = self
            .app
            .threads
            .pool
            .run(Client::group_of(&self.order.caller.tenant), read)
            .await;
        outcome.unwrap_or_else(|_| Err(Error::new(Code::Unavailable, "the host is stopping")))
    }

    async fn blob(&mut self, path: &str) -> Result<Blob, Error> {
        if let Some(blob) = self.blobs.get(path) {
            return Ok(blob.clone());
        }
        let patience = Duration::from_nanos(self.app.engine.config().control().host_timeout);
        let blob = if path.starts_with(BYTES_PREFIX) && self.blobs.is_empty() {
            // Its call may be repeated after a restart.
            let patience = if self.order.has_sum {
                Duration::ZERO
            } else {
                patience
            };
            let bytes = timeout(patience, self.app.kept_bodies.find(self.order, path)).await;
            Blob::Memory(bytes.map_err(|_| {
                Error::new(
                    Code::SourceMissing,
                    "the bytes that were handed over went with their call",
                )
            })?)
        } else {
            self.locate(
                path,
                if self.order.late {
                    Duration::MAX
                } else {
                    patience
                },
            )
            .await?
        };
        self.blobs.insert(path.into(), blob.clone());
        Ok(blob)
    }

    /// A flow that is elsewhere is borrowed, so no source keeps its flows from being moved.
    async fn locate(&mut self, path: &str, patience: Duration) -> Result<Blob, Error> {
        let has_body = matches!(self.blobs.values().next(), Some(Blob::Memory(_)));
        let Some((id, flow)) = flow_named(path).filter(|_| !has_body) else {
            return Err(fault(
                Code::BadManifest,
                path,
                format!(
                    "is not {FLOW_PREFIX}ID/BATCH/INDEX: a source names only saved flows, or only files"
                ),
            ));
        };
        let unsaved = |_| {
            fault(
                Code::HostLost,
                path,
                format!("was not saved within {patience:?}, and is not late"),
            )
        };
        let (app, all, began) = (self.app, self.all, Instant::now());
        let error = loop {
            let inquiry = all.join(id, flow, &self.order.caller, self.order.late);
            let saved = Box::pin(timeout(patience, all.saved(app, &inquiry)));
            let found = match self.idly(saved).await.map_err(unsaved)? {
                // The rest is a transfer, which may take long.
                Response::Fetching => all.fetched(app, &inquiry).await,
                found => found,
            };
            match found {
                &Response::Located(location) => {
                    self.loans.push(inquiry);
                    return Ok(Blob::Flow(location));
                }
                // A refusal of an earlier question may be out of date.
                Response::Error(_) if inquiry.began < began => {}
                Response::Error(error) => break error.clone(),
                _ => unreachable!("a flow is located or refused"),
            }
        };
        let code = match error.code {
            Code::Overloaded if error.retry_after_ms.is_some() => Code::Unavailable,
            Code::Unavailable | Code::HostLost => error.code,
            Code::Forbidden => Code::SourceForbidden,
            _ => Code::SourceMissing,
        };
        Err(fault(code, path, format!("cannot be read: {error}")))
    }
}

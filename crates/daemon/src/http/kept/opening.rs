//! Opens a source whose paths name saved flows, or a call's body.
//!
//! A flow is located as for a reader with the source's rights. So only bytes that could be read are sent,
//! and those never change: a source needs no guard, and a power cut leaves it as it was.

use std::ops::Range;
use std::sync::Arc;

use tagflow_protocol::Digest;
use tagflow_protocol::manifest::{MAX_SOURCE_BYTES, Source};
use tagflow_protocol::request::{Code, Error};
use tagflow_store::crc;
use tagflow_store::digest::Partial;
use tokio::time::{Instant, sleep};

use super::gathering::{Blobs, Gathering, Keeping, PAUSE, fault};
use super::inquiries::Inquiries;
use crate::engine::fileless::Order;
use crate::http::App;
use crate::http::shares::Client;
use crate::source::Pieces;

const ENTRY_BYTES: u64 = 8;
/// The most bytes in one read.
const STEP_BYTES: u64 = 1 << 20;

/// Fills the engine's orders, for as long as the API is served.
pub fn serve(app: &App) {
    let all = Arc::new(Inquiries::default());
    let (Some(mut orders), app) = (app.engine.fileless_orders(), Arc::downgrade(app)) else {
        return;
    };
    tokio::spawn(async move {
        while let Some((order, mut closing)) = orders.recv().await
            && let Some(app) = app.upgrade()
        {
            // Boxed, so that an open source keeps none of its memory.
            let filling = Box::pin(fill(app, all.clone(), order.into()));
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

async fn fill(app: App, all: Arc<Inquiries>, order: Box<Order>) -> Keeping {
    if let Err(refusal) = app.engine.permit(&order) {
        app.engine.fill(*order, Err(refusal));
        return Keeping::default();
    }
    let mut gathering = Gathering {
        app: &app,
        all: &all,
        order: &order,
        kept: Keeping::default(),
        seat: None,
    };
    let mut failing_since = None;
    let found = loop {
        let open = async {
            let (app, order, blobs) = (&app, &order, gathering.gather().await?);
            Box::pin(Opening { app, order, blobs }.open()).await
        };
        match open.await {
            Err(error)
                if error.code == Code::Unavailable
                    && failing_since.get_or_insert_with(Instant::now).elapsed()
                        < gathering.patience() =>
            {
                Box::pin(sleep(PAUSE)).await
            }
            found => break found,
        }
    };
    // What might have passed has had its time.
    let found = found.map_err(|error| match error.code {
        Code::Unavailable | Code::Overloaded => Error::new(Code::HostLost, error.message),
        code => Error::new(code, error.message),
    });
    let kept = std::mem::take(&mut gathering.kept);
    drop(gathering);
    app.engine.fill(*order, found);
    kept
}

struct Opening<'a> {
    app: &'a App,
    order: &'a Order,
    blobs: Blobs,
}

impl Opening<'_> {
    async fn open(&self) -> Result<(Pieces, Vec<Digest>), Error> {
        let (mut pieces, mut declared) = (Pieces::default(), None);
        match &self.order.source {
            Source::Extents { extents, crc32c } => {
                declared = *crc32c;
                for extent in extents {
                    let length = self.blobs[&*extent.path].length();
                    let end = extent.length.map_or(length.max(extent.offset), |it| {
                        extent.offset.saturating_add(it)
                    });
                    self.push(&mut pieces, &extent.path, extent.offset..end)?;
                }
            }
            Source::Partitioned { path, index } => {
                let parts = self.order.parts;
                if self.blobs[index].length() != (u64::from(parts) + 1) * ENTRY_BYTES {
                    return Err(fault(
                        Code::BadManifest,
                        index,
                        format!("is not an index of exactly {parts} partitions"),
                    ));
                }
                pieces.bounds = self.entries(index, &Vec::from_iter(0..=parts)).await?;
                let end = pieces.bounds[parts as usize];
                self.push(&mut pieces, path, 0..end)?;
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
            Source::AsUser { .. } | Source::AsReader { .. } | Source::Final { .. } => {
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
        &self,
        pieces: &mut Pieces,
        (data, index): (&str, &str),
        bounds: &[u32],
    ) -> Result<Vec<u64>, Error> {
        let (offsets, mut places) = (self.entries(index, bounds).await?, vec![pieces.length()]);
        for (numbers, offsets) in bounds.windows(2).zip(offsets.windows(2)) {
            let entries =
                u64::from(numbers[0]) * ENTRY_BYTES..(u64::from(numbers[1]) + 1) * ENTRY_BYTES;
            self.push(pieces, index, entries)?;
            self.push(pieces, data, offsets[0]..offsets[1])?;
            places.push(pieces.length());
        }
        Ok(places)
    }

    fn push(&self, pieces: &mut Pieces, path: &str, range: Range<u64>) -> Result<(), Error> {
        let blob = &self.blobs[path];
        let (length, needed) = (blob.length(), range.end);
        if length < needed {
            return Err(fault(
                Code::SourceChanged,
                path,
                format!("has {length} bytes, and the flow needs it to have {needed}"),
            ));
        }
        pieces.push(blob, range);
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
    async fn entries(&self, index: &str, numbers: &[u32]) -> Result<Vec<u64>, Error> {
        let (blob, first, last) = (&self.blobs[index], numbers[0], numbers[numbers.len() - 1]);
        let range = u64::from(first) * ENTRY_BYTES..(u64::from(last) + 1) * ENTRY_BYTES;
        if first > last || blob.length() < range.end {
            return Err(fault(
                Code::BadManifest,
                index,
                format!("is not an index with entries {first} to {last}"),
            ));
        }
        let mut whole = Pieces::default();
        whole.push(blob, 0..range.end);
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
}

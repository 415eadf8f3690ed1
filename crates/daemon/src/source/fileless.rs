//! Sources that are in no file: their bytes are in the store, or in a call's body.

use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tagflow_protocol::Digest;
use tagflow_protocol::request::{Code, Error, Location};
use tagflow_store::{ReadError, Reader, Span, Whole};

use super::ahead::Ahead;
use super::saved::Saved;
use super::{Opened, Roots, Stretch, Wait};

pub(super) enum Fileless {
    /// Saved flows, for their other holders.
    Supply(Saved),
    /// A manifest's source.
    Named(Reader, Arc<Pieces>, Ahead, Arc<Roots>),
}

impl std::fmt::Debug for Fileless {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Supply(saved) => saved.fmt(out),
            Self::Named(_, pieces, ..) => pieces.bounds.fmt(out),
        }
    }
}

/// What stands in for a file. Neither kind ever has other bytes.
#[derive(Clone)]
pub enum Blob {
    Flow(Location),
    Memory(Bytes),
}

impl Blob {
    pub fn length(&self) -> u64 {
        match self {
            Self::Flow(location) => location.length,
            Self::Memory(bytes) => bytes.len() as u64,
        }
    }
}

/// Ranges of blobs, joined. The blobs are all of one kind.
#[derive(Clone, Default)]
pub struct Pieces {
    /// Each with where it ends among the source's bytes.
    all: Vec<(Blob, Range<u64>, u64)>,
    /// As [`Opened::bounds`].
    pub bounds: Vec<u64>,
}

impl Pieces {
    pub fn length(&self) -> u64 {
        self.all.last().map_or(0, |it| it.2)
    }

    pub fn push(&mut self, blob: &Blob, range: Range<u64>) {
        if !range.is_empty() {
            let end = self.length() + (range.end - range.start);
            self.all.push((blob.clone(), range, end));
        }
    }

    /// Gives these of its bytes, unless `read` gives nothing. A copy's key can come to name another copy,
    /// which has yet to be proved, so each read is compared with what was located.
    pub fn read(
        &self,
        bytes: Range<u64>,
        read: impl FnOnce(&[Span]) -> Result<Option<Whole>, Error>,
    ) -> Result<Option<Vec<Bytes>>, Error> {
        let (mut chunks, mut spans, mut located) = (Vec::new(), Vec::new(), Vec::new());
        let mut at = bytes.start;
        for (blob, range, end) in &self.all[self.all.partition_point(|it| it.2 <= at)..] {
            if at == bytes.end {
                break;
            }
            let (offset, length) = (range.end - (end - at), bytes.end.min(*end) - at);
            match blob {
                Blob::Memory(all) => {
                    chunks.push(all.slice(offset as usize..(offset + length) as usize))
                }
                Blob::Flow(location) => {
                    spans.push(Span {
                        key: location.key,
                        offset,
                        length,
                    });
                    located.push(location);
                }
            }
            at += length;
        }
        if spans.is_empty() {
            return Ok(Some(chunks));
        }
        let Some((chunks, contents)) = read(&spans)? else {
            return Ok(None);
        };
        for (location, found) in located.into_iter().zip(contents) {
            if location.length != found.length
                || location.digest.is_some_and(|it| it != found.digest)
            {
                return Err(Error::new(
                    Code::Unavailable,
                    "a saved flow has been replaced since it was located",
                ));
            }
        }
        Ok(Some(chunks))
    }
}

impl Opened {
    /// `digests` are as [`Opened::digests`].
    pub fn of_pieces(
        reader: Reader,
        roots: Arc<Roots>,
        pieces: Pieces,
        parts: u32,
        digests: Vec<Digest>,
    ) -> Self {
        let pieces = Arc::new(pieces);
        let (store, own) = (reader.clone(), pieces.clone());
        let ahead = Ahead::with(pieces.length(), move |bytes| {
            own.read(bytes, |spans| Ok(store.read_whole(spans).ok()))
                .ok()?
        });
        Self {
            bounds: pieces.bounds.clone(),
            saved: Some(Box::new(Fileless::Named(reader, pieces, ahead, roots))),
            number: crate::random::random() >> 32,
            parts,
            digests,
            ..Self::default()
        }
    }
}

impl Fileless {
    /// As [`Cursor::read`](super::Cursor::read).
    pub(super) fn read(
        &self,
        stretches: &[Stretch],
        mut buffers: &mut [IoSliceMut],
        wait: Wait,
    ) -> Result<bool, Error> {
        let (reader, pieces, ahead) = match self {
            Self::Supply(saved) => return saved.read(stretches, buffers, wait),
            Self::Named(.., roots) if roots.revoked.load(Relaxed) => {
                let message = "a source was opened before its tenant's rights changed";
                return Err(Error::new(Code::SourceChanged, message));
            }
            Self::Named(reader, pieces, ahead, _) => (reader, pieces, ahead),
        };
        let from_disk = |spans: &[Span]| match reader.read_whole(spans) {
            Ok(whole) => Ok(Some(whole)),
            Err(ReadError::Busy(_)) => Ok(None),
            Err(error) => Err(Error::new(Code::Unavailable, error.to_string())),
        };
        let read = |bytes: Range<u64>| {
            let mut found = ahead.take(&bytes, wait);
            if found.is_none() {
                found = pieces.read(bytes.clone(), |spans| Ok(reader.read_promptly(spans)))?;
            }
            if found.is_none() {
                ahead.begin(&bytes);
                found = ahead.take(&bytes, wait);
            }
            match found {
                None if wait == Wait::AsNeeded => pieces.read(bytes, from_disk),
                found => Ok(found),
            }
        };
        // The next opening has the flow repaired, or finds out why it cannot be.
        let reopen = |error: Error| Error::new(Code::SourceChanged, error.message);
        for stretch in stretches {
            let chunks = stretch.place().map(read);
            let Some(chunks) = chunks.transpose().map_err(reopen)?.flatten() else {
                return Ok(false);
            };
            for chunk in chunks {
                let copied = std::io::Read::read_vectored(&mut &chunk[..], buffers);
                IoSliceMut::advance_slices(&mut buffers, copied.expect("a slice can be read"));
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_of_joined_pieces_can_be_read() {
        let (blob, mut pieces) = (
            Blob::Memory(Bytes::from_static(b"abcdef")),
            Pieces::default(),
        );
        for range in [0..4, 0..2, 3..3, 3..6] {
            pieces.push(&blob, range);
        }
        for end in 0..=9 {
            for start in 0..=end {
                let chunks = pieces
                    .read(start as u64..end as u64, |_| Ok(None))
                    .unwrap()
                    .unwrap();
                assert_eq!(chunks.concat(), b"abcdabdef"[start..end]);
            }
        }
    }
}

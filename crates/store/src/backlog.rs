//! The batches that wait for a writer, and the order in which they go: that of the link.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tagflow_protocol::io::Piece;

use crate::batch::{Batch, Gap, Shape};
use crate::buffer::{BUFFER_BYTES, Buffer, LEAST_STREAMING_BYTES};
use crate::era::Era;
use crate::volume::VolumeId;

/// Nobody waits for the middle of a flow, so on a slow link it lingers to share a sync.
const LINGER: Duration = Duration::from_millis(20);

/// The oldest batch goes next once this many have passed it.
const MOST_PASSES: u32 = 16;

/// About this many flows are remembered, each in the place that it hashes to. Forgetting a flow's
/// end costs it [`LINGER`].
const REMEMBERED: usize = 509;

/// A new batch must be begun, in a buffer of this kind.
pub struct WantsBuffer {
    pub huge: bool,
}

pub struct Backlog {
    /// Oldest first. At most one for each home is open.
    pub batches: Vec<Batch>,
    begun: u64,
    passes: u32,
    streaming: bool,
    /// Handles of flows whose last byte has come. What else comes fills a gap, and may end them.
    ended: Vec<Option<u64>>,
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            batches: Vec::new(),
            begun: 0,
            passes: 0,
            streaming: false,
            ended: vec![None; REMEMBERED],
        }
    }

    /// Makes room for the start of a piece, in a gap that the caller must fill.
    pub fn place(
        &mut self,
        now: Instant,
        (piece, era): (Piece, &Arc<Era>),
        (home, shape): (VolumeId, Shape),
        spare: &mut Option<Buffer>,
    ) -> Result<Gap, WantsBuffer> {
        let ended = self.has_ended(&piece);
        let is_open = |batch: &Batch| batch.home == home && batch.is_open();
        let at = match self.batches.iter().rposition(is_open) {
            Some(at) => at,
            None => {
                let huge = self.streaming && shape.most_bytes >= BUFFER_BYTES / 2;
                let buffer = spare.take().ok_or(WantsBuffer { huge })?;
                let (serial, due) = (self.begun, now + LINGER);
                (self.batches).push(Batch::new(buffer, serial, (home, shape), era, due));
                self.begun += 1;
                self.batches.len() - 1
            }
        };
        let batch = &mut self.batches[at];
        let gap = batch.push(piece, era);
        let is_last = gap.bytes() == piece.length as usize;
        if !batch.is_small() || (is_last && (ended || piece.awaited)) {
            batch.due = batch.due.min(now);
        }
        self.streaming |= batch.data_bytes >= LEAST_STREAMING_BYTES;
        if is_last && (ended || piece.awaited) {
            // The flow's earlier bytes may have had another home.
            let lingering = self.batches.iter_mut().filter(|batch| batch.due > now);
            for batch in lingering.filter(|batch| batch.tickets.contains(&piece.key.ticket)) {
                batch.due = now;
            }
        }
        Ok(gap)
    }

    fn has_ended(&mut self, piece: &Piece) -> bool {
        let entry = &mut self.ended[(piece.handle % REMEMBERED as u64) as usize];
        if piece.offset + u64::from(piece.length) == piece.meta.length {
            *entry = Some(piece.handle);
        }
        *entry == Some(piece.handle)
    }

    /// A batch that has gaps to fill, and so has not been taken.
    pub fn filling(&mut self, serial: u64) -> &mut Batch {
        let found = self.batches.iter_mut().rfind(|b| b.serial == serial);
        found.expect("a batch stays while it has gaps")
    }

    /// Takes the best of the batches that `may_go`. Those of them that are still being filled are
    /// closed instead, so that they soon are not.
    pub fn take(&mut self, may_go: impl Fn(&Batch) -> bool) -> Option<Batch> {
        let (mut oldest, mut best) = (None, None);
        for (at, batch) in self.batches.iter_mut().enumerate() {
            if !may_go(batch) {
                continue;
            }
            if batch.is_filling() {
                batch.close();
                continue;
            }
            oldest.get_or_insert(at);
            best = Some(best.unwrap_or((batch.rank, at)).min((batch.rank, at)));
        }
        let (oldest, (_, best)) = (oldest?, best?);
        let passes = best != oldest && self.passes < MOST_PASSES;
        self.passes = if passes { self.passes + 1 } else { 0 };
        let batch = self.batches.remove(if passes { best } else { oldest });
        self.streaming = !self.batches.is_empty() || batch.data_bytes >= LEAST_STREAMING_BYTES;
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer::Pool;
    use crate::disk::BLOCK;

    #[test]
    fn the_oldest_batch_goes_once_sixteen_have_passed_it() {
        let (mut backlog, pool, era) = (Backlog::new(), Pool::default(), Arc::default());
        let shape = Shape {
            least_bytes: BLOCK,
            most_bytes: BLOCK,
        };
        for serial in 0..40 {
            let buffer = pool.take(BLOCK, false);
            let mut batch = Batch::new(buffer, serial, (0, shape), &era, Instant::now());
            batch.rank = u64::from(serial < 3);
            backlog.batches.push(batch);
        }
        let ranks = std::iter::from_fn(|| backlog.take(|_| true)).map(|batch| batch.rank);
        let heavy = ranks.enumerate().filter(|&(_, rank)| rank == 1);
        assert_eq!(Vec::from_iter(heavy.map(|(turn, _)| turn)), [16, 33, 39]);
    }
}

//! How much credit a path or a downlink carries beside other traffic, as learnt from loss. It falls by
//! a share and regrows by steps, as TCP's window does. The constants are from `journal/loss-limits.md`.

use crate::Nanos;

/// After a loss, this many tenths of the credit may stay outstanding, as in CUBIC.
const KEPT_TENTHS: u64 = 7;
/// A lone loss on a link that is full of this host's own flows only shows that several senders spent
/// their credit at once, so more is kept. Traffic that wants the link causes more losses, until they
/// follow each other or the link is no longer full: `journal/long-paths.md`.
const OWN_KEPT_PERCENT: u64 = 94;
/// The least for a path whose queue does not hold the usual least.
const NARROW_BYTES: u64 = 128 << 10;

/// Bytes that did not come.
#[derive(Clone, Copy)]
pub(super) struct Loss {
    pub bytes: u64,
    pub granted_at: Nanos,
    pub round_trip: Nanos,
    /// For how long they may still come.
    pub timeout: Nanos,
    /// The credit that was outstanding.
    pub used: u64,
    /// Whether this host's own flows kept the link full all the same.
    pub link_was_full: bool,
    /// Whether the least limit fills under half of a round trip. If not, the path is not slow, and
    /// loss that goes on at that limit has some other cause.
    pub took_long: bool,
}

/// What a limit moves between, and what it regrows by in a round trip.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub least: u64,
    pub most: u64,
    pub growth: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub bytes: u64,
    cut_at: Nanos,
    /// The limit before the cuts that may yet prove needless, and the bytes that would prove it.
    undone: u64,
    missing: u64,
}

impl Limit {
    pub const NONE: Self = Self {
        bytes: u64::MAX,
        cut_at: 0,
        undone: u64::MAX,
        missing: 0,
    };

    /// Falls once for all the credit that was outstanding together, and says whether it did.
    pub fn cut(&mut self, now: Nanos, loss: Loss, bounds: Bounds) -> bool {
        let is_new = loss.granted_at >= self.cut_at;
        // A late thread causes several cuts before the bytes of the first have come.
        if is_new && (self.missing == 0 || now > self.cut_at + loss.timeout) {
            (self.undone, self.missing) = (self.bytes, 0);
        }
        self.missing += loss.bytes;
        if is_new {
            let kept = match self.is_lone(loss) && loss.link_was_full {
                true => self.bytes.min(bounds.most) * OWN_KEPT_PERCENT / 100,
                false => self.bytes.min(loss.used) * KEPT_TENTHS / 10,
            };
            (self.bytes, self.cut_at) = (kept.max(bounds.least), now);
        }
        is_new
    }

    /// Whether the round trip before this loss lost nothing.
    fn is_lone(&self, loss: Loss) -> bool {
        loss.granted_at >= self.cut_at + loss.round_trip
    }

    /// The bounds of one path. The least is lower once the path has shown that it cannot take it: it
    /// is already below that, or is slow and loses in every round trip with hardly more.
    pub fn path_bounds(&self, loss: Loss, bounds: Bounds) -> Bounds {
        let Bounds { least, .. } = bounds;
        let overflows = loss.took_long && !self.is_lone(loss);
        let is_narrow = self.bytes < least || (overflows && self.bytes < least + least / 8);
        Bounds {
            least: if is_narrow {
                least.min(NARROW_BYTES)
            } else {
                least
            },
            ..bounds
        }
    }

    /// Bytes that seemed lost were only late. Once that holds for all of them, their cuts are undone,
    /// and it returns true. A path that overflows reorders too, so some of them prove nothing.
    pub fn came_late(&mut self, bytes: u64) -> bool {
        let has_all = (1..=bytes).contains(&self.missing);
        self.missing = self.missing.saturating_sub(bytes);
        if has_all {
            self.undo();
        }
        has_all
    }

    pub fn undo(&mut self) {
        (self.bytes, self.missing) = (self.bytes.max(self.undone), 0);
    }

    pub fn grow(&mut self, arrived: u64, bounds: Bounds) {
        self.bytes = (self.bytes).saturating_add(arrived * bounds.growth / self.bytes);
    }
}

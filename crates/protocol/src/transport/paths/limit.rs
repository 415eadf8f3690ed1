//! How much credit a path or a downlink carries beside other traffic, as learnt from loss. It falls by
//! a share and regrows by steps, as TCP's window does. The constants are from `journal/loss-limits.md`.

use crate::Nanos;

/// After a loss, this share of the credit may stay outstanding, as in CUBIC.
pub(super) const KEPT: f64 = 0.7;
/// Or this share of what the link did deliver, if that is more and the round trip before lost nothing.
/// Such a loss only shows that several senders spent their credit at once: `journal/long-paths.md`.
const KEPT_OF_DELIVERED: f64 = 0.94;

/// The least for a path whose queue does not hold the usual least.
const NARROW_BYTES: u64 = 128 << 10;

/// Bytes that did not come.
#[derive(Clone, Copy)]
pub(super) struct Loss {
    pub bytes: u64,
    pub granted_at: Nanos,
    /// For how long they may still come.
    pub timeout: Nanos,
    /// The credit that was outstanding.
    pub used: u64,
    /// The share of the link that this host's own flows filled all the same.
    pub filled: f64,
    /// The usual least would fill under half of the link. If not, it overflows no queue, and loss that
    /// goes on has some other cause.
    pub is_slow: bool,
    /// What a limit moves between.
    pub least: u64,
    pub window: u64,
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
    pub fn cut(&mut self, now: Nanos, loss: Loss) -> bool {
        let is_new = loss.granted_at >= self.cut_at;
        // A late thread causes several cuts before the bytes of the first have come.
        if is_new && (self.missing == 0 || now > self.cut_at + loss.timeout) {
            (self.undone, self.missing) = (self.bytes, 0);
        }
        self.missing += loss.bytes;
        if is_new {
            let [used, allowed] = [loss.used, loss.window].map(|most| self.bytes.min(most) as f64);
            let is_lone = loss.granted_at - self.cut_at >= now.saturating_sub(loss.granted_at);
            let delivered = if is_lone { loss.filled * allowed } else { 0.0 };
            let kept = (KEPT * used).max(KEPT_OF_DELIVERED * delivered);
            let least = match self.bytes < loss.least || (loss.is_slow && !is_lone) {
                true => loss.least.min(NARROW_BYTES),
                false => loss.least,
            };
            (self.bytes, self.cut_at) = (least.max(kept as u64), now);
        }
        is_new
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

    /// Rises by `growth` in each round trip.
    pub fn grow(&mut self, arrived: u64, growth: u64) {
        self.bytes = (self.bytes).saturating_add(arrived * growth / self.bytes);
    }
}

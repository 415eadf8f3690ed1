//! The uplink's real rate. A link that has gone slow, or is shared, backs up into this host's own
//! machine. Bytes that wait there are in no order, so only a few are let in.
//!
//! The machine may also have a queue for one receiver alone, and the kernel's count does not tell. So while
//! it is backed up, the receivers of bursts are pinged. One queue keeps their answers in order. A receiver whose
//! answer is passed has a queue *apart*, and what may be in that is allowed on top.
//! A slow link whose ports take turns also lets answers pass now and then. So it takes a wide gap or a second
//! pass, and a prompt answer ends it.
//! See `one-queued-path-holds-whole-uplink.md` and `slow-link-is-named-late.md` in `journal/bugs`.

use rustc_hash::FxHashMap;

use super::gauge::Gauge;
use super::{GRANTS, MEMORY, Sizes};
use crate::transport::config::PATIENCE;
use crate::{HostId, Nanos};

/// The least time between two pings to a receiver. Pongs have no names, so the last must have come too.
const PING_INTERVAL: Nanos = PATIENCE / 2;
/// A ping counts as lost after so long, which such a queue can take.
const LOST_AFTER: Nanos = 8 * MEMORY;
const APART_FOR: Nanos = 2 * MEMORY;
/// The kernel counts the memory of what waits, which is up to so many times its bytes.
const MEMORY_PER_BYTE: u64 = 2;

#[derive(Default)]
struct Sounding {
    pinged_at: Nanos,
    is_answered: bool,
    /// Bytes sent since that ping, and since the last that was answered. Earlier ones have left.
    since_ping: u64,
    in_doubt: u64,
    /// Since its last prompt answer.
    was_passed: bool,
    apart_until: Option<Nanos>,
}

pub(in crate::transport) struct Uplink {
    pub(super) gauge: Gauge,
    /// For how long the machine has been backed up since the last burst, and when it was last found so.
    held: Nanos,
    held_at: Option<Nanos>,
    /// Until when receivers are pinged.
    sounds_until: Nanos,
    any_apart_until: Nanos,
    soundings: FxHashMap<HostId, Sounding>,
    /// When the latest ping or offer that has been answered was sent, and to whom.
    latest: (Nanos, HostId),
}

impl Uplink {
    pub fn new() -> Self {
        Self {
            gauge: Gauge::SOUND,
            held: 0,
            held_at: None,
            sounds_until: 0,
            any_apart_until: 0,
            soundings: FxHashMap::default(),
            latest: (0, 0),
        }
    }

    pub fn most_unsent(&self, sizes: &Sizes) -> u64 {
        // In a plain queue that other traffic fills, the share of the link is the share of the queue.
        let own = (self.gauge.scale(sizes, sizes.window)).max(sizes.window / GRANTS);
        let apart = (self.soundings.values()).filter(|it| it.apart_until.is_some());
        own + MEMORY_PER_BYTE * apart.map(|it| it.in_doubt).sum::<u64>()
    }

    /// The machine is backed up.
    pub fn hold(&mut self, now: Nanos, sizes: &Sizes) {
        self.sounds_until = now + PATIENCE;
        if let Some(before) = self.held_at.replace(now) {
            // While there is credit it is asked after each quantum's time. A longer gap was idle.
            self.held += now.saturating_sub(before).min(sizes.time_of(sizes.window));
        }
    }

    pub fn send(&mut self, now: Nanos, sizes: &Sizes, bytes: u64) {
        self.held_at = None;
        let busy = std::mem::take(&mut self.held) + sizes.time_of(bytes);
        (self.gauge).count(now, sizes, (bytes, busy), sizes.window / GRANTS);
    }

    /// Counts a burst for its receiver. Returns whether a ping is to go with it.
    pub fn sound(&mut self, now: Nanos, to: HostId, bytes: u64) -> bool {
        // A queue stays apart only for as long as some other answer passes it.
        let sounds = now < self.sounds_until
            || (now < self.any_apart_until && now >= self.latest.0 + PING_INTERVAL);
        let is_new = !self.soundings.contains_key(&to);
        if is_new && !sounds {
            return false;
        }
        let it = self.soundings.entry(to).or_default();
        let is_due = it.is_answered && now >= it.pinged_at + PING_INTERVAL;
        let pings = is_new || (is_due && (sounds || it.apart_until.is_some()));
        if pings {
            (it.pinged_at, it.is_answered, it.since_ping) = (now, false, 0);
        }
        it.since_ping += bytes;
        it.in_doubt += bytes;
        pings
    }

    /// A receiver has answered an offer or a ping of that time.
    pub fn answered(&mut self, asked_at: Nanos, by: HostId) {
        self.latest = self.latest.max((asked_at, by));
    }

    pub fn pong(&mut self, now: Nanos, sizes: &Sizes, from: HostId) {
        let Some(it) = self.soundings.get_mut(&from).filter(|it| !it.is_answered) else {
            return;
        };
        (it.is_answered, it.in_doubt) = (true, it.since_ping);
        let pinged_at = it.pinged_at;
        let is_passed_by = |margin| pinged_at + margin < self.latest.0 && self.latest.1 != from;
        if is_passed_by(sizes.least_timeout) {
            if std::mem::replace(&mut it.was_passed, true) || is_passed_by(PING_INTERVAL) {
                it.apart_until = Some(now + APART_FOR);
                self.any_apart_until = now + LOST_AFTER;
            }
        } else if now < pinged_at + 2 * sizes.least_timeout {
            (it.was_passed, it.apart_until) = (false, None);
        }
        self.answered(pinged_at, from);
    }

    pub fn sweep(&mut self, now: Nanos) {
        self.gauge.forget_if_idle(now);
        self.soundings.retain(|_, it| {
            if !it.is_answered {
                return now < it.pinged_at + LOST_AFTER;
            }
            it.apart_until.take_if(|until| *until <= now);
            it.apart_until.is_some() || now < it.pinged_at + PING_INTERVAL
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;
    use crate::transport::{Config, Policy};

    /// Whether a receiver is apart in the end, if each of its pings is passed by so many milliseconds.
    fn is_apart_after(gaps: &[Nanos]) -> bool {
        let config = Config::new(Policy::FifoTiers, 125_000_000, 8972);
        let (sizes, mut uplink) = (Sizes::new(&config), Uplink::new());
        let plain = uplink.most_unsent(&sizes);
        for (round, gap) in (1..).zip(gaps) {
            let pinged_at = round * 2 * PING_INTERVAL;
            let passed_at = pinged_at + gap * MILLISECOND;
            uplink.hold(pinged_at, &sizes);
            assert!(uplink.sound(pinged_at, 1, 60_000));
            uplink.answered(passed_at, 2);
            uplink.pong(passed_at + MILLISECOND, &sizes, 1);
        }
        uplink.most_unsent(&sizes) > plain
    }

    #[test]
    fn a_slow_links_disorder_puts_no_receiver_apart() {
        assert!(!is_apart_after(&[30]), "one pass");
        assert!(!is_apart_after(&[30, 0, 30]), "now and then");
        assert!(!is_apart_after(&[30, 30, 0]), "a prompt answer");
        assert!(is_apart_after(&[30, 30]), "a short queue of its own");
        assert!(is_apart_after(&[200]), "a long one");
    }
}

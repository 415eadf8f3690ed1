//! The bytes that a receiver has taken and not yet synced, and how many its disks should have.
//!
//! Bytes that wait at their senders can still be passed by any coflow, and leave those senders'
//! links to others. So the limit is only what keeps the disks busy, at the rate that they have
//! shown. They write in rank order, so a coflow's credit does not wait for the bytes of worse ones. The constants
//! are from `journal/disk-credit.md`.

use rustc_hash::FxHashMap;

use super::config::Config;
use crate::{MILLISECOND, Nanos, SECOND, Ticket};

/// Unsynced bytes may stand for this many of the disks' pauses, to ride out a slow sync.
const PAUSES: f64 = 3.0;
/// A slow sync is remembered for about this much of the disks' busy time.
const MEMORY: Nanos = SECOND / 2;
/// The rate is measured over this much busy time.
const SPAN: Nanos = 10 * MILLISECOND;
/// The disks are pressed while they hold this fraction of the limit.
const PRESSED_SHARE: u64 = 3;
/// With less, a disk would idle during each grant's round trip.
const LEAST_QUANTA: u64 = 3;
/// On a slow link, this leaves room to gather a write that is worth its sync before credit waits.
const LEAST_BUFFER_BYTES: f64 = (512 << 10) as f64;
/// The most that pauses count for, in time of the link and in memory.
const MOST_BUFFER: Nanos = 50 * MILLISECOND;
const MOST_BUFFER_BYTES: u64 = 24 << 20;

pub(super) struct Unsynced {
    pub bytes: u64,
    /// Those of each coflow that has any, and its latest rank at the disks.
    of_coflows: FxHashMap<Ticket, (u64, u64)>,
    /// The latest of them, for which the store has not been hurried.
    lingering: u64,
    /// The disks' rate over the link's, up to 1. Only pressed disks can show that it is lower.
    share: f64,
    is_tried: bool,
    /// The longest of the recent waits for a pressed disk's next answer. Unlike the time that a
    /// byte takes, it does not grow with the backlog, so the limit cannot feed on itself.
    longest_pause: Nanos,
    /// Since the last answer, or since the disks had any bytes, and since they were pressed.
    busy_since: Nanos,
    pressed_since: Option<Nanos>,
    span: Span,
    /// The limit when bytes last came.
    limit: u64,
    link_bytes_per_nano: f64,
    least: u64,
    most_buffer: u64,
}

#[derive(Default)]
struct Span {
    bytes: u64,
    busy: Nanos,
    pressed: Nanos,
}

impl Unsynced {
    pub fn new(config: &Config) -> Self {
        Self {
            bytes: 0,
            of_coflows: FxHashMap::default(),
            lingering: 0,
            share: 1.0,
            is_tried: false,
            longest_pause: 0,
            busy_since: 0,
            pressed_since: None,
            span: Span::default(),
            limit: 0,
            link_bytes_per_nano: config.link_bytes_per_s as f64 / SECOND as f64,
            least: LEAST_QUANTA * config.quantum(),
            most_buffer: config.bytes_in(MOST_BUFFER).min(MOST_BUFFER_BYTES),
        }
    }

    /// The most that may be granted or unsynced, on a link that needs a `window` of credit.
    pub fn limit(&self, window: u64) -> u64 {
        let paused = PAUSES * self.longest_pause as f64 * self.link_bytes_per_nano;
        let buffer = (self.share * paused.max(LEAST_BUFFER_BYTES)).min(self.most_buffer as f64);
        let window = self.share * window as f64;
        self.least.max((window + buffer.max(window / 2.0)) as u64)
    }

    /// How many more a coflow of this rank may have, since the disks will write its bytes first. That is at most
    /// the `limit` again, which bounds the memory.
    pub fn passed_by(&self, (ticket, rank): (Ticket, u64), limit: u64) -> u64 {
        let worse = (self.of_coflows.iter()).filter(|(other, it)| it.1 > rank && **other != ticket);
        let bytes: u64 = worse.map(|(_, (bytes, _))| bytes).sum();
        bytes.min(limit).min(MOST_BUFFER_BYTES)
    }

    /// What the disks can take, up to the link's rate, once they have had work.
    pub fn bytes_per_s(&self) -> Option<u64> {
        let rate = self.share * self.link_bytes_per_nano * SECOND as f64;
        self.is_tried.then_some(rate as u64)
    }

    pub fn add(&mut self, now: Nanos, (ticket, rank): (Ticket, u64), bytes: u64, window: u64) {
        if bytes > 0 {
            let own = self.of_coflows.entry(ticket).or_default();
            *own = (own.0 + bytes, rank);
        }
        if self.bytes == 0 {
            self.busy_since = now;
        }
        self.bytes += bytes;
        self.limit = self.limit(window);
        if self.is_pressed() {
            self.pressed_since.get_or_insert(now);
        }
    }

    /// Returns whether the store must not let the bytes that were just added linger, since credit may soon
    /// wait for them. Those that follow gather again (`journal/slow-links.md`).
    pub fn linger(&mut self, bytes: u64, most: u64) -> bool {
        self.lingering = self.bytes.min(self.lingering + bytes);
        let hurries = self.lingering > most;
        if hurries {
            self.lingering = 0;
        }
        hurries
    }

    pub fn most_lingering(&self, window: u64) -> u64 {
        self.limit(window) / PRESSED_SHARE
    }

    pub fn synced(&mut self, now: Nanos, ticket: Ticket, bytes: u64) {
        if bytes == 0 {
            return;
        }
        match self.of_coflows.get_mut(&ticket) {
            Some((own, _)) if *own > bytes => *own -= bytes,
            _ => _ = self.of_coflows.remove(&ticket),
        }
        let since = |then| now.saturating_sub(then).min(MEMORY);
        let (busy, pause) = (since(self.busy_since), self.pressed_since.map_or(0, since));
        // Pieces that share a sync are one answer, so a span ends only when the next begins.
        if busy > 0 && self.span.busy >= SPAN {
            self.learn_rate();
        }
        self.span.bytes += bytes;
        self.span.busy += busy;
        self.span.pressed += pause;
        let faded = self.longest_pause - self.longest_pause * busy / MEMORY;
        self.longest_pause = faded.max(pause);
        self.bytes = self.bytes.saturating_sub(bytes);
        (self.busy_since, self.pressed_since) = (now, self.is_pressed().then_some(now));
    }

    fn is_pressed(&self) -> bool {
        self.bytes > self.limit / PRESSED_SHARE
    }

    fn learn_rate(&mut self) {
        self.is_tried = true;
        let span = std::mem::take(&mut self.span);
        let shown = span.bytes as f64 / (span.busy as f64 * self.link_bytes_per_nano);
        if shown > self.share {
            self.share = shown.min(1.0);
        } else if span.pressed > span.busy * 3 / 4 {
            self.share += (shown - self.share) / 2.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::Policy;

    const WINDOW: u64 = 8 << 20;

    const GIANT: (Ticket, u64) = coflow(1, 50);

    const fn coflow(micros: u64, rank: u64) -> (Ticket, u64) {
        let (host, salt) = (0, 0);
        (Ticket { micros, host, salt }, rank)
    }

    #[test]
    fn a_coflow_passes_the_unsynced_bytes_of_worse_ones_and_never_its_own() {
        let (mut unsynced, middling) = (fast_link(), coflow(2, 30));
        unsynced.add(SECOND, GIANT, 700, WINDOW);
        unsynced.add(SECOND, middling, 200, WINDOW);
        let askers = [
            coflow(3, 10),
            coflow(2, 10),
            coflow(3, 30),
            coflow(1, 40),
            coflow(3, 50),
        ];
        assert_eq!(
            askers.map(|it| unsynced.passed_by(it, 800)),
            [800, 700, 700, 0, 0]
        );
        unsynced.synced(SECOND, GIANT.0, 700);
        unsynced.synced(SECOND, middling.0, 150);
        assert_eq!(unsynced.passed_by(askers[0], 800), 50);
        assert_eq!(unsynced.of_coflows.len(), 1);
    }

    /// Keeps the limit full, on a disk that saves up to `bytes` every `ms`. Returns the limit.
    fn press(unsynced: &mut Unsynced, now: &mut Nanos, bytes: u64, ms: u64, times: u32) -> u64 {
        for _ in 0..times {
            let room = unsynced.limit(WINDOW).saturating_sub(unsynced.bytes);
            unsynced.add(*now, GIANT, room, WINDOW);
            *now += ms * MILLISECOND;
            unsynced.synced(*now, GIANT.0, bytes.min(unsynced.bytes));
        }
        unsynced.limit(WINDOW)
    }

    fn hurries(unsynced: &mut Unsynced, now: Nanos, bytes: u64, window: u64) -> bool {
        unsynced.add(now, GIANT, bytes, window);
        unsynced.linger(bytes, unsynced.most_lingering(window))
    }

    fn fast_link() -> Unsynced {
        Unsynced::new(&Config::new(Policy::FifoTiers, 3_125_000_000, 8_972))
    }

    #[test]
    fn the_limit_follows_the_disks_rate_down_and_up() {
        let (mut unsynced, mut now) = (fast_link(), SECOND);
        assert!(press(&mut unsynced, &mut now, 250_000, 1, 100) < 3 << 20);
        assert!(press(&mut unsynced, &mut now, 3_200_000, 1, 40) > 2 * WINDOW);
    }

    #[test]
    fn a_slow_sync_counts_for_a_while() {
        let (mut unsynced, mut now) = (fast_link(), SECOND);
        let usual = press(&mut unsynced, &mut now, 1_000_000, 1, 100);
        press(&mut unsynced, &mut now, 1_000_000, 40, 1);
        assert!(press(&mut unsynced, &mut now, 1_000_000, 1, 200) > 3 * usual);
        assert!(press(&mut unsynced, &mut now, 1_000_000, 1, 5_000) <= usual);
    }

    #[test]
    fn a_slow_link_gathers_a_whole_write_before_credit_waits_for_it() {
        let config = Config::new(Policy::FifoTiers, 12_500_000, 8_972);
        let window = 8 * config.quantum();
        assert!(!hurries(
            &mut Unsynced::new(&config),
            SECOND,
            200_000,
            window
        ));
    }

    #[test]
    fn bytes_that_follow_a_hurried_write_gather_for_the_next() {
        let (mut unsynced, burst) = (fast_link(), 1 << 20);
        let hurries = [0; 10].map(|_| u8::from(hurries(&mut unsynced, SECOND, burst, WINDOW)));
        assert_eq!(hurries, [0, 0, 0, 0, 1, 0, 0, 0, 0, 1]);
    }

    #[test]
    fn a_trickle_that_lingers_says_nothing_of_the_disk() {
        let (mut unsynced, mut now) = (fast_link(), SECOND);
        let before = unsynced.limit(WINDOW);
        for _ in 0..100 {
            assert!(!hurries(&mut unsynced, now, 10_000, WINDOW));
            now += 20 * MILLISECOND;
            unsynced.synced(now, GIANT.0, 10_000);
        }
        assert_eq!(unsynced.limit(WINDOW), before);
    }
}

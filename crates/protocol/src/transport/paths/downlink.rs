//! The window: how much credit fills the downlink, by its real rate and its round trip.
//!
//! Data that takes longer than the whole window lasts has two possible causes. The path is long, or
//! other traffic keeps a queue on it, and the window must grow. Or the link is slow, the queue is this
//! host's own, and the window must shrink. A *probe* tells which: grants pause until the credit has
//! drained, and the next one is timed. See `journal/one-controller.md`.
//!
//! Senders that are each late by their own time need a larger window too. No queue of this host's could
//! have reordered their data, so the window *stretches* by how far they do: `journal/noisy-hosts.md`.

use super::gauge::Gauge;
use super::{GRANTS, Issue, MEMORY, Sizes};
use crate::{HostId, Nanos};

/// A probe idles the link for a round trip. The next waits for so many, or for so many least timeouts.
const TRIPS_PER_PROBE: u64 = 8;
/// The most of the link that a round trip counts for, in bytes. It bounds the memory.
pub(super) const MOST_IN_FLIGHT: u64 = 48 << 20;
/// The window stretches by so many times the mean disorder, which is taken over about so many bursts.
const STRETCH: u64 = 3;
const DISORDER_BURSTS: u64 = 32;
/// It stretches by at most this much, since all of that may come at once.
const MOST_STRETCH: u64 = 1 << 20;

#[derive(Clone, Copy)]
enum Probe {
    /// None may start before then.
    Rests(Nanos),
    /// Grants wait until no credit is out, or until then.
    Drains(Nanos),
    /// Grants went on at that time, and the first of their data will tell.
    Listens(Nanos),
}

/// The sender whose late data set off the last probe. Its path may be what is slow, so that is gauged
/// apart, and only others' data can show the downlink to be.
struct Suspect {
    host: HostId,
    gauge: Gauge,
    queued: Nanos,
}

pub(super) struct Downlink {
    /// What the last probe took, or any less that data has taken since.
    round_trip: Option<Nanos>,
    probe: Probe,
    /// The mean time by which data is passed by other senders'.
    disorder: Nanos,
    /// Since when all data has been late.
    late_since: Option<Nanos>,
    /// What the latest data took.
    pub took: Nanos,
    /// What data took before the last probe.
    took_before: Nanos,
    /// The probe took under half of that, so until then any queue is taken to be this host's own.
    own_until: Nanos,
    /// How long the latest data waited in such a queue.
    queued: Nanos,
    gauge: Gauge,
    suspect: Option<Suspect>,
}

impl Downlink {
    pub const SOUND: Self = Self {
        round_trip: None,
        probe: Probe::Rests(0),
        disorder: 0,
        late_since: None,
        took: 0,
        took_before: 0,
        own_until: 0,
        queued: 0,
        gauge: Gauge::SOUND,
        suspect: None,
    };

    pub fn round_trip(&self) -> Nanos {
        self.round_trip.unwrap_or(0)
    }

    /// The window at the configured rate. A long path gets only half of the usual one on top of its
    /// needs: any more would stand in a queue.
    fn window_with(&self, sizes: &Sizes, stretch: u64) -> u64 {
        let in_flight = sizes.bytes_in(self.round_trip()).min(MOST_IN_FLIGHT);
        sizes
            .window
            .max(in_flight * 5 / 4 + sizes.window / 2 + stretch)
    }

    fn sound_window(&self, sizes: &Sizes) -> u64 {
        let most = MOST_STRETCH.min(sizes.buffer.saturating_sub(sizes.window));
        self.window_with(sizes, sizes.bytes_in(STRETCH * self.disorder).min(most))
    }

    pub fn steady_window(&self, sizes: &Sizes) -> u64 {
        self.gauge.scale(sizes, self.window_with(sizes, 0))
    }

    /// Data has come after some that was granted so much later. Beyond the least timeout it was set apart.
    pub fn note_order(&mut self, sizes: &Sizes, passed_by: Nanos) {
        let sum = (DISORDER_BURSTS - 1) * self.disorder + passed_by.min(sizes.least_timeout);
        self.disorder = sum / DISORDER_BURSTS;
    }

    fn window_by(&self, gauge: &Gauge, sizes: &Sizes) -> u64 {
        gauge.scale(sizes, self.sound_window(sizes))
    }

    pub fn window(&self, sizes: &Sizes) -> u64 {
        self.window_by(&self.gauge, sizes)
    }

    /// The part of it that one sender may have, if its path is slow.
    pub fn window_of(&self, sender: HostId, sizes: &Sizes) -> Option<u64> {
        let suspect = self.suspect.as_ref().filter(|it| it.host == sender)?;
        Some(self.window_by(&suspect.gauge, sizes)).filter(|&own| own < self.window(sizes))
    }

    pub fn slowness(&self) -> f64 {
        self.gauge.lasting()
    }

    /// Until when grants wait, with so much credit out.
    pub fn pause(&self, granted: u64) -> Nanos {
        match self.probe {
            Probe::Drains(until) if granted > 0 => until,
            _ => 0,
        }
    }

    pub fn grant(&mut self, now: Nanos, granted: u64) {
        if matches!(self.probe, Probe::Drains(_)) && now >= self.pause(granted) {
            self.probe = Probe::Listens(now);
        }
    }

    /// Data took so long since its grant, apart from its wait at the sender. A late
    /// thread makes data late only for a moment.
    pub fn sample(
        &mut self,
        now: Nanos,
        sizes: &Sizes,
        sender: HostId,
        (issue, took): (Issue, Nanos),
        timeout: Nanos,
    ) {
        // The less credit was out, the longer a queue must be to be this host's concern.
        let allowed = self.window_of(sender, sizes).unwrap_or(self.window(sizes));
        let unused = allowed.min(sizes.window) as f64 / issue.granted.max(1) as f64;
        let is_late =
            took as f64 > sizes.time_of(self.sound_window(sizes)) as f64 * unused.max(1.0);
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
        match self.probe {
            Probe::Listens(since) if issue.at >= since => {
                self.round_trip = Some(took);
                // A window that is already scaled leaves too short a queue for the first test.
                let is_scaled = self.window(sizes) < self.sound_window(sizes);
                let is_own = took < self.took_before / 2 || (is_scaled && !is_late);
                self.own_until = if is_own { now + MEMORY } else { 0 };
                self.probe = Probe::Rests(now + TRIPS_PER_PROBE * took.max(sizes.least_timeout));
            }
            Probe::Rests(until)
                if is_late
                    && now >= until
                    && self
                        .late_since
                        .is_some_and(|at| now >= at + took.max(sizes.least_timeout)) =>
            {
                (self.probe, self.took_before) = (Probe::Drains(now + timeout), took);
                self.suspect.take_if(|it| it.host != sender);
                self.suspect.get_or_insert(Suspect {
                    host: sender,
                    gauge: self.gauge,
                    queued: 0,
                });
            }
            _ => {}
        }
        self.took = took;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        self.queued = (took - self.round_trip()) * u64::from(now < self.own_until);
        if let Some(suspect) = self.suspect.as_mut().filter(|it| it.host == sender) {
            suspect.queued = self.queued;
        }
    }

    pub fn arrived(&mut self, now: Nanos, sizes: &Sizes, sender: HostId, bytes: u64) {
        let span = self.window(sizes) / GRANTS;
        let own_span = self
            .window_of(sender, sizes)
            .map_or(span, |own| own / GRANTS);
        if let Some(suspect) = self.suspect.as_mut().filter(|it| it.host == sender) {
            (suspect.gauge).arrive(now, sizes, (bytes, suspect.queued), own_span);
            // It can only show that the downlink is faster than was thought.
            if suspect.gauge.slowness() >= self.gauge.slowness() {
                return self.gauge.arrive(now, sizes, (0, 0), span);
            }
        }
        self.gauge.arrive(now, sizes, (bytes, self.queued), span);
    }

    pub fn forget_if_idle(&mut self, now: Nanos) {
        self.gauge.forget_if_idle(now);
        (self.suspect.iter_mut()).for_each(|suspect| suspect.gauge.forget_if_idle(now));
    }
}

//! Finds the receivers whose flows a spare would save sooner, though it had to start again.
//!
//! The peers that have finished show how long that would take. A receiver is a *laggard* once it has had half as long
//! again, and at its recent pace needs over twice as long. So a wrong guess cannot double a stage's time. More bytes
//! than its peers do not make it one, and nor does a link that is busy with other coflows, or a hindrance at its senders.
//!
//! `journal/spare-receivers.md` has the measurements behind its numbers.

use std::collections::BTreeMap;

use super::stragglers::FAR_SLOWER;
use crate::control::message::Pulse;
use crate::{HostId, MILLISECOND, Nanos, SECOND};

/// A host on busy cores can lose a shorter time for no fault of its own.
const LEAST_WINDOW: Nanos = 200 * MILLISECOND;
/// A shorter span gives no rate.
const LEAST_SPAN: Nanos = 25 * MILLISECOND;
/// The last few flows of a large fan say more of their senders.
const LEAST_PART_LEFT: u32 = 8;
const MOST_SAMPLES: usize = 64;

/// What a receiver has said of its work.
#[derive(Clone, Copy)]
pub struct Progress {
    pub saved_bytes: u64,
    /// With those that are still to come, as far as it knows.
    pub all_bytes: u64,
    pub flows: u32,
    pub saved_flows: u32,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Nanos,
    saved_bytes: u64,
    pulse: Option<Pulse>,
}

/// A receiver's time with flows to save.
struct Spell {
    since: Nanos,
    /// The flows that it had saved before.
    flows_before: u32,
    /// The first is from its start.
    samples: Vec<Sample>,
    progress: Option<Progress>,
}

/// A spell that has ended.
#[derive(Clone, Copy)]
struct Feat {
    took: Nanos,
    rate: u64,
}

#[derive(Default)]
pub struct Laggards {
    /// An earlier term may have seen any of the bytes saved, so each receiver's first report only says where it starts.
    pub is_resumed: bool,
    spells: BTreeMap<HostId, Spell>,
    /// Each host's last.
    feats: BTreeMap<HostId, Feat>,
    /// The most bytes a second that any receiver has shown.
    best_rate: u64,
    /// The sampled senders' last pulses, and whether their links had room before those.
    senders: BTreeMap<HostId, Option<(Pulse, Option<bool>)>>,
    /// In order, as of the last judgement, each with the start of the span that it was judged by.
    behind: Vec<(HostId, Nanos)>,
    are_senders_free: bool,
    /// When half of them were last found hindered.
    hindered_at: Nanos,
}

fn rate(bytes: u64, span: Nanos) -> u64 {
    scale(bytes, SECOND, span)
}

fn scale(value: u64, times: u64, over: u64) -> u64 {
    let scaled = u128::from(value) * u128::from(times) / u128::from(over.max(1));
    scaled.try_into().unwrap_or(u64::MAX)
}

/// What a link has carried each second between two pulses, one way.
fn carried(earlier: Pulse, later: Pulse, way: usize) -> Option<u64> {
    let span = later
        .at
        .checked_sub(earlier.at)
        .filter(|&it| it >= LEAST_SPAN)?;
    Some(rate(
        later.carried[way].checked_sub(earlier.carried[way])?,
        span,
    ))
}

fn median(mut values: Vec<u64>) -> Option<u64> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

impl Spell {
    /// The bytes that it has saved in all, and has yet to.
    fn bytes(&self) -> Option<(u64, u64)> {
        let (progress, first) = (self.progress?, self.samples.first()?);
        let done = progress.saved_bytes.saturating_sub(first.saved_bytes);
        Some((
            done,
            progress.all_bytes.saturating_sub(progress.saved_bytes),
        ))
    }

    fn behind_since(&self, now: Nanos, usual: Feat, best_rate: u64) -> Option<Nanos> {
        let ((done, left), progress) = (self.bytes()?, self.progress?);
        let again = (usual.took).max(scale(done.saturating_add(left), SECOND, usual.rate));
        let start = now.checked_sub(scale(again, 3, 2).max(LEAST_WINDOW))?;
        let first = self.samples.iter().rposition(|it| it.at <= start)?;
        let lately = (progress.saved_bytes).saturating_sub(self.samples[first].saved_bytes);
        let mut pulses = self.samples[first..].iter().filter_map(|it| it.pulse);
        let (earliest, latest) = (pulses.next()?, pulses.next_back()?);
        let flows = progress.flows.saturating_sub(self.flows_before);
        // One that no sender reaches has no idea of its size.
        let is_behind = (left > scale(lately, 3, 2) || (done, left) == (0, 0))
            && progress.flows - progress.saved_flows >= (flows / LEAST_PART_LEFT).max(2)
            && carried(earliest, latest, 1)?.saturating_mul(FAR_SLOWER) < best_rate
            && !latest.rack_bound[1];
        is_behind.then_some(start)
    }
}

impl Laggards {
    /// Takes the receivers that have flows to save, in order, each with the bytes that it has.
    pub fn follow(&mut self, now: Nanos, busy: impl Iterator<Item = (HostId, u64, u32)>) {
        let mut before = std::mem::take(&mut self.spells);
        for (host, saved_bytes, flows_before) in busy {
            let (at, pulse) = (now, None);
            let first = Sample {
                at,
                saved_bytes,
                pulse,
            };
            let is_known = saved_bytes > 0 || !self.is_resumed;
            let spell = before.remove(&host).unwrap_or_else(|| Spell {
                since: now,
                flows_before,
                samples: Vec::from_iter(is_known.then_some(first)),
                progress: None,
            });
            self.spells.insert(host, spell);
        }
    }

    pub fn on_report(
        &mut self,
        now: Nanos,
        host: HostId,
        progress: Progress,
        pulse: Option<Pulse>,
    ) {
        if let (Some(last), Some(pulse)) = (self.senders.get_mut(&host), pulse) {
            let is_free = |rate| rate < pulse.link_bytes_per_s / 4 * 3 && !pulse.rack_bound[0];
            match last.map(|it| carried(it.0, pulse, 0)) {
                Some(None) => {}
                rate => *last = Some((pulse, rate.flatten().map(is_free))),
            }
        }
        let Some(spell) = self.spells.get_mut(&host) else {
            return;
        };
        let last = spell.samples.iter().rev().find_map(|it| it.pulse);
        let shown = last.zip(pulse).and_then(|it| carried(it.0, it.1, 1));
        self.best_rate = self.best_rate.max(shown.unwrap_or(0));
        if spell.samples.len() == MOST_SAMPLES {
            let mut places = 0..;
            (spell.samples).retain(|_| places.next().is_some_and(|at| at % 2 == 0));
        }
        let (at, saved_bytes) = (now, progress.saved_bytes);
        spell.samples.push(Sample {
            at,
            saved_bytes,
            pulse,
        });
        spell.progress = Some(progress);
        if progress.saved_flows >= progress.flows {
            if let Some((done @ 1.., _)) = spell.bytes() {
                let took = now - spell.since;
                let rate = rate(done, took);
                self.feats.insert(host, Feat { took, rate });
                self.best_rate = self.best_rate.max(rate);
            }
            self.spells.remove(&host);
        }
    }

    /// Judges so many receivers by their last reports. Returns whether any is behind its peers.
    pub fn judge(&mut self, now: Nanos, receivers: usize) -> bool {
        let feats = || {
            self.feats
                .values()
                .filter(|_| 2 * self.feats.len() + 1 >= receivers)
        };
        let took = median(feats().map(|it| it.took).collect());
        let usual = took.zip(median(feats().map(|it| it.rate).collect()));
        let behind = |(&host, spell): (&HostId, &Spell)| {
            let (took, rate) = usual?;
            Some((
                host,
                spell.behind_since(now, Feat { took, rate }, self.best_rate)?,
            ))
        };
        self.behind = self.spells.iter().filter_map(behind).collect();
        !self.behind.is_empty()
    }

    /// Judges these senders by what they said when they were last sampled, and follows them from now on.
    pub fn sample(&mut self, now: Nanos, senders: &[HostId], is_hindered: impl Fn(HostId) -> bool) {
        let last = |&host: &HostId| (host, self.senders.get(&host).copied().flatten());
        self.senders = senders.iter().map(last).collect();
        let are_free = self
            .senders
            .iter()
            .map(|(&host, last)| match is_hindered(host) {
                true => Some(false),
                false => last.and_then(|it| it.1),
            });
        let count = |is_free| are_free.clone().filter(|&it| it == Some(is_free)).count();
        self.are_senders_free = 2 * count(true) > senders.len();
        if 2 * count(false) >= senders.len().max(1) {
            self.hindered_at = now;
        }
    }

    pub fn found(&self) -> impl Iterator<Item = HostId> {
        let behind =
            (self.behind.iter()).filter(|it| self.are_senders_free && self.hindered_at <= it.1);
        behind
            .map(|it| it.0)
            .filter(|it| self.spells.contains_key(it))
    }

    /// Whether a receiver that is said to be slow is worth leaving. Where all are slow, it must be far behind here too.
    pub fn has_most_to_do(&self, now: Nanos, host: HostId) -> bool {
        let pace = |it: &Spell| rate(it.bytes().map_or(0, |it| it.0), now - it.since);
        let is_behind = |spell| {
            let busy = self.spells.iter().filter(|it| *it.0 != host);
            let done = self
                .feats
                .iter()
                .filter(|it| *it.0 != host && !self.spells.contains_key(it.0));
            let peers = busy.map(|it| pace(it.1)).chain(done.map(|it| it.1.rate));
            median(peers.collect()).is_none_or(|it| pace(spell).saturating_mul(FAR_SLOWER) < it)
        };
        (self.spells.get(&host)).is_some_and(|spell| {
            spell.since + LEAST_WINDOW <= now
                && spell.bytes().is_none_or(|it| it.0 < it.1)
                && is_behind(spell)
        })
    }

    /// The age of the latest spell that goes on.
    pub fn youngest(&self, now: Nanos) -> Option<Nanos> {
        self.spells.values().map(|it| now - it.since).min()
    }
}

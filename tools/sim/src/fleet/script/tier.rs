//! The target's tier: transient senders that come and go, and a few stable receivers on faster links.
//!
//! The calm act has the same stages, in the same order, so each can be compared with itself.

use std::ops::Range;

use fastrand::Rng;
use tagflow_measure::workload::Stage;
use tagflow_protocol::control::membership::Change;
use tagflow_protocol::{HostId, Nanos, SECOND};

use super::{Cue, MINUTE, Script, TIME_TO_SERVE};
use crate::stages::even_mesh;
use crate::world::millis;

/// At its full size the tier has 5,000 senders, and 400,000 stages an hour.
pub const RECEIVERS: u32 = 200;
pub const RECEIVER_EVERY: u32 = 26;
const PAUSE: Nanos = 60 * MINUTE / 400_000;
/// The stages begin when the dead have long been so.
const START: Nanos = 40 * SECOND;
/// A sender's time until it vanishes, at 10% in three minutes, and until it is replaced, at 5% an hour.
const LIFE: Nanos = 30 * MINUTE;
const SERVICE: Nanos = 1_200 * MINUTE;
/// One receiver dies in so long. The target's would live far longer.
const RECEIVER_DEATH_EVERY: Nanos = 20 * SECOND;

/// Evenly spread on a logarithmic scale.
fn between(rng: &mut Rng, low: f64, high: f64) -> f64 {
    (low * (high / low).powf(rng.f64())).round()
}

/// So many different places in a list.
fn places(rng: &mut Rng, count: usize, among: usize) -> Vec<usize> {
    let mut places = rng.choose_multiple(0..among, count);
    rng.shuffle(&mut places);
    places
}

/// As in `scripts/tier`: 80% have up to 8 senders, 17% up to 100 and 3% up to 1,000, with flows of 10 to 100 kB.
fn draw_stage(rng: &mut Rng, id: usize, at: Nanos, senders: &[HostId], receivers: u32) -> Stage {
    let (low, high) = match rng.u8(..100) {
        ..80 => (1.0, 8.0),
        80..97 => (9.0, 100.0),
        _ => (101.0, 1_000.0),
    };
    let width = between(rng, low, high).min(senders.len() as f64);
    let fan = between(rng, (width / 8.0).max(1.0), width).min(receivers.into());
    let bytes = width * between(rng, 1e4, 1e5);
    let senders = places(rng, width as usize, senders.len())
        .into_iter()
        .map(|at| senders[at]);
    let receivers = places(rng, fan as usize, receivers as usize)
        .into_iter()
        .map(|at| at as HostId);
    let mut stage = even_mesh(id.to_string(), millis(at), senders, receivers, 0);
    for sender in &mut stage.senders {
        sender.weight = rng.u32(50..=150) as _;
    }
    for receiver in &mut stage.receivers {
        receiver.bytes = between(rng, 0.4 * bytes, 2.0 * bytes) as u64;
    }
    stage
}

/// So many times, evenly spread and at least one.
fn times(span: &Range<Nanos>, every: Nanos) -> impl Iterator<Item = Nanos> + use<> {
    let every = every.min(span.end - span.start);
    (span.start + every / 2..span.end).step_by(every as usize)
}

impl Script {
    /// Clients name dead receivers like any other. They name no sender that has gone, which has no tasks.
    pub(super) fn tier(&mut self, length: Nanos, is_calm: bool) {
        let (span, receivers) = (START..START + length, self.first.stable().len() as u32);
        let (mut shapes, mut senders) = (self.rng.fork(), self.transient.clone());
        let mut replacements = Vec::new();
        if is_calm {
            self.cues.clear();
        } else {
            for at in times(&span, RECEIVER_DEATH_EVERY).take(receivers as usize / 12) {
                let host = self.stable.pop().expect("most stable hosts are alive");
                self.cues.push((at, host, Cue::Stop));
            }
            replacements = self.lose_senders(&span);
        }
        let pause = (PAUSE * u64::from(RECEIVERS) / u64::from(receivers)) as f64;
        let mut at = span.start;
        while at < span.end {
            while let Some((_, place, host)) = replacements.pop_if(|it| it.0 <= at) {
                senders[place] = host;
            }
            let stage = draw_stage(&mut shapes, self.stages.len(), at, &senders, receivers);
            self.stages.push(stage);
            at += (-pause * (1.0 - shapes.f64()).ln()) as Nanos;
        }
        self.counted = span.start..span.end + TIME_TO_SERVE;
    }

    /// Returns from when another host has each one's place among the senders, the latest first.
    fn lose_senders(&mut self, span: &Range<Nanos>) -> Vec<(Nanos, usize, HostId)> {
        let (count, mut replacements) = (self.transient.len() as u64, Vec::new());
        let vanishings = times(span, LIFE / count).map(|at| (at, false));
        for (at, is_replaced) in vanishings.chain(times(span, SERVICE / count).map(|at| (at, true)))
        {
            let host = self.transient.pop().expect("few senders are lost");
            let (place, mut heir) = (self.transient.len(), self.transient[replacements.len()]);
            if is_replaced {
                heir = self.hosts;
                self.hosts += 1;
                self.admit(at - TIME_TO_SERVE, heir, false);
                self.cues
                    .push((at + SECOND, host, Cue::Propose(Change::Leave(host))));
            }
            let notice = if is_replaced { TIME_TO_SERVE / 2 } else { 0 };
            self.cues.push((at + notice, host, Cue::Stop));
            replacements.push((at, place, heir));
        }
        replacements.sort_by(|a, b| b.cmp(a));
        replacements
    }
}

//! A coflow's rank. Every host computes it from the same carried fields and merged progress.

use super::config::{Config, Policy};
use super::level::Level;
use super::progress::{Progress, View};
use super::types::{PRIORITIES, Profile};
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// Under `fifo-lm`, a coflow is heavy once it has moved this much of one link. Baraat's order does
/// best with a low threshold: `journal/seats-and-turns.md`.
pub(super) const HEAVY: Nanos = 10 * MILLISECOND;

/// Under `fifo-tiers`, a second of bottleneck counts as arriving this many seconds later. With less,
/// small stages wait behind large ones that have aged: `journal/rank.md`, `journal/overdue.md`.
const LATENESS: f64 = 128.0;

/// A wide coflow delays more others than a narrow one with the same bottleneck. At 0 only the
/// bottleneck counts, and at 1 only the total bytes: `journal/rank.md`.
const WIDTH_EXPONENT: f64 = 0.4;

/// The bottleneck falls more slowly than the share of the work that is left, because the hosts
/// that lag decide it: `journal/ragged-stages.md`.
const FALL_EXPONENT: f64 = 0.6;

/// A projection can fall short, and an open coflow can grow. So one of unknown size is taken to have
/// at least this fraction of what it has moved still to go: `journal/rank.md`.
const LEAST_LEFT_DIVISOR: u64 = 16;

/// A coflow of unknown size starts as if it had this much bottleneck, which keeps it behind those
/// that are known to be tiny. It is not tuned.
const LEAST_GUESS: Nanos = MILLISECOND;

/// A coflow is overdue once equal shares of a link would have carried its bottleneck this many
/// times. With less, the mean suffers, and with more, the largest stages: `journal/overdue.md`.
const OVERDUE_FACTOR: f64 = 2.0;

/// A key has, from the top: the priority, the tenant's excess on one link, a bit that is clear for
/// an overdue coflow, and the time.
const TIME_BITS: u32 = 53;
const EXCESS_BITS: u32 = 3;

/// A tenant's excess counts in this many steps. With more, tenants alternate so fast that credit
/// keeps being handed back: `journal/tenants.md`.
const EXCESS_STEPS: f64 = 4.0;

/// The coflows that share a link as one. Only `fifo-tiers` has more than one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class {
    pub priority: i8,
    pub weight: u16,
    /// It is 0 for all that have no weight.
    pub tenant: u32,
}

impl Class {
    /// Of a coflow with no priority, whose tenant has no weight.
    pub const USUAL: Self = Self {
        priority: 0,
        weight: 1,
        tenant: 0,
    };

    fn of(policy: Policy, Profile { basis, tenant, .. }: &Profile) -> Self {
        let tiers = policy == Policy::FifoTiers;
        let weight = basis.weight.filter(|_| tiers);
        let priority = (basis.priority).clamp(*PRIORITIES.start(), *PRIORITIES.end());
        Self {
            priority: if tiers { priority } else { 0 },
            weight: weight.map_or(1, u16::from),
            tenant: weight.map_or(0, |_| *tenant.max(&1)),
        }
    }

    /// Whether it is the same class, whose weight may have been changed.
    pub fn is(self, other: Self) -> bool {
        (self.priority, self.tenant) == (other.priority, other.tenant)
    }

    /// The top of its coflows' keys on a link where it has this `excess`, from 0 to 1.
    pub fn band(self, excess: f64) -> u64 {
        let steps = excess.clamp(0.0, 1.0) * EXCESS_STEPS;
        let below_top = (PRIORITIES.end() - self.priority) as u64;
        (below_top << EXCESS_BITS | steps as u64) << (TIME_BITS + 1)
    }
}

/// A coflow's standing on every link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Rank {
    pub class: Class,
    /// Microseconds on the tickets' clock. The lowest goes first.
    pub time: u64,
    /// Under `fifo-lm`, a heavy coflow lets the next in line share its links.
    pub heavy: bool,
    /// It goes before those of its class that are not.
    pub overdue: bool,
    /// The fair share of one of this host's links at which it falls overdue, in bytes, or 0.
    pub due: f32,
}

impl Rank {
    /// Its place in its class. The lowest goes first.
    pub fn within_class(self) -> u64 {
        u64::from(!self.overdue) << TIME_BITS | self.time.min((1 << TIME_BITS) - 1)
    }

    /// Its place among all coflows, alike on every host. Tenants' shares are each link's own affair.
    pub fn key(self) -> u64 {
        self.class.band(0.0) | self.within_class()
    }
}

/// The best key of the same priority that is overdue if this one is.
pub(super) fn timeless(key: u64) -> u64 {
    key >> TIME_BITS << TIME_BITS
}

/// A coflow's [key](Rank::key) before any of it has moved.
pub fn first_rank(config: &Config, profile: &Profile) -> u64 {
    rank(config.policy, &Progress::new(profile, config)).key()
}

pub(super) fn rank(policy: Policy, progress: &Progress) -> Rank {
    let (profile, view) = (progress.profile(), progress.view());
    // Sizes are in bytes of the basis's link.
    let nanos_per_byte = 1e6 / f64::from(profile.basis.rate);
    let mut rank = Rank {
        class: Class::of(policy, profile),
        time: profile.ticket.micros,
        heavy: false,
        overdue: false,
        due: 0.0,
    };
    match policy {
        Policy::Fair => {}
        Policy::FifoLm => {
            rank.heavy = view.projected.bytes() as f64 * nanos_per_byte > HEAVY as f64;
        }
        Policy::FifoTiers => {
            let least = (LEAST_GUESS as f64 / nanos_per_byte) as u64;
            let left = match profile.size {
                Some(size) => sized_left(size.bottleneck(), view),
                None => unsized_left(view).saturating_add(least),
            };
            let width = profile.width().unwrap_or(view.width());
            let weight = LATENESS * width.powf(WIDTH_EXPONENT);
            let delay = (Level::of(left).bytes() as f64 * nanos_per_byte * weight) as Nanos;
            rank.time = rank.time.saturating_add(delay / MICROSECOND);
            rank.overdue = view.is_overdue(profile);
            if !rank.overdue {
                let bottleneck = view.extent(profile).bytes().max(least) as f64;
                rank.due = (OVERDUE_FACTOR * bottleneck / progress.slowness()) as f32;
            }
        }
    }
    rank
}

fn by_marks(whole: u64, view: View) -> u64 {
    (whole as f64 * view.marks.share_left().powf(FALL_EXPONENT)) as u64
}

fn sized_left(estimate: u64, view: View) -> u64 {
    let whole = view.whole(estimate);
    // Understating a size gains nothing for long. The margin spares an honest estimate.
    if view.moved > Level::of(whole.saturating_add(whole / 4)) {
        return view.moved.bytes();
    }
    if let Some(bound) = view.bound {
        return bound.bytes().min(whole);
    }
    // The marks know only the batches so far, but no link has moved more than the busiest.
    by_marks(whole, view).max(whole.saturating_sub(view.moved.bytes()))
}

/// A projection from uneven flows is too high, since it is the most that any host makes of a small
/// sample. So it falls with the marks alone, and not by the bytes moved.
fn unsized_left(view: View) -> u64 {
    let least = view.moved.bytes() / LEAST_LEFT_DIVISOR;
    by_marks(view.projected.bytes(), view).max(least)
}

#[cfg(test)]
mod tests {
    use super::super::coflows::Coflows;
    use super::super::progress::Step;
    use super::super::queue::Pending;
    use super::super::side::Side;
    use super::super::wire::Report;
    use super::super::{Basis, Config, Line, Load, Size, Stake};
    use super::*;
    use crate::{FlowId, Ticket};

    const RATE: u64 = 1 << 30;

    fn config() -> Config {
        Config::new(Policy::FifoTiers, RATE, 8972)
    }

    /// An open coflow, perhaps with an estimate of a gather of so many bytes.
    fn profile(estimate: Option<u64>) -> Profile {
        Profile {
            ticket: Ticket {
                micros: 0,
                host: 0,
                salt: 0,
            },
            basis: Basis::default(),
            tenant: 0,
            size: estimate.map(|bytes| Size {
                total: bytes,
                most_sent: bytes,
                most_received: bytes,
            }),
            senders: 0,
            receivers: 0,
            mesh: false,
        }
    }

    /// The seconds of bottleneck that the rank stands for as each of some flows ends. Each takes a
    /// second to this host. A batch of them is added only when the last batch has ended.
    fn seconds_left(profile: Profile, batches: u32, each: u32, declared: bool) -> Vec<f64> {
        let (mut progress, mut line) = (Progress::new(&profile, &config()), Line::new(1));
        let run_flow = |flow| {
            if flow % each == 0 {
                let loads = [0, each].map(|flows| Load {
                    flows,
                    bytes: declared.then_some(RATE * u64::from(flows)),
                });
                let (span, mut marks) = line.extend(&[loads[1].work()]);
                progress.extend(&Stake {
                    loads,
                    span,
                    marks: marks.remove(0),
                    width: 1,
                    spread: false,
                });
            }
            let step = Step {
                flows: 1,
                bytes: RATE,
                pilot: true,
                begins: true,
                ends: true,
            };
            progress.advance(0, Side::Receives, step);
            let time = rank(Policy::FifoTiers, &progress).time;
            (time as f64 / 1e3 / LATENESS).round() / 1e3
        };
        (0..batches * each).map(run_flow).collect()
    }

    #[test]
    fn an_estimate_stands_for_batches_to_come_and_stops_counting_once_outgrown() {
        let left = seconds_left(profile(Some(8 * RATE)), 12, 1, false);
        assert_eq!(left[..7], [7.0, 6.0, 5.0, 4.0, 3.0, 2.0, 1.0]);
        assert!(left[7..10].iter().all(|&seconds| seconds < 1.0), "{left:?}");
        assert_eq!(left[11], 12.0);
    }

    #[test]
    fn an_open_coflow_with_no_estimate_moves_up_as_its_flows_end() {
        for declared in [false, true] {
            let left = seconds_left(profile(None), 1, 8, declared);
            assert!(left[0] >= 7.0 && left[6] < 3.0, "{left:?}");
            assert!(left.is_sorted_by(|a, b| a >= b), "{left:?}");
        }
    }

    #[test]
    fn an_endless_coflow_of_small_batches_sinks() {
        for declared in [false, true] {
            let left = seconds_left(profile(None), 64, 1, declared);
            assert!(left[0] < 0.1 && left[63] >= 4.0, "{left:?}");
        }
    }

    #[test]
    fn only_declared_flows_are_ordered_by_length() {
        for (estimate, longer_first) in [(Some(RATE), true), (None, false)] {
            let mut coflows = Coflows::new(0, config());
            coflows.open(0, profile(estimate));
            for batch in [0, 1] {
                let key = |length| {
                    let place = coflows.place(0, 1, FlowId { batch, index: 0 }, length);
                    coflows.uplink.key(&place, 0, length, Pending::default())
                };
                let (long, short) = (key(RATE), key(1000));
                assert_eq!((long < short, long == short), (longer_first, !longer_first));
            }
        }
    }

    #[test]
    fn batches_go_in_order_unless_they_are_for_several_hosts() {
        for spread in [false, true] {
            let mut coflows = Coflows::new(0, config());
            coflows.open(0, profile(Some(RATE)));
            coflows.update(0, |progress| {
                progress.extend(&Stake {
                    spread,
                    ..Stake::default()
                })
            });
            let key = |batch, length| {
                let place = coflows.place(0, 1, FlowId { batch, index: 0 }, length);
                coflows.downlink.key(&place, 0, length, Pending::default())
            };
            assert_eq!(key(2, RATE) < key(1, 1000), spread);
        }
    }

    #[test]
    fn any_reports_merge_to_one_rank_in_any_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        for estimate in [None, Some(RATE), Some(u64::MAX)].repeat(300) {
            let profile = profile(estimate);
            let mut reports = [(); 3].map(|()| Report(rng.u64(..).to_le_bytes()));
            let mut hear_all = || {
                rng.shuffle(&mut reports);
                let mut progress = Progress::new(&profile, &config());
                for report in reports {
                    progress.hear(1, Side::Sends, report);
                }
                let rank = rank(Policy::FifoTiers, &progress);
                (rank, progress.report(Side::Receives))
            };
            assert_eq!(hear_all(), hear_all());
        }
    }
}

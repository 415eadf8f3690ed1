//! A coflow's rank. Every host computes it from the same carried fields and merged progress.

use super::config::k;
use super::progress::{Level, Progress};
use super::{Config, Policy, Profile};
use crate::{MICROSECOND, MILLISECOND};

/// A coflow's standing on every link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Rank {
    /// Microseconds on the tickets' clock. The lowest goes first.
    pub time: u64,
    /// Under `fifo-lm`, a heavy coflow lets the next in line share its links.
    pub heavy: bool,
}

/// The part of the rank that is fixed at admission: how much each byte of bottleneck counts.
pub(super) fn weight(profile: &Profile) -> f64 {
    match profile.size {
        Some(size) => {
            let bottleneck = size.most_sent.max(size.most_received).max(1);
            k!("ALPHA", 128.0)
                * (size.total as f64 / bottleneck as f64)
                    .max(1.0)
                    .powf(k!("MIX", 0.4))
        }
        None => {
            k!("BALPHA", 128.0)
                * f64::from(profile.senders.min(profile.receivers).max(1)).powf(k!("BMIX", 0.3))
        }
    }
}

pub(super) fn rank(config: &Config, profile: &Profile, weight: f64, progress: &Progress) -> Rank {
    let arrival = profile.ticket.micros;
    match config.policy {
        Policy::Fair => Rank {
            time: arrival,
            heavy: false,
        },
        Policy::FifoLm => {
            let heavy = config.time_of(progress.projected().bytes())
                > (k!("HEAVY", 10.0) * MILLISECOND as f64) as u64;
            Rank {
                time: arrival,
                heavy,
            }
        }
        Policy::FifoTiers => {
            let guess = || {
                let moved = progress.bottleneck_moved().bytes();
                let floor =
                    (moved as f64 / f64::from(progress.stride()).min(k!("BETA", 8.0))) as u64;
                let left = progress
                    .projected()
                    .bytes()
                    .saturating_sub((moved as f64 * k!("GAMMA", 1.0)) as u64)
                    .max(floor);
                let left = left + config.bytes_in((k!("PRIOR", 1.0) * 1e6) as u64);
                if k!("BPOW2", 0.0) > 0.0 {
                    left.next_power_of_two()
                } else {
                    left
                }
            };
            let bytes = progress.bottleneck_left().map_or_else(guess, Level::bytes);
            let bytes = if k!("POW2", 0.0) > 0.0 {
                bytes.next_power_of_two()
            } else {
                bytes
            };
            let delay = (config.time_of(bytes) as f64 * weight) as u64 / MICROSECOND;
            Rank {
                time: arrival.saturating_add(delay),
                heavy: false,
            }
        }
    }
}

//! The coflows that this host takes part in: their progress and their ranks.

use rustc_hash::FxHashMap;

use super::progress::{Progress, Report, Side};
use super::rank;
use super::{Config, Load, Profile};
use crate::{FlowId, FlowKey, FlowMeta, HostId, Ticket};

/// A pair's precedence: the coflow's rank and tie-break, then the load at the far end, negated.
/// The lowest goes first.
pub(super) type Key = (u64, u32, i16);

pub(super) struct Coflow {
    profile: Profile,
    pub progress: Progress,
    weight: f64,
    pub rank: u64,
    pub last_sent: crate::Nanos,
    /// The flows that are wholly durable here.
    pub saved: FxHashMap<FlowId, FlowMeta>,
    /// Durable bytes, those of unfinished flows included.
    pub saved_bytes: u64,
}

impl Coflow {
    pub fn key(&self, far_load: u8, bonus: u8) -> Key {
        let load = i16::from(far_load) + i16::from(bonus);
        (self.rank, self.profile.ticket.salt, -load)
    }
}

pub(super) struct Coflows {
    host: HostId,
    config: Config,
    pub all: FxHashMap<Ticket, Coflow>,
    /// Some rank or report has changed.
    pub changed: bool,
}

impl Coflows {
    pub fn new(host: HostId, config: Config) -> Self {
        Self {
            host,
            config,
            all: FxHashMap::default(),
            changed: false,
        }
    }

    pub fn open(&mut self, now: crate::Nanos, profile: Profile, load: Load) {
        let progress = Progress::new(&profile, load, self.config.policy);
        let weight = rank::weight(&profile);
        let coflow = Coflow {
            rank: rank::rank(&self.config, &profile, weight, &progress).time,
            last_sent: now,
            profile,
            progress,
            weight,
            saved: FxHashMap::default(),
            saved_bytes: 0,
        };
        self.all.insert(profile.ticket, coflow);
        self.changed = true;
    }

    /// Counts bytes of a flow to or from `peer` as moved. A flow within one host uses no link.
    pub fn advance(&mut self, key: FlowKey, side: Side, peer: HostId, bytes: u64) {
        let (host, bytes) = (self.host, if peer == self.host { 0 } else { bytes });
        self.update(key.ticket, |progress| {
            progress.advance(host, side, bytes, progress.is_pilot(key.flow))
        });
    }

    /// Takes in the report of a peer on `side`.
    pub fn hear(&mut self, ticket: Ticket, peer: HostId, side: Side, report: Report) {
        self.update(ticket, |progress| progress.hear(peer, side, report));
    }

    pub fn update(&mut self, ticket: Ticket, change: impl FnOnce(&mut Progress)) {
        let Some(coflow) = self.all.get_mut(&ticket) else {
            return;
        };
        let view = |p: &Progress| [p.report(Side::Sends), p.report(Side::Receives)];
        let before = view(&coflow.progress);
        change(&mut coflow.progress);
        if view(&coflow.progress) != before {
            let Coflow {
                profile,
                weight,
                progress,
                ..
            } = &*coflow;
            coflow.rank = rank::rank(&self.config, profile, *weight, progress).time;
            self.changed = true;
        }
    }

    pub fn report(&self, ticket: Ticket, side: Side) -> Option<Report> {
        Some(self.all.get(&ticket)?.progress.report(side))
    }
}

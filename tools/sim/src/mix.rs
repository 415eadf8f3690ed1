//! How a run's hosts and stages differ in ways that a workload does not say.

use std::num::{NonZeroU16, NonZeroUsize};

use tagflow_measure::report::Conditions;
use tagflow_protocol::request::Caller;
use tagflow_protocol::{HostId, MICROSECOND, MILLISECOND, Nanos};

/// By default all hosts have the workload's link, and all stages one tenant and one priority.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mix {
    /// One host in so many has a link and a disk of this share of the rate, and is told so.
    pub slow_hosts: Option<(NonZeroU16, f64)>,
    /// The last host of every so many is short of cores, so all that it sends is late, by its own time up to this.
    pub late_hosts: Option<(NonZeroU16, Nanos)>,
    /// Every host is frozen for this share of its time, in pauses of up to this long.
    pub stolen: Option<(f64, Nanos)>,
    /// The mean of a random delay on each packet. A host's packets keep their order.
    pub jitter: Nanos,
    /// The stages are dealt in turn to so many tenants of equal weight.
    pub tenants: Option<NonZeroUsize>,
    /// One stage in so many has a higher priority.
    pub urgent_every: Option<NonZeroUsize>,
}

/// A time from 1 ms up to `most`, for a `luck` from 0 to 1. As many take 1 to 10 ms as 10 to 100.
pub(crate) fn spread(luck: f64, most: Nanos) -> Nanos {
    ((most as f64 / MILLISECOND as f64).powf(luck) * MILLISECOND as f64) as Nanos
}

impl Mix {
    /// A host's rate over the workload's.
    pub(crate) fn speed(&self, host: HostId) -> f64 {
        let slow = self
            .slow_hosts
            .filter(|(every, _)| host.is_multiple_of(every.get().into()));
        slow.map_or(1.0, |(_, ratio)| ratio)
    }

    pub(crate) fn lateness(&self, host: HostId) -> Nanos {
        let late = self
            .late_hosts
            .filter(|(every, _)| (host + 1).is_multiple_of(every.get().into()));
        let luck = fastrand::Rng::with_seed(host.into()).f64();
        late.map_or(0, |(_, most)| spread(luck, most))
    }

    pub(crate) fn caller(&self, stage: usize) -> Caller {
        Caller {
            tenant: (self.tenants).map_or_else(String::new, |count| (stage % count).to_string()),
            weight: self.tenants.map(|_| NonZeroU16::MIN),
            priority: (self.urgent_every.is_some_and(|every| stage % every == 0)).into(),
            ..Caller::default()
        }
    }

    pub(crate) fn echo(&self, conditions: &mut Conditions) {
        if let Some((every, ratio)) = self.slow_hosts {
            conditions.set("slow_host_every", every.get());
            conditions.set("slow_ratio", ratio);
        }
        if let Some((every, by)) = self.late_hosts {
            conditions.set("late_host_every", every.get());
            conditions.set("late_ms", by / MILLISECOND);
        }
        if let Some((share, longest)) = self.stolen {
            conditions.set("stolen", share);
            conditions.set("stolen_ms", longest / MILLISECOND);
        }
        if self.jitter > 0 {
            conditions.set("jitter_us", self.jitter / MICROSECOND);
        }
        if let Some(tenants) = self.tenants {
            conditions.set("tenants", tenants.get());
        }
        if let Some(every) = self.urgent_every {
            conditions.set("urgent_every", every.get());
        }
    }
}

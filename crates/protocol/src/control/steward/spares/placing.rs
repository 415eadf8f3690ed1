//! Has a new batch name spares in place of the receivers that are known to be unfit.
//!
//! Those never hear of it, so it costs no round trip and no reroute, however many batches name them.

use std::collections::BTreeMap;

use super::super::Steward;
use super::choice::{self, Hosting, Merit, Offer};
use crate::HostId;
use crate::control::context::Context;
use crate::control::record::sparing::Sparing;
use crate::control::shares::columns::columns;
use crate::control::shares::sizes;
use crate::manifest::Batch;
use crate::request::Moved;

impl Steward {
    pub(in super::super) fn knows_any_unfit(
        &self,
        cx: &Context,
        mut receivers: impl Iterator<Item = HostId>,
    ) -> bool {
        receivers.any(|host| self.known_unfitness(cx, host).is_some())
    }

    /// Returns what it has changed.
    pub(in super::super) fn place(
        &self,
        cx: &Context,
        sparing: &Sparing,
        batch: &mut Batch,
    ) -> Vec<Moved> {
        let mut loads = BTreeMap::<HostId, u64>::new();
        for (_, group) in sizes::groups(batch) {
            for receiver in &group.receivers {
                *loads.entry(receiver.host).or_default() += group.senders.len() as u64;
            }
        }
        let unfitness = |&host| Some((host, self.known_unfitness(cx, host)?));
        let unfit = BTreeMap::from_iter(loads.keys().filter_map(unfitness));
        let mut by_host = BTreeMap::<HostId, Vec<_>>::new();
        for column in columns(0, batch, |host| unfit.contains_key(&host)) {
            // A host that takes over its own files must not be passed by on hearsay.
            if !column.is_local {
                by_host.entry(column.host).or_default().push(column);
            }
        }
        let Some(needed) = by_host.values().flatten().map(|it| it.bytes).max() else {
            return Vec::new();
        };
        let merit = |host| {
            let others = unfit.iter().map(|it| (*it.0, *it.1));
            self.known_unfitness(cx, host).is_none().then(|| Merit {
                load: loads.get(&host).copied().unwrap_or(0),
                ..Merit::of(cx, self.id, host, needed.unwrap_or(0), others)
            })
        };
        let offer = |(host, load)| {
            let room = cx.link().room(host).unwrap_or(u64::MAX);
            Offer { host, room, load }
        };
        let spares = choice::best(cx, sparing, by_host.len(), merit);
        let mut hosting = Hosting::new(spares.into_iter().map(offer).collect());
        let groups = batch.groups.iter_mut().filter(|it| sizes::width(it) > 0);
        let (mut groups, mut moved) = (Vec::from_iter(groups), Vec::new());
        for (from, columns) in by_host {
            for (column, to) in columns
                .iter()
                .zip(hosting.take(&columns, 0, false).unwrap_or_default())
            {
                groups[column.place.0].receivers[column.place.1].host = to;
                let (why, flows) = (unfit[&from], column.flows.count.into());
                Sparing::add(
                    &mut moved,
                    Moved {
                        from,
                        to,
                        why,
                        flows,
                    },
                );
            }
        }
        moved
    }
}

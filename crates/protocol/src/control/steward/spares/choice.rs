//! Which spares are best, and which of them gets each entry.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::control::context::Context;
use crate::control::link::Ailment;
use crate::control::record::sparing::Sparing;
use crate::control::shares::columns::Column;
use crate::ids::hash_host;
use crate::request::{Spares, Unfitness};
use crate::{CoflowId, HostId};

/// One host's entries are spread over at most so many spares, and each other host adds two, up to the most.
const FEWEST_SPARES: usize = 8;
const MOST_SPARES: usize = 64;

/// What the membership and the hints say against a host.
pub fn hinted_unfitness(cx: &Context, host: HostId) -> Option<Unfitness> {
    if !cx.chain().is_member(host) {
        return Some(Unfitness::Refused);
    }
    let is_absent = !cx.chain().is_active(host) || cx.link().is_suspect(host);
    match cx.link().ailment(host) {
        _ if is_absent => Some(Unfitness::Silent),
        Some(Ailment::Silent | Ailment::Stuttering) => Some(Unfitness::Silent),
        Some(Ailment::Slow) => Some(Unfitness::Slow),
        Some(Ailment::Full) => Some(Unfitness::Full),
        Some(Ailment::Closed) => Some(Unfitness::Refused),
        None => None,
    }
}

/// The lowest is the best.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Merit {
    pub asked_in_vain: Option<u32>,
    /// Some entries cannot go back to it.
    pub has_been_left: bool,
    pub seems_short: bool,
    /// Its rack may be about to prove cut off.
    pub is_near_silence: bool,
    /// In flows of this coflow.
    pub load: u64,
    /// It differs for each coflow, so that those of a dead host do not all go to one spare.
    pub tie: u64,
}

impl Merit {
    pub fn of(
        cx: &Context,
        id: CoflowId,
        host: HostId,
        needed_bytes: u64,
        mut unfit: impl Iterator<Item = (HostId, Unfitness)>,
    ) -> Self {
        let rack = |host| cx.chain().seat(host)?.machine.rack.as_deref();
        let own = rack(host);
        Self {
            seems_short: cx.link().room(host).is_some_and(|it| it < needed_bytes),
            is_near_silence: own.is_some()
                && unfit.any(|it| it.1 == Unfitness::Silent && rack(it.0) == own),
            tie: hash_host(host, u128::from_be_bytes(id.0) as u64),
            ..Self::default()
        }
    }
}

/// Enough spares for so many unfit hosts, the best first, each with its load.
///
/// A host that the manifest has named counts as a spare, for it never had the entries that were placed elsewhere.
pub fn best(
    cx: &Context,
    sparing: &Sparing,
    unfit_hosts: usize,
    merit: impl Fn(HostId) -> Option<Merit>,
) -> Vec<(HostId, u64)> {
    let listed = match &sparing.spares {
        Spares::Stable => cx.chain().stable(),
        Spares::Listed(hosts) => hosts,
    };
    let named = sparing.moved.iter().map(|it| it.from);
    let hosts = BTreeSet::from_iter(listed.iter().copied().chain(named));
    let fit = (hosts.into_iter()).filter(|&it| hinted_unfitness(cx, it).is_none());
    let mut ranked = Vec::from_iter(fit.filter_map(|host| Some((merit(host)?, host))));
    ranked.sort_unstable();
    ranked.truncate(MOST_SPARES.min(FEWEST_SPARES + 2 * unfit_hosts.saturating_sub(1)));
    ranked.into_iter().map(|it| (it.1, it.0.load)).collect()
}

#[derive(Clone, Copy)]
pub struct Offer {
    pub host: HostId,
    pub room: u64,
    /// See [`Merit::load`].
    pub load: u64,
}

/// The spares of one reroute or batch, the best first.
pub struct Hosting(Vec<Offer>);

impl Hosting {
    pub fn new(offers: Vec<Offer>) -> Self {
        Self(offers)
    }

    /// A spare for each of one host's entries, or for none: the host would hold the coflow up as much with one.
    ///
    /// The largest choose first, and take the least loaded. Those that have one place in their shuffles stay together,
    /// since one task reads them.
    pub fn take(
        &mut self,
        columns: &[Column],
        bytes_per_flow: u64,
        needs_idle: bool,
    ) -> Option<Vec<HostId>> {
        let size = |it: &Column| {
            (it.bytes).unwrap_or(bytes_per_flow.saturating_mul(it.flows.count.into()))
        };
        let mut order = Vec::from_iter(0..columns.len());
        order.sort_by_key(|&at| Reverse(size(&columns[at])));
        let (mut offers, mut by_place) = (self.0.clone(), BTreeMap::new());
        let mut spares = vec![0; columns.len()];
        let may_take =
            |host| !needs_idle || self.0.iter().any(|it| it.host == host && it.load == 0);
        for at in order {
            let (column, bytes) = (&columns[at], size(&columns[at]));
            let place = (column.flows.stride > 1).then_some(column.place.1);
            let usual = place.and_then(|it| by_place.get(&it).copied());
            let fitting = (offers.iter_mut()).filter(|it| {
                bytes <= it.room && may_take(it.host) && !column.formers.contains(&it.host)
            });
            let offer = fitting.min_by_key(|it| (Some(it.host) != usual, it.load))?;
            offer.room -= bytes;
            offer.load += u64::from(column.flows.count);
            spares[at] = offer.host;
            by_place.extend(place.map(|it| (it, offer.host)));
        }
        self.0 = offers;
        Some(spares)
    }
}

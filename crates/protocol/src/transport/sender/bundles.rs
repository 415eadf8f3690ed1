//! Makes [bundles](crate::transport::bundle) of small flows, and breaks them up when one flow needs its own way.

use super::{Flow, Reached, Sender};
use crate::transport::budget;
use crate::transport::bundle::{self, MOST_BYTES, Row};
use crate::transport::common::Common;
use crate::transport::config::Policy;
use crate::transport::queue::Slot;
use crate::transport::side::Side;
use crate::transport::types::{Event, Outgoing};
use crate::transport::wire::{Difference, Handle, MOST_ROW_BYTES, Report};
use crate::{Digest, HostId, Nanos};

/// A bundle of several sources has a token of its own, which is above those of all sources.
pub(super) const FIRST_TOKEN: u64 = 1 << 62;

pub(super) fn row(flow: &Outgoing) -> Row {
    Row {
        flow: flow.key.flow,
        meta: flow.meta,
    }
}

/// How many of these flows, from the first, can share a bundle.
fn fitting(flows: &[Outgoing], policy: Policy) -> usize {
    let (mut bytes, mut row_bytes, mut before) = (0, 0, row(&flows[0]));
    let fits = |&row: &Row| {
        bytes += row.meta.length;
        row_bytes += Difference::between(std::mem::replace(&mut before, row), row).bytes();
        // Under `fair` each flow has its own share of the link, unless it is tiny.
        let may_share = policy != Policy::Fair || budget::is_tiny(row.meta.length);
        may_share && bytes <= MOST_BYTES && row_bytes <= MOST_ROW_BYTES
    };
    flows.iter().map(row).take_while(fits).count()
}

impl Sender {
    /// Offers up to [`bundle::MOST_FLOWS`] distinct small flows, of one batch and to one host.
    pub fn add_together(
        &mut self,
        now: Nanos,
        common: &mut Common,
        slot: Slot,
        flows: &[Outgoing],
    ) {
        let progress = &common.coflows.all[slot].progress;
        let (pilots, others): (Vec<Outgoing>, _) = flows
            .iter()
            .partition(|flow| progress.is_pilot(flow.key.flow));
        for mut rest in [&pilots[..], &others[..]] {
            while let [first, ..] = *rest {
                let bundle;
                (bundle, rest) = rest.split_at(fitting(rest, common.config.policy).max(1));
                // The receiver may know of a flow that is on offer, and would then refuse its bundle.
                let outgoing = &common.coflows.all[slot].outgoing;
                if bundle.len() == 1 || bundle.iter().any(|it| outgoing.contains_key(&it.key.flow))
                {
                    for &flow in bundle {
                        self.add(now, common, slot, flow);
                    }
                } else {
                    let mut whole = first;
                    whole.meta.length = bundle.iter().map(|flow| flow.meta.length).sum();
                    self.enter(now, common, slot, (whole, Some(bundle.into())), None);
                }
            }
        }
    }

    /// If this is a bundle, offers its flows alone instead.
    pub(super) fn break_up(&mut self, now: Nanos, common: &mut Common, handle: Handle) {
        let to = self.flows[&handle].spec.to;
        self.handle_bundle_ended(now, common, to, handle, &[], None);
    }

    /// A bundle that has long been set aside may be waiting for only one of its sources.
    pub(super) fn break_up_stalled(&mut self, now: Nanos, common: &mut Common) {
        while let Some((_, handle)) = self.stalled_bundles.pop_front_if(|first| first.0 <= now) {
            if self.has(handle) && self.stalled.contains_key(&(FIRST_TOKEN + handle)) {
                self.break_up(now, common, handle);
            }
        }
    }

    pub fn handle_bundle_ended(
        &mut self,
        now: Nanos,
        common: &mut Common,
        from: HostId,
        handle: Handle,
        digests: &[Option<Digest>],
        report: Option<Report>,
    ) {
        let flow = self.flows.get(&handle).filter(|flow| flow.spec.to == from);
        let Some(flows) = flow.and_then(|flow| flow.bundle.clone()) else {
            return;
        };
        let Flow {
            mut place,
            sent,
            demand,
            ..
        } = self.remove(common, handle).expect("it was just found");
        let places = bundle::places(flows.iter().map(|flow| flow.meta.length));
        let mut skipped = 0;
        for (number, (&flow, bytes)) in flows.iter().zip(places).enumerate() {
            let sent = sent.clamp(bytes.start, bytes.end) - bytes.start;
            if let digest @ Some(_) = digests.get(number).copied().flatten() {
                skipped += flow.meta.length - sent;
                common.events.push_back(Event::Delivered {
                    key: flow.key,
                    digest,
                });
            } else {
                place.flows -= 1;
                let reached = Reached {
                    sent,
                    epoch: demand.epoch,
                };
                self.enter(now, common, place.slot, (flow, None), Some(reached));
            }
        }
        if place.flows > 0 {
            self.refused.accept((place.slot, from));
            common
                .coflows
                .advance(&mut place, Side::Sends, from, skipped);
        }
        common
            .coflows
            .hear(now, &mut place, from, Side::Receives, report);
    }
}

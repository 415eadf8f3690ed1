//! Makes [bundles](crate::transport::bundle) of small flows, and breaks them up when one flow needs its own way.

use std::sync::Arc;

use super::{Flow, Reached, Sender};
use crate::transport::budget;
use crate::transport::bundle::{self, Lineup, Row};
use crate::transport::common::Common;
use crate::transport::config::{Config, Policy};
use crate::transport::queue::Slot;
use crate::transport::side::Side;
use crate::transport::types::{Event, Outgoing};
use crate::transport::wire::{Difference, Handle, MOST_ROW_BYTES, Report};
use crate::{Digest, HostId, Nanos};

/// A bundle of several sources has a token of its own, which is above those of all sources.
pub(super) const FIRST_TOKEN: u64 = 1 << 62;

/// The number of a flow in its bundle, and what the receiver says of it and of those that follow.
type Answer = (usize, Vec<Option<Digest>>);

pub(super) struct Bundle {
    pub flows: Arc<Lineup<Outgoing>>,
    /// A long one's acknowledgement takes several datagrams.
    answers: Vec<Answer>,
}

impl Bundle {
    pub fn flows_or<'a>(bundle: &'a Option<Box<Self>>, lone: &'a Outgoing) -> &'a [Outgoing] {
        (bundle.as_ref()).map_or(std::slice::from_ref(lone), |it| &it.flows)
    }

    pub fn rows(&self) -> Arc<Lineup<Row>> {
        Lineup::of_rows(Box::from_iter(self.flows.iter().map(row))).into()
    }

    /// Returns whether it awaits no more. Answers count only all together, so that a bundle which is broken
    /// up leaves every flow on offer, and delivers none that has just been cancelled or asked for again.
    fn hear(&mut self, answer: Answer) -> bool {
        if answer.1.is_empty() {
            self.answers.clear();
            return true;
        } else if self.answers.iter().all(|it| it.0 != answer.0) {
            self.answers.push(answer);
        }
        self.answers.iter().map(|it| it.1.len()).sum::<usize>() >= self.flows.len()
    }

    fn digest(&self, number: usize) -> Option<Digest> {
        let find = |(first, digests): &Answer| *digests.get(number.checked_sub(*first)?)?;
        self.answers.iter().find_map(find)
    }
}

fn row(flow: &Outgoing) -> Row {
    Row {
        flow: flow.key.flow,
        meta: flow.meta,
    }
}

/// How many of these flows, from the first, can share a bundle.
fn fitting(flows: &[Outgoing], config: &Config) -> usize {
    let most = bundle::most_weight(config);
    let (mut weight, mut row_bytes, mut before) = (0, 0, row(&flows[0]));
    let fits = |&row: &Row| {
        weight += bundle::weight(row.meta.length);
        row_bytes += Difference::between(std::mem::replace(&mut before, row), row).bytes();
        // Under `fair` each flow has its own share of the link, unless it is tiny.
        let may_share = config.policy != Policy::Fair || budget::is_tiny(row.meta.length);
        may_share && weight <= most && row_bytes <= MOST_ROW_BYTES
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
                (bundle, rest) = rest.split_at(fitting(rest, &common.config).max(1));
                // The receiver may know of a flow that is on offer, and would then refuse its bundle.
                let outgoing = &common.coflows.all[slot].outgoing;
                if bundle.len() == 1 || bundle.iter().any(|it| outgoing.contains_key(&it.key.flow))
                {
                    for &flow in bundle {
                        self.add(now, common, slot, flow);
                    }
                } else {
                    let flows = Arc::new(Lineup::new(bundle, |flow| flow.meta.length));
                    let (mut whole, answers) = (first, Vec::new());
                    whole.meta.length = flows.bytes();
                    let bundle = Box::new(Bundle { flows, answers });
                    self.enter(now, common, slot, (whole, Some(bundle)), None);
                }
            }
        }
    }

    /// If this is a bundle, offers its flows alone instead.
    pub(super) fn break_up(&mut self, now: Nanos, common: &mut Common, handle: Handle) {
        let to = self.flows[&handle].spec.to;
        self.handle_bundle_ended(now, common, to, handle, Answer::default(), None);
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
        answer: Answer,
        report: Option<Report>,
    ) {
        let flow = self.flows.get_mut(&handle).filter(|it| it.spec.to == from);
        let Some(flow) = flow.filter(|flow| flow.bundle.is_some()) else {
            return;
        };
        (common.coflows).hear(now, &mut flow.place, from, Side::Receives, report);
        if !flow.bundle.as_mut().is_some_and(|it| it.hear(answer)) {
            return;
        }
        let Flow {
            mut place,
            sent,
            demand,
            bundle,
            ..
        } = self.remove(common, handle).expect("it was just found");
        let (bundle, mut skipped) = (bundle.expect("it was just seen"), 0);
        for (number, &flow) in bundle.flows.iter().enumerate() {
            let bytes = bundle.flows.place(number);
            let sent = sent.clamp(bytes.start, bytes.end) - bytes.start;
            if let digest @ Some(_) = bundle.digest(number) {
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
    }
}

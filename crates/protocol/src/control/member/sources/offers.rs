//! Puts the flows of open sources on offer, and takes them off.

use std::sync::Arc;

use smallvec::SmallVec;

use super::{Links, Note, Own, Phase, Sources};
use crate::control::context::Context;
use crate::control::record::sums::SourceSum;
use crate::control::shares::Retarget;
use crate::io::MOST_WOVEN_SOURCES;
use crate::transport::Port;
use crate::{Digest, FlowId, FlowKey, HostId};

/// Offering so many flows holds up control for a few milliseconds.
const MOST_WOVEN_FLOWS: usize = 8_192;

impl Sources {
    /// Offers the flows of the opened sources whose slice has come.
    pub(super) fn offer_opened(&mut self, cx: &Context, net: &mut Port) {
        while !self.own.shared.bars_offers()
            && let Some(first) = self.own.intake.pop(cx.now())
        {
            let Own {
                sources, intake, ..
            } = &mut *self.own;
            let Some(source) = sources.get(&first) else {
                continue;
            };
            // A reducer reads one flow of each mapper, and flows are stored as they come.
            let mut woven = SmallVec::<[_; 1]>::from_buf([source]);
            let most = MOST_WOVEN_SOURCES.min(MOST_WOVEN_FLOWS / source.parts());
            let joins = |next| {
                sources
                    .get(&next)
                    .is_some_and(|it| Arc::ptr_eq(&it.targets, &source.targets) && it.is_small())
            };
            while source.parts() > 1
                && woven.len() < most
                && let Some(next) = intake.pop_if(joins)
            {
                woven.push(&sources[&next]);
            }
            for part in 0..source.parts() {
                for source in &woven {
                    source.offer(net, part);
                }
            }
        }
    }

    /// Offers the flows of the later openings whose sums the log now has.
    pub fn offer_noted(&mut self, cx: &Context, net: &mut Port, sums: Vec<SourceSum>) {
        for (first, sum) in sums {
            if self
                .own
                .sources
                .get(&first)
                .is_some_and(|it| it.content() == Some(sum))
            {
                self.own.unlogged.edit(|all| all.remove(&first));
            }
            let noted = self.with(first, |it| it.on_noted(sum).then(|| it.parts()));
            if let Some(parts) = noted.flatten() {
                self.own.intake.push(first, parts);
            }
        }
        self.offer_opened(cx, net);
    }

    /// Offers flows again.
    pub fn resend(&mut self, cx: &mut Context, (net, tokens): Links, flows: Vec<FlowId>) {
        for flow in flows {
            let is_open = |(first, _)| self.own.sources[&first].is_open();
            if self.phase == Phase::Complete || !self.find(flow).is_some_and(is_open) {
                self.break_up(cx, (net, tokens), flow);
            }
            let Some((first, part)) = self.find(flow) else {
                continue;
            };
            let (is_barred, phase) = (self.own.shared.bars_offers(), self.phase_of(first));
            self.with(first, |source| {
                let is_ready = source.carries_on(part, phase);
                source.want_again(part);
                match is_ready {
                    true if is_barred => {}
                    true => {
                        source.answer_with_terms(cx, vec![part]);
                        source.offer(net, part);
                    }
                    false => source.open(cx, tokens, net, phase),
                }
            });
            if is_barred {
                self.own.intake.push(first, 1);
            }
        }
    }

    /// Takes flows off offer and aims them at other hosts. Returns those flows.
    pub fn retarget(&mut self, net: &mut Port, batch: u32, retarget: &Retarget) -> Vec<FlowId> {
        let (mut flows, mut shared) = (Vec::new(), None);
        for &index in &retarget.firsts {
            let Some((first, part)) = self.find(FlowId { batch, index }) else {
                continue;
            };
            let source = self.own.sources.get_mut(&first).expect("it was found");
            if source.is_sheaf() {
                for &(_, host) in &retarget.targets {
                    Arc::make_mut(&mut source.targets).hosts[part] = host;
                    flows.push(FlowId { batch, index });
                }
                continue;
            }
            let targets = shared.get_or_insert_with(|| {
                let mut targets = (*source.targets).clone();
                (retarget.targets.iter())
                    .for_each(|&(part, host)| targets.hosts[part as usize] = host);
                Arc::new(targets)
            });
            source.targets = targets.clone();
            let moved = retarget.targets.iter().map(|target| index + target.0);
            flows.extend(moved.map(|index| FlowId { batch, index }));
        }
        let ticket = self.ticket;
        (flows.iter()).for_each(|&flow| net.cancel(FlowKey { ticket, flow }));
        flows
    }

    pub fn on_delivered(
        &mut self,
        cx: &mut Context,
        (net, tokens): Links,
        flow: FlowId,
        digest: Option<Digest>,
    ) {
        if let Some((first, part)) = self.find(flow) {
            let own_stamp = self.with(first, |source| {
                let is_stored = source
                    .fingerprint_of(part)
                    .is_some_and(|it| it.content.is_some());
                source.on_delivered(part, digest);
                source.fingerprint_of(part).filter(|_| !is_stored)
            });
            if let Some(fingerprint) = own_stamp.flatten() {
                self.own.notes.add(flow, Note::Stamp(fingerprint));
            }
            self.close_if_delivered(cx, (net, tokens), first);
        }
    }

    /// Takes the flows on offer to these receivers as delivered.
    pub fn spare(&mut self, cx: &mut Context, (net, tokens): Links, receivers: &[HostId]) {
        let (ticket, sources) = (self.ticket, self.own.sources.values());
        for flow in Vec::from_iter(sources.flat_map(|it| it.offered_to_any(receivers))) {
            net.cancel(FlowKey { ticket, flow });
            self.on_delivered(cx, (net, tokens), flow, None);
        }
    }

    pub fn decline(&mut self, cx: &mut Context, (net, tokens): Links, flow: FlowId) {
        if let Some((first, part)) = self.find(flow) {
            self.with(first, |source| {
                source.decline(net, part);
                if !source.is_wanted() {
                    source.close(cx, tokens, net);
                }
            });
        }
    }

    pub fn offered_to(&self, receiver: HostId) -> Vec<FlowId> {
        let sources = self.own.sources.values();
        sources
            .flat_map(|source| source.offered_to(receiver))
            .collect()
    }
}

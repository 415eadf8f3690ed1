//! Acts on news of a flow or a source: that it is saved, opened, excused or delivered.

use super::Member;
use crate::control::context::Context;
use crate::control::member::resources::Resources;
use crate::io::SourceInfo;
use crate::request::Error;
use crate::step::Step;
use crate::transport::{Port, Question};
use crate::{Digest, FlowId, Nanos};

impl Member {
    pub fn on_saved(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        mut flows: Vec<FlowId>,
    ) {
        flows.retain(|&flow| {
            // A flow can arrive before the order that names it. It is counted when that comes.
            let is_awaited = matches!(self.incoming.get(&flow), Some(None));
            let Some(copy) = is_awaited
                .then(|| net.take_saved(self.key_of(flow)))
                .flatten()
            else {
                return false;
            };
            self.receive(flow, copy);
            self.note_borrowed(all, flow);
            true
        });
        if flows.is_empty() {
            return;
        }
        self.recharge(cx, all, net);
        for flow in flows {
            self.serve(cx, all, flow);
        }
        self.settle(cx, all, net);
        if !self.lacks_flows() {
            Step::Saved.log(self.id);
            (self.report_at, self.fetching) = (Some(cx.now()), false);
            self.check_declared(cx);
        } else if self.is_closed() && self.content.has_fed {
            // Its lot may have copies that lack these flows.
            self.report_at = Some(cx.now());
        }
    }

    pub fn on_opened(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        first: FlowId,
        result: Result<SourceInfo, Error>,
    ) {
        Step::Opened.log(self.id);
        let before = self.sources.opened();
        let faulty = result
            .is_err()
            .then(|| self.sources.sharing_faults_of(first));
        match self
            .sources
            .on_opened(cx, (net, &mut all.tokens), first, result)
        {
            Ok(()) if self.sources.opened() != before && self.sources.is_vouched_for() => {
                self.report_at = Some(cx.now())
            }
            Err(error) if !self.is_decided() && !self.is_saved_batch(first.batch) => {
                if let Some(batches) = &mut self.batches {
                    batches.fail(first.batch, error.clone());
                }
                for first in faulty.unwrap_or_else(|| vec![first]) {
                    self.source_faults
                        .edit(|all| all.insert(first, error.clone()));
                }
                self.report_at = Some(0);
            }
            _ => {}
        }
    }

    pub fn on_sums_due(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        batch: u32,
    ) {
        if !self.is_decided() && !self.is_closed() {
            (self.sources).sum_batch(cx, (net, &mut all.tokens), batch);
        }
    }

    pub fn on_ages(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        question: u64,
        ages: &[(u32, Nanos)],
    ) {
        let links = (&mut *net, &mut all.tokens);
        for (first, info) in self.sources.on_ages(cx, links, question, ages) {
            self.on_opened(cx, all, net, first, Ok(info));
        }
    }

    pub fn on_delivered(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
        digest: Option<Digest>,
    ) {
        (self.sources).on_delivered(cx, (net, &mut all.tokens), flow, digest);
        if !self.sources.is_busy() {
            Step::Delivered.log(self.id);
            // This only matters if the host dies, so it waits: most coflows are released first.
            self.report_at
                .get_or_insert(cx.now() + cx.link().patience());
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &Port,
        question: Question,
    ) {
        match question {
            Question::Report => (self.polled, self.report_at) = (true, Some(cx.now())),
            Question::Check => self.check(cx, all, net),
            Question::Supply => {}
        }
    }
}

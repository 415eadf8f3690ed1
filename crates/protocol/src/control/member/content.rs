//! Proves by their bytes that flows which were fetched again are those of the verdict.
//!
//! A sender knows its sources by their times, so one that was touched or written again is in doubt.
//! After the verdict it sends such a source all the same, under a stamp that says so. The verdict
//! records what each receiver's checksums summed to, and the receiver serves a doubted flow only
//! once it has all its flows, and they sum to that again. The store has the checksums anyway, so no
//! byte is read for this.

use rustc_hash::FxHashSet;

use super::Resources;
use super::coflow::Member;
use crate::control::context::Context;
use crate::control::tally::Tally;
use crate::request::{Code, Error};
use crate::small_map::SmallMap;
use crate::transport::Port;
use crate::{FlowId, FlowMeta, Nanos, Stamp};

#[derive(Default)]
pub struct Content {
    checksums: SmallMap<FlowId, u32>,
    tally: Tally,
    /// What the verdict says that the tally was.
    pub recorded: Option<u32>,
    /// Saved flows that may not be served yet.
    doubted: FxHashSet<FlowId>,
    /// When they were found not to be the verdict's.
    disproved_at: Option<Nanos>,
}

impl Content {
    pub fn set_checksum(&mut self, flow: FlowId, crc32c: u32) {
        self.forget_checksum(flow);
        self.checksums.insert(flow, crc32c);
        self.tally = self.tally.plus(Tally::of_content(flow, crc32c));
    }

    fn forget_checksum(&mut self, flow: FlowId) {
        if let Some(crc32c) = self.checksums.remove(&flow) {
            self.tally = self.tally.minus(Tally::of_content(flow, crc32c));
        }
    }

    pub fn on_saved(&mut self, flow: FlowId, meta: FlowMeta) {
        if matches!(meta.stamp, Stamp::Doubted(_)) {
            self.doubted.insert(flow);
        }
    }

    pub fn on_lost(&mut self, flow: FlowId) {
        self.forget_checksum(flow);
        self.doubted.remove(&flow);
        self.disproved_at = None;
    }

    pub fn is_doubted(&self, flow: FlowId) -> bool {
        self.doubted.contains(&flow)
    }
}

impl Member {
    /// What all the flows that this host receives sum to, if it has them.
    pub(super) fn content_sum(&self) -> Option<u32> {
        let Tally { flows, sum } = self.content.tally;
        (flows > 0 && flows as usize == self.incoming.len() && !self.lacks_flows()).then_some(sum)
    }

    /// Answers the readers of doubted flows, if all is here that it takes to judge them.
    pub(super) fn judge_doubted(&mut self, cx: &mut Context, all: &mut Resources, net: &mut Port) {
        if self.content.doubted.is_empty() || self.lacks_flows() || !self.is_complete() {
            return;
        }
        // A copy that several boots wrote may have no checksum, which disproves nothing.
        let content = &self.content;
        let unsummed =
            |flow: &FlowId| content.recorded.is_some() && !content.checksums.contains_key(flow);
        let mut unsummed: Vec<_> = content.doubted.iter().copied().filter(unsummed).collect();
        if !unsummed.is_empty() {
            unsummed.sort_unstable();
            return unsummed
                .into_iter()
                .for_each(|flow| self.discard(cx, all, net, flow));
        }
        if self.content.recorded.is_none() || self.content.recorded != self.content_sum() {
            self.content.disproved_at.get_or_insert(cx.now());
            return self.refuse_doubted(cx, all, &disproved(cx));
        }
        for flow in std::mem::take(&mut self.content.doubted) {
            if let Some(meta) = self.incoming[&flow] {
                all.readers.serve(cx, self.key_of(flow), meta.length);
            }
        }
    }

    pub(super) fn refuse_doubted(&self, cx: &mut Context, all: &mut Resources, error: &Error) {
        for &flow in &self.content.doubted {
            all.readers.refuse(cx, self.key_of(flow), error);
        }
    }

    /// Whether a new reader of this flow is to be refused. After a while one has the doubted flows
    /// fetched again instead, since their sources may have been put right.
    pub(super) fn check_disproved(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
    ) -> Result<(), Error> {
        let Some(at) = self
            .content
            .disproved_at
            .filter(|_| self.content.is_doubted(flow))
        else {
            return Ok(());
        };
        if cx.now() < at + cx.link().patience() {
            return Err(disproved(cx));
        }
        for flow in std::mem::take(&mut self.content.doubted) {
            self.discard(cx, all, net, flow);
        }
        Ok(())
    }
}

fn disproved(cx: &Context) -> Error {
    let host = cx.host();
    let message = format!(
        "host {host} lost its copy of the flow, and one of the sources that it needs has changed"
    );
    Error::new(Code::DataLost, message).at(host)
}

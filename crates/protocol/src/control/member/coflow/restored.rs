//! Serves flows whose coflow's record [has gone back](crate::control::record::Record::has_gone_back).
//!
//! That record may lack the batch or the reroute that brought a flow here, and it never gets a verdict. But keepers
//! choose at most one. So **a holder stores the verdict that it has heard, and goes by that when the record has none.**
//! Without one it serves what the record shows that readers have had, since any verdict counted those bytes.
//! Any other copy may have been replaced, and its readers get `conflict`.
//!
//! The record may also name places that have had a flow and given it up, or closed the coflow at a failure. So **under
//! it a flow moves only at the request of a holder that knows which bytes to expect.**

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};

use super::Member;
use crate::control::context::{Context, Records};
use crate::control::disk::Key;
use crate::control::member::resources::Resources;
use crate::control::message::{Decision, Share};
use crate::control::record::sums::ContentSum;
use crate::request::{Code, Error, Verdict};
use crate::transport::Port;
use crate::{Digest, FlowId, Run};

/// What a complete coflow's verdict says of one holder.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Completion {
    #[n(0)]
    pub flows: Vec<Run>,
    /// The sum of their terms.
    #[n(1)]
    pub sum: Digest,
    /// Whether a disk may have another version of one.
    #[n(2)]
    pub revised: Option<bool>,
}

#[derive(Default)]
pub struct Remembrance {
    /// Since its last share, the keepers have said that they have no record.
    pub was_disowned: bool,
    is_stored: bool,
    /// What an earlier boot stored, until this one has a verdict.
    found: Option<Box<Completion>>,
    gone_back: Option<Box<GoneBack>>,
}

struct GoneBack {
    /// The flows that the record has this host receive.
    named: BTreeSet<FlowId>,
    /// Those that are here, in a copy's lot or unknown to the record.
    unnamed: BTreeSet<FlowId>,
}

impl Member {
    pub fn restore_completion(&mut self, completion: Completion) {
        (self.remembrance.found, self.remembrance.is_stored) = (Some(completion.into()), true);
    }

    /// Call it when the coflow is known to be complete.
    pub(super) fn store_completion(&mut self, cx: &mut Context) {
        self.remembrance.found = None;
        if self.is_loan() || self.remembrance.is_stored {
            return;
        }
        let sum = match self.content.recorded {
            Some(ContentSum::Digests(sum)) => sum,
            _ if self.incoming.is_empty() && self.has_given_up_flows() => Digest::default(),
            _ => return,
        };
        let mut flows = Vec::from_iter(self.incoming.iter().map(|(&flow, _)| flow));
        flows.sort_unstable();
        let completion = Completion {
            flows: Run::cover(flows),
            sum,
            revised: self
                .has_inherited()
                .then_some(true)
                .or(self.content.revised),
        };
        cx.store(Key::Completed(self.ticket), &completion);
        self.remembrance.is_stored = true;
    }

    pub(super) fn erase_completion(&self, cx: &mut Context) {
        if self.remembrance.is_stored {
            cx.erase(Key::Completed(self.ticket));
        }
    }

    /// Takes note of a share from a record that has gone back, before anything else is done with it.
    /// Returns the verdict that an earlier boot heard. [`Self::hold_verdicts_flows`] must follow the share.
    pub(super) fn note_gone_back(
        &mut self,
        cx: &Context,
        all: &Resources,
        share: &Share,
    ) -> Option<Decision> {
        let mut named = BTreeSet::new();
        for part in share.parts.iter().filter(|_| self.derived_from.is_none()) {
            let (batch, leaving) = (part.batch, part.change.iter().flat_map(|it| &it.leaving));
            for index in leaving.flat_map(|it| it.0.indexes()) {
                named.remove(&FlowId { batch, index });
            }
            named.extend(part.incoming().map(|index| FlowId { batch, index }));
        }
        let stored = all.stored.get(&self.ticket).into_iter().flatten();
        let stored = stored.map(|it| it.key.with_copy(0).flow);
        let before = self.remembrance.gone_back.take();
        let mut unnamed = before.map(|it| it.unnamed).unwrap_or_default();
        unnamed.extend(stored.chain(self.incoming.iter().map(|(&flow, _)| flow)));
        self.may_have_forgotten_flows |= !unnamed.is_empty() || self.doubt(cx).is_some();
        unnamed.retain(|it| !named.contains(it));
        self.remembrance.gone_back = Some(Box::new(GoneBack { named, unnamed }));
        self.remembrance.found.as_ref().map(|it| Decision {
            verdict: Verdict::Complete,
            content: (!it.flows.is_empty()).then_some(ContentSum::Digests(it.sum)),
            revised: it.revised,
            keeps_formers: Some(true),
        })
    }

    /// Makes the flows that it receives those of the stored verdict, whatever the share has said.
    pub(super) fn hold_verdicts_flows(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
    ) {
        let Some(completion) = self.remembrance.found.take() else {
            return;
        };
        let flows = BTreeSet::from_iter(completion.flows.into_iter().flat_map(Run::flows));
        let others = self.incoming.iter().map(|(&flow, _)| flow);
        for flow in Vec::from_iter(others.filter(|it| !flows.contains(it))) {
            self.give_up(cx, all, net, flow, cx.host());
        }
        for flow in flows {
            if !self.incoming.contains_key(&flow) {
                if let Some(batches) = &mut self.batches {
                    batches.count(flow, false, true);
                }
                self.expect_flow(cx, all, net, flow);
            }
        }
    }

    fn is_unclaimed(&self) -> bool {
        self.remembrance.was_disowned && self.tie.is_seeking()
    }

    fn lacks_record(&self) -> bool {
        self.is_unclaimed() || self.has_gone_back()
    }

    pub fn has_gone_back(&self) -> bool {
        self.remembrance.gone_back.is_some()
    }

    /// Whether a record that is gone or has gone back would leave a reader of this flow waiting here, or send it astray.
    pub fn turns_away(&self, flow: FlowId) -> bool {
        if !self.lacks_record() {
            return false;
        }
        let is_saved = self.copy_of(flow).is_some();

        let may_be_proved = self.copies.any_being_read() || self.review_deadline().is_some();
        let is_hopeless = !is_saved || (self.copies.is_unproven(flow) && !may_be_proved);
        let is_due = self.incoming.contains_key(&flow);
        let gone_back = (self.remembrance.gone_back.as_deref()).filter(|_| !self.is_unclaimed());
        let Some(GoneBack { named, unnamed }) = gone_back else {
            return is_hopeless || !self.may_be_read(flow);
        };
        let is_named = named.contains(&flow);
        if self.is_relieved && !is_due {
            // The record sends its readers here until a verdict.
            true
        } else if self.is_complete() {
            (is_named || is_due) && is_hopeless
        } else if is_named {
            is_hopeless || self.awaits_stand_in(flow) || !self.may_be_read(flow)
        } else {
            (is_due || unnamed.contains(&flow)) && !(is_saved && self.may_be_read(flow))
        }
    }

    /// Runs once all has been judged that can be.
    pub fn turn_readers_away(&self, cx: &mut Context, all: &mut Resources) {
        if !self.lacks_record() {
            return;
        }
        for flow in all.readers.flows(self.ticket) {
            if self.turns_away(flow) {
                // Their next try is told why.
                let message = format!("host {} has found that it cannot serve the flow", cx.host());
                let error = Error::new(Code::Unavailable, message).retry_after(0);
                all.readers.refuse(cx, self.key_of(flow), &error);
            }
        }
    }

    /// Whether a stored verdict gives it this flow, and it has yet to get its share in this boot.
    pub fn awaits_share_for(&self, flow: FlowId) -> bool {
        let mut runs = self.remembrance.found.iter().flat_map(|it| &it.flows);
        self.term().is_none()
            && !self.is_unclaimed()
            && runs.any(|run| run.first.batch == flow.batch && run.flows().any(|it| it == flow))
    }
}

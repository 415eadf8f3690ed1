//! Keeps the saved flows that a reroute has given to another receiver.
//!
//! Such a *former copy* may be the flow's last, since its source can be gone. So it waits on the
//! [shelf](super::shelf) until the coflow is complete, and the steward has had its successor read back.
//! After a failure it is served like any other saved flow, unless the record chooses another version. One of a saved batch is also sent to its new receiver.

use std::collections::BTreeSet;

use super::{Availability, Member};
use crate::control::context::{Context, Flows};
use crate::control::member::content::term;
use crate::control::member::copy_states::{Aside, LastRead};
use crate::control::member::resources::Resources;
use crate::control::message::Shortage;
use crate::control::shares::routes::wrong_host;
use crate::io::{FlowCopy, Output};
use crate::transport::Port;
use crate::{FlowId, FlowMeta, HostId, Stamp};

impl Member {
    /// The register has chosen another receiver, so nothing here counts any more.
    pub(super) fn give_up(
        &mut self,
        cx: &mut Context,
        all: &mut Resources,
        net: &mut Port,
        flow: FlowId,
        to: HostId,
    ) {
        let key = self.key_of(flow);
        let saved = self.count(flow, None).or_else(|| net.take_saved(key));
        if let (Some(_), Some(batches)) = (self.incoming.remove(&flow), &mut self.batches) {
            batches.count(flow, true, false);
        }
        let aside = self.copies.aside(flow);
        net.bar(key, None);
        if let Some(aside) = aside {
            self.copies.shelve(flow, aside);
        }
        if let Some(copy) = saved {
            // The transport goes on counting it, so it keeps its room.
            self.rerouted.get_or_insert_default().former_bytes += copy.meta.length;
            self.copies.shelve(flow, Aside::new(copy, false, None));
        } else {
            net.forget(key);
            let unfinished = aside.and_then(|it| it.next).unwrap_or(0);
            if (self.copies.shelf(flow).iter()).all(|it| it.copy.number != unfinished) {
                cx.output(Output::DiscardFlow(key.with_copy(unfinished)));
            }
        }
        all.readers.refuse(cx, key, &wrong_host(flow, to));
    }

    /// Acts on the verdict, if there is one. [`Member::settle`] must follow.
    pub(super) fn settle_former_copies(&mut self, cx: &mut Context, net: &mut Port) {
        let is_kept = self.is_complete() && self.content.keeps_formers;
        let is_due = self.is_decided() && self.has_given_up_flows() && !is_kept;
        if !is_due {
            return;
        }
        let shelved = self.copies.shelved().map(|it| it.0);
        let formers = BTreeSet::from_iter(shelved.filter(|it| !self.incoming.contains_key(it)));
        let is_complete = self.is_complete();
        if std::mem::replace(
            &mut self.rerouted.get_or_insert_default().was_cleared,
            is_complete,
        ) {
            // A disk has brought these since. A new share has the gate hear its witnesses again.
            if !formers.is_empty() {
                self.tie.seek(cx.now());
            }
            return;
        }
        for flow in formers {
            let copies = self.copies.shelf(flow);
            if is_complete {
                net.forget(self.key_of(flow));
                for Aside { copy, .. } in copies {
                    self.discard(cx, flow, copy);
                }
            } else if let Some(&Aside { copy, .. }) = copies.last() {
                // A reader may have begun with the successor.
                (self.content.first_hand, self.content.replayed_draft) = (false, false);
                self.rerouted.get_or_insert_default().revived.insert(flow);
                self.incoming.insert(flow, None);
                if let Some(batches) = &mut self.batches {
                    batches.count(flow, false, true);
                }
                let sender = None;
                self.receive(flow, FlowCopy { sender, ..copy });
            }
        }
        self.rerouted.get_or_insert_default().former_bytes = 0;
    }

    /// Those that it has former copies of, in order. One that has proved useless does not count.
    pub(super) fn former_flows(&self) -> impl Iterator<Item = FlowId> {
        let formers = self
            .copies
            .shelved()
            .filter(|it| !self.incoming.contains_key(&it.0));
        let mut last = None;
        (formers
            .filter(|it| self.may_serve(it.0, it.1))
            .map(|it| it.0))
        .filter(move |&flow| last.replace(flow) != Some(flow))
    }

    fn may_serve(
        &self,
        flow: FlowId,
        &Aside {
            copy, last_read, ..
        }: &Aside,
    ) -> bool {
        let fits_log =
            || (self.logged_terms.get(&flow)).is_none_or(|&it| term(flow, copy) == Some(it));
        let fits = || copy.fits_stamp() && self.fits_reading(flow, copy) && fits_log();
        last_read != LastRead::Damaged && (copy.digest().is_none() || fits())
    }

    /// Whether it has a former copy of a saved batch that its new receiver still lacks.
    pub(super) fn owes_former_copies(&self) -> bool {
        let owed = self.batches.iter().flat_map(|it| &it.owed);
        (owed.flat_map(|&it| self.copies.shelved_in(it))).any(|it| !self.incoming.contains_key(&it))
    }

    /// Only a saved batch's copy is proven, since the log has its term if it has ever had two versions.
    pub(super) fn availability_of_former(
        &mut self,
        cx: &mut Context,
        flow: FlowId,
    ) -> Availability {
        let is_sound = |it: &&Aside| it.last_read == LastRead::Sound && self.may_serve(flow, it);
        let Some(&Aside { copy, .. }) = self.copies.shelf(flow).iter().find(is_sound) else {
            return Availability::Lacking(Shortage::Passing);
        };
        let Some(digest) = copy
            .digest()
            .filter(|_| !self.copies.is_being_read(flow, copy))
        else {
            self.reread(cx, flow, copy);
            return Availability::Later;
        };
        let stamp = match self.is_saved_batch(flow.batch) {
            true => Stamp::Proven(digest),
            false => Stamp::First(digest),
        };
        let (key, length) = (self.key_of(flow).with_copy(copy.number), copy.meta.length);
        Availability::Now(key, FlowMeta { length, stamp })
    }

    /// The bytes of the former copies that the transport still counts as saved.
    pub(super) fn former_bytes(&self) -> u64 {
        self.rerouted.as_ref().map_or(0, |it| it.former_bytes)
    }

    /// Whether it serves the flow only because the coflow has failed.
    pub(super) fn is_revived(&self, flow: FlowId) -> bool {
        (self.rerouted.as_ref()).is_some_and(|it| it.revived.contains(&flow))
    }
}

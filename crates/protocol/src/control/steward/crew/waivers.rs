//! Lets an ordinary coflow do without a source that has gone, while a saved copy may stand in for it.
//!
//! A receiver that lacks a flow asks its sender, and a sender that has lost its state opens every source again. So a
//! source can turn out missing though its flows are on a disk that is mounted late, have been handed over, or are
//! on a former receiver.

use super::{Crew, Mark, MemberView};
use crate::control::context::Context;
use crate::request::{Code, Error};

pub struct Waiver {
    fault: Error,
    /// The batches whose sources are missing, if the sender says.
    batches: Option<Vec<u32>>,
    need: Need,
}

/// What the sender has been asked for since every flow was last saved.
#[derive(PartialEq, Eq)]
enum Need {
    Nothing,
    /// Only flows of batches that have all their sources.
    Others,
    Any,
}

impl Waiver {
    pub fn is_settled(&self) -> bool {
        self.need == Need::Nothing
    }

    /// Whether the sender can send all that is now wanted of it.
    pub fn hinders_nothing(&self) -> bool {
        self.need == Need::Others
    }

    /// The sender is asked for flows of these batches.
    pub fn note_need(&mut self, mut batches: impl Iterator<Item = u32>) {
        let are_others = (self.batches.as_ref())
            .is_some_and(|missing| batches.all(|it| missing.binary_search(&it).is_err()));
        self.need = match are_others && self.need != Need::Any {
            true => Need::Others,
            false => Need::Any,
        };
    }

    fn covers(&self, batches: &Option<Vec<u32>>) -> bool {
        (self.batches.as_ref().zip(batches.as_ref()))
            .is_some_and(|(own, theirs)| theirs.iter().all(|it| own.binary_search(it).is_ok()))
    }
}

impl Crew {
    /// Takes a fault that a member reports.
    pub(super) fn hear_fault(
        &mut self,
        cx: &Context,
        at: usize,
        fault: Error,
        batches: Option<Vec<u32>>,
    ) {
        (self.members.edit(at).waiver).take_if(|it| it.hinders_nothing() && !it.covers(&batches));
        let member = &self.members[at];
        let was_sent = || {
            member.waiver.as_ref().is_some_and(|it| it.covers(&batches))
                || member.may_have_delivered
                || self.has_any_full_copy(cx)
        };
        if fault.code == Code::SourceMissing
            && was_sent()
            && member.unnoted.is_empty()
            && !member.owes_check()
        {
            let mut member = self.members.edit(at);
            if let Some(waiver) = &mut member.waiver {
                waiver.batches = batches;
            } else {
                member.waiver = Some(Box::new(Waiver {
                    fault,
                    batches,
                    need: Need::Any,
                }));
                drop(member);
                self.seek_relays(cx);
            }
            self.has_waivers = true;
        } else {
            let host = member.host;
            self.note_fault(Some(host), fault);
        }
    }

    fn has_any_full_copy(&self, cx: &Context) -> bool {
        self.holders.is_some() && (self.members.iter()).any(|it| self.has_full_copy(cx, it.host))
    }

    /// A waived fault counts after all, once some receiver lacks flows that nothing else may bring.
    pub fn review_waivers(&mut self, cx: &Context) {
        if !self.has_waivers {
            return;
        }
        let may_get_them = |it: &MemberView| {
            let is_unheard = it
                .brief_serial
                .is_none_or(|serial| it.heard_serial < serial);
            (is_unheard && !cx.link().is_suspect(it.host))
                || it.upkeep.is_some_and(|it| it.is_in_doubt)
                || self.has_full_copy(cx, it.host)
                || self.may_be_relayed_to(it.host)
        };
        let mut lacking = self.members.marked(Mark::Unsaved).peekable();
        let (are_saved, are_covered) = (lacking.peek().is_none(), lacking.all(may_get_them));
        drop(lacking);
        let mut faults = Vec::new();
        self.members.edit_marked(Mark::Waived, |member| {
            let owes_check = member.owes_check();
            match &mut member.waiver {
                // Only its source could settle which version is right.
                Some(waiver) if member.is_questioned => {
                    faults.push((member.host, waiver.fault.clone()))
                }
                // A sender with a fault never ends a check.
                Some(waiver) if owes_check && waiver.hinders_nothing() => {
                    faults.push((member.host, waiver.fault.clone()))
                }
                Some(waiver) if are_saved => waiver.need = Need::Nothing,
                Some(waiver) if !are_covered && waiver.need == Need::Any => {
                    faults.push((member.host, waiver.fault.clone()));
                }
                _ => {}
            }
        });
        for (host, fault) in faults {
            self.note_fault(Some(host), fault);
        }
    }
}

//! Lets an ordinary coflow do without a source that has gone, while a saved copy may stand in for it.
//!
//! A receiver that lacks a flow asks its sender, and a sender that has lost its state opens every source again. So a
//! source can turn out missing though its flows are on a disk that is mounted late, have been handed over, or are
//! on a former receiver.

use super::{Crew, MemberView};
use crate::control::context::Context;
use crate::request::{Code, Error};

pub struct Waiver {
    fault: Error,
    /// Every flow has been saved since the sender was last asked for one.
    pub is_settled: bool,
}

impl Crew {
    /// Takes a fault that a member reports.
    pub(super) fn hear_fault(&mut self, cx: &Context, at: usize, fault: Error) {
        let was_sent = self.members[at].may_have_delivered
            || self
                .members
                .iter()
                .any(|it| self.has_full_copy(cx, it.host));
        let member = &mut self.members[at];
        if fault.code == Code::SourceMissing
            && was_sent
            && member.unnoted.is_empty()
            && !member.owes_check()
        {
            if member.waiver.is_none() {
                member.waiver = Some(Box::new(Waiver {
                    fault,
                    is_settled: false,
                }));
                self.seek_relays(cx);
            }
            self.has_waivers = true;
        } else {
            let host = member.host;
            self.note_fault(Some(host), fault);
        }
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
        let mut lacking = self.members.iter().filter(|it| !it.is_saved()).peekable();
        let (are_saved, are_covered) = (lacking.peek().is_none(), lacking.all(may_get_them));
        let mut faults = Vec::new();
        for member in &mut self.members {
            match &mut member.waiver {
                // Only its source could settle which version is right.
                Some(waiver) if member.is_questioned => {
                    faults.push((member.host, waiver.fault.clone()))
                }
                Some(waiver) if are_saved => waiver.is_settled = true,
                Some(waiver) if !are_covered && !waiver.is_settled => {
                    faults.push((member.host, waiver.fault.clone()));
                }
                _ => {}
            }
        }
        for (host, fault) in faults {
            self.note_fault(Some(host), fault);
        }
    }
}

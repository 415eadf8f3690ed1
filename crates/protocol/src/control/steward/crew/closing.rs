//! Receivers serve reads without the steward, and may be cut off before they can tell it of one. So
//! while a lease may lapse on their answers to a roll call, their readers must go through the steward.

use std::collections::BTreeSet;

use super::{Crew, MemberView};
use crate::HostId;
use crate::control::context::Context;
use crate::control::record::Record;

impl MemberView {
    pub(super) fn set_closing(&mut self, cx: &mut Context, record: &Record, closing: bool) {
        let closing = closing && self.receives > 0;
        if std::mem::replace(&mut self.closing, closing) != closing {
            self.confirmed = false;
            self.confirm(cx, record);
        }
    }
}

impl Crew {
    /// In order, the members and the other holders.
    pub fn hosts_to_ask(&self) -> Vec<HostId> {
        let members = self.members.iter().map(|member| member.host);
        Vec::from_iter(BTreeSet::from_iter(members.chain(self.hosts_with_copies())))
    }

    pub fn may_serve_reads(&self, host: HostId) -> bool {
        (self.member(host)).is_some_and(|it| it.receives > 0 || it.has_former_copies)
            || self.hosts_with_copies().any(|it| it == host)
    }

    pub fn is_closing(&self) -> bool {
        self.closing
    }

    /// `record` must have been chosen.
    pub fn set_closing(&mut self, cx: &mut Context, record: &Record, closing: bool) {
        if std::mem::replace(&mut self.closing, closing) != closing {
            for member in &mut self.members {
                member.set_closing(cx, record, closing);
            }
            self.confirm_copies(cx, record, |_| true);
        }
    }
}

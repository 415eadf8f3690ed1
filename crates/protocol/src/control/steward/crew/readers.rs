//! The hosts at which the coflow may be read with no word to its steward.

use std::collections::BTreeSet;

use super::Crew;
use crate::HostId;

impl Crew {
    /// In order, the members and the other holders.
    pub fn hosts_to_ask(&self) -> Vec<HostId> {
        let members = self.members.iter().map(|member| member.host);
        Vec::from_iter(BTreeSet::from_iter(members.chain(self.hosts_with_copies())))
    }

    /// One that has been relieved of its flows may not have heard of that.
    pub fn may_serve_reads(&self, host: HostId) -> bool {
        (self.member(host)).is_some_and(|it| it.receives > 0 || it.moved > 0)
            || self.hosts_with_copies().any(|it| it == host)
    }
}

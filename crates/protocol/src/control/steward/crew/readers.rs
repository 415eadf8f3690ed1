//! The hosts at which the coflow may be read with no word to its steward.

use std::collections::BTreeSet;

use super::Crew;
use crate::HostId;
use crate::control::record::Record;

impl Crew {
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.members.iter().map(|member| member.host)
    }

    /// **Every host that has or has had flows,** since one that has been told to give them up may not have heard.
    /// Under a lease that deletes, a change only moves a host from one part of this list to another.
    pub fn servers(&self, record: &Record) -> BTreeSet<HostId> {
        let receivers = (self.members.iter()).filter(|it| it.receives > 0 || it.moved > 0);
        let mut hosts = BTreeSet::from_iter(receivers.map(|it| it.host));
        hosts.extend(self.hosts_with_copies());
        hosts.extend(record.former_holders.iter().flatten());
        if let Some(holdings) = &record.holdings {
            hosts.extend(&holdings.relieved);
        }
        hosts
    }
}

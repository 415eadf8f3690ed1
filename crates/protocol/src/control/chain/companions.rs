//! Which hosts keep a session with each other, whether or not they have anything to say.
//!
//! **Two active hosts are *companions* if the cluster has few hosts, or if either is one of few stable ones.**

use super::Chain;
use crate::HostId;

/// So a cluster has at most this many such sessions for each host.
const FEW: usize = 256;

impl Chain {
    /// Those that every active host has, if there are any.
    pub fn common_companions(&self) -> Option<&[HostId]> {
        [self.active(), self.stable()]
            .into_iter()
            .find(|it| it.len() <= FEW)
    }

    /// In ascending order. The host itself may be among them.
    pub fn companions_of(&self, host: HostId) -> &[HostId] {
        let (active, stable) = (self.active(), self.stable());
        if !self.is_active(host) || stable.len() > FEW {
            &[]
        } else if active.len() <= FEW || stable.binary_search(&host).is_ok() {
            active
        } else {
            stable
        }
    }

    /// How many of these hosts are companions of every stable host, and not of this one.
    pub fn strangers_to(&self, host: HostId, others: impl Iterator<Item = HostId>) -> usize {
        let own = self.companions_of(host);
        let is_stranger = |&it: &HostId| it != host && own.binary_search(&it).is_err();
        match own.is_empty() || own.len() == self.active().len() {
            true => 0,
            false => others.filter(is_stranger).count(),
        }
    }
}

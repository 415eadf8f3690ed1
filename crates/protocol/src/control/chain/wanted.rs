//! Which voters each group should have, by rendezvous hashing over the stable hosts.
//!
//! A group takes the hosts that score highest for it, and passes over those whose racks have their
//! share. So one host that joins or leaves changes at most one voter of a group of six.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Chain, GroupId, Standing};
use crate::HostId;
use crate::control::register::Keepers;

/// Unless a few racks hold nearly all hosts, a group's voters are among its best so many.
const SHORTLIST: usize = 32;

impl Chain {
    /// The voters that the group should have, in order of preference.
    ///
    /// Eviction never makes a group smaller: it keeps its evicted voters until others can take their places.
    pub fn wanted(&self, group: GroupId) -> Vec<HostId> {
        let present = self.voters(group).map_or(&[][..], |voters| &voters.hosts);
        let is_evicted = |&host: &HostId| {
            (self.seat(host)).is_some_and(|it| it.may_vote() && it.standing == Standing::Evicted)
        };
        let evicted = Vec::from_iter(present.iter().copied().filter(is_evicted));
        let active = self.stable().len();
        let kept = Keepers::size_for(active + evicted.len()).min(present.len());
        let count = Keepers::size_for(active).max(kept);
        if count == 0 {
            return present.to_vec();
        }
        let mut hosts = self.best(group, self.stable(), count.min(active));
        hosts.extend(evicted);
        hosts.truncate(count);
        hosts
    }

    /// Whether the group's recorded voters are not those that it should have. That holds too while it has
    /// nowhere to go, and so wants a voter that is on its way out.
    pub fn is_to_move(&self, group: GroupId) -> bool {
        let Some(voters) = self.voters(group) else {
            return false;
        };
        let wanted = self.wanted(group);
        let stays = |&host: &HostId| {
            wanted.contains(&host) && !self.is_departing(host) && !self.is_destroyed(host)
        };
        voters.inherits
            || self.holds_back_nominee(group)
            || self.last_relocation(&voters.hosts) > voters.addresses
            || voters.hosts.len() != wanted.len()
            || !voters.hosts.iter().all(stays)
    }

    /// The root's voters in a first epoch of the founders that still have seats.
    pub fn first_root_voters(&self) -> Vec<HostId> {
        let founders = self.seats().filter(|(_, seat)| seat.joined == 1);
        let founders = Vec::from_iter(founders.map(|(host, _)| host));
        self.best(GroupId::ROOT, &founders, Keepers::size_for(founders.len()))
    }

    /// If there are too few racks for each to keep to its share, the share rises.
    fn best(&self, group: GroupId, among: &[HostId], count: usize) -> Vec<HostId> {
        let rank = |&host: &HostId| (!score(group, host), host);
        let mut ranked = Vec::from_iter(among.iter().map(rank));
        let (mut chosen, mut share) = (Vec::with_capacity(count), (count / 3).max(1));
        if ranked.len() > SHORTLIST {
            let (shortlist, ..) = ranked.select_nth_unstable(SHORTLIST);
            shortlist.sort_unstable();
            self.fill(&mut chosen, shortlist, count, share);
        }
        if chosen.len() < count {
            ranked.sort_unstable();
        }
        while chosen.len() < count {
            self.fill(&mut chosen, &ranked, count, share);
            share += 1;
        }
        chosen
    }

    fn fill(&self, chosen: &mut Vec<HostId>, ranked: &[(u64, HostId)], count: usize, share: usize) {
        for &(_, host) in ranked {
            if chosen.len() == count {
                break;
            }
            let mates = chosen.iter().filter(|&&it| self.share_a_rack(it, host));
            if !chosen.contains(&host) && mates.count() < share {
                chosen.push(host);
            }
        }
    }

    /// The other active hosts of its rack, in ascending order.
    pub fn rack_mates(&self, own: HostId) -> Vec<HostId> {
        let Some(rack) = self.seat(own).and_then(|it| it.machine.rack.as_ref()) else {
            return Vec::new();
        };
        let mates = self.seats().filter(|&(host, seat)| {
            seat.machine.rack.as_ref() == Some(rack) && host != own && self.is_active(host)
        });
        mates.map(|(host, _)| host).collect()
    }

    pub fn share_a_rack(&self, a: HostId, b: HostId) -> bool {
        let rack = |host| self.seat(host)?.machine.rack.as_deref();
        a == b || rack(a).is_some_and(|name| Some(name) == rack(b))
    }
}

fn score(group: GroupId, host: HostId) -> u64 {
    let pair = u32::from(group.0) << 16 | host & 0xffff;
    xxh3_64_with_seed(&pair.to_le_bytes(), (host >> 16).into())
}

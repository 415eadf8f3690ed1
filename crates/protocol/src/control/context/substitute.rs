//! Which of the machines with one key a generation means. `journal/one-key-two-machines.md` has the argument.
//!
//! A host that starts at another address or with an empty disk may have left a machine behind that is only
//! paused or cut off, and still sure of its votes. So **only the machine with the address and the disk that a
//! generation names is ever sure in it.** Any other is a *substitute*: it vouches for nothing, and its vote
//! counts only together with all the others. Once the root has recorded what is new, the group moves. The seal
//! fences the first machine, and the next generation names the second.

use xxhash_rust::xxh3::xxh3_64;

use super::{Context, Records};
use crate::control::chain::{Chain, GroupId, SeatedDisk};
use crate::control::disk::{self, Found, Key, StoredDisk};
use crate::control::register::{Memory, Substitute};
use crate::io::Boot;

pub const WHILE_BARE: &str = "this machine has a host's key, but not its disk. It votes only together with \
    all other voters, until its groups have moved. If most voters are new in this way, they wait: make sure \
    that no daemon with their old disks is merely paused or cut off, and run `tagflow restore accept` on each";

/// What the disk is called. One that was empty gets a new name, which is stored before it is confirmed.
pub fn name_disk(found: &Found, chain: &Chain, boot: &Boot) -> StoredDisk {
    let is_confirmed = chain.epoch() > 0 && !found.is_unconfirmed();
    let is_first = is_confirmed || boot.founding;
    let name = match is_first || found.lists().is_some() {
        true => 0,
        false => xxh3_64(&boot.seed.to_le_bytes()),
    };
    (found.value(Key::Disk).and_then(disk::decode)).unwrap_or(StoredDisk { name, is_first })
}

impl Context {
    /// Whether the chain has yet to record this machine's address.
    pub fn is_away_from_seat(&self) -> bool {
        let seat = self.chain().seat(self.host());
        (seat.zip(self.address)).is_some_and(|(seat, own)| seat.machine.address != own)
    }

    /// Whether the chain means this disk.
    pub fn has_seated_disk(&self) -> bool {
        match self.chain().seat(self.host()).and_then(|seat| seat.disk) {
            // No disk can have come between one from before the upgrade and the first epoch.
            Some(SeatedDisk::First) => self.disk.is_first || self.disk.name == 0,
            Some(SeatedDisk::Named(name)) => name == self.disk.name,
            None => false,
        }
    }

    /// Whether the host is to vote with a disk that the chain has yet to record.
    pub fn needs_disk_seated(&self) -> bool {
        let (chain, host) = (self.chain(), self.host());
        let is_stable = || chain.seat(host).is_some_and(|seat| seat.stable);
        !self.has_seated_disk() && chain.is_member(host) && (is_stable() || chain.depends_on(host))
    }

    /// `None` if the chain shows that the group's generation means this machine.
    pub fn substitute(&self, group: GroupId) -> Option<Substitute> {
        let (chain, named_in) = (self.chain(), self.generation(group)?.addresses);
        let seated = chain.last_relocation(&[self.host()])..=chain.epoch();
        if seated.contains(&named_in) && !self.is_away_from_seat() && self.has_seated_disk() {
            None
        } else if self.is_bare {
            Some(Substitute::Bare)
        } else {
            Some(Substitute::Furnished)
        }
    }

    /// What a vote of this boot in the group says of its voter.
    pub fn memory(&self, group: GroupId, boot: u32, is_sure: bool) -> Memory {
        match self.substitute(group) {
            Some(substitute) => Memory::Substitute(substitute),
            None if is_sure => Memory::Sure,
            None => Memory::Unsure { boot },
        }
    }

    /// A disk is bare from when it is found empty or copied on a substitute, until all of its groups name its
    /// machine. The chain may have recorded the address before the disk was there.
    pub fn review_bareness(&mut self) {
        let is_new = !self.is_confirmed() || self.is_copy;
        if !is_new && !self.is_bare {
            return;
        }
        let is_unnamed = |group| self.substitute(group).is_some();
        let stands_in =
            self.is_away_from_seat() || self.chain().groups_of(self.host()).any(is_unnamed);
        self.set_bare(stands_in && !self.is_accepted);
    }

    pub fn set_bare(&mut self, is_bare: bool) {
        match (std::mem::replace(&mut self.is_bare, is_bare), is_bare) {
            (false, true) => self.store(Key::Bare, &()),
            (true, false) => self.erase(Key::Bare),
            _ => {}
        }
    }
}

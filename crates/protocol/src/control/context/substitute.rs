//! Which of the machines with one key a generation means. `journal/one-key-two-machines.md` has the argument.
//!
//! A host that starts at another address may have left a machine behind that is only paused or cut off, and
//! still sure of its votes. So **only the machine at the address that a generation names is ever sure in
//! it.** Any other is a *substitute*: it vouches for nothing, and its vote counts only together with all the
//! others. Once the root has recorded the address, the group moves. The seal fences the first machine, and
//! the next generation names the second.

use super::{Context, Records};
use crate::control::chain::GroupId;
use crate::control::disk::Key;
use crate::control::register::{Memory, Substitute};
use crate::request::SEE_RECOVERY;

impl Context {
    pub fn bareness_advice(&self) -> Option<String> {
        self.is_bare.then(|| {
            format!(
                "this machine has a host's key, but a new address, and may be a second machine. It votes only \
                 together with all other voters, until its groups have moved. If most voters are new in this way, \
                 they wait: make sure that the old machines never run again, and run `tagflow restore accept` on \
                 each new one. {SEE_RECOVERY}"
            )
        })
    }

    /// Whether the chain has yet to record this machine's address.
    pub fn is_away_from_seat(&self) -> bool {
        let seat = self.chain().seat(self.host());
        (seat.zip(self.address)).is_some_and(|(seat, own)| seat.machine.address != own)
    }

    /// `None` if the chain shows that the group's generation means this machine.
    pub fn substitute(&self, group: GroupId) -> Option<Substitute> {
        let (chain, named_in) = (self.chain(), self.generation(group)?.addresses);
        let seated = chain.last_relocation(&[self.host()])..=chain.epoch();
        if seated.contains(&named_in) && !self.is_away_from_seat() {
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

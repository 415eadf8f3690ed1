//! Tells a later state of a chain from another branch of it.
//!
//! A chain has branches only if its root has gone back to an earlier state, as after a restore of every
//! voter. So the root first records that restore, and **a chain that has passed its epoch without it is of
//! the branch that was given up.**

use minicbor::{Decode, Encode};

use super::{Chain, Epoch, Seat, Token};

/// An accepted restore. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Restore {
    /// Later than that of every restore which its host knew of.
    #[n(0)]
    pub at_ms: u64,
    #[n(1)]
    pub epoch: Epoch,
}

/// Where a chain ends, and on which branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Branch {
    pub epoch: Epoch,
    pub last_restore: Restore,
}

impl Branch {
    /// It is short, since every repeat of a handshake with a dead host has it.
    pub fn to_bytes(self) -> Vec<u8> {
        crate::codec::encode(&(self.epoch, self.last_restore.at_ms, self.last_restore.epoch))
    }

    /// Ignores the bytes that follow it.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (last, at_ms, epoch) = minicbor::decode(bytes).ok()?;
        Some(Self {
            epoch: last,
            last_restore: Restore { at_ms, epoch },
        })
    }
}

/// How far a cluster's groups have moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub cluster: u64,
    pub restored_ms: u64,
    /// The sum of their generations.
    pub moves: u64,
}

impl Progress {
    pub fn is_behind(self, other: Self) -> bool {
        self.cluster == other.cluster
            && (self.restored_ms, self.moves) < (other.restored_ms, other.moves)
    }
}

impl Chain {
    fn last_restore_by(&self, epoch: Epoch) -> Restore {
        let is_by = |it: &Restore| (1..=epoch).contains(&it.epoch);
        (self.restores.iter().copied().rfind(is_by)).unwrap_or_default()
    }

    pub fn branch(&self) -> Branch {
        Branch {
            epoch: self.epoch(),
            last_restore: self.last_restore_by(self.epoch()),
        }
    }

    /// The date of the latest restore, or 0.
    pub fn restored_ms(&self) -> u64 {
        self.restores.iter().map(|it| it.at_ms).max().unwrap_or(0)
    }

    pub fn progress(&self) -> Progress {
        let voters = self.groups().all().filter_map(|group| self.voters(group));
        Progress {
            cluster: self.cluster(),
            restored_ms: self.restored_ms(),
            moves: voters.map(|it| u64::from(it.generation)).sum(),
        }
    }

    /// Whether one of the two has passed a restore's epoch without it.
    pub fn has_parted_from(&self, other: Branch) -> bool {
        other.last_restore.epoch <= self.epoch()
            && other.last_restore != self.last_restore_by(other.epoch)
    }

    /// Whether entries could lead from the `earlier` chain to this one. None undoes a move, a joining, a
    /// leaving, a token, its revocation or a restore.
    pub fn extends(&self, earlier: &Self) -> bool {
        let has_group = |group| match (self.voters(group), earlier.voters(group)) {
            (Some(now), Some(then)) => now.generation > then.generation || now == then,
            _ => false,
        };
        let has_seat = |(host, then): (_, &Seat)| match self.seat(host) {
            Some(now) if now.changed <= earlier.epoch() => {
                let facts = |it: &Seat| (it.changed, it.machine.key, it.standing, it.may_vote());
                facts(now) == facts(then)
            }
            Some(now) => {
                let key = then.machine.key;
                now.joined == then.joined
                    && (now.machine.key == key || now.has_replaced(key))
                    && (now.has_left() || !then.has_left())
            }
            None => self.has_used(host),
        };
        let has_token = |then: &Token| match self.token(then.id) {
            Some(now) => now.revoked || !then.revoked,
            None => self.may_have_revoked(then.id),
        };
        let was_known =
            |(host, now): (_, &Seat)| now.joined > earlier.epoch() || earlier.has_used(host);
        self.cluster() == earlier.cluster()
            && self.epoch() >= earlier.epoch()
            && self.restores.starts_with(&earlier.restores)
            && self.groups().all().all(has_group)
            && earlier.seats().all(has_seat)
            && self.seats().all(was_known)
            && earlier.tokens().iter().all(has_token)
    }
}

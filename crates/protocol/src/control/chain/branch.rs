//! Tells a later state of a chain from another branch of it.
//!
//! A chain has branches only if its root has gone back to an earlier state, as after a restore of every
//! voter. So the root first records that restore, and **a chain that has passed its epoch without it is of
//! the branch that was given up.**
//!
//! The record is a token that has always been expired, because 0.5.0 stores and passes on a token, and
//! would drop a new field.

use super::state::MAX_TOKENS;
use super::{Chain, Epoch, Seat, Token, TokenId};

/// Starts the secret of such a token. The restore's date follows, and its epoch is the token's expiry.
const RESTORED: &[u8; 8] = b"restored";

/// An accepted restore. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restore {
    /// Later than that of every restore which its host knew of.
    pub at_ms: u64,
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

impl Token {
    /// The root's steward gives it its epoch.
    pub(in crate::control) fn for_restore(id: TokenId, at_ms: u64, salt: u128) -> Self {
        let secret = [&RESTORED[..], &at_ms.to_le_bytes(), &salt.to_le_bytes()].concat();
        Self {
            id,
            secret: secret.try_into().expect("it has 32 bytes"),
            expires_ms: Some(0),
            admits_voters: false,
            revoked: false,
        }
    }

    pub fn records_restore(&self) -> bool {
        self.secret.starts_with(RESTORED)
    }

    /// A steward on 0.5.0 gives it no epoch.
    pub(in crate::control) fn restore(&self) -> Option<Restore> {
        let date = self.secret.strip_prefix(RESTORED)?.first_chunk()?;
        Some(Restore {
            at_ms: u64::from_le_bytes(*date),
            epoch: self.expires_ms?,
        })
    }
}

impl Chain {
    fn restores(&self) -> impl DoubleEndedIterator<Item = Restore> {
        self.tokens().iter().filter_map(Token::restore)
    }

    fn last_restore_by(&self, epoch: Epoch) -> Restore {
        let is_by = |it: &Restore| (1..=epoch).contains(&it.epoch);
        self.restores().rfind(is_by).unwrap_or_default()
    }

    pub fn branch(&self) -> Branch {
        Branch {
            epoch: self.epoch(),
            last_restore: self.last_restore_by(self.epoch()),
        }
    }

    pub fn progress(&self) -> Progress {
        let voters = self.groups().all().filter_map(|group| self.voters(group));
        Progress {
            cluster: self.cluster(),
            restored_ms: self.restores().map(|it| it.at_ms).max().unwrap_or(0),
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
            None => self.tokens().len() >= MAX_TOKENS && !then.records_restore(),
        };
        let was_known =
            |(host, now): (_, &Seat)| now.joined > earlier.epoch() || earlier.has_used(host);
        self.cluster() == earlier.cluster()
            && self.epoch() >= earlier.epoch()
            && self.groups().all().all(has_group)
            && earlier.seats().all(has_seat)
            && self.seats().all(was_known)
            && earlier.tokens().iter().all(has_token)
    }
}

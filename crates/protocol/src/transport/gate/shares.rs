//! Divides a link's rate among coflows by rank, and holds this host's coflows to their parts.

use super::Rate;
use crate::transport::queue::Slot;
use crate::{Nanos, knob};

/// A coflow at this host that wants to cross the link.
#[derive(Clone, Copy)]
pub struct Claim {
    pub slot: Slot,
    pub key: u64,
    pub name: u16,
    pub bytes_left: u64,
}

/// What one coflow at one host could use of the link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Want {
    /// The coflow's rank, and a few bits of its ticket. Hosts may differ on the first for a moment.
    pub key: u64,
    pub name: u16,
    pub rate: Rate,
    /// A coflow's hosts share by this, so that they end together.
    pub bytes_left: f32,
}

struct Share {
    claim: Claim,
    /// What this coflow and this host's better ones may move together, and the bytes in hand.
    allowed: Rate,
    balance: f32,
    /// The bytes of this round: moved, and allowed but left unused.
    moved: f32,
    spilled: f32,
    /// The rate of the last rounds.
    used: Rate,
    /// It has had to wait in this round.
    waited: bool,
    /// It would take more than it is allowed, or has yet to show what it takes.
    hungry: bool,
    age: u8,
    idle: u8,
}

pub struct Shares {
    /// Best first.
    all: Vec<Share>,
    /// Of this host's own link.
    link: Rate,
    quantum: f32,
    round: f32,
    earned_at: Nanos,
    /// What each is allowed must be worked out again.
    pub stale: bool,
    /// A coflow has come or gone.
    pub changed: bool,
}

/// The most coflows that have a share. Worse ones wait.
const MOST: usize = 32;

impl Shares {
    pub fn new(link: Rate, quantum: u64, round: Nanos) -> Self {
        Self {
            all: Vec::new(),
            link,
            quantum: quantum as f32,
            round: round as f32,
            earned_at: 0,
            stale: false,
            changed: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_held_back(&self) -> bool {
        self.all.iter().any(|share| share.hungry && share.age > 1)
    }
    pub fn is_unsettled(&self) -> bool {
        self.all
            .iter()
            .any(|s| s.age == 0 && s.allowed == 0.0 && !s.waited)
    }

    fn earn(&mut self, now: Nanos) {
        let time = now.saturating_sub(self.earned_at) as f32;
        self.earned_at = self.earned_at.max(now);
        for share in &mut self.all {
            let most = knob!("BANK", 4) as f32
                * self.quantum
                * (share.allowed / self.link)
                    .min(1.0)
                    .max(knob!("BANKMIN", 1) as f32);
            let balance = share.balance + share.allowed * time;
            share.spilled += (balance - most).max(0.0);
            share.balance = if share.allowed >= self.link {
                most
            } else {
                balance.min(most)
            };
        }
    }

    /// Gives a coflow a share if it has none, and says where that is.
    pub fn enter(&mut self, now: Nanos, claim: Claim) -> Option<usize> {
        self.earn(now);
        let found = self.all.iter().position(|s| s.claim.slot == claim.slot);
        if let Some(at) = found.filter(|&at| self.all[at].claim.key == claim.key) {
            self.all[at].claim = claim;
            return Some(at);
        }
        let share = found.map(|at| self.all.remove(at)).unwrap_or(Share {
            claim,
            allowed: 0.0,
            balance: 0.0,
            moved: 0.0,
            spilled: 0.0,
            used: 0.0,
            waited: false,
            hungry: knob!("NEWH", 1) >= 0.0,
            age: 0,
            idle: 0,
        });
        let at = self.all.partition_point(|s| s.claim.key <= claim.key);
        (at < MOST).then(|| {
            self.all.insert(at, Share { claim, ..share });
            self.all.truncate(MOST);
            self.stale = true;
            self.changed |= found.is_none();
            at
        })
    }

    /// When a share will have `bytes` in hand, which may be negative. `None` is not in this round.
    pub fn covers_at(&mut self, now: Nanos, at: usize, bytes: f32) -> Option<Nanos> {
        let share = &mut self.all[at];
        if share.allowed >= self.link || (share.balance >= bytes && share.allowed > 0.0) {
            return Some(now);
        }
        share.waited = true;
        let wait = (bytes - share.balance) / share.allowed;
        (share.allowed > 0.0).then(|| now.saturating_add((wait as Nanos).max(1_000)))
    }

    /// Counts bytes against a coflow and all that are worse, or gives them back.
    pub fn charge(&mut self, now: Nanos, slot: Slot, bytes: f32) {
        self.earn(now);
        let mut from = self.all.iter_mut().skip_while(|s| s.claim.slot != slot);
        let Some(own) = from.next() else {
            return;
        };
        own.moved += bytes;
        own.balance -= bytes;
        for worse in from {
            worse.balance = (worse.balance - bytes).max(worse.balance.min(-self.quantum));
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        let before = self.all.len();
        self.all.retain(|share| share.claim.slot != slot);
        self.stale |= self.all.len() < before;
        self.changed |= self.all.len() < before;
    }

    /// Ends a round that took `time`.
    pub fn turn(&mut self, now: Nanos, time: Nanos) {
        self.earn(now);
        let time = time as f32;
        self.all.retain_mut(|share| {
            let rate = share.moved.max(0.0) / time;
            let weight = if share.age < 2 {
                1.0
            } else {
                knob!("EWMA", 1) as f32
            };
            share.used += (rate - share.used) * weight;
            let spent_all = share.spilled <= knob!("SPILL", 0.1) as f32 * share.allowed * time;
            let is_active = share.waited || share.moved > 0.0;
            share.idle = if is_active { 0 } else { share.idle + 1 };
            share.hungry =
                (share.waited && spent_all) || (share.age == 0 && knob!("NEWH", 1) > 0.0);
            (share.moved, share.spilled, share.waited) = (0.0, 0.0, false);
            share.age = share.age.saturating_add(1);
            share.idle < 16
        });
        self.stale = true;
    }

    /// Best first. Together they want no more than this host's link.
    pub fn wants(&self) -> impl Iterator<Item = Want> {
        let mut left = self.link;
        self.all.iter().map(move |share| {
            let most = left.min(share.claim.bytes_left as f32 / self.round);
            let rate = if share.hungry {
                most.min(knob!("HG", 100) as f32 * share.used + knob!("HB", 1) as f32 * self.link)
            } else {
                share.used.min(most)
            };
            left -= if share.hungry {
                share.used.min(left)
            } else {
                rate
            };
            Want {
                key: share.claim.key,
                name: share.claim.name,
                rate,
                bytes_left: share.claim.bytes_left as f32,
            }
        })
    }

    /// Works out what each share is allowed of `limit`, beside what `others` want.
    pub fn divide<'a>(
        &mut self,
        now: Nanos,
        limit: Rate,
        others: impl Iterator<Item = &'a Want> + Clone,
    ) {
        self.earn(now);
        self.stale = false;
        let (mut own_better, mut own_wanted) = (0.0, 0.0);
        let wants = Vec::from_iter(self.wants());
        let mut peers = Vec::new();
        for (share, want) in self.all.iter_mut().zip(wants) {
            let Claim { key, name, .. } = share.claim;
            let mut free = limit - own_wanted;
            peers.clear();
            for other in others.clone() {
                if other.name == name || other.key == key {
                    peers.push(Want {
                        rate: other.rate * knob!("INFL", 1) as f32,
                        ..*other
                    });
                } else if other.key < key {
                    free -= other.rate * knob!("INFB", 1) as f32;
                }
            }
            let part = part_of(free.max(0.0), want.bytes_left, &mut peers);
            share.allowed = if part > 0.0 { own_better + part } else { 0.0 };
            own_better += share.used.min(part);
            own_wanted += want.rate;
        }
    }
}

/// What a host with `bytes_left` gets of `free`, if that is shared by bytes left, and none of its
/// `peers` takes more than it wants.
fn part_of(mut free: Rate, bytes_left: f32, peers: &mut [Want]) -> Rate {
    let weight = |bytes: f32| {
        if knob!("WEXP", 1) > 0.0 {
            bytes.max(1.0)
        } else {
            1.0
        }
    };
    let level = |peer: &Want| peer.rate / weight(peer.bytes_left);
    peers.sort_unstable_by(|a, b| level(a).total_cmp(&level(b)));
    let own = f64::from(weight(bytes_left));
    let mut weights = own
        + peers
            .iter()
            .map(|p| f64::from(weight(p.bytes_left)))
            .sum::<f64>();
    for peer in peers {
        if f64::from(level(peer)) * weights > free.into() {
            break;
        }
        free -= peer.rate;
        weights -= f64::from(weight(peer.bytes_left));
    }
    free * (own / weights.max(own)) as f32
}

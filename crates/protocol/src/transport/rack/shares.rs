//! Divides a link's rate among coflows by rank, and holds this host's coflows to their parts. The
//! constants are from `journal/shared-core.md`.

use super::Rate;
use crate::transport::queue::Slot;
use crate::{MICROSECOND, Nanos};

/// The most coflows that have a share. Worse ones wait.
const MOST: usize = 32;
/// What a coflow may save up, since its flows are not always ready.
const SAVED_QUANTA: f32 = 3.0;
/// A coflow that had to wait wants more, unless it left this much of its part unused.
const SPILLED: f32 = 0.2;
/// A share ends after this many rounds without use.
const IDLE_ROUNDS: u8 = 16;

/// A coflow at this host that wants to cross the link.
#[derive(Clone, Copy)]
pub struct Claim {
    pub slot: Slot,
    pub key: u64,
    pub name: u16,
    pub bytes_left: u64,
}

/// What one coflow at one host could use of the link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Want {
    /// The coflow's rank, and a few bits of its ticket. Hosts may differ on the first for a moment.
    pub key: u64,
    pub name: u16,
    pub rate: Rate,
}

struct Share {
    claim: Claim,
    /// What this coflow and this host's better ones may move together, and the bytes in hand.
    allowed: Rate,
    balance: f32,
    /// In this round: the bytes moved, those allowed but left unused, and whether it had to wait.
    moved: f32,
    spilled: f32,
    waited: bool,
    /// In the last round: its rate, whether it had to wait, and whether it may want more.
    used: Rate,
    held_back: bool,
    hungry: bool,
    /// It has not seen a whole round, so its rate says too little.
    is_new: bool,
    idle_rounds: u8,
}

pub struct Shares {
    /// Best first.
    all: Vec<Share>,
    /// Of this host's own link.
    link: Rate,
    quantum: f32,
    round: f32,
    earned_at: Nanos,
    /// They must be divided again before use.
    pub stale: bool,
}

impl Shares {
    pub fn new(link: Rate, quantum: u64, round: Nanos) -> Self {
        Self {
            all: Vec::new(),
            link,
            quantum: quantum as f32,
            round: round as f32,
            earned_at: 0,
            stale: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_held_back(&self) -> bool {
        self.all.iter().any(|share| share.held_back)
    }

    fn earn(&mut self, now: Nanos) {
        let time = now.saturating_sub(self.earned_at) as f32;
        self.earned_at = self.earned_at.max(now);
        let most = SAVED_QUANTA * self.quantum;
        for share in &mut self.all {
            let balance = share.balance + share.allowed * time;
            share.spilled += (balance - most).max(0.0);
            // This host's own link is then the tighter limit.
            share.balance = match share.allowed >= self.link {
                true => most,
                false => balance.min(most),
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
            waited: false,
            used: 0.0,
            held_back: false,
            hungry: true,
            is_new: true,
            idle_rounds: 0,
        });
        let at = self.all.partition_point(|s| s.claim.key <= claim.key);
        (at < MOST).then(|| {
            self.all.insert(at, Share { claim, ..share });
            self.all.truncate(MOST);
            self.stale = true;
            at
        })
    }

    /// When a share will owe no more than `debt` bytes. `None` is not before it is divided again.
    pub fn opens_at(&mut self, now: Nanos, at: usize, debt: f32) -> Option<Nanos> {
        let share = &mut self.all[at];
        let lacking = -debt - share.balance;
        if share.allowed >= self.link || (lacking <= 0.0 && share.allowed > 0.0) {
            return Some(now);
        }
        share.waited = true;
        let wait = ((lacking / share.allowed) as Nanos).max(MICROSECOND);
        (share.allowed > 0.0).then(|| now.saturating_add(wait))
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
            // It must be ready as soon as the better one ends.
            worse.balance = (worse.balance - bytes).max(worse.balance.min(-self.quantum));
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        let before = self.all.len();
        self.all.retain(|share| share.claim.slot != slot);
        self.stale |= self.all.len() < before;
    }

    pub fn end_round(&mut self, now: Nanos, took: Nanos) {
        self.earn(now);
        let took = took as f32;
        self.all.retain_mut(|share| {
            share.used = share.moved.max(0.0) / took;
            share.held_back = share.waited;
            let spent_all = share.waited && share.spilled <= SPILLED * share.allowed * took;
            share.hungry = std::mem::take(&mut share.is_new) || spent_all;
            let is_idle = !share.waited && share.moved <= 0.0;
            share.idle_rounds = if is_idle { share.idle_rounds + 1 } else { 0 };
            (share.moved, share.spilled, share.waited) = (0.0, 0.0, false);
            share.idle_rounds < IDLE_ROUNDS
        });
        self.stale = true;
    }

    /// Best first. None wants more than the better ones leave of this host's link.
    pub fn wants(&self) -> impl Iterator<Item = Want> {
        let mut left = self.link;
        self.all.iter().map(move |share| {
            let Claim { key, name, .. } = share.claim;
            let most = left.min(share.claim.bytes_left as f32 / self.round);
            let used = share.used.min(most);
            left -= used;
            let rate = if share.hungry { most } else { used };
            Want { key, name, rate }
        })
    }

    /// For each coflow that the limit held back, the rate that this host would have had beyond its
    /// own, if the link's `moved` had gone equally to the coflows, and then to their hosts.
    pub fn shortfalls<'a>(
        &self,
        moved: Rate,
        others: impl Iterator<Item = &'a Want>,
    ) -> impl Iterator<Item = (Slot, Rate)> {
        let own = self.all.iter().filter(|share| share.idle_rounds == 0);
        let names = own.map(|share| share.claim.name);
        let mut names = Vec::from_iter(names.chain(others.map(|want| want.name)));
        names.sort_unstable();
        let each = moved / names.chunk_by(u16::eq).count() as f32;
        let held_back = self.all.iter().filter(|share| share.held_back);
        held_back.map(move |share| {
            let hosts = names.iter().filter(|&&name| name == share.claim.name);
            let fair = (each / hosts.count() as f32).min(self.link);
            (share.claim.slot, (fair - share.used).max(0.0))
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
        let (wants, mut peers) = (Vec::from_iter(self.wants()), Vec::new());
        let (mut own_used, mut own_wanted) = (0.0, 0.0);
        for (share, want) in self.all.iter_mut().zip(wants) {
            let mut free = limit - own_wanted;
            peers.clear();
            for other in others.clone() {
                if other.name == want.name {
                    peers.push(other.rate);
                } else if (other.key, other.name) < (want.key, want.name) {
                    free -= other.rate;
                }
            }
            let part = part_of(free.max(0.0), &mut peers).min(self.link);
            share.allowed = if part > 0.0 { own_used + part } else { 0.0 };
            own_used += share.used.min(part);
            own_wanted += want.rate;
        }
    }
}

/// One host's equal part of `free`, if none of its `peers` takes more than it wants.
fn part_of(mut free: Rate, peers: &mut [Rate]) -> Rate {
    peers.sort_unstable_by(Rate::total_cmp);
    let mut takers = peers.len() as f32 + 1.0;
    for &wanted in peers.iter() {
        if wanted * takers > free {
            break;
        }
        (free, takers) = (free - wanted, takers - 1.0);
    }
    free / takers
}

//! The account of room: what may be promised, and what is kept back so that promises hold.
//!
//! Nobody reserves room for padding, headers or compactions. They draw on a *reserve* that is never
//! promised, and when that runs low, writes wait for a compaction (`journal/room.md`).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::buffer::BUFFER_BYTES;
use crate::catalog::space::OVERHEAD_SHARE;
use crate::index::VolumeId;
use crate::options::LEAST_SEGMENT_BYTES;
use crate::storage::Storage;
use crate::storage::volume::{PADDING_RESERVE, UNSHARED, Volume};

fn less_overhead(room: u64) -> u64 {
    room - room / OVERHEAD_SHARE
}

impl Storage {
    fn total(&self, of: impl Fn(&Volume) -> &AtomicU64) -> u64 {
        self.volumes.iter().map(|it| of(it).load(Relaxed)).sum()
    }

    pub fn held_bytes(&self) -> u64 {
        self.total(|volume| &volume.held_bytes)
    }

    fn moving_bytes(&self) -> u64 {
        self.total(|volume| &volume.moving_bytes)
    }

    pub fn writing_bytes(&self) -> u64 {
        self.total(|volume| &volume.writing_bytes)
    }

    /// What `max_bytes` leaves.
    pub fn under_cap(&self) -> u64 {
        let cap = self.options.capacity_bytes.unwrap_or(u64::MAX);
        cap.saturating_sub(self.held_bytes() + self.moving_bytes())
    }

    /// Promised bytes fit, unless a compaction has borrowed their room.
    pub fn is_under_cap(&self) -> bool {
        match self.borrowed_bytes() {
            0 => self.under_cap() > 0,
            _ => self.under_cap() >= self.writing_bytes(),
        }
    }

    /// Nobody reserves room for padding, so it counts as free. That holds because compactions win it
    /// back once the rest of the room is no larger.
    pub fn is_squeezed(&self) -> bool {
        let padded = self.meters.padded_bytes.load(Relaxed);
        padded > 0 && self.room() < padded + self.squeezing_bytes()
    }

    /// Whether writes must leave the rest of the room to those compactions.
    pub fn awaits_squeeze(&self) -> bool {
        self.meters.padded_bytes.load(Relaxed) > 0
            && (self.under_cap() < self.squeezing_bytes() || self.left_on_disks(0) == 0)
    }

    /// What one of them needs, with the writes that are under way.
    fn squeezing_bytes(&self) -> u64 {
        let segment = u64::from(self.options.segment_bytes) + BUFFER_BYTES as u64;
        segment + self.writing_bytes()
    }

    /// The length at which a volume's segment is closed. It shrinks as the file system fills, so that
    /// padding draws on the reserve only in segments that a compaction has the room to move.
    pub fn segment_limit(&self, volume: VolumeId) -> u64 {
        let movable = self.volumes[volume].available_bytes.load(Relaxed) / 4;
        (movable.max(LEAST_SEGMENT_BYTES)).min(self.options.segment_bytes.into())
    }

    /// What compactions hold twice, and are about to give back.
    pub fn borrowed_bytes(&self) -> u64 {
        self.moving_bytes() + self.meters.moved_bytes.load(Relaxed)
    }

    /// What a volume's file system may be promised.
    pub fn offer_of(&self, volume: VolumeId) -> u64 {
        self.offer_with(volume, 0)
    }

    fn offer_with(&self, volume: VolumeId, more: u64) -> u64 {
        let own = &self.volumes[volume];
        let sharing = (0..self.volumes.len()).filter(|&other| self.share_space(volume, other));
        let held: u64 = (sharing.map(|it| self.volumes[it].held_bytes.load(Relaxed))).sum();
        let available = own.available_bytes.load(Relaxed).saturating_add(more);
        let allowed = self.memory_share(volume).saturating_add(more);
        (own.offer(&self.options, available, held)).min(allowed.saturating_sub(held))
    }

    /// The most that a volume's file system may hold. Those that are memory divide it evenly.
    fn memory_share(&self, volume: VolumeId) -> u64 {
        let is_memory = |it: VolumeId| self.volumes[it].in_memory.load(Relaxed);
        let bytes = self.options.memory_bytes.filter(|_| is_memory(volume));
        bytes.map_or(u64::MAX, |bytes| bytes / self.sum(is_memory, |_| 1).max(1))
    }

    fn share_space(&self, a: VolumeId, b: VolumeId) -> bool {
        let [first, second] = [a, b].map(|v| self.volumes[v].file_system.load(Relaxed));
        a == b || (first == second && first != UNSHARED)
    }

    /// Sums `offer` over the file systems of the volumes that `count`.
    fn sum(&self, count: impl Fn(VolumeId) -> bool, offer: impl Fn(VolumeId) -> u64) -> u64 {
        let counted = (0..self.volumes.len()).filter(|&volume| count(volume));
        let is_first = |&v: &VolumeId| counted.clone().find(|&o| self.share_space(v, o)) == Some(v);
        let offers = counted.clone().filter(is_first).map(offer);
        offers.fold(0, u64::saturating_add)
    }

    fn is_leaving(&self, volume: VolumeId) -> bool {
        self.volumes[volume].leaving.load(Relaxed)
    }

    /// What the file systems of the working volumes that stay may be promised, and what they must
    /// first take over from those that `leave`.
    fn offers_and_debts(&self, leave: impl Fn(VolumeId) -> bool, beyond: u64) -> (u64, u64) {
        // With no volume left, the failure may pass. The owner knows when to give up on that.
        let any_up = self.volumes.iter().any(Volume::is_up);
        let counts = |number: VolumeId| {
            let volume = &self.volumes[number];
            !leave(number) && !volume.full.load(Relaxed) && (volume.is_up() || !any_up)
        };
        let all = 0..self.volumes.len();
        let owes = |&it: &VolumeId| {
            leave(it)
                && !self.volumes[it].watch.is_hung()
                && !(all.clone()).any(|other| counts(other) && self.share_space(it, other))
        };
        let debts = (all.clone().filter(owes)).map(|it| self.volumes[it].held_bytes.load(Relaxed));
        (
            self.sum(counts, |it| self.offer_with(it, beyond)),
            debts.sum(),
        )
    }

    /// How many of a volume's bytes would not fit the others beside what is `promised`.
    pub fn lack_of_room_without(&self, volume: VolumeId, promised: u64) -> u64 {
        let (offers, debts) = self.offers_and_debts(|it| it == volume || self.is_leaving(it), 0);
        let debts = debts.saturating_sub(self.held_twice());
        // A volume that has nothing to move takes no room from anyone.
        let promised = if debts == 0 { 0 } else { promised };
        (debts.saturating_add(promised)).saturating_sub(less_overhead(offers))
    }

    /// What may be promised.
    pub fn free_bytes(&self) -> u64 {
        let (room, padded) = (self.room(), self.meters.padded_bytes.load(Relaxed));
        room + room.min(less_overhead(padded))
    }

    /// What bytes that were promised can take beyond [`Self::free_bytes`].
    pub fn reserve_bytes(&self) -> u64 {
        let on_disks = less_overhead(self.left_on_disks(PADDING_RESERVE));
        let padded = self.meters.padded_bytes.load(Relaxed);
        (on_disks.min(self.left_under_cap()) + padded).saturating_sub(self.free_bytes())
    }

    /// What may be promised without winning back any padding.
    fn room(&self) -> u64 {
        let (under_cap, kept) = (self.left_under_cap(), self.options.compaction_bytes());
        less_overhead(self.left_on_disks(0).min(under_cap)).min(under_cap.saturating_sub(kept))
    }

    /// What the cap leaves once the moves under way have ended.
    fn left_under_cap(&self) -> u64 {
        self.under_cap().saturating_add(self.borrowed_bytes())
    }

    /// The same for the file systems, if each may go `beyond` its offer.
    fn left_on_disks(&self, beyond: u64) -> u64 {
        let (offers, debts) = self.offers_and_debts(|it| self.is_leaving(it), beyond);
        (offers.saturating_add(self.held_twice())).saturating_sub(debts)
    }

    fn held_twice(&self) -> u64 {
        self.total(|volume| &volume.copied_bytes) + self.meters.moved_bytes.load(Relaxed)
    }

    /// What would be free if the file systems were empty.
    pub fn capacity_bytes(&self) -> u64 {
        let offer = |number: VolumeId| {
            let volume = &self.volumes[number];
            let total = Some(volume.total_bytes.load(Relaxed)).filter(|&total| total > 0);
            (volume.offer(&self.options, total.unwrap_or(u64::MAX), 0))
                .min(self.memory_share(number))
        };
        let total = self.sum(|it| !self.is_leaving(it), offer);
        less_overhead(total.min(self.options.capacity_bytes.unwrap_or(u64::MAX)))
    }
}

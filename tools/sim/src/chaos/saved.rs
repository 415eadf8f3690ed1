//! Follows each saved flow across all disks. Its last sound copy may not be deleted or leave with its
//! host, and no reader may be told that it is gone while there is one.

use std::collections::{BTreeMap, BTreeSet};

use tagflow_measure::history::Event;
use tagflow_protocol::{FlowId, HostId, Nanos, SECOND, Ticket};

use super::streams::FIRST_STREAM;
use super::{Chaos, LONGEST_LAG};
use crate::world::{NEVER, World, Written, millis};

/// For how long a holder's word may be acted on while all hosts can reach each other.
const AGE_OF_WORD: Nanos = 5 * SECOND;

#[derive(Default)]
pub struct SavedFlows {
    /// By the host and salt of a ticket, which its copies share.
    all: BTreeMap<(HostId, u32, FlowId), Saved>,
    /// When each host last lost bytes to a fault, or was stopped with no move.
    pub lost_at: BTreeMap<HostId, Nanos>,
}

#[derive(Default)]
struct Saved {
    /// The job or stream, unless the flow is empty.
    owner: Option<usize>,
    /// The hosts that have ever had it synced, and when they last got it.
    holders: BTreeMap<HostId, Nanos>,
    /// Those that have deleted it since.
    deleters: BTreeSet<HostId>,
    first_synced_at: Option<Nanos>,
    /// The versions that have been synced, or the one that a reader has had.
    versions: BTreeSet<u32>,
    is_read: bool,
}

impl SavedFlows {
    pub fn note_write(&mut self, now: Nanos, host: HostId, written: Written) {
        let (key, origin) = (written.append.piece.key.with_copy(0), written.append.origin);
        if written.whole {
            let saved = (self.all.entry((key.ticket.host, key.ticket.salt, key.flow))).or_default();
            saved.holders.insert(host, now);
            saved.deleters.remove(&host);
            saved.first_synced_at.get_or_insert(now);
            saved.owner = origin.map(|it| it.coflow as usize);
            if !saved.is_read {
                saved.versions.extend(origin.map(|it| it.version));
            }
        }
    }

    pub fn note_read(&mut self, coflow: Ticket, flow: FlowId, version: u32) {
        if let Some(saved) = self.all.get_mut(&(coflow.host, coflow.salt, flow)) {
            (saved.versions, saved.is_read) = ([version].into(), true);
        }
    }

    /// Returns whether the host has deleted it before, and has not got it since.
    fn note_deletion(&mut self, host: HostId, stored: Ticket, flow: FlowId) -> bool {
        let saved = self.all.get_mut(&(stored.host, stored.salt, flow));
        saved.is_some_and(|it| !it.deleters.insert(host))
    }

    fn get(&self, coflow: Ticket, flow: FlowId) -> Option<&Saved> {
        self.all.get(&(coflow.host, coflow.salt, flow))
    }

    /// Whether the host has lost state since it last got the flow, so that any copy there is an old disk's.
    pub fn came_back_with(&self, host: HostId, coflow: Option<Ticket>, flow: FlowId) -> bool {
        let got_at = coflow.and_then(|it| self.get(it, flow)?.holders.get(&host));
        got_at.is_some() && got_at <= self.lost_at.get(&host)
    }

    /// Whether the host's control plane may not have heard of the flow's sync at that time.
    pub fn was_just_synced(&self, host: HostId, coflow: Ticket, flow: FlowId, at: Nanos) -> bool {
        let got_at = self.get(coflow, flow).and_then(|it| it.holders.get(&host));
        got_at.is_some_and(|&it| at <= it + LONGEST_LAG)
    }

    /// Whether the host is without the right bytes of a flow that has any.
    pub fn lacks(&self, world: &World, host: HostId, coflow: Ticket, flow: FlowId) -> bool {
        self.get(coflow, flow).is_some_and(|it| it.owner.is_some())
            && (self.sound_copies(world, coflow, flow).iter()).all(|it| it.0 != host)
    }

    /// The hosts that have ever had the flow synced.
    pub fn holders(&self, coflow: Ticket, flow: FlowId) -> impl Iterator<Item = HostId> {
        let saved = self.get(coflow, flow).into_iter();
        saved.flat_map(|it| it.holders.keys().copied())
    }

    /// The hosts whose disks have the right bytes, and since when. It names none if they could be of either version.
    fn sound_copies(&self, world: &World, coflow: Ticket, flow: FlowId) -> Vec<(HostId, Nanos)> {
        let Some(saved) = self.get(coflow, flow).filter(|it| it.versions.len() == 1) else {
            return Vec::new();
        };
        let has_it = |&(host, _): &(HostId, Nanos)| {
            let mut copies = world.node(host).disk.image.copies(coflow, flow);
            copies.any(|it| it.sound_version() == saved.versions.first().copied())
        };
        let holders = saved.holders.iter().map(|(&host, &since)| (host, since));
        holders.filter(has_it).collect()
    }
}

impl Chaos<'_> {
    /// The coflow that a stored flow belongs to, if its owner is still owed those bytes.
    fn owed_by(&self, stored: Ticket, flow: FlowId) -> Option<(usize, Ticket)> {
        let saved = self.saved.get(stored, flow)?;
        let owner = saved.owner?;
        let coflow = match owner.checked_sub(FIRST_STREAM) {
            Some(stream) => self.streams.ticket_if_owed(stream, flow.batch)?,
            None => {
                let job = &self.jobs[owner];
                // Before the verdict, a flow may make way for another version.
                let mut files = job.files.iter().chain(job.other_files.values());
                let was_in_time = saved.is_read
                    || saved.first_synced_at < job.wanted_until.checked_sub(2 * LONGEST_LAG);
                let is_settled =
                    job.is_complete() || (was_in_time && files.all(|it| it.version == 0));
                job.ticket.filter(|_| is_settled && !job.left)?
            }
        };
        (stored == coflow || stored.is_copy_of(coflow)).then_some((owner, coflow))
    }

    /// Whether the host was still fetching the flow as its coflow failed, and so may never have saved these bytes.
    fn came_too_late(&self, host: HostId, coflow: Ticket, flow: FlowId) -> bool {
        self.saved.get(coflow, flow).is_some_and(|saved| {
            let wanted_until = match saved.owner {
                Some(owner @ FIRST_STREAM..) => self.streams.wanted_until(owner - FIRST_STREAM),
                Some(job) if !self.jobs[job].is_complete() => self.jobs[job].wanted_until,
                _ => NEVER,
            };
            // A leaver's heir gets its copy well after the failure, and does save it.
            let is_late = |&got_at: &Nanos| {
                got_at + 2 * LONGEST_LAG >= wanted_until
                    && (self.saved.lost_at.contains_key(&host)
                        || got_at <= wanted_until + AGE_OF_WORD)
            };
            saved.holders.get(&host).is_some_and(is_late)
        })
    }

    /// The host gives up these sound copies, each of some version, on the word of others that is from `since` or later.
    pub(super) fn check_copies_remain(
        &mut self,
        world: &World,
        (host, deed, since): (HostId, &str, Nanos),
        stored: Ticket,
        copies: Vec<(FlowId, u32)>,
    ) {
        // A spare is removed with no move, which gives its flows up.
        if !self.operator.is_member(host) && !self.leavers.contains_key(&host) {
            return;
        }
        for (flow, version) in copies {
            // A backup has brought back a copy whose deletion was judged already.
            if self.saved.note_deletion(host, stored, flow)
                && self.loss.as_ref().is_some_and(|it| it.has_restored(host))
            {
                continue;
            }
            let Some((owner, coflow)) = self.owed_by(stored, flow) else {
                continue;
            };
            let is_right = |it: &Saved| it.versions.iter().eq([&version]);
            let remains = |&(other, _): &(HostId, Nanos)| self.operator.list.contains(&other);
            // No protocol can keep a holder from losing its copy just after it has given its word.
            let has_just_lost_it = |holder| {
                self.saved.lost_at.get(&holder).is_some_and(|&at| {
                    let (span, outages) = (millis(at)..millis(world.now), &self.recorder.outages);
                    let calm_ms = outages.longest_calm_ms(span, |it| self.operator.is_member(it));
                    at >= since
                        && (calm_ms < millis(AGE_OF_WORD) || self.was_let_go_in_time(host, at))
                })
            };
            if self.saved.get(coflow, flow).is_some_and(is_right)
                && !self.came_too_late(host, coflow, flow)
                && !(self.saved.sound_copies(world, coflow, flow).iter()).any(remains)
                && !self.saved.holders(coflow, flow).any(has_just_lost_it)
            {
                let what = format!("host {host} {deed} the last sound copy of {flow:?}");
                let coflow = owner as u64;
                (self.recorder).record(world.now, Event::Wrong { coflow, what });
            }
        }
    }

    /// Whether the host was told to leave before a loss at that time could be known.
    fn was_let_go_in_time(&self, host: HostId, lost_at: Nanos) -> bool {
        let let_go_at = self.leavers.get(&host).and_then(|it| it.let_go_at);
        let_go_at.is_some_and(|at| {
            let (span, outages) = (millis(lost_at)..millis(at), &self.recorder.outages);
            let is_involved = |it| it == host || self.operator.is_member(it);
            outages.longest_calm_ms(span, is_involved) < millis(AGE_OF_WORD)
        })
    }

    /// The members that have had a sound copy of an owed flow from `since` until now.
    pub(super) fn members_with(
        &self,
        world: &World,
        (coflow, flow): (Ticket, FlowId),
        since: Nanos,
    ) -> Vec<HostId> {
        let copies = self.saved.sound_copies(world, coflow, flow).into_iter();
        let is_owed = self.owed_by(coflow, flow).is_some();
        copies
            .filter(|&(host, got_at)| is_owed && got_at <= since && self.operator.is_member(host))
            // An old disk can bring a copy back.
            .filter(|(host, _)| self.saved.lost_at.get(host).is_none_or(|&at| at <= since))
            .map(|it| it.0)
            .collect()
    }
}

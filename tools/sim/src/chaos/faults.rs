//! Carries out a plan's faults, and looks for what they left behind.

use fastrand::Rng;
use tagflow_fabric::model::Cut;
use tagflow_measure::draw::Draw;
use tagflow_measure::history::{Coflow, Disk, Event, Fault};
use tagflow_protocol::{FlowId, HostId, MILLISECOND};

use super::binding::LATER;
use super::job::{Phase, spread};
use super::recorder::flow;
use super::{Alarm, Chaos};
use crate::world::{Image, Input, NEVER, Node, World};

impl Chaos<'_> {
    pub(super) fn inject(&mut self, world: &mut World, fault: Fault) {
        let fault = match fault {
            Fault::Crash(host)
            | Fault::Restart(host, _)
            | Fault::Pause(host)
            | Fault::Resume(host)
                if !self.operator.list.contains(&host) =>
            {
                return;
            }
            Fault::Restart(host, disk)
                if disk != Disk::Intact && !self.operator.can_spare_state(world, host) =>
            {
                Fault::Restart(host, Disk::Intact)
            }
            fault => fault,
        };
        // A lost quorum's operator may have started the host since the plan crashed it.
        if let Fault::Restart(host, _) = fault
            && world.node(host).process.is_some()
        {
            self.inject(world, Fault::Crash(host));
        }
        self.operator.watch_voters(world);
        self.recorder.record(world.now, Event::Fault(fault.clone()));
        match fault {
            Fault::Crash(host) => world.crash(host),
            Fault::Restart(host, disk) => self.boot_with(world, host, disk, false),
            Fault::Snapshot(host) => {
                _ = self
                    .snapshots
                    .insert(host, world.node(host).disk.image.clone())
            }
            Fault::Pause(host) => world.pause(host),
            Fault::Resume(host) => world.resume(host),
            Fault::FailSync(host) => world.node_mut(host).fail_next_sync = true,
            Fault::FillDisk(host) | Fault::FreeDisk(host) => {
                world.node_mut(host).disk.full = fault == Fault::FillDisk(host);
                world.input(host, Input::Space);
            }
            Fault::Network {
                loss,
                duplicate,
                reorder,
            } => {
                world.faults.loss = loss.max(self.standing_loss);
                (world.faults.duplicate, world.faults.reorder) = (duplicate, reorder);
            }
            Fault::Partition { side, one_way } => {
                world.faults.cuts = Cut::around(&side, world.nodes.len() as HostId, one_way);
                world.faults.cuts.extend(self.cut_links.clone());
            }
            Fault::Reconnect => world.faults.cuts.clone_from(&self.cut_links),
            Fault::Clock { host, offset_ms } => {
                self.wild_clocks |= offset_ms.abs() > 23 * 3_600_000;
                world.node_mut(host).clock_offset = offset_ms * MILLISECOND as i64;
            }
            Fault::ChangeSource(host) => self.change_source(world, host),
        }
    }

    /// Restarts a host whatever that costs its groups. `is_marked` is for `tagflow restore mark`.
    pub(super) fn restart(&mut self, world: &mut World, host: HostId, disk: Disk, is_marked: bool) {
        (self.recorder).record(world.now, Event::Fault(Fault::Restart(host, disk)));
        self.boot_with(world, host, disk, is_marked);
    }

    fn boot_with(&mut self, world: &mut World, host: HostId, disk: Disk, is_marked: bool) {
        self.spoil_disk(host, &mut world.node_mut(host).disk.image, disk);
        if disk != Disk::Intact {
            self.saved.lost_at.insert(host, world.now);
            self.operator.behind.insert(host);
        }
        world.node_mut(host).is_founder &= disk != Disk::Empty;
        let is_copied = host > 0
            && self.operator.copies
            && self.rng.bool()
            && (disk != Disk::Intact || !self.operator.destroys)
            && self.operator.can_spare_state(world, host);
        self.operator.behind.extend(is_copied.then_some(host));
        let node = world.node_mut(host);
        node.is_copy = (node.is_copy || is_copied || is_marked) && disk != Disk::Empty;
        world.boot(host);
        self.note_wait_for_disk(world, host);
    }

    /// Some runs also lose a few single links, often for longer than a host may be silent.
    pub(super) fn plan_link_cuts(&mut self, world: &mut World, rng: &mut Rng) {
        let hosts = world.nodes.len() as HostId;
        if hosts < 3 || rng.u32(..4) > 0 {
            return;
        }
        let (start, count) = (rng.u64(..=self.healed), rng.host(1..=hosts));
        let link = |_| {
            let from = rng.host(..hosts);
            (from, (from + rng.host(1..hosts)) % hosts)
        };
        let links = (0..count).map(link).collect();
        let (start, end) = match rng.bool() {
            true => (start, rng.u64(start..=self.healed)),
            false => (start / 8, start + rng.u64(..4 * self.limits.host_timeout)),
        };
        self.later(world, start, Alarm::CutLinks(links));
        self.later(world, end + 1, Alarm::CutLinks(Vec::new()));
        self.healed = self.healed.max(end);
    }

    pub(super) fn cut_links(&mut self, world: &mut World, links: Vec<(HostId, HostId)>) {
        let cut = |&(from, to): &_| Cut {
            from: vec![from],
            to: vec![to],
        };
        let all = &mut world.faults.cuts;
        all.truncate(all.len() - self.cut_links.len());
        self.cut_links = links.iter().map(cut).collect();
        all.extend(self.cut_links.clone());
        let relays = self.operator.first_spare;
        self.recorder
            .record(world.now, Event::LinksCut { links, relays });
    }

    /// In some runs one host's reads all fail for a while. Returns that host.
    pub(super) fn plan_read_errors(&mut self, world: &mut World, rng: &mut Rng) -> Option<HostId> {
        (rng.u32(..4) == 0).then(|| {
            let (host, start) = (
                rng.host(..self.operator.first_spare),
                rng.u64(..=self.healed / 2),
            );
            let end = start + 1 + spread(rng, 4 * self.limits.host_timeout).max(self.short);
            self.later(world, start, Alarm::FailReads(host, true));
            self.later(world, end, Alarm::FailReads(host, false));
            self.healed = self.healed.max(end);
            host
        })
    }

    pub(super) fn fail_reads(&mut self, world: &mut World, host: HostId, failing: bool) {
        self.trace(world, host, format_args!("reads fail: {failing}"));
        let event = match failing {
            true => Event::ReadsFail { host },
            false => Event::ReadsRecover { host },
        };
        self.recorder.record(world.now, event);
        world.change_disk(host, |disk| disk.reads_fail = failing);
        self.misreading
            .insert(host, if failing { NEVER } else { world.now });
    }

    fn spoil_disk(&mut self, host: HostId, image: &mut Image, disk: Disk) {
        let snapshot = || self.snapshots.get(&host).cloned().unwrap_or_default();
        match disk {
            Disk::Intact => {}
            Disk::Old => *image = snapshot(),
            Disk::Empty => *image = Image::default(),
            Disk::Corrupt => {
                // The store reads a damaged journal as an older one, and a damaged segment as a
                // shorter one. Other damage shows only when it is read.
                if self.rng.bool() {
                    image.records = snapshot().records;
                }
                for replica in image
                    .flows
                    .values_mut()
                    .flat_map(|flows| flows.values_mut())
                {
                    match self.rng.u32(..4) {
                        0 => replica.damaged = replica.held.prefix() > 0,
                        1 => replica.truncate(self.rng.u64(..=replica.meta.length)),
                        _ => {}
                    }
                }
            }
        }
    }

    /// Touches, rewrites or removes a file that a live job has on `host`.
    pub(super) fn change_source(&mut self, world: &mut World, host: HostId) {
        let live = self.jobs.iter().enumerate();
        let live =
            live.filter(|(_, job)| (Phase::Submitting..Phase::Releasing).contains(&job.phase));
        let files = live.flat_map(|(number, job)| {
            let here = job
                .senders
                .iter()
                .enumerate()
                .filter(|sender| *sender.1 == host);
            here.map(move |(entry, _)| (number, entry))
        });
        let Some((number, entry)) = self.rng.choose_multiple(files, 1).pop() else {
            return;
        };
        let first = self.jobs[number].first_flow(entry);
        let file = &mut self.jobs[number].files[entry];
        if self.rng.u32(..3) == 0 {
            // That excuses nothing.
            return (world.node_mut(host)).change_source(number as u32, first, file.version);
        }
        match self.rng.u32(..3) {
            0 => file.removed = true,
            1 => file.growth += self.rng.u64(..100_000),
            _ => {}
        }
        self.rewrite(world, number, entry);
    }

    /// Gives a job's file its next version.
    pub(super) fn rewrite(&mut self, world: &mut World, number: usize, entry: usize) {
        let job = &mut self.jobs[number];
        let (host, first, file) = (
            job.senders[entry],
            job.first_flow(entry),
            &mut job.files[entry],
        );
        file.version += if file.is_bound || file.has_lost_pages {
            LATER
        } else {
            1
        };
        let indexes = (first.index..).take(self.jobs[number].receivers.len());
        let flows = indexes.map(|index| flow(number, FlowId { index, ..first }));
        self.recorder.record(
            world.now,
            Event::SourceSpoiled {
                coflow: number as Coflow,
                flows: Some(flows.collect()),
            },
        );
        self.record_file(world.now, number, entry);
        world.node_mut(host).change_source(
            number as u32,
            first,
            self.jobs[number].files[entry].version,
        );
    }
}

/// What a host still holds, in words. It should be nothing once every coflow has expired.
pub fn leftovers(node: &Node) -> Vec<String> {
    let Some(host) = node.running() else {
        return vec!["no running process".into()];
    };
    let (stats, transport, image) = (host.stats(), host.transport(), &node.disk.image);
    let held = [
        ("coflows joined", stats.coflows_joined as usize),
        ("registers", stats.coflows_kept as usize),
        ("coflows stewarded", stats.coflows_stewarded as usize),
        ("handovers", stats.handovers_left as usize),
        ("calls", stats.calls_in_progress as usize),
        ("reserved bytes", stats.bytes_reserved as usize),
        (
            "queued coflows",
            transport.uplink(1).len() + transport.downlink(1).len(),
        ),
        ("open sources", node.open_sources()),
        ("coflows' bytes on disk", image.flows.len()),
        (
            "records",
            image
                .records
                .keys()
                .filter(|key| key.len() > HOST_KEY_BYTES)
                .count(),
        ),
    ];
    let held = held.into_iter().filter(|held| held.1 > 0);
    held.map(|(what, count)| format!("{count} {what}"))
        .collect()
}

/// A record with a longer key names a coflow. The others are about the host, and stay.
const HOST_KEY_BYTES: usize = 8;

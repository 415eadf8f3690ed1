//! Disks that are out of use for a while, and lose nothing.

use tagflow_measure::history::{Disk, Event, Fault};
use tagflow_protocol::HostId;

use super::job::spread;
use super::{Alarm, Chaos};
use crate::world::{Input, World};

#[derive(Clone, Copy, Debug)]
pub enum Ailment {
    /// One of the host's disks goes, with about half of its flows.
    Unmounted,
    Mounted,
    /// No write ends, and no reading back.
    Hangs,
    /// The daemon gives up on its disks, if they still hang.
    TimesOut,
    Answers,
}

impl Chaos<'_> {
    /// Each is of another host, and none of the one whose reads fail.
    pub(super) fn plan_ailments(&mut self, world: &mut World, misreader: Option<HostId>) {
        let hosts = (0..self.operator.first_spare).filter(|&it| Some(it) != misreader);
        let (count, timeout, latest) = (self.rng.usize(..3), self.limits.host_timeout, self.healed);
        for host in self.rng.choose_multiple(hosts, count) {
            let start = self.rng.u64(..=latest);
            let length = 1 + match self.rng.bool() {
                true => self.rng.u64(..3 * timeout),
                false => spread(&mut self.rng, timeout),
            };
            let steps = match self.rng.bool() {
                true => vec![(0, Ailment::Unmounted), (length, Ailment::Mounted)],
                false => vec![
                    (0, Ailment::Hangs),
                    (timeout, Ailment::TimesOut),
                    (length, Ailment::Answers),
                ],
            };
            for (after, ailment) in steps {
                self.later(world, start + after, Alarm::Ail(host, ailment));
            }
            self.healed = self.healed.max(start + length);
        }
    }

    /// A host whose other disks are empty stays silent until a missing one is back, since that may have its votes.
    pub(super) fn note_wait_for_disk(&mut self, world: &World, host: HostId) {
        let node = world.node(host);
        if node.disk.unmounted.is_some()
            && node.running().is_some_and(|it| it.chain().epoch() == 0)
            && self.awaiting_disks.insert(host)
        {
            self.recorder.record(world.now, Event::AwaitsDisk { host });
        }
    }

    pub(super) fn ail(&mut self, world: &mut World, host: HostId, ailment: Ailment) {
        self.trace(world, host, format_args!("its disk: {ailment:?}"));
        match ailment {
            Ailment::Unmounted => {
                self.recorder.record(world.now, Event::ReadsFail { host });
                world.change_disk(host, |disk| disk.unmount(&mut self.rng));
                if world.node(host).running().is_some() && self.rng.bool() {
                    self.inject(world, Fault::Crash(host));
                    self.inject(world, Fault::Restart(host, Disk::Intact));
                } else {
                    world.report_unmounted_flows(host);
                }
            }
            Ailment::Mounted => {
                (self.recorder).record(world.now, Event::ReadsRecover { host });
                world.change_disk(host, |disk| disk.unmounted = None);
                world.input(host, Input::AllDisksRead);
                if self.awaiting_disks.remove(&host) {
                    self.recorder.record(world.now, Event::DiskAnswers { host });
                }
            }
            Ailment::Hangs => {
                self.recorder.record(world.now, Event::DiskHangs { host });
                world.change_disk(host, |disk| disk.hangs = true);
            }
            Ailment::TimesOut => world.input(host, Input::DiskHealth),
            Ailment::Answers => {
                self.recorder.record(world.now, Event::DiskAnswers { host });
                world.change_disk(host, |disk| disk.hangs = false);
                world.input(host, Input::DiskHealth);
            }
        }
    }
}

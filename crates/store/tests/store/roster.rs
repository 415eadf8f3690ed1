//! A seeded search over what can happen to a host's disks: they are added, removed, given up, late, unlisted,
//! wiped, restored and robbed of their journals, between starts that may be killed at any step.
//! `STORE_SEEDS=N` runs more seeds.
//!
//! The judge knows nothing of headers. It follows the disks, and checks each start once that awaits none:
//!
//! - It is never whole while a synced record is missing, if any of the store's present disks is at hand.
//! - It is never lost unless a disk has left unread, or has returned from before such a loss.

use std::collections::BTreeSet;

use fastrand::Rng;
use tagflow_store::disk::{Access, Disk};
use tagflow_store::{Obstacle, Removal};

use super::memory::{Contents, Image};
use super::*;

const PATHS: [&str; 4] = ["a", "b", "c", "d"];

/// A path, and what is known of the disk that is there.
#[derive(Default)]
struct Bay {
    disk: MemoryDisk,
    backup: Option<Image>,
    is_listed: bool,
    /// This boot has read it.
    is_read: bool,
    /// It may have records that no other disk has.
    is_owed: bool,
    /// It is part of the history that has the records.
    is_present: bool,
    /// It may remember a disk whose loss it has not heard of.
    is_outdated: bool,
}

struct World {
    rng: Rng,
    /// The machine's own directory.
    state: tempfile::TempDir,
    bays: [Bay; 4],
    records: BTreeSet<Vec<u8>>,
    /// A disk that was owed has gone for good.
    has_lost: bool,
    /// This boot has been judged.
    is_settled: bool,
    story: Vec<String>,
}

impl World {
    fn listed(&self) -> Vec<usize> {
        Vec::from_iter((0..PATHS.len()).filter(|&at| self.bays[at].is_listed))
    }

    fn disks(&self) -> Vec<MemoryDisk> {
        Vec::from_iter(self.listed().iter().map(|&at| self.bays[at].disk.clone()))
    }

    fn is_dead(&self, at: usize) -> bool {
        self.bays[at].disk.state().dead
    }

    /// The paths that are in use.
    fn working(&self, host: &Host) -> Vec<usize> {
        let all = self.listed().into_iter().zip(host.store.stats().disks);
        let sound =
            all.filter(|(at, it)| it.fault.is_none() && it.removal.is_none() && !self.is_dead(*at));
        Vec::from_iter(sound.map(|(at, _)| at))
    }

    fn tell(&mut self, what: &str, at: usize) {
        self.story.push(format!("{what} {}", PATHS[at]));
    }

    fn replace(&mut self, at: usize, image: Image) {
        let bay = &mut self.bays[at];
        self.has_lost |= std::mem::take(&mut bay.is_owed);
        (bay.is_present, bay.is_outdated) = (false, !image.is_empty());
        bay.disk.mount(image);
    }

    /// What happens while the host is down.
    fn meddle(&mut self) {
        let at = self.rng.usize(..PATHS.len());
        let bay = &mut self.bays[at];
        match self.rng.u8(..24) {
            0..8 if !bay.is_listed => bay.is_listed = true,
            0..8 if !bay.is_owed => bay.is_listed = false,
            0 => bay.is_listed = false,
            1..17 => bay.disk.state().dead ^= true,
            17..19 => bay.backup = Some(bay.disk.state().image()),
            19 if bay.backup.is_some() => {
                let mut image = bay.backup.clone().unwrap();
                (image.values_mut()).for_each(|it| *it = Contents::of(it.cached.clone()));
                self.tell("restore", at);
                self.replace(at, image);
            }
            20 => {
                let mut image = bay.disk.state().image();
                image.retain(|name, _| !is_journal(name));
                self.tell("delete the journal of", at);
                self.replace(at, image);
            }
            deed if deed == 21 || !bay.is_owed => {
                self.tell("wipe", at);
                self.replace(at, Image::new());
            }
            _ => {}
        }
    }

    fn start(&mut self) -> Host {
        // No thread that the last store has left can reach these.
        for (bay, name) in self.bays.iter_mut().zip(PATHS) {
            let old = std::mem::take(&mut bay.disk);
            let (old, mut new) = (old.state(), bay.disk.state());
            (new.name, new.dead, new.mounted) = (Some(name), old.dead, Some(old.image()));
            new.attach();
        }
        if self.listed().iter().all(|&at| self.is_dead(at)) {
            let bay = &mut self.bays[self.rng.usize(..PATHS.len())];
            (bay.is_listed, bay.disk.state().dead) = (true, false);
        }
        let name =
            |at: usize| PATHS[at].to_owned() + ["", " (away)"][usize::from(self.is_dead(at))];
        let names = Vec::from_iter(self.listed().into_iter().map(name));
        self.story.push(format!("start on {}", names.join(", ")));
        for bay in &mut self.bays {
            bay.is_read = bay.is_listed && !bay.disk.state().dead;
            bay.is_owed |= bay.is_read;
        }
        self.spread_rumours();
        if self.rng.u8(..3) == 0 {
            let steps = self.rng.i32(0..30 * names.len() as i32);
            self.story.push(format!("kill it after {steps} steps"));
            Host::start_for(&self.disks(), self.options(), steps);
            self.crash(None);
            (0..self.rng.u8(..2)).for_each(|_| self.meddle());
            return self.start();
        }
        self.is_settled = false;
        let host = Host::on_all(&self.disks(), self.options()).unwrap();
        if host.found.missing_disk.is_some()
            && host.store.are_missing_disks_excused()
            && !host.found.is_copy
        {
            self.assert_whole(&host);
        }
        host
    }

    fn options(&self) -> Options {
        let state_directories = vec![self.state.path().into()];
        Options {
            state_directories,
            ..merging()
        }
    }

    fn assert_whole(&self, host: &Host) {
        let is_found = |key: &Vec<u8>| host.found.records.iter().any(|it| it.0 == *key);
        let is_due = self.bays.iter().any(|it| it.is_read && it.is_present);
        let is_whole = !is_due || self.records.iter().all(is_found);
        assert!(is_whole, "it passes for whole after {:#?}", self.story);
    }

    fn record(&mut self, host: &mut Host, key: Vec<u8>) {
        host.set(str::from_utf8(&key).unwrap(), Some(b"value"));
        host.found.records.push((key.clone(), Vec::new()));
        self.records.insert(key);
    }

    fn spread_rumours(&mut self) {
        if self.bays.iter().any(|it| it.is_read && it.is_outdated) {
            (self.bays.iter_mut()).for_each(|it| it.is_outdated |= it.is_read);
        }
    }

    fn crash(&mut self, host: Option<Host>) {
        (self.bays.iter()).for_each(|bay| bay.disk.state().fuse = Some(0));
        drop(host);
        let is_power_cut = self.rng.bool();
        self.story.push(format!("crash, power cut: {is_power_cut}"));
        for bay in &self.bays {
            if is_power_cut {
                bay.disk.cut_power(&mut self.rng);
            }
            bay.disk.state().fuse = None;
        }
    }

    /// Waits until every disk that answers has been read, and every removal has come as far as it can.
    fn calm(&mut self, host: &mut Host) {
        eventually(&format!("it is calm after {:#?}", self.story), || {
            std::thread::sleep(Duration::from_millis(20));
            let mut all = self.listed().into_iter().zip(host.store.stats().disks);
            all.all(|(at, it)| match it.removal {
                None => {
                    it.fault.is_some() == self.is_dead(at) || {
                        host.store.persist(b"poke".into(), None, None);
                        host.store.commit();
                        false
                    }
                }
                Some(Removal::Waiting(Obstacle::Absent)) => self.is_dead(at),
                Some(removal) => removal != Removal::Moving,
            })
        });
        for (at, disk) in self.listed().into_iter().zip(host.store.stats().disks) {
            let bay = &mut self.bays[at];
            if disk.fault.is_none() {
                (bay.is_read, bay.is_owed) = (true, true);
            }
            bay.is_present &= disk.removal.is_none();
            bay.is_owed &= !(bay.is_read && disk.removal == Some(Removal::Done));
        }
        host.poll();
        self.spread_rumours();
    }

    /// Does as a lone host's daemon and operator do, once no disk is awaited.
    fn judge(&mut self, host: &mut Host) {
        self.calm(host);
        let working = self.working(host);
        if self.is_settled || host.found.missing_disk.is_some() || working.is_empty() {
            return;
        }
        let found = BTreeSet::from_iter(host.found.records.iter().map(|it| it.0.clone()));
        let any = |is: fn(&Bay) -> bool| self.bays.iter().any(is);
        let why = (host.store.awaited_journal(), host.found.is_copy);
        let is_lost = settle_losses(host, &self.bays[working[0]].disk);
        if is_lost {
            let has_cause = self.has_lost
                || any(|it| it.is_owed && !it.is_read)
                || any(|it| it.is_read && it.is_outdated);
            assert!(has_cause, "{why:?}, with no loss in {:#?}", self.story);
        } else {
            self.assert_whole(host);
        }
        let is_new_history = is_lost || !any(|it| it.is_read && it.is_present);
        self.story.push(format!("lost: {is_lost}"));
        for (at, bay) in self.bays.iter_mut().enumerate() {
            if working.contains(&at) {
                (bay.is_present, bay.is_outdated) = (true, false);
            } else if is_new_history {
                (bay.is_present, bay.is_outdated) = (false, true);
                bay.is_owed &= bay.is_read;
            }
        }
        if is_new_history {
            (self.records, self.has_lost) = (found, false);
        }
        self.is_settled = true;
    }

    fn work(&mut self, host: &mut Host) {
        let (at, working) = (self.rng.choice(self.listed()).unwrap(), self.working(host));
        let (path, has_heir) = (PATHS[at].as_ref(), working.iter().any(|&it| it != at));
        let is_present = working.iter().any(|&it| self.bays[it].is_present);
        match self.rng.u8(..12) {
            0..3 if is_present => {
                let key = self.rng.u64(..).to_string();
                self.story.push("record".into());
                self.record(host, key.into());
            }
            3..6 if self.is_dead(at) => {
                self.tell("mend", at);
                self.bays[at].disk.state().dead = false;
            }
            3 | 4 if has_heir => {
                self.tell("fail", at);
                self.bays[at].disk.state().dead = true;
            }
            6 | 7 if has_heir => {
                let gives_up = self.is_dead(at);
                self.tell(if gives_up { "give up" } else { "remove" }, at);
                self.has_lost |= !self.bays[at].is_read;
                host.store.remove_disk(path, gives_up, 0).unwrap();
            }
            8 => {
                self.tell("add", at);
                host.store.add_disk(path).unwrap();
            }
            9 if has_heir && self.is_dead(at) => {
                self.tell("swap", at);
                self.bays[at].is_owed &= !self.bays[at].is_read;
                self.replace(at, Image::new());
                self.bays[at].disk.state().dead = false;
                self.calm(host);
                host.set("poke", None);
            }
            10 | 11 if is_present => {
                let is_vouched_for = self.rng.bool();
                self.story
                    .push(format!("excuse, vouched: {is_vouched_for}"));
                for key in self.records.clone().into_iter().filter(|_| is_vouched_for) {
                    self.record(host, key);
                }
                host.store.excuse_absent_journals(is_vouched_for);
                std::thread::sleep(Duration::from_millis(20));
            }
            _ => {}
        }
    }
}

/// Returns whether the store had lost anything, or would have waited for an operator, whose word goes to `disk`.
fn settle_losses(host: &mut Host, disk: &MemoryDisk) -> bool {
    let store = &host.store;
    let is_lost =
        store.has_lost_journal() || host.found.is_copy || host.store.awaited_journal().is_some();
    store.confirm();
    if is_lost {
        disk.open("restore-accepted-0", Access::Create).unwrap();
        assert!(store.look_for_acceptance().settle());
    }
    store.give_up_journals();
    eventually("it is given up", || !store.has_lost_journal());
    host.set("poke", None);
    is_lost
}

fn run(seed: u64) {
    let mut world = World {
        rng: Rng::with_seed(seed),
        state: tempfile::tempdir_in("/dev/shm").unwrap(),
        bays: Default::default(),
        records: BTreeSet::new(),
        has_lost: false,
        is_settled: false,
        story: Vec::new(),
    };
    for (at, bay) in world.bays.iter_mut().enumerate() {
        bay.is_listed = at < 3;
    }
    for _ in 0..6 {
        let mut host = world.start();
        for _ in 0..world.rng.u8(..8) {
            world.judge(&mut host);
            world.work(&mut host);
        }
        if world.rng.u8(..4) > 0 {
            world.judge(&mut host);
        } else {
            // It may just have read any of them.
            for bay in world.bays.iter_mut().filter(|it| it.is_listed) {
                bay.is_read |= !bay.disk.state().dead;
                bay.is_owed |= bay.is_read;
            }
            world.spread_rumours();
        }
        if world.rng.bool() {
            world.crash(Some(host));
        } else {
            host.store.close();
        }
        (0..world.rng.u8(..5)).for_each(|_| world.meddle());
    }
}

/// Each run is mostly asleep, so many go at once.
#[test]
fn a_start_is_whole_with_every_record_and_lost_only_with_a_cause() {
    let seeds = std::env::var("STORE_SEEDS").map_or(64, |text| text.parse().unwrap());
    let failed = std::thread::scope(|scope| {
        let lane = |first| {
            let fails = |&seed: &u64| std::panic::catch_unwind(|| run(seed)).is_err();
            scope.spawn(move || Vec::from_iter((first..seeds).step_by(64).filter(fails)))
        };
        let lanes = Vec::from_iter((0..64).map(lane));
        Vec::from_iter(lanes.into_iter().flat_map(|it| it.join().unwrap()))
    });
    assert_eq!(failed, [0; 0]);
}

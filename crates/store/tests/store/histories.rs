//! Seeded runs in which an operator copies, moves and restores a store's files in any way, between starts
//! on any of its directories and crashes at any step. `STORE_SEEDS=N` runs more of them.
//!
//! The judge knows nothing of ancestors. It looks for the bytes of each synced flow and record in the files:
//!
//! - A start finds all that is in the directories that it is given.
//! - Only the operator, or a release, makes any of it vanish from all directories.

use std::sync::atomic::AtomicBool;

use fastrand::Rng;

use super::memory::Image;
use super::*;

const DIRECTORIES: usize = 4;
const FLOW_BYTES: u64 = 3_000;
/// A coflow that only takes space.
const BALLAST: u64 = 1_000;

static HAS_REUSED: AtomicBool = AtomicBool::new(false);

/// What the store has reported as synced.
#[derive(Clone, Copy, Debug)]
enum Fact {
    Flow(Flow),
    /// Its key, which is also its value.
    Record([u8; 16]),
}

impl Fact {
    fn is_in(&self, image: &Image) -> bool {
        let has = |bytes: &[u8], wanted: &[u8]| memchr::memmem::find(bytes, wanted).is_some();
        image.iter().any(|(name, file)| match self {
            Self::Flow(flow) => has(&file.cached, &flow.bytes(0..32)),
            Self::Record(key) => is_journal(name) && tables(&file.cached).any(|it| has(it, key)),
        })
    }

    fn is_found(&self, host: &Host) -> bool {
        match self {
            Self::Flow(flow) => host.serves(*flow),
            Self::Record(key) => host.found.records.iter().any(|it| it.0 == key),
        }
    }
}

/// Of a journal's file, up to its first frame that is torn or left from an earlier generation.
fn tables(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = file;
    std::iter::from_fn(move || {
        let (header, body) = rest.split_at_checked(48)?;
        let length = u64::from_le_bytes(header[32..40].try_into().unwrap()) as usize;
        let table = body.get(..length)?;
        let is_sound = crc_fast::crc32_iscsi(table).to_le_bytes() == header[40..44];
        rest = rest.get((48 + length).next_multiple_of(4_096)..)?;
        (header.starts_with(b"Tagflow1") && header[8..16] == file[8..16] && is_sound)
            .then_some(table)
    })
}

/// What `cp -a` does: a file that is overwritten keeps its time of birth, and a new one gets its own.
fn copy_into(target: &mut Image, files: Image) {
    for (name, mut file) in files {
        file.born = target.get(&name).map_or(fastrand::u64(1..), |old| old.born);
        file.durable.clone_from(&file.cached);
        target.insert(name, file);
    }
}

struct World {
    rng: Rng,
    disks: Vec<MemoryDisk>,
    backups: Vec<Image>,
    facts: Vec<Fact>,
    coflows: u64,
    /// Each start first frees some segments, so that its flows go to their files.
    reuses: bool,
    /// How long a run waits for a compaction.
    pause: Duration,
    /// What has happened, for a failure's message.
    story: Vec<String>,
}

impl World {
    fn images(&self) -> Vec<Image> {
        Vec::from_iter(self.disks.iter().map(|disk| disk.state().image()))
    }

    fn assert_nothing_has_vanished(&self) {
        let images = self.images();
        for fact in &self.facts {
            let is_kept = images.iter().any(|image| fact.is_in(image));
            assert!(is_kept, "{fact:?} is gone after {:#?}", self.story);
        }
    }

    /// What an operator does while the host is down.
    fn meddle(&mut self) {
        let mut images = self.images();
        let from = self.rng.usize(..DIRECTORIES);
        let to = (from + self.rng.usize(1..DIRECTORIES)) % DIRECTORIES;
        let (deed, backup) = (self.rng.u8(..9), self.rng.choice(&self.backups).cloned());
        let is_cut_short = self.rng.u8(..4) == 0;
        let is_moved = |name: &String, _: &mut _| {
            name.starts_with("segment-") && (!is_cut_short || self.rng.bool())
        };
        let (what, files) = match deed {
            0..3 => ("move", images[from].extract_if(.., is_moved).collect()),
            3 | 4 => ("copy", images[from].clone()),
            5 | 6 => ("restore", backup.unwrap_or_default()),
            7 => return self.backups.push(images.swap_remove(from)),
            _ => {
                images[from].retain(|name, _| !is_journal(name));
                ("lose the journal", Image::new())
            }
        };
        let is_emptied = !files.is_empty() && deed > 2 && self.rng.bool();
        if is_emptied {
            images[to].clear();
        }
        let names = Vec::from_iter(files.keys());
        (self.story).push(format!(
            "{what}: {from} to {to}, emptied: {is_emptied}, {names:?}"
        ));
        copy_into(&mut images[to], files);
        (self.facts).retain(|fact| images.iter().any(|image| fact.is_in(image)));
        for (disk, image) in self.disks.iter().zip(images) {
            *disk.state() = Default::default();
            disk.mount(image);
        }
    }

    fn options(&mut self) -> Options {
        Options {
            first_segment: self.rng.u64(..1 << 46),
            segment_bytes: 1 << self.rng.u32(14..if self.reuses { 17 } else { 22 }),
            // This makes it punch at once.
            capacity_bytes: Some(4 << 20),
            ..merging()
        }
    }

    fn start(&mut self, places: &[usize]) -> Host {
        let listed = Vec::from_iter(places.iter().map(|&at| self.disks[at].clone()));
        for disk in &listed {
            disk.state().cannot_punch = !self.pause.is_zero();
        }
        if self.rng.u8(..3) == 0 {
            let steps = self.rng.i32(0..24 * listed.len() as i32);
            (self.story).push(format!("start on {places:?} for {steps} steps"));
            Host::start_for(&listed, self.options(), steps);
            self.crash(None);
        }
        self.story.push(format!("start on {places:?}"));
        let images = Vec::from_iter(listed.iter().map(|disk| disk.state().image()));
        let host = Host::on_all(&listed, self.options()).unwrap();
        for fact in &self.facts {
            let is_due = images.iter().any(|image| fact.is_in(image));
            assert!(
                !is_due || fact.is_found(&host),
                "{fact:?} is not found after {:#?}",
                self.story
            );
        }
        host
    }

    fn work(&mut self, host: &mut Host) {
        match self.rng.u8(..8) {
            0..3 => {
                self.coflows += 1;
                let flow = Flow::new(self.coflows, 0, FLOW_BYTES);
                self.story.push(format!("save {}", self.coflows));
                host.save(flow);
                self.facts.push(Fact::Flow(flow));
            }
            3 | 4 => {
                let (key, token) = (self.rng.u128(..).to_le_bytes(), host.tokens.len() as u64);
                self.story.push(format!("record {}", key[0]));
                (host.store).persist(key.into(), Some(key.into()), Some(token));
                host.wait(|host| host.tokens.contains(&token));
                self.facts.push(Fact::Record(key));
            }
            5 => {
                let ticket = Flow::new(self.rng.u64(..=self.coflows), 0, 0).key.ticket;
                self.story.push(format!("release {}", ticket.micros));
                host.store.discard(ticket);
                (self.facts)
                    .retain(|it| !matches!(it, Fact::Flow(flow) if flow.key.ticket == ticket));
            }
            6 => {
                // This leaves a hole, or a segment that is compacted after a second.
                let ballast = Flow::new(BALLAST, 0, 300_000);
                self.story.push("thin out".into());
                host.save(ballast);
                host.store.discard(ballast.key.ticket);
                host.set("key", None);
                std::thread::sleep(self.pause);
            }
            _ => {
                let at = self.rng.usize(..DIRECTORIES);
                self.story.push(format!("back up {at}"));
                self.backups.push(self.disks[at].state().image());
            }
        }
    }

    fn crash(&mut self, host: Option<Host>) {
        for disk in &self.disks {
            disk.state().fuse = Some(0);
        }
        drop(host);
        let is_power_cut = self.rng.bool();
        self.story.push(format!("crash, power cut: {is_power_cut}"));
        for disk in &self.disks {
            if is_power_cut {
                disk.cut_power(&mut self.rng);
            }
            disk.state().fuse = None;
        }
        self.assert_nothing_has_vanished();
    }
}

fn run(seed: u64, reuses: bool) {
    let mut world = World {
        rng: Rng::with_seed(seed),
        disks: Vec::from_iter((0..DIRECTORIES).map(|_| MemoryDisk::default())),
        backups: Vec::new(),
        facts: Vec::new(),
        coflows: 0,
        reuses,
        pause: Duration::from_millis(if seed % 100 == 99 { 1_200 } else { 0 }),
        story: Vec::new(),
    };
    let mut places = Vec::from_iter(0..DIRECTORIES);
    for _ in 0..8 {
        world.rng.shuffle(&mut places);
        let count = [1, 1, 2, 2, 3][world.rng.usize(..5)];
        let mut host = world.start(&places[..count]);
        if reuses {
            let ballast = Flow::new(BALLAST, 0, 300_000);
            host.save(ballast);
            host.store.discard(ballast.key.ticket);
            host.set("key", None);
            let deadline = Instant::now() + Duration::from_millis(100);
            let has_blank = |&at: &usize| world.disks[at].has_reused("blank-");
            eventually("it has had time", || {
                places[..count].iter().any(has_blank) || Instant::now() > deadline
            });
        }
        for _ in 0..world.rng.u8(..8) {
            world.work(&mut host);
        }
        HAS_REUSED.fetch_or(
            reuses && world.disks.iter().any(|it| it.has_reused("segment-")),
            Relaxed,
        );
        if world.rng.bool() {
            world.crash(Some(host));
        } else {
            assert_eq!(host.store.close(), [""; 0]);
            world.assert_nothing_has_vanished();
        }
        for _ in 0..world.rng.u8(..3) {
            world.meddle();
        }
    }
    let host = world.start(&places);
    for coflow in (0..=world.coflows).chain([BALLAST]) {
        host.store.discard(Flow::new(coflow, 0, 0).key.ticket);
    }
    host.store.commit();
    eventually("no flow is left", || host.store.stats().flows == 0);
    assert!(world.disks.iter().all(|disk| disk.journals().len() == 2));
}

#[test]
fn nothing_synced_is_lost_through_copies_moves_restores_and_crashes() {
    run_seeds(60, |seed| run(seed, false));
}

#[test]
fn nothing_synced_is_lost_from_reused_files_either() {
    run_seeds(24, |seed| run(seed, true));
    assert!(HAS_REUSED.load(Relaxed));
}

//! Directories that the store of 0.4.0 wrote, in `disks/format-3.tar.gz`. In its run number `n` it saved two
//! flows of coflow `n`, and between them a record with that key.
//!
//! | Directories | What happened |
//! |---|---|
//! | `stopped-a`, `stopped-b` | Runs 1 and 2 on both, each with a clean stop |
//! | `killed-a`, `killed-b` | The same, each with a crash. The second journal lags |
//! | `moved-a`, `moved-b` | Run 1 on the first, a move of its `segment-*` files, and run 2 on the second |
//! | `original`, `copy` | Run 1, `cp -a`, run 2 on the original and run 3 on the copy. Their counts are equal |
//! | `unkeyed` | As 0.3.0 leaves it: no keys, and 100,000 released bytes before a flow of coflow 1 |
//!
//! The daemons of 0.5.0 and 0.6.0 wrote those in `disks/format-4.tar.gz`, such as `0.5.0-a`. Each ran once on `a`, `b`
//! and `c`, removed `c`, saved one flow and stopped.

use std::fs;
use std::process::Command;

use tagflow_store::disk::{Access, BLOCK, Disk};

use super::memory::{Contents, Image};
use super::*;

fn unpack() -> tempfile::TempDir {
    unpack_format(3)
}

fn unpack_format(format: u32) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    let archive = format!(
        "{}/tests/disks/format-{format}.tar.gz",
        env!("CARGO_MANIFEST_DIR")
    );
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf", &archive, "-C"]);
    assert!(tar.arg(root.path()).status().unwrap().success());
    root
}

fn load(root: &Path, directory: &str) -> MemoryDisk {
    let (disk, mut image) = (MemoryDisk::default(), Image::new());
    for file in fs::read_dir(root.join(directory)).unwrap().flatten() {
        let name = file.file_name().into_string().unwrap();
        let mut contents = Contents::of(fs::read(file.path()).unwrap());
        // A mark's name ends with its time of birth, which no archive keeps.
        if let Some((_, born)) = name
            .rsplit_once('-')
            .filter(|it| it.0.starts_with("reached-"))
        {
            contents.born = u64::from_str_radix(born, 16).unwrap();
        }
        image.insert(name, contents);
    }
    disk.mount(image);
    disk
}

fn assert_has_runs(host: &Host, runs: u64) {
    let keys = Vec::from_iter(host.found.records.iter().map(|it| it.0.clone()));
    assert_eq!(
        keys,
        Vec::from_iter((1..=runs).map(|n| n.to_string().into_bytes()))
    );
    for (run, index) in (1..=runs).flat_map(|run| [(run, 0), (run, 1)]) {
        assert!(host.serves(Flow::new(run, index, 300)), "{run}, {index}");
    }
    assert_eq!(host.found.damage, [""; 0]);
    assert!(!host.found.is_copy);
}

#[test]
fn a_crash_at_any_step_of_the_upgrade_loses_nothing() {
    let root = unpack();
    for (directories, runs, awaits) in [
        (&["stopped-a", "stopped-b"][..], 2, false),
        (&["stopped-a"], 2, false),
        (&["killed-b", "killed-a"], 2, false),
        (&["moved-a", "moved-b"], 2, false),
        (&["original", "copy"], 3, false),
        (&["moved-a"], 0, true),
    ] {
        for (steps, seed) in (0..).flat_map(|steps| (0..4).map(move |seed| (steps, seed))) {
            let disks = Vec::from_iter(directories.iter().map(|it| load(root.path(), it)));
            let has_ended = Host::start_for(&disks, merging(), steps);
            for disk in disks.iter().filter(|_| seed > 0) {
                disk.cut_power(&mut fastrand::Rng::with_seed(4 * steps as u64 + seed));
            }
            for _ in 0..2 {
                let host = Host::on_all(&disks, merging()).unwrap();
                assert_eq!(host.store.awaited_journal().is_some(), awaits, "{steps}");
                match awaits {
                    true => assert_eq!(host.found.records.len(), 1),
                    false => assert_has_runs(&host, runs),
                }
            }
            for disk in &disks {
                let is_left =
                    |name: &String| !(is_journal(name) || tagflow_store::is_segment(name.as_ref()));
                let left = Vec::from_iter(disk.files().into_iter().filter(is_left));
                assert_eq!(left, ["host-0", "format-3"]);
                assert_eq!(disk.journals().len(), 2);
            }
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_disk_that_missed_the_upgrade_is_merged_and_ends_the_wait_for_it() {
    let root = unpack();
    let open = |names: &[&str]| {
        let paths = Vec::from_iter(names.iter().map(|name| root.path().join(name)));
        Host::start(|notify| Store::open(&paths, merging(), notify)).unwrap()
    };
    let awaited = open(&["moved-a"]).store.awaited_journal().unwrap();
    assert!(awaited.starts_with("the files segment-with-"));
    let host = open(&["moved-a", "moved-b"]);
    assert_has_runs(&host, 2);
    assert_eq!(host.store.awaited_journal(), None);
    for directory in ["moved-a", "moved-b"] {
        let has = |name: &str| root.path().join(directory).join(name).exists();
        assert!(has(&format!("format-{}", tagflow_store::FORMAT_VERSION)) && !has("format-3"));
    }
}

#[test]
fn what_lies_behind_an_old_hole_is_moved_at_the_upgrade_and_then_needs_no_journal() {
    let (disk, old) = (load(unpack().path(), "unkeyed"), "segment-00000000");
    // As 0.3.0 punches.
    let file = disk.open(old, Access::Write).unwrap();
    file.punch(0, 20 * BLOCK as u64).unwrap();
    let host = Host::on(&disk, merging());
    eventually("it is moved", || !disk.files().contains(&old.into()));
    drop(host);
    disk.lose_journal();
    assert!(Host::on(&disk, merging()).serves(Flow::new(1, 0, 300)));
}

#[test]
fn disks_of_format_4_say_what_is_lost_or_awaited_after_a_crash_at_any_step() {
    let root = unpack_format(4);
    for (release, listed, is_lost, is_awaited) in [
        ("0.6.0", "abc", false, false),
        ("0.6.0", "ab", false, false),
        ("0.6.0", "a", true, false),
        ("0.6.0", "c", true, false),
        ("0.5.0", "abc", false, false),
        ("0.5.0", "ab", false, true),
        ("0.5.0", "ac", false, true),
    ] {
        let load = |name: &str| load(root.path(), &format!("{release}-{name}"));
        let files = load("state").files();
        let keys = files.iter().filter_map(|it| it.strip_prefix("key-"));
        let options = Options {
            keys: Vec::from_iter(keys.map(String::from)),
            ..Options::default()
        };
        for (steps, cuts_power) in (0..).flat_map(|steps| [(steps, false), (steps, true)]) {
            let disks = Vec::from_iter(listed.matches(char::is_alphabetic).map(load));
            let has_ended = Host::start_for(&disks, options.clone(), steps);
            for disk in disks.iter().filter(|_| cuts_power) {
                disk.cut_power(&mut fastrand::Rng::with_seed(steps as u64));
            }
            let Host { store, found, .. } = Host::on_all(&disks, options.clone()).unwrap();
            let standing = (store.has_lost_journal(), store.awaited_journal().is_some());
            assert_eq!(
                standing,
                (is_lost, is_awaited),
                "{release}, {listed}, {steps}"
            );
            assert!(!found.is_copy && !found.records.is_empty());
            assert!(listed == "c" || found.flows.len() == 1);
            if has_ended {
                break;
            }
        }
    }
}

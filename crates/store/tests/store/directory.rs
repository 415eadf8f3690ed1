//! The store on the real file system.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tagflow_store::faults::Switches;
use tagflow_store::{Error, FORMAT_VERSION, Options, Restore, Store};

use crate::{Flow, Host, eventually, is_journal};

fn journals(directory: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(directory).unwrap().flatten();
    let journals = files.filter(|file| is_journal(&file.file_name().to_string_lossy()));
    journals.map(|file| file.path()).collect()
}

#[test]
fn flows_and_records_outlast_a_restart_with_and_without_direct_io() {
    for direct_io in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("new/data");
        let options = Options {
            direct_io,
            ..Options::default()
        };
        let mut host = Host::in_directory(&path, options.clone()).unwrap();
        let flows = [
            Flow::new(1, 0, 0),
            Flow::new(1, 1, 1),
            Flow::new(2, 0, 5_000_003),
        ];
        host.set("key", Some(b"value"));
        flows.iter().for_each(|flow| host.save(*flow));
        drop(host);

        let host = Host::in_directory(&path, options).unwrap();
        assert_eq!(host.found.records, [(b"key".to_vec(), b"value".to_vec())]);
        for flow in flows {
            assert_eq!(host.durable_at_boot(flow), Some(flow.meta.length));
            host.assert_holds(flow);
        }
    }
}

#[test]
fn a_directory_in_use_or_of_another_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let open = || Host::in_directory(directory.path(), Options::default());
    let host = open().unwrap();
    assert!(matches!(open(), Err(Error::Locked(_))));
    let _reader = host.store.reader();
    drop(host);
    let marker = |version: u32| directory.path().join(format!("format-{version}"));
    fs::rename(marker(FORMAT_VERSION), marker(1)).unwrap();
    drop(open().unwrap());
    assert!(!marker(1).exists());
    fs::rename(marker(FORMAT_VERSION), marker(99)).unwrap();
    let refusal = open().err().unwrap().to_string();
    assert!(refusal.contains("disk format version 99"));
}

fn with_switches() -> Options {
    Options {
        fault_switches: true,
        ..Options::default()
    }
}

#[test]
fn switches_do_nothing_unless_the_options_say_so() {
    let directory = tempfile::tempdir().unwrap();
    let switches = Switches::install(directory.path()).unwrap();
    switches.fail_next_sync().unwrap();
    let mut host = Host::in_directory(directory.path(), Options::default()).unwrap();
    host.save(Flow::new(1, 0, 9_000));
    assert!(host.store.stats().failures == 0 && switches.sync_will_fail());
}

#[test]
fn another_hosts_directory_is_refused_and_left_whole() {
    let directory = tempfile::tempdir().unwrap();
    let open = |host| {
        let options = Options {
            host,
            ..Options::default()
        };
        Host::in_directory(directory.path(), options)
    };
    let flow = Flow::new(1, 0, 9_000);
    open(7).unwrap().save(flow);
    assert!(matches!(open(8), Err(Error::OtherHost { owner: 7, .. })));
    open(7).unwrap().assert_holds(flow);
}

#[test]
fn nothing_is_acknowledged_in_a_deleted_segment() {
    let directory = tempfile::tempdir().unwrap();
    let mut host = Host::in_directory(directory.path(), Options::default()).unwrap();
    host.save(Flow::new(1, 0, 9_000));
    for entry in fs::read_dir(directory.path()).unwrap().flatten() {
        if entry.file_name().to_string_lossy().starts_with("segment-0") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let later = Flow::new(1, 1, 9_000);
    host.save(later);
    host.assert_holds(later);
}

#[test]
fn bytes_that_a_failed_sync_destroyed_are_written_again_before_they_are_acknowledged() {
    fail_two_syncs(true);
    fail_two_syncs(false);
}

fn fail_two_syncs(awaits_mend: bool) {
    let directory = tempfile::tempdir().unwrap();
    let switches = Switches::install(directory.path()).unwrap();
    let mut host = Host::in_directory(directory.path(), with_switches()).unwrap();
    let (before, hit) = (Flow::new(1, 0, 9_000), Flow::new(1, 1, 9_000));
    host.save(before);
    host.set("index", None);
    switches.fail_next_sync().unwrap();
    host.save(hit);
    // A mend's own syncs would take the next fault, and are not counted.
    eventually("it is mended", || {
        let stats = host.store.stats();
        !awaits_mend || (stats.failures == 1 && stats.disks[0].fault.is_none())
    });
    switches.fail_next_sync().unwrap();
    host.set("key", Some(b"value"));
    let failures = host.store.stats().failures;
    assert!(failures == 2 || (failures == 1 && !awaits_mend));
    drop(host);

    let host = Host::in_directory(directory.path(), with_switches()).unwrap();
    assert_eq!(host.found.records, [(b"key".to_vec(), b"value".to_vec())]);
    host.assert_holds(before);
    host.assert_holds(hit);
}

#[test]
fn records_go_on_while_segments_cannot_be_written() {
    let directory = tempfile::tempdir().unwrap();
    let switches = Switches::install(directory.path()).unwrap();
    let mut host = Host::in_directory(directory.path(), with_switches()).unwrap();
    switches.fail_writes(Some("segment")).unwrap();
    let flow = Flow::new(1, 0, 9_000);
    host.append(flow, 0..9_000);
    eventually("it says why", || host.store.stats().fault.is_some());
    host.set("key", Some(b"value"));
    assert_eq!(host.saved, []);
    switches.fail_writes(None).unwrap();
    host.wait_for_pieces();
    host.assert_holds(flow);
}

/// An unmounted disk is the same: its path leads to another directory.
#[test]
fn nothing_is_confirmed_in_a_directory_whose_path_leads_elsewhere() {
    let root = tempfile::tempdir().unwrap();
    let [path, moved] = ["data", "moved"].map(|name| root.path().join(name));
    let mut host = Host::in_directory(&path, Options::default()).unwrap();
    fs::rename(&path, &moved).unwrap();
    fs::create_dir(&path).unwrap();
    let flow = Flow::new(1, 0, 9_000);
    host.save(flow);
    host.set("key", Some(b"value"));
    drop(host);
    let host = Host::in_directory(&path, Options::default()).unwrap();
    host.assert_holds(flow);
    assert_eq!(host.found.records, [(b"key".to_vec(), b"value".to_vec())]);
}

#[test]
fn a_directory_that_is_replaced_is_used_again_and_its_flows_are_reported_lost() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("data");
    let mut host = Host::in_directory(&path, Options::default()).unwrap();
    let (old, new) = (Flow::new(1, 0, 9_000), Flow::new(1, 1, 9_000));
    host.set("key", Some(b"value"));
    host.save(old);
    fs::remove_dir_all(&path).unwrap();
    host.save(new);
    assert_eq!(host.lost, [old.key]);
    drop(host);

    let host = Host::in_directory(&path, Options::default()).unwrap();
    assert_eq!(host.found.records, [(b"key".to_vec(), b"value".to_vec())]);
    host.assert_holds(new);
}

#[test]
fn writes_resume_when_another_program_frees_space() {
    let directory = tempfile::tempdir().unwrap();
    let switches = Switches::install(directory.path()).unwrap();
    let mut host = Host::in_directory(directory.path(), with_switches()).unwrap();
    let flow = Flow::new(1, 0, 9_000);
    switches.set_full(true).unwrap();
    host.append(flow, 0..9_000);
    host.wait(|host| host.free_space.last() == Some(&0));
    assert_eq!(host.saved, []);
    switches.set_full(false).unwrap();
    host.wait_for_pieces();
    host.assert_holds(flow);
    assert!(host.free_space.last() > Some(&0));
}

#[test]
fn interleaved_flows_read_right_while_their_segment_grows() {
    let directory = tempfile::tempdir().unwrap();
    let mut host = Host::in_directory(directory.path(), Options::default()).unwrap();
    let flows: Vec<_> = (0..6).map(|index| Flow::new(1, index, 300_000)).collect();
    for end in (10_000..=300_000).step_by(10_000) {
        flows
            .iter()
            .for_each(|flow| host.append(*flow, end - 10_000..end));
        host.wait_for_pieces();
        // This fills the page cache up to the file's end, where the next direct write starts.
        assert!(host.read(flows[5], 0..end).unwrap() == flows[5].bytes(0..end));
    }
    flows.iter().for_each(|flow| host.assert_holds(*flow));
}

/// A link that is pointed at a file system on the way to its old target stands for an unmounted disk.
#[test]
fn a_failed_disk_is_not_replaced_by_the_file_system_beneath_it() {
    let (root, disk) = (
        tempfile::tempdir().unwrap(),
        tempfile::tempdir_in("/dev/shm").unwrap(),
    );
    let device = |path: &std::path::Path| path.metadata().unwrap().dev();
    if device(root.path()) != device("/".as_ref()) || device(root.path()) == device(disk.path()) {
        return;
    }
    let path = root.path().join("data");
    std::os::unix::fs::symlink(disk.path(), &path).unwrap();
    let mut host = Host::in_directory(&path, Options::default()).unwrap();
    drop(disk);
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    host.append(Flow::new(1, 0, 9_000), 0..9_000);
    eventually("it says why", || {
        let fault = host.store.stats().fault;
        fault.is_some_and(|fault| fault.contains("not mounted"))
    });
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
}

/// A link to another file system stands for a mounted disk, and a directory in its place for none.
#[test]
fn a_start_leaves_an_empty_mount_point_alone_and_takes_the_disk_that_is_mounted_there() {
    let root = tempfile::tempdir().unwrap();
    let [old, new] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
    let device = |path: &std::path::Path| path.metadata().unwrap().dev();
    if device(root.path()) == device(old.path()) {
        return;
    }
    let point = root.path().join("b");
    let paths = [root.path().join("a"), point.join("tagflow")];
    let open = || Host::start(|notify| Store::open(&paths, Options::default(), notify)).unwrap();
    let mount = |disk: &tempfile::TempDir| std::os::unix::fs::symlink(disk, &point).unwrap();
    let fault = |host: &Host| host.store.stats().disks.remove(1).fault;
    let flows = |coflow| (0..20).map(move |index| Flow::new(coflow, index, 9_000));
    mount(&old);
    let mut host = open();
    flows(1).for_each(|flow| host.save(flow));
    host.set("key", Some(b"value"));
    eventually("both journals have the index", || {
        let has = |path: &std::path::PathBuf| {
            let mut journals = journals(path).into_iter().flat_map(fs::read);
            journals.any(|bytes| bytes.windows(5).any(|bytes| bytes == b"value"))
        };
        paths.iter().all(has)
    });
    drop(host);

    fs::remove_file(&point).unwrap();
    fs::create_dir(&point).unwrap();
    drop(open());
    let mut host = open();
    flows(2).for_each(|flow| host.save(flow));
    assert_eq!(fs::read_dir(&point).unwrap().count(), 0);
    eventually("it says why", || {
        fault(&host).is_some_and(|fault| fault.contains("nothing is mounted"))
    });
    fs::remove_dir(&point).unwrap();
    mount(&old);
    host.wait(|host| host.notices.iter().any(|n| n.contains("works again")));
    (flows(1).chain(flows(2))).for_each(|flow| host.assert_holds(flow));
    drop(host);

    fs::remove_file(&point).unwrap();
    mount(&new);
    assert_eq!(fault(&open()), None);

    // The operator asks for the file system beneath, and may later empty that directory too.
    fs::remove_file(&point).unwrap();
    fs::create_dir_all(&paths[1]).unwrap();
    fs::write(paths[1].join(format!("format-{FORMAT_VERSION}")), "").unwrap();
    assert_eq!(fault(&open()), None);
    fs::remove_dir_all(&paths[1]).unwrap();
    assert_eq!(fault(&open()), None);
}

#[test]
fn a_lone_disk_that_fstab_does_not_list_is_awaited_if_the_state_directory_has_seen_it() {
    let root = tempfile::tempdir().unwrap();
    let [old, new] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
    let device = |path: &std::path::Path| path.metadata().unwrap().dev();
    if device(root.path()) == device(old.path()) {
        return;
    }
    let point = root.path().join("disk");
    let options = Options {
        // As the service has them: the first is the store's own.
        state_directories: vec![point.join("tagflow"), root.path().into()],
        ..Options::default()
    };
    let open = || Host::in_directory(&point.join("tagflow"), options.clone());
    std::os::unix::fs::symlink(&old, &point).unwrap();
    drop(open().unwrap());
    fs::remove_file(&point).unwrap();
    fs::create_dir(&point).unwrap();
    for _ in 0..2 {
        let refusal = open().err().unwrap().to_string();
        assert!(refusal.contains("nothing is mounted"), "{refusal}");
    }
    fs::remove_dir(&point).unwrap();
    std::os::unix::fs::symlink(&new, &point).unwrap();
    open().unwrap();
}

#[test]
fn the_journal_goes_along_with_the_segments_after_a_clean_stop() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut host, flow) = (
        Host::in_directory(old.path(), Options::default()).unwrap(),
        Flow::new(1, 0, 5_000),
    );
    host.save(flow);
    host.set("verdict", Some(b"complete"));
    host.store.close();
    let segments = |directory: &std::path::Path| {
        let names = fs::read_dir(directory)
            .unwrap()
            .map(|it| it.unwrap().file_name());
        Vec::from_iter(names.filter(|name| name.as_encoded_bytes().starts_with(b"segment-")))
    };
    for name in segments(old.path()) {
        fs::rename(old.path().join(&name), new.path().join(&name)).unwrap();
    }
    let host = Host::in_directory(new.path(), Options::default()).unwrap();
    assert_eq!((host.found.records.len(), host.found.damage.len()), (1, 0));
    assert_eq!(segments(new.path()).len(), 3);
    host.assert_holds(flow);
}

#[test]
fn so_it_is_read_if_a_store_has_begun_in_the_new_directory() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let flows = [Flow::new(1, 0, 5_000), Flow::new(2, 0, 6_000)];
    for (directory, flow, first_segment) in [(&old, flows[0], 0), (&new, flows[1], 7_000)] {
        let options = Options {
            first_segment,
            keys: vec!["a".into()],
            ..Options::default()
        };
        let mut host = Host::in_directory(directory.path(), options).unwrap();
        host.save(flow);
        host.store.close();
    }
    let names = |directory: &std::path::Path, start: &str| {
        let names = fs::read_dir(directory).unwrap();
        let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(names.filter(|name| name.starts_with(start)))
    };
    for name in names(old.path(), "segment-") {
        fs::rename(old.path().join(&name), new.path().join(&name)).unwrap();
    }
    for _ in 0..2 {
        let host = Host::in_directory(new.path(), Options::default()).unwrap();
        let mut lengths = Vec::from_iter(host.found.flows.iter().map(|it| it.durable));
        lengths.sort_unstable();
        assert_eq!(lengths, [5_000, 6_000]);
        assert_eq!(journals(new.path()).len(), 2);
    }
}

#[test]
fn it_outranks_the_one_that_an_earlier_move_has_left_and_is_never_shared() {
    let [a, b] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let flows = [1, 2, 3].map(|coflow| Flow::new(coflow, 0, 5_000));
    for (count, (from, to)) in [(&a, &b), (&b, &a), (&a, &b)].into_iter().enumerate() {
        let mut host = Host::in_directory(from.path(), Options::default()).unwrap();
        assert_eq!(
            (host.found.records.len(), host.found.damage.len()),
            (count, 0)
        );
        host.save(flows[count]);
        host.set(&count.to_string(), Some(b"complete"));
        flows[..=count].iter().for_each(|it| host.assert_holds(*it));
        host.store.close();
        for name in fs::read_dir(from.path())
            .unwrap()
            .map(|it| it.unwrap().file_name())
        {
            if name.as_encoded_bytes().starts_with(b"segment-") {
                fs::rename(from.path().join(&name), to.path().join(&name)).unwrap();
            }
        }
        // A crash right after the start.
        drop(Host::in_directory(to.path(), Options::default()).unwrap());
        assert_eq!([from, to].map(|it| journals(it.path()).len()), [0, 2]);
    }
}

#[test]
fn a_directory_knows_that_its_journal_is_away_until_one_returns_or_is_given_up() {
    let [a, b, c] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let run = |directory: &tempfile::TempDir| {
        let mut host = Host::in_directory(directory.path(), Options::default()).unwrap();
        host.set("key", Some(b"value"));
        let awaited = host.store.awaited_journal();
        host.store.close();
        awaited
    };
    let carry = |from: &tempfile::TempDir, to: &tempfile::TempDir| {
        for name in fs::read_dir(from)
            .unwrap()
            .map(|it| it.unwrap().file_name())
        {
            if name.as_encoded_bytes().starts_with(b"segment-") {
                fs::rename(from.path().join(&name), to.path().join(&name)).unwrap();
            }
        }
    };
    assert_eq!([run(&a), run(&a)], [None, None]);
    carry(&a, &b);
    assert_eq!(run(&b), None);
    assert!(run(&a).is_some() && run(&a).is_some());
    carry(&b, &a);
    assert_eq!([run(&a), run(&a)], [None, None]);
    assert!(run(&b).is_some());
    assert!(Restore::Accepted.leave_in(b.path()).unwrap());
    assert_eq!(run(&b), None);

    // A stale journal takes its wait along, which ends where the awaited one has gone on.
    carry(&a, &b);
    assert_eq!(run(&b), None);
    assert!(run(&a).is_some());
    carry(&a, &c);
    assert!(run(&c).is_some() && run(&c).is_some());
    carry(&c, &b);
    assert_eq!([run(&b), run(&b)], [None, None]);
}

/// A link to another file system stands for a mounted disk.
#[test]
fn a_disk_that_was_off_the_list_is_still_awaited() {
    let (root, disk) = (
        tempfile::tempdir().unwrap(),
        tempfile::tempdir_in("/dev/shm").unwrap(),
    );
    let device = |path: &std::path::Path| path.metadata().unwrap().dev();
    if device(root.path()) == device(disk.path()) {
        return;
    }
    let point = root.path().join("b");
    let paths = [root.path().join("a"), point.join("tagflow")];
    let open =
        |paths: &[_]| Host::start(|notify| Store::open(paths, Options::default(), notify)).unwrap();
    std::os::unix::fs::symlink(&disk, &point).unwrap();
    drop(open(&paths));
    fs::remove_file(&point).unwrap();
    fs::create_dir(&point).unwrap();
    drop(open(&paths[..1]));
    assert!(open(&paths).found.missing_disk.is_some());
    assert_eq!(fs::read_dir(&point).unwrap().count(), 0);
}

#[test]
fn a_directory_whose_segments_were_moved_away_does_not_take_their_names() {
    let directory = tempfile::tempdir().unwrap();
    let segments = || {
        let names = fs::read_dir(&directory)
            .unwrap()
            .map(|it| it.unwrap().file_name());
        Vec::from_iter(names.filter(|name| name.as_encoded_bytes().starts_with(b"segment-")))
    };
    let open = || Host::in_directory(directory.path(), Options::default()).unwrap();
    open().store.close();
    // A compaction may have made it after the journal's last frame.
    fs::write(directory.path().join("segment-00000000"), "").unwrap();
    let moved = segments();
    (moved.iter()).for_each(|name| fs::remove_file(directory.path().join(name)).unwrap());
    open().save(Flow::new(1, 0, 5_000));
    assert!(segments().len() == 3 && segments().iter().all(|new| !moved.contains(new)));
}

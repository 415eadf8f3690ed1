//! The store on the real file system.

use std::fs;

use tagflow_store::faults::Switches;
use tagflow_store::{Error, FORMAT_VERSION, Options};

use crate::{Flow, Host};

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
    assert!(host.failure.is_none() && switches.sync_will_fail());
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
        if entry.file_name().to_string_lossy().starts_with("segment") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let later = Flow::new(1, 1, 9_000);
    host.save(later);
    // It may have gone to a new segment.
    match host.failure {
        Some(_) => assert!(host.saved.iter().all(|piece| piece.key != later.key)),
        None => host.assert_holds(later),
    }
}

#[test]
fn trials_tell_which_writes_fail() {
    let directory = tempfile::tempdir().unwrap();
    let switches = Switches::install(directory.path()).unwrap();
    let works = [None, Some("segment"), Some("journal")].map(|failing| {
        switches.fail_writes(failing).unwrap();
        let host = Host::in_directory(directory.path(), with_switches()).unwrap();
        let journal = host.store.try_journal();
        (journal.is_ok(), host.store.segment_trial()().is_ok())
    });
    assert_eq!(works, [(true, true), (true, false), (false, true)]);
}

#[test]
fn nothing_is_acknowledged_after_a_failed_sync() {
    let directory = tempfile::tempdir().unwrap();
    let switches = Switches::install(directory.path()).unwrap();
    let mut host = Host::in_directory(directory.path(), with_switches()).unwrap();
    let (before, lost) = (Flow::new(1, 0, 9_000), Flow::new(1, 1, 9_000));
    host.save(before);
    host.set("index", None);
    switches.fail_next_sync().unwrap();
    host.save(lost);
    assert!(matches!(host.failure, Some(Error::Sync { .. })));
    assert!(host.saved.iter().all(|piece| piece.key == before.key));
    drop(host);

    let mut host = Host::in_directory(directory.path(), with_switches()).unwrap();
    assert_eq!(host.durable_at_boot(lost), None);
    host.assert_holds(before);
    host.save(lost);
    host.assert_holds(lost);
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

//! What one source may cost, and that it costs the others nothing.

use tagflow_protocol::SECOND;

use super::*;
use crate::config::{DEFAULT_TENANT, Tenant};

fn sparse(disk: &Disk, name: &str, length: u64) {
    let file = fs::File::create(disk.path(name)).unwrap();
    file.set_len(length).unwrap();
}

#[test]
fn sources_that_take_hours_hold_up_no_other_coflow() {
    let mut disk = Disk::new();
    disk.write("in/a", "abc");
    sparse(&disk, "in/index", 8 * ((1 << 24) + 1));
    let slow = Source::Slices {
        prefix: disk.path("in/"),
        files: vec![("a".into(), "index".into()); 20_000],
        first: 0,
        end: 1 << 24,
    };
    // More than there are threads.
    (1..=20).for_each(|token| disk.ask(token, slow.clone(), 1, false));
    assert_eq!(
        disk.open(disk.whole("in/a"), 1).unwrap().info().lengths,
        [3]
    );
}

#[test]
fn a_flow_too_long_for_the_wire_is_refused() {
    let mut disk = Disk::under("/dev/shm".as_ref());
    sparse(&disk, "in/a", 1 << 40);
    let source = disk.extents(&[("in/a", 0, None); 256], None);
    assert_eq!(disk.open(source, 1).unwrap_err().code, Code::TooLarge);
}

#[test]
fn a_recorded_path_of_any_length_gives_a_short_error() {
    let mut disk = Disk::new();
    let error = disk.open(disk.whole(&"é".repeat(1 << 20)), 1).unwrap_err();
    assert!(error.message.len() <= 1_024 && error.message.ends_with("4096 bytes"));
}

#[test]
fn many_late_sources_are_tried_only_when_their_directory_changes() {
    let disk = Disk::new();
    let mut late = late::Late::default();
    let round = |late: &mut late::Late, full| {
        late.start_round(0, full);
        let look = late.next_look(0).unwrap();
        let tokens = late.end_look(&look, look.take()).0;
        tokens
            .iter()
            .for_each(|&token| late.park(token, &disk.path("in/late"), 0));
        tokens.len()
    };
    (0..100).for_each(|token| late.park(token, &disk.path("in/late"), 0));
    while !quiet::is_old(&fs::metadata(disk.path("in")).unwrap()) {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(
        [false, false, true].map(|full| round(&mut late, full)),
        [100, 0, 100]
    );
    disk.write("in/other", "");
    assert_eq!(round(&mut late, false), 100);
}

#[test]
fn one_tenants_late_sources_do_not_slow_the_looks_for_anothers() {
    let tenant = Tenant {
        name: "a".into(),
        ..Tenant::default()
    };
    let confined = Confined::new(&Roots::default(), &[tenant]).unwrap();
    let pause_with = |tenant, directories: u64| {
        let mut late = late::Late::default();
        late.charge_to(&confined.get(tenant, None).looks);
        (0..directories).for_each(|token| late.park(token, &format!("/{token}/late"), 0));
        late.start_round(0, false);
        late
    };
    let (greedy, modest) = (pause_with("a", 50_000), pause_with(DEFAULT_TENANT, 1));
    assert!(greedy.next_round() >= 10 * SECOND);
    assert!(modest.next_round() <= SECOND / 25);
}

#[test]
fn a_thread_that_may_not_wait_leaves_a_burst_of_many_extents_to_another() {
    let mut disk = Disk::under("/dev/shm".as_ref());
    disk.write("in/a", "x");
    let opened = disk
        .open(disk.extents(&[("in/a", 0, None); 3_000], None), 1)
        .unwrap();
    let read = |wait, bytes| {
        super::read_part(
            &mut Cursor::new(disk.roots.clone(), wait),
            &opened,
            0,
            0,
            &mut [IoSliceMut::new(&mut vec![0; bytes])],
        )
    };
    let obstacles = [Obstacle::Other, Obstacle::Fragments, Obstacle::Shreds];
    assert_eq!(
        [10, 100, 3_000].map(|bytes| opened.obstacle(0, 0, bytes)),
        obstacles
    );
    assert!(!read(Wait::Never, 100).unwrap());
    assert!(read(Wait::AsNeeded, 100).unwrap());
}

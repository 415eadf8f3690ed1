//! What one source may cost, and that it costs the others nothing.

use super::*;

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
    let round = |late: &mut late::Late| {
        late.start_round(0);
        let tokens: Vec<_> = std::iter::from_fn(|| late.step()).flatten().collect();
        tokens
            .iter()
            .for_each(|&token| late.park(token, &disk.path("in/late"), 0));
        tokens.len()
    };
    (0..100).for_each(|token| late.park(token, &disk.path("in/late"), 0));
    while !quiet::is_old(&fs::metadata(disk.path("in")).unwrap()) {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert_eq!([round(&mut late), round(&mut late)], [100, 0]);
    disk.write("in/other", "");
    assert_eq!(round(&mut late), 100);
}

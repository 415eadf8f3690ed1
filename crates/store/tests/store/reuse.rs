//! Segments in the files of freed ones.

use std::os::unix::fs::FileExt;

use super::*;

const SEGMENT_BYTES: u32 = 96 << 10;
const IDLE_BYTES: usize = 256 << 10;

fn options() -> Options {
    Options {
        segment_bytes: SEGMENT_BYTES,
        ..Options::default()
    }
}

/// It fills a segment, in one frame.
fn ballast() -> Flow {
    Flow::new(9, 0, 100_000)
}

fn release_ballast(host: &mut Host) {
    host.store.discard(ballast().key.ticket);
    host.set("key", None);
}

/// Segment 1 is to take the file in which segment 0 had these bytes.
fn with_blank_of(bytes: &[u8]) -> (MemoryDisk, Host) {
    let disk = MemoryDisk::default();
    let mut host = Host::on(&disk, options());
    host.appended_bytes += bytes.len() as u64;
    host.store
        .append(ballast().piece(0..bytes.len() as u64), bytes);
    host.wait_for_pieces();
    release_ballast(&mut host);
    eventually("it is a blank", || disk.has_reused("blank-"));
    // The store counts it as ready just after its sync.
    std::thread::sleep(Duration::from_millis(500));
    (disk, host)
}

fn with_blank() -> (MemoryDisk, Host) {
    with_blank_of(&ballast().bytes(0..100_000))
}

#[test]
fn released_bytes_that_imitate_the_next_segments_frames_never_pass_for_them() {
    let (model, forged) = (MemoryDisk::default(), Flow::new(5, 0, 100));
    Host::on(
        &model,
        Options {
            first_segment: 1,
            ..options()
        },
    )
    .save(forged);
    // They start after a header, so each imitation starts a block.
    let imitations = &model.contents("segment-00000001").repeat(25)[48..][..100_000];
    for (keeps_journal, keeps_mark) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let ((disk, mut host), flow) = (with_blank_of(imitations), Flow::new(1, 0, 100));
        let before = disk.contents("blank-00000000");
        host.save(flow);
        drop(host);
        if !keeps_mark {
            // So a torn write may leave it.
            disk.edit("segment-00000001", |file| {
                file[8_192..].copy_from_slice(&before[8_192..])
            });
        }
        if !keeps_journal {
            disk.lose_journal();
        }
        let host = Host::on(&disk, options());
        assert!(host.serves(flow));
        assert!(
            host.found
                .flows
                .iter()
                .all(|it| it.key.ticket == flow.key.ticket)
        );
        let is_held = disk.files().iter().any(|name| name.contains("kept-from"));
        assert_eq!(is_held, !keeps_journal && !keeps_mark);
    }
}

#[test]
fn a_blank_counts_as_held_and_what_is_not_overwritten_is_soon_freed() {
    let (unused, idle) = with_blank();
    let ((disk, mut host), flow) = (with_blank(), Flow::new(1, 0, 100));
    host.save(flow);
    assert!(disk.has_reused("segment-"));
    assert_eq!(host.store.stats().disk_bytes, u64::from(SEGMENT_BYTES));
    eventually("both are freed", || {
        [(&unused, &idle, 0), (&disk, &host, 12_288)]
            .iter()
            .all(|(disk, host, bytes)| {
                disk.state().used() == IDLE_BYTES + bytes
                    && host.store.stats().disk_bytes == *bytes as u64
            })
    });
    drop(host);
    disk.lose_journal();
    let host = Host::on(&disk, options());
    assert!(host.serves(flow) && host.found.damage.len() == 1);
}

#[test]
fn no_blank_outlasts_a_stop_or_a_start() {
    let (disk, host) = with_blank();
    host.store.close();
    assert_eq!(disk.files().len(), 2);
    let (disk, host) = with_blank();
    drop(host);
    let _host = Host::on(&disk, options());
    eventually("it is removed", || disk.files().len() == 2);
}

#[test]
fn a_store_that_is_short_of_room_keeps_no_blank() {
    let (disk, capacity_bytes) = (MemoryDisk::default(), Some(2 << 20));
    let mut host = Host::on(
        &disk,
        Options {
            capacity_bytes,
            ..options()
        },
    );
    host.save(ballast());
    release_ballast(&mut host);
    host.set("key", None);
    assert_eq!(host.store.stats().disk_bytes, 0);
}

#[test]
fn a_reused_segment_describes_itself_after_a_punch() {
    let (disk, mut host) = with_blank();
    let (released, kept) = (Flow::new(1, 0, 60_000), Flow::new(2, 0, 60_000));
    host.save(released);
    host.save(kept);
    host.store.discard(released.key.ticket);
    host.store.commit();
    eventually("it is punched", || {
        disk.state().used() < IDLE_BYTES + 80_000
    });
    drop(host);
    disk.lose_journal();
    let host = Host::on(&disk, options());
    assert!(disk.has_reused("segment-") && host.serves(kept) && !host.serves(released));
    assert_eq!(host.found.damage.len(), 1);
}

#[test]
fn an_earlier_copy_of_a_reused_segment_counts_as_short_although_it_is_as_long() {
    let ((disk, mut host), flow) = (with_blank(), Flow::new(1, 0, 30_000));
    host.append(flow, 0..10_000);
    host.wait_for_pieces();
    let (name, mut backup) = ("segment-00000001", disk.state().image());
    backup.retain(|it, _| it == name);
    host.append(flow, 10_000..20_000);
    host.wait_for_pieces();
    host.store.close();
    assert_eq!(backup[name].cached.len(), disk.contents(name).len());

    let both = [backup.clone(), disk.state().image()].map(|image| {
        let disk = MemoryDisk::default();
        disk.mount(image);
        disk
    });
    let host = Host::on_all(&both, options()).unwrap();
    assert_eq!(host.read(flow, 0..20_000).unwrap(), flow.bytes(0..20_000));

    disk.edit(name, |file| file.clone_from(&backup[name].cached));
    let host = Host::on(&disk, options());
    assert_eq!(host.durable_at_boot(flow), Some(10_000));
    assert!(host.found.damage[0].contains("missing or short"));
}

#[test]
fn a_copied_directory_resumes_no_flow_from_a_reused_segment() {
    let (disk, mut host) = with_blank();
    let (whole, unfinished) = (Flow::new(1, 0, 100), Flow::new(1, 1, 30_000));
    host.append(unfinished, 0..10_000);
    host.save(whole);
    host.store.close();
    let mut image = disk.state().image();
    for file in image.values_mut() {
        file.born ^= 1;
    }
    disk.mount(image);
    let host = Host::on(&disk, options());
    assert!(host.found.is_copy && host.serves(whole));
    assert_eq!(host.durable_at_boot(unfinished).unwrap_or(0), 0);
}

#[test]
fn a_real_file_is_reused_unless_it_is_open_or_linked_elsewhere() {
    for base in [std::env::temp_dir(), "/dev/shm".into()] {
        for (is_open, is_linked) in [(false, false), (true, false), (false, true)] {
            let directory = tempfile::tempdir_in(&base).unwrap();
            let path = |name| directory.path().join(name);
            let mut host = Host::in_directory(directory.path(), options()).unwrap();
            host.save(ballast());
            let old = path("segment-00000000");
            let reader = is_open.then(|| std::fs::File::open(&old).unwrap());
            if is_linked {
                std::fs::hard_link(&old, path("backup")).unwrap();
            }
            release_ballast(&mut host);
            let has_lead = |name| std::fs::read(path(name)).map(|it| it.starts_with(b"TagflowR"));
            eventually("it is a blank, or gone", || {
                !old.exists() && has_lead("blank-00000000").unwrap_or(true)
            });
            assert_eq!(path("blank-00000000").exists(), !is_open && !is_linked);
            if let Some(file) = reader.or(std::fs::File::open(path("backup")).ok()) {
                let mut bytes = vec![0; 100_000];
                file.read_exact_at(&mut bytes, 48).unwrap();
                assert_eq!(bytes, ballast().bytes(0..100_000));
            }
            let flow = Flow::new(1, 0, 200_000);
            host.save(flow);
            drop(host);
            Host::in_directory(directory.path(), options())
                .unwrap()
                .assert_holds(flow);
        }
    }
}

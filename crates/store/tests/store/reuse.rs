//! Segments in the files of freed ones.

use std::os::unix::fs::FileExt;

use tagflow_store::disk::{BLOCK, Disk};

use super::journals::put_back_journal;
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

fn disk_with(image: memory::Image) -> MemoryDisk {
    let disk = MemoryDisk::default();
    disk.mount(image);
    disk
}

/// A flow's bytes that look like frames of segment 1 in a fresh file.
fn imitations() -> Vec<u8> {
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
    model.contents("segment-00000001").repeat(25)[48..][..100_000].to_vec()
}

#[test]
fn released_bytes_that_imitate_the_next_segments_frames_never_pass_for_them() {
    let imitations = &imitations();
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
fn a_flows_bytes_pass_for_no_frame_behind_a_lost_header_if_the_number_can_be_guessed() {
    // The shorter wipe leaves the table of the first imitation, which fits the frame as well as its own.
    for wiped in [48, 512] {
        let (disk, flow) = (MemoryDisk::default(), ballast());
        let options = Options {
            first_segment: 1,
            ..options()
        };
        let mut host = Host::on(&disk, options.clone());
        host.appended_bytes += 100_000;
        host.store.append(flow.piece(0..100_000), &imitations());
        host.wait_for_pieces();
        drop(host);
        disk.lose_journal();
        disk.edit("segment-00000001", |file| file[..wiped].fill(0));
        let found = Host::on(&disk, options).found.flows;
        let found = Vec::from_iter(found.iter().map(|it| it.key.with_copy(0)));
        assert_eq!(found, Vec::from_iter((wiped == 48).then_some(flow.key)));
    }
}

#[test]
fn a_flipped_bit_in_a_lead_hides_no_flow() {
    let ((disk, mut host), flow) = (with_blank(), Flow::new(1, 0, 100));
    host.save(flow);
    drop(host);
    disk.lose_journal();
    assert!(disk.has_reused("segment-"));
    disk.edit("segment-00000001", |file| file[9] ^= 1);
    assert!(Host::on(&disk, options()).serves(flow));
}

#[test]
fn a_wiped_lead_hides_no_flow_and_lets_no_old_bytes_pass_for_frames() {
    for is_of_format_4 in [false, true] {
        let ((disk, mut host), flow) = (with_blank_of(&imitations()), Flow::new(1, 0, 100));
        host.save(flow);
        drop(host);
        assert!(disk.has_reused("segment-"));
        if is_of_format_4 {
            disk.remove(&salts(&disk)[0]).unwrap();
            drop(Host::on(&disk, options()));
        }
        disk.lose_journal();
        disk.edit("segment-00000001", |file| file[..BLOCK].fill(0));
        let mut host = Host::on(&disk, options());
        assert!(host.serves(flow) && host.found.flows.len() == 1);
        host.store.discard(flow.key.ticket);
        host.set("key", None);
        eventually("its salt is gone", || salts(&disk).is_empty());
    }
}

fn salts(disk: &MemoryDisk) -> Vec<String> {
    Vec::from_iter(
        disk.files()
            .into_iter()
            .filter(|it| it.starts_with("segment-salt-")),
    )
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
fn a_journal_that_ends_inside_a_later_punch_hides_no_flow_of_a_fresh_file() {
    let disk = MemoryDisk::default();
    let options = Options {
        first_segment: 1,
        ..options()
    };
    start_inside_a_later_punch(&disk, Host::on(&disk, options), 0);
}

#[test]
fn a_journal_that_ends_inside_a_later_punch_hides_no_flow_of_a_reused_file() {
    let (disk, host) = with_blank();
    start_inside_a_later_punch(&disk, host, 1);
}

/// Three released frames of four blocks each become one void. The journal knows only the first.
fn start_inside_a_later_punch(disk: &MemoryDisk, mut host: Host, lead_blocks: usize) {
    disk.state().punches_durably = true;
    let (name, imitations) = ("segment-00000001", imitations());
    let block = |n: usize| (lead_blocks + n) * BLOCK..(lead_blocks + n + 1) * BLOCK;
    let released = [1, 2, 3].map(|coflow| Flow::new(coflow, 0, 16_000));
    let kept = Flow::new(4, 0, 60_000);
    host.save(released[0]);
    host.set("key", None);
    let old = disk.state().image();
    host.save(released[1]);
    host.appended_bytes += 16_000;
    (host.store).append(released[2].piece(0..16_000), &imitations[..16_000]);
    host.wait_for_pieces();
    host.save(kept);
    let unpunched = disk.contents(name);
    assert_eq!(disk.has_reused("segment-"), lead_blocks > 0);
    for flow in released {
        host.store.discard(flow.key.ticket);
    }
    host.store.commit();
    eventually("it is punched", || {
        disk.contents(name)[block(1).start..block(12).start] == [0; 11 * BLOCK]
    });
    drop(host);
    // A power cut may keep any part of a punch: here it spares nothing, a whole frame, or imitations.
    for spared in [0..0, 4..8, 9..12] {
        let disk = disk_with(disk.state().image());
        put_back_journal(&disk, &old);
        for n in spared {
            disk.edit(name, |file| {
                file[block(n)].copy_from_slice(&unpunched[block(n)])
            });
        }
        for _ in 0..2 {
            let host = Host::on(&disk, options());
            assert!(host.serves(kept));
            assert!(!released.iter().any(|&flow| host.serves(flow)));
            let known = [released[0].key.ticket, kept.key.ticket];
            assert!((host.found.flows.iter()).all(|it| known.contains(&it.key.ticket)));
            assert!(!disk.files().iter().any(|name| name.contains("kept-from")));
        }
    }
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

    let both = [backup.clone(), disk.state().image()].map(disk_with);
    let host = Host::on_all(&both, options()).unwrap();
    assert_eq!(host.read(flow, 0..20_000).unwrap(), flow.bytes(0..20_000));

    disk.edit(name, |file| file.clone_from(&backup[name].cached));
    let host = Host::on(&disk, options());
    assert_eq!(host.durable_at_boot(flow), Some(10_000));
    assert!(host.found.damage[0].contains("missing or short"));
}

#[test]
fn a_copy_that_overtook_the_writer_does_not_hide_its_original() {
    let ((disk, mut host), name) = (with_blank(), "segment-00000001");
    let flows = [0, 1, 2].map(|index| Flow::new(1, index, 20_000));
    host.save(flows[0]);
    let early = disk.contents(name);
    flows[1..].iter().for_each(|&flow| host.save(flow));
    host.store.close();
    // The copy passed the end mark, or a write that was under way, and fell behind within that frame or after it.
    for stale in [24_576..32_768, 28_672..32_768, 28_672..early.len()] {
        let mut backup = disk.state().image();
        backup.retain(|it, _| it == name);
        let both = [backup, disk.state().image()].map(disk_with);
        both[0].edit(name, |file| {
            file[stale.clone()].copy_from_slice(&early[stale.clone()])
        });
        let host = Host::on_all(&both, options()).unwrap();
        assert!(flows.iter().all(|&flow| host.serves(flow)), "{stale:?}");
    }
}

#[test]
fn an_earlier_copy_does_not_hide_an_original_with_a_damaged_header() {
    let ((disk, mut host), name) = (with_blank(), "segment-00000001");
    let flows = [0, 1].map(|index| Flow::new(1, index, 20_000));
    host.save(flows[0]);
    let mut backup = disk.state().image();
    backup.retain(|it, _| it == name);
    host.save(flows[1]);
    host.store.close();
    disk.edit(name, |file| file[BLOCK] ^= 1);
    let both = [backup, disk.state().image()].map(disk_with);
    let host = Host::on_all(&both, options()).unwrap();
    assert!(flows.iter().all(|&flow| host.serves(flow)));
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

/// Whether a released segment in a real directory becomes a blank.
fn becomes_blank(base: &Path, is_open: bool, is_linked: bool) -> bool {
    let directory = tempfile::tempdir_in(base).unwrap();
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
    let is_blank = path("blank-00000000").exists();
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
    is_blank
}

#[test]
fn a_real_file_is_reused_unless_it_is_open_or_linked_elsewhere() {
    for base in [std::env::temp_dir(), "/dev/shm".into()] {
        // Its own writer may be late to close it, or another test's child process.
        eventually("one is reused", || becomes_blank(&base, false, false));
        assert!(!becomes_blank(&base, true, false) && !becomes_blank(&base, false, true));
    }
}

#[test]
fn frames_of_full_size_go_round_the_same_files_and_are_found_without_the_journal() {
    let (disk, segment_bytes) = (MemoryDisk::default(), 4 << 20);
    let mut host = Host::on(
        &disk,
        Options {
            segment_bytes,
            ..options()
        },
    );
    let flow = |coflow| Flow::new(coflow, 0, 12 << 20);
    for coflow in 1..6 {
        host.save(flow(coflow));
        host.assert_holds(flow(coflow));
        host.store.discard(flow(coflow).key.ticket);
        host.set("key", None);
        eventually("there is a blank", || {
            disk.has_reused("blank-") || disk.files().len() == 2
        });
    }
    host.save(flow(6));
    drop(host);
    disk.lose_journal();
    let host = Host::on(&disk, options());
    assert!(host.serves(flow(6)) && host.found.damage.len() == 1);
}

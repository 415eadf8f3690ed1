//! Changes that move no time, and new times that come with no change.

use std::os::unix::fs::PermissionsExt;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use tagflow_protocol::FlowId;

use super::*;

const FIRST: FlowId = FlowId { batch: 0, index: 0 };

/// A file's first byte, mapped for writing. The descriptor is closed.
struct Mapped(*mut u8);

impl Mapped {
    fn new(path: &Path) -> Self {
        let file = fs::File::options()
            .read(true)
            .write(true)
            .open(path)
            .unwrap();
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address.
        let at = unsafe { mmap(std::ptr::null_mut(), 1, access, MapFlags::SHARED, file, 0) };
        Self(at.unwrap().cast())
    }

    /// It loads first, after which a store to tmpfs does not fault.
    fn increment(&self) {
        // SAFETY: the byte is mapped.
        unsafe {
            self.0
                .write_volatile(self.0.read_volatile().wrapping_add(1))
        }
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        // SAFETY: nothing refers to the mapping.
        unsafe { munmap(self.0.cast(), 1) }.unwrap();
    }
}

fn is_read_once(opened: &Opened) -> bool {
    opened.runs.iter().all(|run| run.sums.is_empty())
}

#[test]
fn a_store_through_a_map_that_was_dirty_at_the_start_is_seen() {
    for mut disk in Disk::each() {
        let mapped = Mapped::new(&disk.write("in/a", "023456789"));
        mapped.increment();
        for crc32c in [None, Some(0xe306_9283)] {
            let source = disk.extents(&[("in/a", 0, None)], crc32c);
            let opened = disk.open(source, 1).unwrap();
            assert_eq!(disk.read(&opened, 0).unwrap(), b"123456789");
            mapped.increment();
            assert_eq!(disk.read(&opened, 0).unwrap_err().code, Code::SourceChanged);
            (0..255).for_each(|_| mapped.increment());
        }
    }
}

#[test]
fn a_writer_that_comes_later_and_hides_is_seen() {
    let writers: [fn(&Path) -> Option<Mapped>; 3] = [
        |path| Some(Mapped::new(path)).inspect(Mapped::increment),
        |path| Some(Mapped::new(path)).inspect(Mapped::increment).and(None),
        |path| fs::write(path, "xyz").map(|()| None).unwrap(),
    ];
    for (writer, mut disk) in writers
        .iter()
        .flat_map(|w| Disk::each().map(move |d| (w, d)))
    {
        let path = disk.write("in/a", "abc");
        let opened = disk.open(disk.whole("in/a"), 1).unwrap();
        let _mapped = writer(&path);
        let file = fs::File::open(&path).unwrap();
        // Setting the modification time alone would count as a write.
        let times = fs::FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH);
        file.set_times(times.set_modified(SystemTime::UNIX_EPOCH))
            .unwrap();
        assert_eq!(disk.read(&opened, 0).unwrap_err().code, Code::SourceChanged);
    }
}

#[test]
fn a_new_closed_file_is_read_once_and_outlasts_a_new_mode_or_link() {
    let mut disk = Disk::under("/dev/shm".as_ref());
    let path = disk.write("in/a", "abc");
    let opened = disk.open(disk.whole("in/a"), 1).unwrap();
    assert!(is_read_once(&opened));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o444)).unwrap();
    fs::hard_link(&path, disk.path("in/b")).unwrap();
    assert_eq!(disk.read(&opened, 0).unwrap(), b"abc");
}

#[test]
fn a_file_with_a_writer_is_checked_wherever_it_is_read() {
    let mut disk = Disk::new();
    let mut bytes = vec![0; 2_500_000];
    let mut rng = fastrand::Rng::with_seed(1);
    rng.fill(&mut bytes);
    let writer = fs::File::options()
        .write(true)
        .open(disk.write("in/a", &bytes))
        .unwrap();
    let crc32c = Some(crc_fast::crc32_iscsi(&bytes[7..]));
    let opened = disk
        .open(disk.extents(&[("in/a", 7, None)], crc32c), 1)
        .unwrap();
    let mut cursor = Cursor::new(disk.roots.clone(), Wait::AsNeeded);
    for _ in 0..200 {
        let start = rng.usize(7..bytes.len());
        let mut read = vec![0; rng.usize(1..70_000).min(bytes.len() - start)];
        assert!(
            cursor
                .read(&opened, 0, start as u64 - 7, &mut read)
                .unwrap()
        );
        assert!(read == bytes[start..][..read.len()]);
    }
    writer
        .write_all_at(&[!bytes[2_499_999]], 2_499_999)
        .unwrap();
    assert!(cursor.read(&opened, 0, 2_499_992, &mut [0]).is_err());
}

#[test]
fn a_source_keeps_its_stamp_when_its_writer_closes_it() {
    for mut disk in Disk::each() {
        let path = disk.write("in/a", "abc");
        let writer = fs::File::options().write(true).open(&path).unwrap();
        let first = disk.open(disk.whole("in/a"), 1).unwrap().info();
        drop(writer);
        disk.earlier = Some(Fingerprint::new(FIRST, &first));
        assert_eq!(
            disk.open(disk.whole("in/a"), 1).unwrap().info().stamp,
            first.stamp
        );
        disk.write("in/a", "xyz");
        assert_ne!(
            disk.open(disk.whole("in/a"), 1).unwrap().info().stamp,
            first.stamp
        );
    }
}

#[test]
fn a_stamp_of_disk_format_1_is_recognised() {
    let mut disk = Disk::new();
    let meta = disk.write("in/a", "abc").metadata().unwrap();
    let words = [std::os::unix::fs::MetadataExt::ino(&meta), 3, 0, 0, 3].map(u64::to_le_bytes);
    let stamp = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, words.as_flattened());
    let lengths = vec![3];
    let info = tagflow_protocol::io::SourceInfo { lengths, stamp };
    disk.earlier = Some(Fingerprint::new(FIRST, &info));
    assert_eq!(
        disk.open(disk.whole("in/a"), 1).unwrap().info().stamp,
        stamp
    );
}

//! Changes that move no time, and new times that come with no change.

use std::os::unix::fs::PermissionsExt;
use std::task::{Context, Poll, Waker};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use tagflow_store::digest;

use super::super::measure::{Measure, Pins};
use super::*;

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
    opened.digests.is_empty()
}

#[test]
fn a_file_with_a_map_that_was_dirty_at_the_start_gets_a_digest() {
    for mut disk in Disk::each() {
        let mapped = Mapped::new(&disk.write("in/a", "023456789"));
        mapped.increment();
        for crc32c in [None, Some(0xe306_9283)] {
            let source = disk.extents(&[("in/a", 0, None)], crc32c);
            let opened = disk.open(source, 1).unwrap();
            assert_eq!(disk.read(&opened, 0).unwrap(), b"123456789");
            assert_eq!(opened.info().digests, [digest::of(b"123456789")]);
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
fn a_check_gives_the_digest_of_each_part() {
    for mut disk in Disk::each() {
        let mut bytes = vec![0; 700_000];
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        let path = disk.write("in/data", &bytes);
        disk.write_index("in/index", &[7, 300_001, 300_001, 699_999]);
        let partitioned = Source::Partitioned {
            path: disk.path("in/data"),
            index: disk.path("in/index"),
        };
        let joined = disk.extents(&[("in/data", 600_000, None), ("in/data", 1, Some(5))], None);
        disk.check = true;
        for _writer in [
            None,
            Some(fs::File::options().write(true).open(&path).unwrap()),
        ] {
            let parts = [&bytes[7..300_001], &[], &bytes[300_001..699_999]];
            let info = disk.open(partitioned.clone(), 3).unwrap().info();
            assert_eq!(info.digests, parts.map(digest::of));
            let whole = digest::of(&[&bytes[600_000..], &bytes[1..6]].concat());
            assert_eq!(
                disk.open(joined.clone(), 2).unwrap().info().digests,
                [whole; 2]
            );
        }
    }
}

/// The front is then old and the back is new, which the file never was.
#[test]
fn a_check_that_a_writer_overtakes_does_not_count() {
    const LENGTH: u64 = 256 << 20;
    let disk = Disk::under("/dev/shm".as_ref());
    for opens_late in [false, true] {
        let path = disk.write("in/a", "old");
        let open = || fs::File::options().write(true).open(&path).unwrap();
        open().set_len(LENGTH).unwrap();
        let early = (!opens_late).then(open);
        let source = disk.whole("in/a");
        let mut wanted = disk.wanted(1, source, 1, false);
        wanted.check = true;
        let mut measure = Measure::new(
            Pins::new(disk.roots.clone()),
            wanted.into(),
            false,
            Default::default(),
        );
        let mut opening = std::pin::pin!(measure.open());
        let mut poll = || {
            opening
                .as_mut()
                .poll(&mut Context::from_waker(Waker::noop()))
        };
        assert!(poll().is_pending() && poll().is_pending());
        let writer = early.unwrap_or_else(open);
        writer.write_all_at(b"new", 0).unwrap();
        writer.write_all_at(b"new", LENGTH - 3).unwrap();
        let outcome = std::iter::repeat_with(poll).find(Poll::is_ready);
        if let Some(Poll::Ready(Ok(opened))) = outcome {
            assert_eq!(opened.digests, [digest::of(&fs::read(&path).unwrap())]);
        }
    }
}

#[test]
fn a_checked_source_is_not_read_from_a_file_that_has_taken_its_name() {
    let mut disk = Disk::new();
    let path = disk.write("in/a", "abc");
    disk.check = true;
    let opened = disk.open(disk.whole("in/a"), 1).unwrap();
    fs::write(&path, "abcd").unwrap();
    assert_eq!(disk.read(&opened, 0).unwrap(), b"abc");
    fs::rename(disk.write("in/b", "abc"), path).unwrap();
    assert_eq!(disk.read(&opened, 0).unwrap_err().code, Code::SourceChanged);
}

#[test]
fn a_busy_writer_casts_no_doubt_on_another_file() {
    let mut disk = Disk::under("/dev/shm".as_ref());
    let names = ["in/a", "in/b", "in/c"];
    let paths = names.map(|name| disk.write(name, "abc"));
    let opened = names.map(|name| disk.open(disk.whole(name), 1).unwrap());
    let writers = [1, 2].map(|n| fs::File::options().write(true).open(&paths[n]).unwrap());
    // The kernel's queue has room for 16,384 events.
    (0..20_000).for_each(|n| writers[n % 2].write_all_at(b"x", 0).unwrap());
    assert_eq!(disk.read(&opened[0], 0).unwrap(), b"abc");
    assert_eq!(
        disk.read(&opened[1], 0).unwrap_err().code,
        Code::SourceChanged
    );
}

#[test]
fn a_quiet_source_is_summed_only_on_request_and_only_as_it_was_opened() {
    for mut disk in Disk::each() {
        disk.write("in/a", "first");
        let opened = Arc::new(disk.open(disk.whole("in/a"), 1).unwrap());
        assert!(is_read_once(&opened));
        let sum = |disk: &mut Disk| {
            let summand = Summand {
                token: 0,
                opened: opened.clone(),
                patience: PATIENCE,
            };
            disk.opener.sum(ticket(0), 0, summand);
            disk.opener.flush();
            disk.answer(0).map(|it| it.info().digests)
        };
        assert_eq!(sum(&mut disk).unwrap(), [digest::of(b"first")]);
        disk.write("in/a", "later");
        assert_eq!(sum(&mut disk).unwrap_err().code, Code::SourceChanged);
    }
}

mod changes;
mod sharing;
mod together;

use std::fs;
use std::io::IoSliceMut;
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use tagflow_protocol::Ticket;
use tagflow_protocol::io::Writers;
use tagflow_protocol::manifest::{Extent, Source};
use tempfile::TempDir;

use super::*;

const PATIENCE: u64 = 2 * tagflow_protocol::SECOND;

/// A directory with the root `in`, which holds the daemon's private file `in/key`.
struct Disk {
    dir: TempDir,
    roots: Arc<Roots>,
    opener: Opener,
    reports: mpsc::Receiver<(u64, Result<Opened, Error>)>,
    check: bool,
    writers: Writers,
}

/// Each token has a coflow of its own.
fn ticket(token: u64) -> Ticket {
    Ticket {
        micros: token,
        host: 0,
        salt: 0,
    }
}

impl Disk {
    fn new() -> Self {
        Self::under(&std::env::temp_dir())
    }

    /// One on the usual file system and one on tmpfs, which keeps its times differently.
    fn each() -> impl Iterator<Item = Self> {
        [Self::new(), Self::under("/dev/shm".as_ref())].into_iter()
    }

    fn under(parent: &Path) -> Self {
        let dir = tempfile::tempdir_in(parent).unwrap();
        let (root, key) = (dir.path().join("in"), dir.path().join("in/key"));
        fs::create_dir(&root).unwrap();
        fs::write(&key, "private").unwrap();
        let roots = Arc::new(Roots::new(&[root], Private::new(&[&key], &[])).unwrap());
        let (sender, reports) = mpsc::channel();
        let report = move |reports: super::Reports| {
            for report in reports {
                let _ = sender.send(report);
            }
        };
        let opener = Opener::start(false, report).unwrap();
        Self {
            dir,
            roots,
            opener,
            reports,
            check: false,
            writers: Writers::Allow,
        }
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.dir.path().display())
    }

    /// Writes a file as of long ago, so that a change shows even where timestamps are coarse.
    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
        fs::write(self.path(name), bytes).unwrap();
        let file = fs::File::open(self.path(name)).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        self.path(name).into()
    }

    fn write_index(&self, name: &str, offsets: &[u64]) -> Vec<u8> {
        let bytes: Vec<u8> = offsets.iter().flat_map(|at| at.to_be_bytes()).collect();
        self.write(name, &bytes);
        bytes
    }

    fn extents(&self, extents: &[(&str, u64, Option<u64>)], crc32c: Option<u32>) -> Source {
        let extent = |&(name, offset, length)| Extent {
            path: self.path(name).into(),
            offset,
            length,
        };
        let extents = extents.iter().map(extent).collect();
        Source::Extents { extents, crc32c }
    }

    fn whole(&self, name: &str) -> Source {
        self.extents(&[(name, 0, None)], None)
    }

    fn wanted(&self, token: u64, source: Source, parts: u32, late: bool) -> Wanted {
        let roots = self.roots.clone();
        Wanted {
            admitted: 0,
            is_sheaf: false,
            on_absent: Box::new(|| ()),
            history: None,
            token,
            source,
            parts,
            late,
            check: self.check,
            writers: self.writers,
            roots: Box::new(move || roots.clone()),
            patience: PATIENCE,
        }
    }

    fn ask(&mut self, token: u64, source: Source, parts: u32, late: bool) {
        let wanted = self.wanted(token, source, parts, late);
        self.opener.open(ticket(token), wanted);
        self.opener.flush();
    }

    fn answer(&self, token: u64) -> Result<Opened, Error> {
        let report = self.reports.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(report.0, token);
        report.1
    }

    fn open(&mut self, source: Source, parts: u32) -> Result<Opened, Error> {
        self.ask(0, source, parts, false);
        self.answer(0)
    }

    fn read(&self, opened: &Opened, part: u32) -> Result<Vec<u8>, Error> {
        let mut bytes = vec![0; opened.info().lengths[part as usize] as usize];
        let mut cursor = Cursor::new(self.roots.clone(), Wait::AsNeeded);
        for (n, chunk) in bytes.chunks_mut(3).enumerate() {
            let (first, rest) = chunk.split_at_mut(1);
            let buffers = &mut [first, rest].map(IoSliceMut::new);
            assert!(read_part(&mut cursor, opened, part, 3 * n as u64, buffers)?);
        }
        Ok(bytes)
    }
}

fn read_part(
    cursor: &mut Cursor,
    source: &Opened,
    part: u32,
    offset: u64,
    buffers: &mut [IoSliceMut],
) -> Result<bool, Error> {
    let (token, bytes) = (0, offset..offset + super::pinned::length_of(buffers));
    let stretch = super::Stretch {
        token,
        source,
        part,
        bytes,
    };
    cursor.read(&[stretch], buffers).map_err(|it| it.1)
}

#[test]
fn extents_are_joined() {
    let mut disk = Disk::new();
    disk.write("in/a", "0123456789");
    disk.write("in/b", "abc");
    let extents = [
        ("in/a", 8, None),
        ("in/b", 3, None),
        ("in/b", 0, Some(2)),
        ("in/a", 1, Some(4)),
    ];
    let opened = disk.open(disk.extents(&extents, None), 2).unwrap();
    assert_eq!(disk.read(&opened, 1).unwrap(), b"89ab1234");

    let empty = disk.open(disk.extents(&[], Some(0)), 1).unwrap();
    assert_eq!(empty.info().lengths, [0]);
    for (offset, length) in [(4, None), (2, Some(2)), (u64::MAX, Some(2))] {
        let short = disk.open(disk.extents(&[("in/b", offset, length)], None), 1);
        assert!(short.unwrap_err().message.contains("has 3 bytes"));
    }
}

#[test]
fn an_index_cuts_a_file_into_parts_or_slices() {
    let mut disk = Disk::new();
    disk.write("in/data", "0123456789");
    let index = disk.write_index("in/index", &[1, 5, 5, 9]);
    let partitioned = Source::Partitioned {
        path: disk.path("in/data"),
        index: disk.path("in/index"),
    };
    let opened = disk.open(partitioned.clone(), 3).unwrap();
    assert_eq!(opened.info().lengths, [4, 0, 4]);
    assert_eq!(disk.read(&opened, 2).unwrap(), b"5678");

    let slices = Source::Slices {
        prefix: disk.path("in/"),
        files: vec![("data".into(), "index".into()); 2],
        first: 1,
        end: 3,
    };
    let opened = disk.open(slices, 1).unwrap();
    let expected = [&index[8..], b"5678"].concat().repeat(2);
    assert_eq!(disk.read(&opened, 0).unwrap(), expected);

    for bad in [
        &[0, 5, 9][..],
        &[0, 1, 2, 3, 4],
        &[0, 5, 4, 9],
        &[0, 5, 5, 11],
    ] {
        disk.write_index("in/index", bad);
        assert!(disk.open(partitioned.clone(), 3).is_err(), "{bad:?}");
    }
}

#[test]
fn nothing_outside_the_roots_is_read() {
    let mut disk = Disk::new();
    let outside = disk.write("outside", "secret");
    disk.write("in/a", "public");
    fs::create_dir(disk.path("inner")).unwrap();
    disk.write("inner/a", "secret");
    symlink(&outside, disk.path("in/absolute")).unwrap();
    symlink("..", disk.path("in/up")).unwrap();
    symlink("key", disk.path("in/alias")).unwrap();
    symlink("a", disk.path("in/within")).unwrap();
    let pipe = (rustix::fs::FileType::Fifo, rustix::fs::Mode::RWXU);
    rustix::fs::mknodat(rustix::fs::CWD, disk.path("in/pipe"), pipe.0, pipe.1, 0).unwrap();
    for name in [
        "outside",
        "inner/a",
        "in/../outside",
        "in/absolute",
        "in/up/outside",
        "in/key",
        "in/alias",
        "in/pipe",
    ] {
        let error = disk.open(disk.whole(name), 1).unwrap_err();
        assert_eq!(error.code, Code::SourceForbidden, "{error}");
    }
    assert!(disk.open(disk.whole("in/within"), 1).is_ok());
}

#[test]
fn a_change_is_seen_by_the_read() {
    let changes: [fn(&Disk, PathBuf); 3] = [
        |_, path| {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(b"X", 1).unwrap();
        },
        |disk, _| drop(disk.write("in/a", "ab")),
        |disk, path| fs::rename(disk.write("in/b", "xyz"), path).unwrap(),
    ];
    for change in changes {
        let mut disk = Disk::new();
        let path = disk.write("in/a", "abc");
        let opened = disk.open(disk.whole("in/a"), 1).unwrap();
        change(&disk, path);
        assert_eq!(disk.read(&opened, 0).unwrap_err().code, Code::SourceChanged);
    }
}

#[test]
fn a_declared_checksum_is_checked() {
    let mut disk = Disk::new();
    disk.write("in/a", "123456789");
    let source = |disk: &Disk, crc| disk.extents(&[("in/a", 0, None)], Some(crc));
    assert!(disk.open(source(&disk, 0xe306_9283), 1).is_ok());
    let error = disk.open(source(&disk, 1), 1).unwrap_err();
    assert_eq!(error.code, Code::SourceChanged);
}

#[test]
fn only_a_late_source_is_waited_for() {
    let mut disk = Disk::new();
    disk.ask(1, disk.whole("in/late"), 1, true);
    let error = disk.open(disk.whole("in/late"), 1).unwrap_err();
    assert_eq!(error.code, Code::SourceMissing);
    fs::rename(disk.write("in/staged", "abc"), disk.path("in/late")).unwrap();
    assert_eq!(disk.answer(1).unwrap().info().lengths, [3]);
}

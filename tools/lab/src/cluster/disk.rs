//! Copies, empties and damages a host's storage directory.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use tagflow_store::faults::Switches;

use super::Options;

/// Files are mostly reserved zeros, so a flip goes to the first other byte among this many draws.
const DRAWS_PER_FLIP: usize = 4096;

/// The files of one host. Only [`Disk::switches`], [`Disk::snapshot`] and [`Disk::has_journal`] suit one that is up.
pub struct Disk(pub(super) PathBuf);

impl Disk {
    /// Makes the directory before its host first starts.
    pub(super) fn prepare(&self, options: &Options) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        if options.has_switches() {
            let bytes_per_s = options.disk_gbps.map(|gbps| (gbps * 1e9 / 8.0) as u64);
            self.switches()?.set_rate(bytes_per_s)?;
        }
        Ok(())
    }

    /// The host obeys them only if the cluster has [`Options::host_faults`].
    pub fn switches(&self) -> io::Result<Switches> {
        Switches::install(&self.0)
    }

    /// Copies the files aside. Pause the host first, or the copy shows no single moment.
    pub fn snapshot(&self) -> io::Result<()> {
        fs::create_dir_all(self.aside())?;
        replace_files(&self.aside(), &self.0)
    }

    /// Goes back to the last snapshot.
    pub fn restore(&self) -> io::Result<()> {
        replace_files(&self.0, &self.aside())
    }

    pub fn erase(&self) -> io::Result<()> {
        files(&self.0)?.iter().try_for_each(fs::remove_file)
    }

    /// Whether a daemon has got as far as to write a journal here.
    pub fn has_journal(&self) -> io::Result<bool> {
        let is_journal = |name: &OsStr| name.as_encoded_bytes().starts_with(b"segment-journal-");
        let is_written = |path: &PathBuf| {
            let mut head = [0; 64];
            let read = File::open(path).and_then(|file| file.read_exact_at(&mut head, 0));
            read.is_ok() && head != [0; 64]
        };
        let mut files = files(&self.0)?.into_iter();
        Ok(files.any(|path| path.file_name().is_some_and(is_journal) && is_written(&path)))
    }

    /// Flips `flips` bits in each file.
    pub fn corrupt(&self, rng: &mut Rng, flips: usize) -> io::Result<()> {
        for path in files(&self.0)? {
            let file = File::options().read(true).write(true).open(path)?;
            for _ in 0..flips {
                flip_bit(&file, rng)?;
            }
        }
        fs::write(self.corruption_mark(), "")
    }

    /// The files by which a start has kept bytes that it could not account for, if the disk has been corrupted.
    pub fn kept_after_corruption(&self) -> io::Result<Vec<PathBuf>> {
        let was_corrupted = self.corruption_mark().exists();
        let is_mark = |name: &OsStr| name.as_encoded_bytes().starts_with(b"kept-from-");
        let mut marks = files(&self.0)?;
        marks.retain(|path| was_corrupted && path.extension().is_some_and(is_mark));
        Ok(marks)
    }

    fn corruption_mark(&self) -> PathBuf {
        self.0.with_extension("corrupted")
    }

    fn aside(&self) -> PathBuf {
        self.0.with_extension("snapshot")
    }
}

/// In order of name, and without the folder of fault switches.
fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

fn replace_files(dir: &Path, with: &Path) -> io::Result<()> {
    files(dir)?.iter().try_for_each(fs::remove_file)?;
    for path in files(with)? {
        fs::copy(&path, dir.join(path.file_name().unwrap_or_default()))?;
    }
    Ok(())
}

fn flip_bit(file: &File, rng: &mut Rng) -> io::Result<()> {
    let length = file.metadata()?.len();
    for _ in 0..DRAWS_PER_FLIP.min(length as usize) {
        let (offset, mut byte) = (rng.u64(..length), [0]);
        file.read_exact_at(&mut byte, offset)?;
        if byte != [0] {
            return file.write_all_at(&[byte[0] ^ (1 << rng.u8(..8))], offset);
        }
    }
    Ok(())
}

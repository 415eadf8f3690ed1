//! A directory that is only looked at. It takes no lock and changes nothing, whoever's it is.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::{fs, io};

use rustix::io::Errno;

use super::mounts::FORMAT_PREFIX;
use crate::FORMAT_VERSION;
use crate::disk::{Access, Disk, File};
use crate::error::{Context, Error};

pub struct ReadOnly(pub PathBuf);

struct ReadOnlyFile(fs::File);

fn refuse<T>() -> io::Result<T> {
    Err(Errno::ROFS.into())
}

impl Disk for ReadOnly {
    fn name(&self) -> String {
        self.0.display().to_string()
    }

    fn attach(&self) -> Result<(), Error> {
        let files = self.list().to("list", &self.name())?;
        let mut formats = files.iter().filter_map(|it| it.strip_prefix(FORMAT_PREFIX));
        match formats.find(|it| !it.parse().is_ok_and(|it: u32| it <= FORMAT_VERSION)) {
            Some(found) => Err(Error::UnknownFormat {
                directory: self.0.clone(),
                found: found.into(),
            }),
            None => refuse().to("write in", &self.name()),
        }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|it| Ok(it?.file_name().into_string().ok()));
        names.filter_map(Result::transpose).collect()
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn File>> {
        match access {
            Access::Write | Access::Create => refuse(),
            _ => Ok(Box::new(ReadOnlyFile(fs::File::open(self.0.join(name))?))),
        }
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refuse()
    }

    fn birthmarks(&self, _: &str) -> io::Result<Vec<u64>> {
        Ok(Vec::new())
    }

    fn sync(&self) -> io::Result<()> {
        refuse()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn total_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn is_direct(&self) -> bool {
        false
    }
}

impl File for ReadOnlyFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let count = self.size()?.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.0.read_exact_at(&mut buffer[..count], offset)?;
        Ok(count)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        refuse()
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    /// Holes matter only to what is freed.
    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        Ok(Vec::from_iter(Some(0..self.size()?)))
    }

    fn reserve(&self, _: u64) -> io::Result<()> {
        refuse()
    }

    fn check_sole_use(&self) -> io::Result<()> {
        refuse()
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        refuse()
    }

    fn punch(&self, _: u64, _: u64) -> io::Result<()> {
        refuse()
    }
}

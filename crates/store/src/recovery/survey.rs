//! Finds what one directory holds, at a start and when it is mended. It judges nothing.

use std::collections::BTreeSet;

use crate::buffer::Pool;
use crate::catalog::history::State;
use crate::disk::{Access, BLOCK, Disk};
use crate::error::{Context, Error};
use crate::frame::{self, Scanner};
use crate::journal;
use crate::journal::format_3;
use crate::journal::reached::{self, Mark};
use crate::journal::replay::{self, Found};
use crate::journal::restore::Restore;
use crate::options::Options;
use crate::segment;

/// A directory that cannot be read has nothing but a fault.
#[derive(Default)]
pub struct Survey {
    /// What messages call it.
    pub directory: String,
    pub is_readable: bool,
    /// An operator has given up what cannot be read.
    pub salvages: bool,
    /// Why it cannot be written.
    pub fault: Option<Error>,
    pub files: Vec<String>,
    pub journals: Vec<Found>,
    pub marks: Vec<Mark>,
    pub words: Vec<Restore>,
    pub format_3: format_3::Markers,
}

impl Survey {
    /// Fails only if the directory is not this store's to use. One that `salvages` leaves out the files
    /// that cannot be read, where another would count the whole disk as missing.
    pub fn take(
        disk: &dyn Disk,
        pool: &Pool,
        options: &Options,
        salvages: bool,
    ) -> Result<Self, Error> {
        let mut survey = Self {
            directory: disk.name(),
            salvages,
            ..Self::default()
        };
        match disk.attach().and_then(|()| sync(disk)) {
            Err(error) if !error.is_fault() => return Err(error),
            writable => survey.fault = writable.err(),
        }
        match survey.read(disk, pool, options, salvages) {
            Err(error) if !error.is_fault() => return Err(error),
            Err(error) => survey.give_up(error),
            Ok(()) if salvages && survey.has_segment() => survey.is_readable = true,
            // An empty directory that cannot be written may be the mount point of a missing disk.
            Ok(()) if survey.journals.is_empty() && survey.fault.is_some() => survey.forget(),
            Ok(()) => survey.is_readable = true,
        }
        Ok(survey)
    }

    fn read(
        &mut self,
        disk: &dyn Disk,
        pool: &Pool,
        options: &Options,
        salvages: bool,
    ) -> Result<(), Error> {
        self.files = disk.list().to("list", &self.directory)?;
        if salvages {
            self.leave_out_unreadable(disk, pool);
        }
        self.format_3 = format_3::Markers::among(&self.files);
        for file in &self.files {
            self.marks.extend(Mark::read(disk, file).to("read", file)?);
            self.words
                .extend(Restore::read(disk, file).to("read", file)?);
        }
        for stem in BTreeSet::from_iter(self.files.iter().filter_map(|it| journal::stem_of(it))) {
            let mut found = replay::find(disk, pool, stem, &self.files)?;
            if let Some(state) = found.state.as_mut().filter(|_| found.format_3.is_some()) {
                // The files that named its keys did not go along with a move, which the operator chose.
                let keys = (options.keys.iter()).filter(|_| format_3::is_carried(stem));
                (state.header.owner.keys).extend(self.format_3.keys.iter().chain(keys).cloned());
            }
            self.journals.push(found);
        }
        Ok(())
    }

    /// The fault that this leaves keeps the directory's journal from being replaced.
    fn leave_out_unreadable(&mut self, disk: &dyn Disk, pool: &Pool) {
        let try_file = |name: &str| {
            let file = disk.open(name, Access::Read)?;
            let mut scanner = Scanner::new(&*file, pool);
            scanner.first_block()?;
            if journal::stem_of(name).is_some() {
                for offset in (0..file.size()?).step_by(BLOCK) {
                    scanner.header(offset)?;
                }
            }
            file.allocated()
        };
        let mut lacks_journal = false;
        self.files.retain(|name| {
            let is_journal = journal::stem_of(name).is_some();
            let has_bytes = is_journal || segment::parse_name(name).is_some();
            match has_bytes.then(|| try_file(name)) {
                Some(Err(error)) if frame::is_gone(&error) => {
                    lacks_journal |= is_journal;
                    self.fault = Err::<(), _>(error).to("read", name).err();
                    false
                }
                _ => true,
            }
        });
        // The journal's other file has an older state, and a mark would have the store await it.
        let is_journals =
            |name: &str| name.starts_with(reached::PREFIX) || journal::stem_of(name).is_some();
        (self.files).retain(|name| !(lacks_journal && is_journals(name)));
    }

    fn has_segment(&self) -> bool {
        (self.files.iter()).any(|name| segment::parse_name(name).is_some())
    }

    /// The journals that have any sound frame.
    pub fn states(&self) -> impl Iterator<Item = (&Found, &State)> {
        (self.journals.iter()).filter_map(|found| Some((found, found.state.as_ref()?)))
    }

    pub fn latest(&self) -> Option<&Found> {
        let latest = self.states().max_by_key(|(_, state)| state.rank());
        latest.map(|(found, _)| found)
    }

    /// Whether 0.3.0 or earlier may have been the last to write here.
    pub fn is_from_0_3(&self) -> bool {
        let latest = self.latest().map(|found| found.format_3);
        let is_format_4 = !self.marks.is_empty() || latest.is_some_and(|old| old.is_none());
        !is_format_4 && !self.format_3.are_current(latest.flatten())
    }

    /// The disk counts as missing, and is not written to until it has been read.
    pub fn give_up(&mut self, error: Error) {
        self.fault.get_or_insert(error);
        self.forget();
    }

    fn forget(&mut self) {
        *self = Self {
            directory: std::mem::take(&mut self.directory),
            fault: self.fault.take(),
            ..Self::default()
        };
    }
}

/// A killed process, or an operator's copy, leaves writes and names that only the cache holds.
fn sync(disk: &dyn Disk) -> Result<(), Error> {
    let files = disk.list().to("list", &disk.name())?;
    for name in files.iter().filter(|it| journal::stem_of(it).is_some()) {
        let file = disk.open(name, Access::Read).to("open", name)?;
        file.sync().to("sync", name)?;
    }
    disk.sync().to("sync", &disk.name())
}

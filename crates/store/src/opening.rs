//! Reads what a disk holds, at a start and when it is mended.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::buffer::Pool;
use crate::catalog::{Catalog, Frame};
use crate::disk::{Access, Disk};
use crate::error::{Context, Error};
use crate::index::SegmentId;
use crate::journal::{Found, Journal};
use crate::segment;

/// How a disk's copy of the journal was found.
#[derive(Default)]
pub struct Opened {
    /// Unless it cannot be written.
    pub journal: Option<Journal>,
    pub found: Found,
    /// If it was replayed.
    catalog: Option<Catalog>,
    pub readable: bool,
    pub fault: Option<Error>,
}

/// A segment's file.
pub struct Listed {
    pub size: u64,
    pub allocated: Vec<Range<u64>>,
    /// The frames that the journal lacks.
    pub tail: Vec<Frame>,
}

pub type Files = BTreeMap<SegmentId, Listed>;

impl Opened {
    /// Fails only if the directory is not this store's to use. It `replays` a journal that is sure
    /// to be the latest, to read it only once.
    pub fn new(disk: &dyn Disk, pool: &Pool, replays: bool) -> Result<Self, Error> {
        let mut catalog = replays.then(Catalog::default);
        let writable = disk.attach().and_then(|()| {
            let opened = Journal::recover(disk, Access::Create, pool, catalog.as_mut())?;
            disk.sync().to("sync", &disk.name()).map(|()| opened)
        });
        let (opened, fault) = match writable {
            Ok((journal, found)) => (Ok((Some(journal), found)), None),
            Err(error) if !error.is_fault() => return Err(error),
            Err(error) => {
                catalog = None;
                let opened = Journal::recover(disk, Access::Read, pool, None);
                (opened.map(|(_, found)| (None, found)), Some(error))
            }
        };
        let readable = opened.is_ok();
        let (journal, found) = match opened {
            Err(error) if !error.is_fault() => return Err(error),
            opened => opened.unwrap_or_default(),
        };
        Ok(Self {
            journal,
            found,
            catalog,
            readable,
            fault,
        })
    }

    pub fn life(&self) -> Option<u64> {
        self.found.version.map(|version| version.life)
    }

    pub fn replay(&mut self, disk: &dyn Disk, pool: &Pool) -> Result<Catalog, Error> {
        if let Some(catalog) = self.catalog.take() {
            return Ok(catalog);
        }
        let mut catalog = Catalog::default();
        Journal::recover(disk, Access::Read, pool, Some(&mut catalog))?;
        Ok(catalog)
    }

    /// Lists the segments for which `heard` says where the known frames end, with their later frames
    /// whose pieces are numbered from `first_piece`.
    pub fn list(
        &self,
        disk: &dyn Disk,
        pool: &Pool,
        first_piece: u64,
        heard: impl Fn(SegmentId) -> Option<u32>,
    ) -> Result<Files, Error> {
        let mut files = Files::new();
        for name in disk.list().to("list", &disk.name())? {
            let Some((id, start)) =
                segment::parse_name(&name).and_then(|id| Some((id, heard(id)?)))
            else {
                continue;
            };
            let file = disk.open(&name, Access::Read).to("open", &name)?;
            let (size, mut tail) = (file.size().to("measure", &name)?, Vec::new());
            if size > start.into() {
                // What is read next will be reported as durable, and may never have been synced. A
                // disk that cannot be written has no more to sync.
                let synced = file.sync().to("sync", &name);
                synced.or_else(|error| self.fault.as_ref().map(drop).ok_or(error))?;
                tail = segment::scan(&*file, pool, id, start, first_piece)?;
            }
            let allocated = file.allocated().to("measure", &name)?;
            let listed = Listed {
                size,
                allocated,
                tail,
            };
            files.insert(id, listed);
        }
        Ok(files)
    }

    /// The disk counts as missing, and is not written to until it has been read.
    pub fn give_up(&mut self, error: Error) {
        (self.journal, self.readable) = (None, false);
        self.fault.get_or_insert(error);
    }
}

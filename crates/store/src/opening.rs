//! Reads what a disk holds, at a start and when it is mended.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::buffer::Pool;
use crate::catalog::{Catalog, Version};
use crate::disk::{Access, Disk};
use crate::error::{Context, Error};
use crate::index::SegmentId;
use crate::journal::{Found, Journal};
use crate::kin::Keys;
use crate::scan::{Tail, scan};
use crate::{carry, moved, reached, segment};

/// How a disk's copy of the journal was found.
#[derive(Default)]
pub struct Opened {
    /// Unless it cannot be written.
    pub journal: Option<Journal>,
    pub found: Found,
    /// The later copy that was [moved here](crate::carry), if `found` is of that.
    pub carried: Option<carry::Names>,
    /// If it was replayed.
    catalog: Option<Catalog>,
    pub readable: bool,
    pub keys: Keys,
    /// How far the directory's own journal is [known to have come](reached).
    reached: Option<u64>,
    /// 0.3.0 or earlier may have been the last to write here.
    is_old: bool,
    pub fault: Option<Error>,
}

/// A segment's file.
pub struct Listed {
    pub size: u64,
    pub allocated: Vec<Range<u64>>,
    /// The frames that the journal lacks.
    pub tail: Tail,
    /// Its bytes from here on are [never freed](segment::hold_name).
    pub kept_from: Option<u32>,
    /// 0.3.0 or earlier has punched or compacted it, so that only the journal can find its flows.
    pub is_opaque: bool,
}

impl Listed {
    /// For the log.
    pub fn describe_hold(&self, id: SegmentId) -> Option<String> {
        let from = self.kept_from?;
        let start = |range: &Range<u64>| range.start.max(from.into());
        let lengths = (self.allocated.iter()).map(|range| range.end.saturating_sub(start(range)));
        Some(format!(
            "{} has {} bytes that a lost journal may have indexed: they are kept until {} is \
             removed and the daemon restarted",
            segment::name(id),
            lengths.sum::<u64>(),
            segment::hold_name(id, from)
        ))
    }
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
        let names = disk.list().unwrap_or_default();
        let (reached, keys) = (reached::among(&names), Keys::among(names));
        let is_unnoted = |it: Version| reached::is_unnoted(reached, it.count);
        let mut opened = Self {
            is_old: keys.is_empty() || found.version.is_some_and(is_unnoted),
            journal,
            found,
            carried: None,
            catalog,
            readable,
            keys,
            reached,
            fault,
        };
        match readable.then(|| carry::latest(disk, pool, opened.found.version)) {
            Some(Ok(Some((names, found)))) => {
                (opened.carried, opened.found, opened.catalog) = (Some(names), found, None);
            }
            Some(Err(error)) if !error.is_fault() => return Err(error),
            Some(Err(error)) => opened.give_up(error),
            _ => {}
        }
        Ok(opened)
    }

    /// Whether its journal is an earlier one than it has had, as from a backup.
    pub fn has_gone_back(&self) -> bool {
        (self.found.version).is_some_and(|it| Some(it.count) < self.reached)
    }

    pub fn life(&self) -> Option<u64> {
        self.found.version.map(|version| version.life)
    }

    pub fn replay(&mut self, disk: &dyn Disk, pool: &Pool) -> Result<Catalog, Error> {
        if let Some(catalog) = self.catalog.take() {
            return Ok(catalog);
        }
        let mut catalog = Catalog::default();
        match &self.carried {
            Some(names) => _ = carry::read(disk, pool, names, Some(&mut catalog))?,
            None => drop(Journal::recover(
                disk,
                Access::Read,
                pool,
                Some(&mut catalog),
            )?),
        }
        Ok(catalog)
    }

    /// Lists the segments for which `heard` says where the known frames end, with their later frames.
    pub fn list(
        &self,
        disk: &dyn Disk,
        pool: &Pool,
        heard: impl Fn(SegmentId) -> Option<u32>,
    ) -> Result<Files, Error> {
        let (mut files, names) = (Files::new(), disk.list().to("list", &disk.name())?);
        let holds = Vec::from_iter(names.iter().filter_map(|name| segment::parse_hold(name)));
        // A directory that has not been given keys would pass for old at every start.
        let is_upgraded = self.is_old && !Keys::among(names.clone()).is_empty();
        let all = BTreeSet::from_iter(names.iter());
        for name in &names {
            let Some((id, start)) = segment::parse_name(name).and_then(|id| Some((id, heard(id)?)))
            else {
                continue;
            };
            let file = disk.open(name, Access::Read).to("open", name)?;
            let (size, mut tail) = (file.size().to("measure", name)?, Tail::default());
            // It will be reported as durable, and a crash or an operator's copy may have left it
            // unsynced. A disk that cannot be written has no more to sync.
            let synced = file.sync().to("sync", name);
            synced.or_else(|error| self.fault.as_ref().map(drop).ok_or(error))?;
            if size > start.into() {
                tail = scan(&*file, pool, id, start)?;
            }
            let allocated = file.allocated().to("measure", name)?;
            let end = allocated.last().map_or(0, |last| last.end);
            tail.unknown_from.take_if(|from| u64::from(*from) >= end);
            let own = holds.iter().filter(|(of, _)| *of == id);
            let has_hole = allocated.iter().map(|it| it.end - it.start).sum::<u64>() < size;
            let is_opaque = is_upgraded && (has_hole || moved::is_unlisted(&*file, pool, size));
            if is_opaque {
                // For the next start. This one goes on even if the disk takes no new file.
                let _ = disk.open(&segment::opaque_name(id), Access::Create);
            }
            let listed = Listed {
                is_opaque: is_opaque || all.contains(&segment::opaque_name(id)),
                size,
                allocated,
                tail,
                kept_from: own.map(|(_, from)| *from).min(),
            };
            files.insert(id, listed);
        }
        if is_upgraded {
            let _ = disk.sync();
        }
        Ok(files)
    }

    /// Has what a segment does not account for kept for good, where the journal may lack it. This must
    /// be on the disk before a journal is that can be trusted.
    pub fn hold(&self, disk: &dyn Disk, id: SegmentId, file: &mut Listed) -> Result<(), Error> {
        let is_new = |from: &u32| file.kept_from.is_none_or(|kept| *from < kept);
        let Some(from) = file.tail.unknown_from.filter(is_new) else {
            return Ok(());
        };
        file.kept_from = Some(from);
        // A disk that cannot be written keeps its old journal, and is doubted again.
        mark_hold(disk, id, from).or_else(|error| self.fault.as_ref().map(drop).ok_or(error))
    }

    /// The disk counts as missing, and is not written to until it has been read.
    pub fn give_up(&mut self, error: Error) {
        (self.journal, self.readable) = (None, false);
        self.fault.get_or_insert(error);
    }
}

pub fn mark_hold(disk: &dyn Disk, id: SegmentId, from: u32) -> Result<(), Error> {
    let name = segment::hold_name(id, from);
    let marked = disk.open(&name, Access::Create).and_then(|_| disk.sync());
    marked.to("create", &name)
}

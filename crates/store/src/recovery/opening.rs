//! Reads a directory's segments, at a start and when it is mended.

use std::collections::{BTreeMap, BTreeSet};

use crate::buffer::Pool;
use crate::disk::{Access, Disk, File};
use crate::error::{Context, Error};
use crate::frame::{self, Scanner};
use crate::index::SegmentId;
use crate::options::Options;
use crate::recovery::survey::Survey;
use crate::segment;
use crate::segment::listed::Listed;
use crate::segment::moved;
use crate::segment::reused::Layout;
use crate::segment::scan::{LEAST_RANDOM_STREAM, Tail, scan};

pub type Files = BTreeMap<SegmentId, Listed>;

/// The position from which each segment among these `files` is kept, if it has one.
pub fn holds<'a>(files: impl Iterator<Item = &'a String>) -> BTreeMap<SegmentId, u32> {
    let mut holds = BTreeMap::new();
    for (id, from) in files.filter_map(|name| segment::parse_hold(name)) {
        let least = holds.entry(id).or_insert(from);
        *least = from.min(*least);
    }
    holds
}

/// Lists the segments for which `heard` says where the known frames end, with their later frames.
pub fn list(
    disk: &dyn Disk,
    pool: &Pool,
    (survey, options): (&Survey, &Options),
    heard: impl Fn(SegmentId) -> Option<u32>,
) -> Result<Files, Error> {
    let (mut files, holds) = (Files::new(), holds(survey.files.iter()));
    let (all, is_old) = (BTreeSet::from_iter(&survey.files), survey.is_from_0_3());
    let salts = BTreeMap::from_iter(all.iter().filter_map(|it| segment::parse_salt(it)));
    for name in &survey.files {
        let Some((id, start)) = segment::parse_name(name).and_then(|id| Some((id, heard(id)?)))
        else {
            continue;
        };
        let file = disk.open(name, Access::Read).to("open", name)?;
        // It will be reported as durable, and a crash or an operator's copy may have left it
        // unsynced. A disk that cannot be written has no more to sync. One sync may only report a write that failed
        // long ago, and after one that works, only what the disk has is read.
        let synced = file.sync().or_else(|_| file.sync());
        unless_unwritable(survey, synced.to("sync", name))?;
        let size = file.size().to("measure", name)?;
        let layout = match salts.get(&id) {
            Some(&salt) => Layout::Reused { salt },
            None => read_layout(disk, pool, (id, &*file), size <= start.into())?,
        };
        let mut listed = Listed {
            layout,
            size,
            allocated: file.allocated().to("measure", name)?,
            keeps_holes: disk.keeps_holes(),
            tail: Tail::default(),
            kept_from: holds.get(&id).copied(),
            is_opaque: all.contains(&segment::opaque_name(id)),
        };
        let scanner = |skips| Scanner::new(&*file, pool).skipping_bad_sectors(skips);
        if listed.size > start.into() {
            listed.tail = scan(&mut scanner(survey.salvages), id, layout, start)?;
        }
        let end_mark = match listed.tail.end_mark {
            // An earlier copy of a reused file is as long as the later, and only its mark shows it.
            None if layout != Layout::Fresh && start > layout.mark_bytes() => {
                scan(&mut scanner(true), id, layout, 0)?.end_mark
            }
            found => found,
        };
        listed.size = end_mark.map_or(listed.size, u64::from);
        if end_mark.is_some_and(|mark| mark < start) {
            listed.allocated.retain_mut(|range| {
                range.end = range.end.min(listed.size);
                !range.is_empty()
            });
        }
        let end = listed.allocated.last().map_or(0, |last| last.end);
        (listed.tail.unknown_from).take_if(|from| u64::from(*from) >= end);
        let has_hole = listed.allocated_bytes() < listed.size;
        let is_low =
            layout.stream(id) < LEAST_RANDOM_STREAM && options.first_segment >= LEAST_RANDOM_STREAM;
        if is_low || (is_old && (has_hole || moved::is_unlisted(&*file, pool, listed.size))) {
            // For the next start. This one goes on even if the disk takes no new file.
            let _ = disk.open(&segment::opaque_name(id), Access::Create);
            listed.is_opaque = true;
        }
        files.insert(id, listed);
    }
    Ok(files)
}

/// From the file's lead. If the journal `has_all` of its frames, a bad sector there concerns only their readers.
fn read_layout(
    disk: &dyn Disk,
    pool: &Pool,
    (id, file): (SegmentId, &dyn File),
    has_all: bool,
) -> Result<Layout, Error> {
    let layout = match Scanner::new(file, pool).first_block() {
        Err(error) if frame::is_bad_sector(&error) && has_all => Layout::Fresh,
        block => Layout::of(block.to("read", &segment::name(id))?),
    };
    // Format 4 had no such files. A start goes on even if the disk takes none.
    let _ = (layout.salt()).map(|salt| disk.open(&segment::salt_name(id, salt), Access::Create));
    Ok(layout)
}

/// Has what a segment does not account for kept for good, where the journal may lack it. This must
/// be on the disk before a journal is that can be trusted.
pub fn hold(
    disk: &dyn Disk,
    survey: &Survey,
    id: SegmentId,
    file: &mut Listed,
) -> Result<(), Error> {
    let is_new = |from: &u32| file.kept_from.is_none_or(|kept| *from < kept);
    let Some(from) = file.tail.unknown_from.filter(is_new) else {
        return Ok(());
    };
    file.kept_from = Some(from);
    // A disk that cannot be written keeps its old journal, and is doubted again.
    unless_unwritable(survey, mark_hold(disk, id, from))
}

fn unless_unwritable(survey: &Survey, outcome: Result<(), Error>) -> Result<(), Error> {
    outcome.or_else(|error| survey.fault.as_ref().map(drop).ok_or(error))
}

pub fn mark_hold(disk: &dyn Disk, id: SegmentId, from: u32) -> Result<(), Error> {
    let name = segment::hold_name(id, from);
    let marked = disk.open(&name, Access::Create).and_then(|_| disk.sync());
    marked.to("create", &name)
}

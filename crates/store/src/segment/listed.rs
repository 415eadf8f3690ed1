//! What a start finds of a segment's file.

use std::ops::Range;

use crate::buffer::Pool;
use crate::disk::{Access, Disk};
use crate::error::{Context, Error};
use crate::frame::Scanner;
use crate::index::SegmentId;
use crate::segment;
use crate::segment::reused::Layout;
use crate::segment::scan::{Tail, scan};

/// A segment's file.
pub struct Listed {
    /// Without what a reused file has past its end mark.
    pub size: u64,
    pub layout: Layout,
    pub allocated: Vec<Range<u64>>,
    /// See [`Disk::keeps_holes`].
    pub keeps_holes: bool,
    /// The frames that the journal lacks.
    pub tail: Tail,
    /// Its bytes from here on are [never freed](segment::hold_name).
    pub kept_from: Option<u32>,
    /// 0.3.0 or earlier has punched or compacted it, so that only the journal can find its flows. Or its number is
    /// too low for a [search](super::scan::search), so that only the journal leads past a lost header.
    pub is_opaque: bool,
}

impl Listed {
    pub fn allocated_bytes(&self) -> u64 {
        self.allocated.iter().map(|it| it.end - it.start).sum()
    }

    /// How far its frames reach, and then how many bytes it has. Of two files of one name, the greater is used.
    ///
    /// A copy of a fresh file is a prefix of it. A copy of a reused one that overtook the writer has old
    /// bytes amid the new, which only a reading shows.
    pub fn worth(&self, disk: &dyn Disk, pool: &Pool, id: SegmentId) -> Result<(u64, u64), Error> {
        if self.layout == Layout::Fresh {
            return Ok((self.size, self.allocated_bytes()));
        }
        let name = segment::name(id);
        let file = disk.open(&name, Access::Read).to("open", &name)?;
        let all = scan(&mut Scanner::new(&*file, pool), id, self.layout, 0)?;
        let frames = all.frames.iter().chain(all.moved.iter().map(|it| &it.1));
        let entries = frames.flat_map(|frame| &frame.entries);
        let sound_bytes = entries.map(|entry| u64::from(entry.length)).sum();
        // The journal leads past a damaged header.
        let end_mark = all.end_mark.max(self.tail.end_mark);
        Ok((end_mark.unwrap_or(all.end).into(), sound_bytes))
    }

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

//! Reads a [journal](crate::journal) of any format: its newest sound generation, up to the first unsound
//! frame. That always gives a state that the store once had.

use std::io;

use twox_hash::XxHash3_128;
use zerocopy::IntoBytes;

use crate::buffer::Pool;
use crate::catalog::history::{Name, State, Version};
use crate::catalog::{Catalog, Change};
use crate::disk::{Access, BLOCK, Disk, File};
use crate::error::{Context, Error};
use crate::frame::Scanner;
use crate::journal;
use crate::journal::format_3;

/// A journal, as it was found.
#[derive(Default)]
pub struct Found {
    /// Of the names of its two files. A crash or a move can leave only one of them.
    pub stem: String,
    /// `None` if it has no sound frame.
    pub state: Option<State>,
    /// If it is of that format or an earlier one.
    pub format_3: Option<format_3::Version>,
    /// A later state was lost.
    pub is_corrupt: bool,
    /// The latest state that a sound frame past the damage leads to.
    pub lost: Option<Version>,
    /// Its last frame is unsound, which a crash explains as well as damage does.
    pub is_torn: bool,
    /// The generation that has the state.
    pub generation: Generation,
    /// No frame in its files is of a later generation than this stream's.
    pub last_stream: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Generation {
    pub file: usize,
    stream: u64,
    /// How many are sound.
    frames: u64,
}

impl Found {
    pub fn name(&self) -> Option<Name> {
        journal::parse_stem(&self.stem).or_else(|| format_3::name(&self.stem))
    }

    pub fn catalog(&self, disk: &dyn Disk, pool: &Pool) -> Result<Catalog, Error> {
        let Generation { file, stream, .. } = self.generation;
        let (name, mut catalog) = (journal::file_name(&self.stem, file), Catalog::default());
        let file = disk.open(&name, Access::Read).to("open", &name)?;
        let apply = |change: Change| {
            catalog.apply(change);
            true
        };
        if walk(&*file, &name, pool, stream, apply)?.0 != self.generation.frames {
            return Err(io::Error::other("a second reading differs")).to("read", &name);
        }
        let State { version, header } = self.state.clone().unwrap_or_default();
        (catalog.version, catalog.header) = (version, header);
        if self.format_3.is_some() {
            format_3::bound_segments(&mut catalog);
        }
        Ok(catalog)
    }

    /// Takes the state of a generation, if that has a sound frame.
    fn read(&mut self, file: &dyn File, pool: &Pool, at: usize, stream: u64) -> Result<(), Error> {
        let (mut state, mut old) = (None::<State>, format_3::Version::of_stream(stream));
        let (name, mut format_4) = (journal::file_name(&self.stem, at), None);
        let (frames, digest) = walk(file, &name, pool, stream, |change| {
            let is_first = state.is_none();
            match change {
                Change::Version(version) => {
                    state.get_or_insert_default().version = version;
                    return is_first;
                }
                Change::Header(header) => {
                    state.get_or_insert_default().header = header.into_owned()
                }
                Change::Format4Header(header) => format_4 = Some(header),
                Change::Format3Version(version) => old = version,
                _ => {}
            }
            false
        })?;
        if let (Some(state), Some(header)) = (&mut state, format_4) {
            state.header = header.renew(state.version, self.name().map(|it| it.disk));
        }
        if frames > 0 {
            self.format_3 = state.is_none().then_some(old);
            self.state = state.or_else(|| Some(old.state(digest)));
            self.last_stream = stream;
            self.generation = Generation {
                file: at,
                stream,
                frames,
            };
        }
        Ok(())
    }

    /// A crash tears only the last frame. One that follows an unsound frame proves corruption.
    fn look_for_damage(&mut self, file: &dyn File, pool: &Pool) -> io::Result<()> {
        // The walk has read its last frame and what follows that, so these sectors hide no later state.
        let mut scanner = Scanner::new(file, pool).skipping_bad_sectors(true);
        let (read, mut last) = (self.generation, None);
        for offset in (0..file.size()?).step_by(BLOCK) {
            let Some(header) = scanner.header(offset)? else {
                continue;
            };
            let (stream, sequence) = (header.stream.get(), header.sequence.get());
            let torn = if stream == read.stream {
                read.frames
            } else {
                0
            };
            self.is_torn |= stream >= read.stream && sequence == torn;
            if stream >= read.stream && sequence > torn {
                (self.is_corrupt, self.last_stream) = (true, self.last_stream.max(stream));
                let frame = scanner.bytes(offset, header.frame_bytes())?;
                let first = (header.split(frame)).and_then(|it| postcard::from_bytes(it.1).ok());
                if let Some(Change::Version(version)) = first
                    && last < Some((stream, sequence))
                {
                    (last, self.lost) = (Some((stream, sequence)), Some(version));
                }
            }
        }
        self.is_torn &= !self.is_corrupt;
        Ok(())
    }
}

/// Reads the state of the journal with this `stem`, among a directory's `files`.
pub fn find(disk: &dyn Disk, pool: &Pool, stem: &str, files: &[String]) -> Result<Found, Error> {
    let mut halves = Vec::new();
    for at in 0..2 {
        let name = journal::file_name(stem, at);
        if files.contains(&name) {
            let file = disk.open(&name, Access::Read).to("open", &name)?;
            let header = Scanner::new(&*file, pool).header(0).to("read", &name)?;
            halves.push((header.map(|header| header.stream.get()), at, file));
        }
    }
    halves.sort_by_key(|(stream, ..)| std::cmp::Reverse(*stream));
    let mut found = Found {
        stem: stem.into(),
        ..Found::default()
    };
    for (stream, at, file) in &halves {
        if let Some(stream) = stream.filter(|_| found.state.is_none()) {
            found.read(&**file, pool, *at, stream)?;
        }
    }
    for (_, at, file) in halves.iter().rev() {
        (found.look_for_damage(&**file, pool)).to("read", &journal::file_name(stem, *at))?;
    }
    Ok(found)
}

/// Shows `visit` the changes of each sound frame, for as long as it wants more of that frame. Returns the
/// count of those frames, and a digest of them.
fn walk(
    file: &dyn File,
    name: &str,
    pool: &Pool,
    stream: u64,
    mut visit: impl FnMut(Change) -> bool,
) -> Result<(u64, u64), Error> {
    let (mut scanner, mut digest) = (Scanner::new(file, pool), 0);
    let (mut offset, mut sequence) = (0, 0);
    while let Some(header) = scanner.header(offset).to("read", name)?
        && (header.stream.get(), header.sequence.get()) == (stream, sequence)
        && let frame = scanner.bytes(offset, header.frame_bytes())
        && let Some((_, mut table)) = header.split(frame.to("read", name)?)
    {
        while !table.is_empty() {
            let decoded = postcard::take_from_bytes(table);
            let (change, rest) = decoded.map_err(|_| Error::Undecodable(name.into()))?;
            table = if visit(change) { rest } else { &[] };
        }
        digest = XxHash3_128::oneshot_with_seed(digest, header.as_bytes()) as u64;
        sequence += 1;
        offset += header.frame_bytes() as u64;
    }
    Ok((sequence, digest))
}

//! Finds the files of each application's log, and reads their lines.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::application::{Application, Reading};
use crate::codecs;
use crate::events::Event;

/// A query's plan can take hundreds of megabytes. A file that is no log may have no line's end.
const LONGEST_LINE: u64 = 1 << 30;
const UNFINISHED: &str = ".inprogress";
const COMPACTED: &str = ".compact";

/// One application's files.
#[derive(Debug)]
pub struct Log {
    /// In order, with their numbers. A log that is not rolled has one, numbered 1.
    files: Vec<(u64, PathBuf)>,
    /// Spark was still writing it, so its end may be cut anywhere.
    unfinished: bool,
    pub bytes: u64,
}

impl Log {
    /// Every log at or under these paths.
    pub fn find(paths: &[PathBuf]) -> Result<Vec<Self>> {
        let (mut seen, mut found) = (BTreeSet::new(), Vec::new());
        for path in paths {
            walk(path, &mut seen, &mut found)?;
        }
        let mut logs = BTreeMap::<PathBuf, Self>::new();
        for (path, bytes) in found {
            let (number, key, unfinished) = match rolled(&name(&path)) {
                Some((number, application)) => {
                    let status =
                        path.with_file_name(format!("appstatus_{application}{UNFINISHED}"));
                    (number, status.clone(), status.exists())
                }
                None => (1, path.clone(), name(&path).ends_with(UNFINISHED)),
            };
            let log = logs.entry(key).or_insert(Self {
                files: Vec::new(),
                unfinished,
                bytes: 0,
            });
            log.files.push((number, path));
            log.bytes += bytes;
        }
        for log in logs.values_mut() {
            // A compacted file stands for the one of its number, and for all before that.
            log.files.sort();
            let last = (log.files.iter()).rposition(|(_, path)| name(path).ends_with(COMPACTED));
            log.files.drain(..last.unwrap_or(0));
        }
        Ok(logs.into_values().collect())
    }

    pub fn path(&self) -> &Path {
        &self.files[0].1
    }

    /// Tells `progress` of the bytes that it takes from the files.
    pub fn read(&self, progress: &dyn Fn(u64)) -> Result<Application> {
        let compacted = name(self.path()).ends_with(COMPACTED);
        let first = if compacted { self.files[0].0 } else { 1 };
        let mut reading = Reading::new(self.path(), compacted);
        for (place, (number, path)) in self.files.iter().enumerate() {
            let (due, shown) = (first.saturating_add(place as u64), path.display());
            ensure!(*number <= due, "{shown}: this log has no file events_{due}");
            ensure!(*number == due, "{shown}: this log has that number twice");
            let open_ended = self.unfinished && place + 1 == self.files.len();
            let file = File::open(path).with_context(|| format!("cannot read {shown}"))?;
            let mut line = 0;
            let name = name(path);
            let extension = bare(&name).rsplit_once('.').unwrap_or_default().1;
            let lines = codecs::decode(extension, Counted(file, progress))?;
            read_lines(lines, open_ended, &mut line, &mut reading)
                .with_context(|| format!("{shown}, line {line}"))?;
        }
        let empty = reading.is_empty() && !self.unfinished;
        ensure!(!empty, "{}: it has no events", self.path().display());
        Ok(reading.finish())
    }
}

fn read_lines(
    mut lines: impl BufRead,
    open_ended: bool,
    number: &mut u64,
    reading: &mut Reading,
) -> Result<()> {
    let cut = || match open_ended {
        true => Ok(()),
        false => Err(anyhow!(
            "the file is cut short. If Spark was still writing it, keep its {UNFINISHED} name"
        )),
    };
    let mut line = Vec::new();
    loop {
        *number += 1;
        line.clear();
        match (&mut lines).take(LONGEST_LINE).read_until(b'\n', &mut line) {
            Ok(0) => return Ok(()),
            Ok(length) => ensure!(length as u64 != LONGEST_LINE, "it is longer than 1 GiB"),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return cut(),
            Err(error) => return Err(error.into()),
        }
        let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line);
        if text.trim_ascii().is_empty() {
            continue;
        }
        match Event::parse(text.trim_ascii()) {
            Ok(event) => reading.take(event),
            Err(_) if text.starts_with(b"PK") || text.starts_with(b"\x1f\x8b") => {
                bail!("this is a zip or gzip archive: unpack it first")
            }
            // A number or a word that is cut need not fail as an early end.
            Err(_) if text.starts_with(b"{") && !text.iter().any(|it| b"\r\n".contains(it)) => {
                return cut();
            }
            Err(error) => {
                let problem = error.to_string().replace("at line 1 column", "at column");
                bail!("this is no Spark event: {problem}")
            }
        }
    }
}

/// Adds each file once, with its size. In a folder, hidden files and rolled logs' marks are no logs.
fn walk(path: &Path, seen: &mut BTreeSet<PathBuf>, found: &mut Vec<(PathBuf, u64)>) -> Result<()> {
    let cannot = || format!("cannot read {}", path.display());
    let facts = fs::metadata(path).with_context(cannot)?;
    // A pipe has no canonical name.
    let same = path.canonicalize().unwrap_or_else(|_| path.into());
    if !seen.insert(same) || name(path).starts_with("appstatus_") {
        return Ok(());
    }
    if !facts.is_dir() {
        found.push((path.into(), facts.len()));
        return Ok(());
    }
    for entry in fs::read_dir(path).with_context(cannot)? {
        let inside = entry.with_context(cannot)?.path();
        if !name(&inside).starts_with('.') {
            walk(&inside, seen, found)?;
        }
    }
    Ok(())
}

fn name(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default();
    name.to_string_lossy().into()
}

/// A name up to its codec's extension.
fn bare(name: &str) -> &str {
    name.trim_end_matches(UNFINISHED)
        .trim_end_matches(COMPACTED)
}

/// The number and the application in `events_NUMBER_APPLICATION[.CODEC][.compact]`.
fn rolled(name: &str) -> Option<(u64, &str)> {
    let (number, rest) = name.strip_prefix("events_")?.split_once('_')?;
    Some((number.parse().ok()?, rest.split('.').next()?))
}

struct Counted<'a>(File, &'a dyn Fn(u64));

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.0.read(buffer)).inspect(|&length| self.1(length as u64))
    }
}

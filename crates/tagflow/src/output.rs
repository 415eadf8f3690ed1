//! Standard output and error, whose reader may leave at any time, as `head` does.
//!
//! The macros here take the place of the standard ones, which would panic. A command whose lines
//! are no longer read still does its job: it writes its files, stops what it started, and ends with
//! its true status. One whose job is its output ends at once, by way of [`failed`].

use std::fmt;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};

macro_rules! print {
    ($($text:tt)*) => { $crate::output::to_stdout(format_args!($($text)*)) };
}

macro_rules! println {
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { $crate::output::to_stderr(format_args!($($text)*)) };
}

pub fn to_stdout(text: fmt::Arguments) {
    if let Err(error) = Blocking(io::stdout()).write_fmt(text).map_err(failed)
        && !error.is::<Unread>()
    {
        // A script must not go on with half of an answer, as from a full disk.
        eprintln!("error: {error:#}");
        std::process::exit(1);
    }
}

pub fn to_stderr(line: fmt::Arguments) {
    let _ = writeln!(Blocking(io::stderr()), "{line}");
}

/// Waits for room also in a pipe that does not block. That flag is shared with the parent that set it.
pub struct Blocking<W>(pub W);

impl<W: AsFd> Blocking<W> {
    fn patiently<T>(&mut self, step: impl Fn(&mut W) -> io::Result<T>) -> io::Result<T> {
        loop {
            match step(&mut self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::OUT)], None))?;
        }
    }
}

impl<W: AsFd + Write> Write for Blocking<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.patiently(|output| output.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.patiently(W::flush)
    }
}

/// The output's reader has left. That needs no message.
#[derive(Debug, thiserror::Error)]
#[error("the output is no longer read")]
pub struct Unread;

impl Unread {
    /// What a shell reports of a program that SIGPIPE ended.
    pub const STATUS: u8 = 141;
}

/// Tells a failed write of the output from a broken connection, which has the same codes.
pub fn failed(error: io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::BrokenPipe => Unread.into(),
        _ => anyhow::Error::from(error).context("cannot write the output"),
    }
}

/// Text that may hold a user's file names, with nothing in it that a terminal would act on.
pub fn plain(text: &str) -> String {
    let turns_text = |c| matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let escape = |c: char| match (c.is_control() && c != '\n') || turns_text(c) {
        true => c.escape_default().collect(),
        false => c.to_string(),
    };
    text.chars().map(escape).collect()
}

#[cfg(test)]
#[test]
fn separators_and_turns_of_text_are_escaped() {
    assert_eq!(plain("é\u{2028}\u{202e}\n"), "é\\u{2028}\\u{202e}\n");
}

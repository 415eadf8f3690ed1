//! Standard output and error, whose reader may leave at any time, as `head` does.
//!
//! The macros here take the place of the standard ones, which would panic. A command whose lines
//! are no longer read still does its job: it writes its files, stops what it started, and ends with
//! its true status. One whose job is its output ends at once, by way of [`failed`].

use std::fmt;
use std::io::{self, Write};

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
    if let Err(error) = io::stdout().write_fmt(text).map_err(failed)
        && !error.is::<Unread>()
    {
        // A script must not go on with half of an answer, as from a full disk.
        eprintln!("error: {error:#}");
        std::process::exit(1);
    }
}

pub fn to_stderr(line: fmt::Arguments) {
    let _ = writeln!(io::stderr(), "{line}");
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
        io::ErrorKind::BrokenPipe => Unread.into(),
        _ => anyhow::Error::from(error).context("cannot write the output"),
    }
}

/// Text that may hold a user's file names, with nothing in it that a terminal would act on.
pub fn plain(text: &str) -> String {
    let escape = |c: char| match c.is_control() && c != '\n' {
        true => c.escape_default().collect(),
        false => c.to_string(),
    };
    text.chars().map(escape).collect()
}

//! The way from any thread to standard error. A slow, full or closed log costs lines, and nothing else.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::Duration;

/// Lines past this are dropped and counted.
const QUEUE_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Locked, for the same reason as the engine's mail.
static QUEUE: Mutex<Unwritten> = Mutex::new(Unwritten {
    text: Vec::new(),
    dropped: 0,
    writing: false,
});
static CHANGED: Condvar = Condvar::new();

struct Unwritten {
    text: Vec<u8>,
    dropped: usize,
    writing: bool,
}

/// Takes one whole line with each write. It never waits for the log, and never fails.
pub struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock().unwrap();
        match queue.text.len() + line.len() <= QUEUE_BYTES {
            true => queue.text.extend(line),
            false => queue.dropped += 1,
        }
        drop(queue);
        CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the thread that writes.
pub fn start() -> io::Result<()> {
    // These would end the process at a file's size limit, and stop it at a terminal's.
    for signal in [libc::SIGXFSZ, libc::SIGTTOU] {
        // SAFETY: ignoring a signal installs no handler.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    let builder = thread::Builder::new().name("log".into());
    builder.spawn(write_lines).map(drop)
}

/// Logs `text` whatever the level, and gives the log a moment to take what is queued.
pub fn finish(text: &str) {
    let _ = Writer.write(text.as_bytes());
    let unwritten = |queue: &mut Unwritten| queue.writing || !queue.text.is_empty();
    drop(CHANGED.wait_timeout_while(QUEUE.lock().unwrap(), LAST_WORDS, unwritten));
}

fn write_lines() {
    loop {
        let idle = |queue: &mut Unwritten| queue.text.is_empty();
        let mut queue = CHANGED.wait_while(QUEUE.lock().unwrap(), idle).unwrap();
        let text = std::mem::take(&mut queue.text);
        queue.writing = true;
        drop(queue);
        // One write for each line, so that daemons that share a pipe do not cut into each other's.
        let lines = text.split_inclusive(|&byte| byte == b'\n');
        let failed = lines.filter(|line| io::stderr().write_all(line).is_err());
        let failed = failed.count();
        let mut queue = QUEUE.lock().unwrap();
        queue.dropped += failed;
        queue.writing = false;
        let lines = match failed {
            0 => std::mem::take(&mut queue.dropped),
            _ => 0,
        };
        drop(queue);
        CHANGED.notify_all();
        if lines > 0 {
            tracing::error!(lines, "the log could not take some lines");
        }
    }
}

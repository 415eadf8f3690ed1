//! The daemon's side: it finds its sentinel, or starts one.

use std::io::{self, BufReader, Read};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{major, minor};
use tagflow_protocol::control::Date;
use tagflow_protocol::{MILLISECOND, Nanos};

use super::{
    Finding, Question, Reading, Request, Terms, Welcome, check_peer, receive, record_of, send,
};
use crate::clock;
use crate::config::Config;
use crate::source::pace::Pace;
use crate::source::pinned::Pinned;
use crate::source::visits::Visit;
use crate::source::{Fault, Roots};

/// For a sentinel's start or welcome, and between two tries.
const PATIENCE: Duration = Duration::from_secs(5);
/// The steady clock creeps ahead of the machine's, so the sentinel is told of it again after so long.
const READING_LIFE_MS: u32 = 10_000;
/// Most answers come within this, and are spared the wait for a coflow's next round of looks.
const FIRST_WAIT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100 * MILLISECOND as i64,
};

static LINK: Mutex<Link> = Mutex::new(Link {
    sentinel: None,
    reading: None,
});

struct Link {
    sentinel: Option<(SocketAddr, Arc<UnixStream>)>,
    reading: Option<Reading>,
}

/// Keeps a sentinel from now on. This process's program must be `tagflow`. It waits a while for the first.
pub fn attach(config: &Config, roots: Arc<Roots>) -> io::Result<()> {
    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    if HAS_BEGUN.swap(true, Relaxed) {
        return Ok(());
    }
    let (socket, (report, first)) = (config.api.socket.clone(), mpsc::channel());
    let linger = config.control().host_timeout.saturating_mul(2);
    let keep = move || {
        loop {
            let terms = Terms {
                record: record_of(&socket),
                roots: roots.real_paths(),
                linger,
            };
            let joined = join(&terms).or_else(|_| start(&socket, &terms));
            let _ = report.send(());
            match joined {
                // It sends nothing more, so this lasts until it has ended.
                Ok(stream) => drop((&*stream).read(&mut [0])),
                Err(error) => {
                    tracing::warn!(%error, "without a sentinel, a source that is opened late fails");
                    thread::sleep(6 * PATIENCE);
                }
            }
            LINK.lock().unwrap().sentinel = None;
            // Whoever has ended it may want to unmount a disk.
            thread::sleep(PATIENCE / 5);
        }
    };
    thread::Builder::new().name("sentinel".into()).spawn(keep)?;
    let _ = first.recv_timeout(2 * PATIENCE);
    Ok(())
}

fn connect(address: &SocketAddr) -> io::Result<UnixStream> {
    let stream = UnixStream::connect_addr(address)?;
    check_peer(&stream).map(|()| stream)
}

fn join(terms: &Terms) -> io::Result<Arc<UnixStream>> {
    let address = SocketAddr::from_abstract_name(fs::read(&terms.record)?)?;
    let (stream, asked_at) = (connect(&address)?, clock::now());
    stream.set_read_timeout(Some(PATIENCE))?;
    send(&stream, &Request::Attach(terms.clone()))?;
    let welcome: Welcome = receive(BufReader::new(&stream))?;
    let meanwhile = asked_at as i64 - MILLISECOND as i64..=(clock::now() + MILLISECOND) as i64;
    if !meanwhile.contains(&clock::from_machine(welcome.now)) {
        return Err(io::Error::other("it has another clock"));
    }
    stream.set_read_timeout(None)?;
    let (stream, mut link) = (Arc::new(stream), LINK.lock().unwrap());
    link.sentinel = Some((address, stream.clone()));
    link.reading = link.reading.or(welcome.reading);
    link.tell();
    Ok(stream)
}

fn start(socket: &Path, terms: &Terms) -> io::Result<Arc<UnixStream>> {
    // A package may have replaced the file that this program came from.
    let mut command = Command::new("/proc/self/exe");
    command
        .arg0("tagflow")
        .args(["sentinel", "--socket"])
        .arg(socket);
    // In a group of its own, it misses the terminal's signals.
    command.process_group(0).stdin(Stdio::null());
    let mut child = command
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?;
    let reaper = thread::Builder::new().name("sentinel".into());
    let (reaper, began) = (reaper.spawn(move || child.wait())?, Instant::now());
    loop {
        thread::sleep(Duration::from_millis(2));
        match join(terms) {
            Err(_) if !reaper.is_finished() && began.elapsed() < PATIENCE => {}
            joined => return joined,
        }
    }
}

impl Link {
    /// It never waits.
    fn tell(&self) {
        if let Some(((_, stream), reading)) = self.sentinel.as_ref().zip(self.reading) {
            let line = serde_json::to_string(&Request::Date(reading)).expect("it has only numbers");
            let flags = rustix::net::SendFlags::DONTWAIT;
            let _ = rustix::net::send(stream, (line + "\n").as_bytes(), flags);
        }
    }
}

/// Takes the steady clock's reading at this time.
pub fn note_date(now: Nanos, Date { era, ms }: Date) {
    let mut link = LINK.lock().unwrap();
    let is_fresh = |it: Reading| it.era == era && ms.wrapping_sub(it.ms) < READING_LIFE_MS;
    if !link.reading.is_some_and(is_fresh) {
        let at = clock::to_machine(now as i64);
        link.reading = Some(Reading { era, ms, at });
        link.tell();
    }
}

/// What the last daemon's steady clock would read at this time, had it run on.
pub fn earlier_date(now: Nanos) -> Option<Date> {
    let Reading { era, ms, at } = LINK.lock().unwrap().reading?;
    let ms = ms.wrapping_add(((clock::to_machine(now as i64) - at) / MILLISECOND as i64) as u32);
    Some(Date { era, ms })
}

/// Whether a file was sound between these times. The sync may have much to write for other programs, so the wait keeps
/// no thread and no visit to the disk. It fails only once the disk has written nothing for the pace's patience.
pub(in crate::source) async fn ask(
    file: &Pinned,
    excused_until: i64,
    watched_since: Nanos,
    is_prompt: bool,
    pace: &Pace,
) -> Result<io::Result<Finding>, Fault> {
    let mut asked = None;
    let attempt = || {
        let mut wait = Timespec::default();
        if asked.is_none()
            && let Ok(turn) = Visit::about(file.device())
        {
            match put_question(file, excused_until, watched_since, is_prompt) {
                Ok(stream) => (asked, wait) = (Some((stream, turn)), FIRST_WAIT),
                Err(error) => return Ok(Err(error)),
            }
        }
        match &asked {
            Some((stream, _)) if is_readable(stream, wait) => Ok(receive(BufReader::new(stream))),
            _ => Err(sectors_written(file.device())),
        }
    };
    pace.persist(&file.path, attempt).await
}

fn is_readable(stream: &UnixStream, wait: Timespec) -> bool {
    poll(&mut [PollFd::new(stream, PollFlags::IN)], Some(&wait)) == Ok(1)
}

/// `None` for Btrfs and overlays, whose device numbers name no disk.
fn sectors_written(device: u64) -> Option<u64> {
    let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    let counts = fs::read_to_string(path).ok()?;
    counts.split_whitespace().nth(6)?.parse().ok()
}

fn put_question(
    file: &Pinned,
    excused_until: i64,
    watched_since: Nanos,
    is_prompt: bool,
) -> io::Result<UnixStream> {
    let address = LINK.lock().unwrap().sentinel.clone().map(|it| it.0);
    let stream = connect(&address.ok_or(io::ErrorKind::NotConnected)?)?;
    let question = Question {
        path: (&*file.path).into(),
        file: (file.identity.0, file.identity.1),
        is_in_memory: !file.is_at_risk(),
        is_prompt,
        excused_until: clock::to_machine(excused_until),
        watched_since: clock::to_machine(watched_since as i64),
    };
    send(&stream, &Request::Vouch(question)).map(|()| stream)
}

//! The threads that read bursts from their sources, seal them and send them. A slow source holds
//! up a lane, never the engine.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::thread;

use tagflow_protocol::io::Burst;
use tagflow_protocol::request::Error;
use tagflow_protocol::transport::DataHeader;
use tagflow_protocol::{MICROSECOND, Nanos};

use super::Sockets;
use super::socket::SEND_BYTES;
use crate::engine::{Mail, Mailer, clock};
use crate::seal::{DATA_OVERHEAD, Session};
use crate::source::{Cursor, Opened, Roots};

/// Bursts that may wait for a lane. Any more are dropped, and granted again later.
const MAX_JOBS: usize = 4_096;
/// The most that is read at once.
const READ_BYTES: usize = 4 * SEND_BYTES;
/// How long a lane spins for its turn before it sleeps. Waking takes longer than a whole send.
const SPIN: Nanos = 30 * MICROSECOND;

/// Set when a job has been sent. The receiver takes a gap in a flow for loss, so lanes read and
/// seal a flow's bursts side by side, and then send them in turn.
type Sent = Arc<OnceLock<()>>;

pub struct Job {
    pub burst: Burst,
    pub source: Arc<Opened>,
    pub route: Route,
    /// The boot that the burst's token and handle belong to.
    pub boot: u64,
}

pub enum Route {
    /// Back to this host's own engine.
    Local,
    Peer(SocketAddr, Arc<Session>),
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// The latest job that a lane has taken of each flow, by the flow's handle.
    latest: Vec<(u64, Sent)>,
    asleep: usize,
    closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    work: Condvar,
}

pub struct Lanes {
    shared: Arc<Shared>,
    staged: Vec<Job>,
}

impl Lanes {
    pub fn start(
        count: usize,
        sockets: &Arc<Sockets>,
        roots: &Arc<Roots>,
        mailer: &Mailer,
    ) -> io::Result<Self> {
        let lanes = Self {
            shared: Arc::default(),
            staged: Vec::new(),
        };
        for _ in 0..count {
            let shared = lanes.shared.clone();
            let lane = Lane {
                sockets: sockets.clone(),
                mailer: mailer.clone(),
                cursor: Cursor::new(roots.clone()),
                plain: vec![0; READ_BYTES].into(),
                sealed: vec![0; 2 * READ_BYTES].into(),
                previous: None,
            };
            let builder = thread::Builder::new().name("lane".into());
            builder.spawn(move || lane.run(&shared))?;
        }
        Ok(lanes)
    }

    pub fn push(&mut self, job: Job) {
        self.staged.push(job);
    }

    /// Hands the pushed jobs to the lanes.
    pub fn flush(&mut self) {
        if self.staged.is_empty() {
            return;
        }
        let mut queue = self.shared.queue.lock().unwrap();
        let room = MAX_JOBS - queue.jobs.len();
        queue.jobs.extend(self.staged.drain(..).take(room));
        let wake = queue.asleep.min(queue.jobs.len());
        drop(queue);
        (0..wake).for_each(|_| self.shared.work.notify_one());
    }
}

/// The threads are not joined, because one may be stuck on a dead disk.
impl Drop for Lanes {
    fn drop(&mut self) {
        let mut queue = self.shared.queue.lock().unwrap();
        queue.closed = true;
        queue.jobs.clear();
        self.shared.work.notify_all();
    }
}

struct Lane {
    sockets: Arc<Sockets>,
    mailer: Mailer,
    cursor: Cursor,
    plain: Box<[u8]>,
    sealed: Box<[u8]>,
    /// The job to wait for before sending.
    previous: Option<Sent>,
}

impl Lane {
    fn run(mut self, shared: &Shared) {
        while let Some((job, sent)) = self.next(shared) {
            let result = self.serve(&job);
            await_turn(&mut self.previous);
            let _ = sent.set(());
            if let Err(error) = result {
                self.mailer.send(Mail::Source {
                    boot: job.boot,
                    token: job.burst.source.token,
                    result: Err(error),
                });
            }
        }
    }

    fn next(&mut self, shared: &Shared) -> Option<(Job, Sent)> {
        let mut queue = shared.queue.lock().unwrap();
        while queue.jobs.is_empty() && !queue.closed {
            if self.cursor.is_open() {
                // An open file would keep its disk space after the client has deleted it.
                drop(queue);
                self.cursor.close();
                queue = shared.queue.lock().unwrap();
                continue;
            }
            queue.asleep += 1;
            queue = shared.work.wait(queue).unwrap();
            queue.asleep -= 1;
        }
        let job = queue.jobs.pop_front()?;
        let (handle, sent) = (job.burst.header.handle, Sent::default());
        queue.latest.retain(|(_, sent)| sent.get().is_none());
        let same_flow = queue.latest.iter().position(|latest| latest.0 == handle);
        self.previous = same_flow.map(|at| queue.latest.swap_remove(at).1);
        queue.latest.push((handle, sent.clone()));
        Some((job, sent))
    }

    fn serve(&mut self, job: &Job) -> Result<(), Error> {
        let Burst { source, length, .. } = job.burst;
        let mut header = job.burst.header;
        let end = header.offset + u64::from(length);
        // Whole datagrams, so that none in the middle of a burst is short.
        let most = match &job.route {
            Route::Local => READ_BYTES,
            Route::Peer(_, session) => {
                READ_BYTES - READ_BYTES % (session.datagram_bytes() - DATA_OVERHEAD)
            }
        };
        while header.offset < end {
            let length = most.min((end - header.offset) as usize);
            let plain = &mut self.plain[..length];
            if !self
                .cursor
                .read(&job.source, source.part, header.offset, plain)?
            {
                return Ok(());
            }
            match &job.route {
                Route::Local => {
                    let (boot, bytes) = (job.boot, plain.to_vec());
                    await_turn(&mut self.previous);
                    self.mailer.send(Mail::LocalData {
                        boot,
                        header,
                        bytes,
                    });
                }
                Route::Peer(address, session) => self.send(*address, session, header, length),
            }
            header.offset += length as u64;
        }
        Ok(())
    }

    /// Sends the first `length` bytes of `plain`.
    fn send(&mut self, to: SocketAddr, session: &Session, header: DataHeader, length: usize) {
        let (plain, size) = (&self.plain[..length], session.datagram_bytes());
        let Some(sealed) = session.seal_data(header, plain, size, &mut self.sealed) else {
            return;
        };
        await_turn(&mut self.previous);
        let mut batches = sealed.chunks(self.sockets.batch_datagrams(size) * size);
        let sent = batches.try_for_each(|batch| self.sockets.send_data(to, batch, size));
        if sent.is_err() && session.shrink_below(size.min(sealed.len())) {
            self.send(to, session, header, length);
        }
    }
}

fn await_turn(previous: &mut Option<Sent>) {
    if let Some(previous) = previous.take() {
        let start = clock::now();
        while previous.get().is_none() && clock::now() < start + SPIN {
            std::hint::spin_loop();
        }
        previous.wait();
    }
}

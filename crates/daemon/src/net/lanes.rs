//! The sending threads. Each claims the plan's next record when the link's clock allows, then reads,
//! seals and writes it to its own connection. None waits for the engine while the plan lasts.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Condvar, Mutex, RwLock};
use std::time::Duration;

use aws_lc_rs::aead::{Aad, LessSafeKey};
use rustc_hash::FxHashMap;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use tagflow_protocol::transport::{Chunk, Run};
use tagflow_protocol::{HostId, Nanos};

use super::Sink;
use super::stream::{self, HELLO_BYTES, LENGTH_BYTES, Shape, TAG_BYTES};
use crate::engine::{Mail, Mailer, clock};
use crate::seal::{Session, nonce};
use crate::source::{Cursor, Opened, Roots, Wait};

/// Every IPv4 and IPv6 path carries this.
const NARROW_SEGMENT_BYTES: usize = 1_200;
const MOST_CHUNKS: usize = 64;
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Job {
    pub run: Run,
    pub source: Arc<Opened>,
    /// `None` leads back to this host.
    pub route: Option<(SocketAddr, Arc<Session>)>,
    pub boot: u64,
}

#[derive(Default)]
struct Feed {
    jobs: VecDeque<Job>,
    /// What the engine has yet to hear: a flow's handle, and the end of its claimed bytes.
    claims: Vec<(u64, u64)>,
    claimed_bytes: u64,
    report_after: u64,
    /// When the link will have carried all that was claimed.
    idle_at: Nanos,
    /// Lanes that wait for the clock, and for a plan.
    timed: u64,
    idle: usize,
    closed: bool,
}

#[derive(Default)]
struct Shared {
    feed: Mutex<Feed>,
    work: Condvar,
}

pub struct Lanes(Arc<Shared>);

impl Lanes {
    pub fn start(
        shape: Shape,
        roots: &Arc<Roots>,
        mailer: &Mailer,
        sink: &Arc<RwLock<Sink>>,
    ) -> Self {
        let shared = Arc::<Shared>::default();
        for number in 0..shape.lanes {
            let lane = Lane {
                number: number as u8,
                shape,
                shared: shared.clone(),
                mailer: mailer.clone(),
                sink: sink.clone(),
                cursor: Cursor::new(roots.clone(), Wait::AsNeeded),
                connections: FxHashMap::default(),
                blocked: Vec::new(),
                buffer: vec![0; shape.record_bytes + (MOST_CHUNKS + 1) * Chunk::MOST_BYTES],
            };
            let builder = std::thread::Builder::new().name("lane".into());
            builder
                .spawn(|| lane.serve())
                .expect("a thread can be started");
        }
        Self(shared)
    }

    pub fn take_claims(&self) -> Vec<(u64, u64)> {
        let mut feed = self.0.feed.lock().unwrap();
        feed.claimed_bytes = 0;
        std::mem::take(&mut feed.claims)
    }

    pub fn replace(&self, mut jobs: VecDeque<Job>, report_after: u64) {
        let mut feed = self.0.feed.lock().unwrap();
        // The lanes went on while the plan was made.
        for &(handle, end) in &feed.claims {
            jobs.retain_mut(|Job { run, .. }| {
                if run.handle == handle {
                    run.next.offset = end;
                }
                run.handle != handle || end < run.end
            });
        }
        let call = feed.idle > 0 && !jobs.is_empty();
        std::mem::swap(&mut feed.jobs, &mut jobs);
        feed.report_after = report_after;
        drop(feed);
        if call {
            self.0.work.notify_all();
        }
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        self.0.feed.lock().unwrap().closed = true;
        self.0.work.notify_all();
    }
}

struct Connection {
    socket: TcpStream,
    session: u32,
    key: LessSafeKey,
    records: u64,
}

struct Lane {
    number: u8,
    shape: Shape,
    shared: Arc<Shared>,
    mailer: Mailer,
    sink: Arc<RwLock<Sink>>,
    cursor: Cursor,
    connections: FxHashMap<HostId, Connection>,
    /// Peers whose connection still holds a record unsent.
    blocked: Vec<HostId>,
    buffer: Vec<u8>,
}

impl Lane {
    fn serve(mut self) {
        stream::yield_to_engine();
        let mut record = Vec::new();
        while self.claim(&mut record) {
            let Some(Job { run, route, .. }) = record.first().cloned() else {
                continue;
            };
            let end = self.read(&mut record);
            match route {
                None => Sink::take(&self.sink, run.to, &self.buffer[LENGTH_BYTES..end]),
                // What a broken connection lost is found by the protocol's probes.
                Some((address, session)) => {
                    if let Err(error) = self.write(address, &session, end) {
                        tracing::warn!(peer = run.to, %error, "a connection broke");
                        self.connections.remove(&run.to);
                    }
                }
            }
        }
    }

    /// Claims a record's chunks, or waits a while and claims none. False is an order to stop.
    fn claim(&mut self, record: &mut Vec<Job>) -> bool {
        let full = self.shape.record_bytes;
        let clogged = |Connection { socket, .. }: &Connection| {
            stream::unsent_bytes(socket) > full / 2 && !stream::is_stuck(socket)
        };
        self.blocked
            .retain(|peer| self.connections.get(peer).is_some_and(clogged));
        let mut guard = self.shared.feed.lock().unwrap();
        let (feed, now) = (&mut *guard, clock::now());
        if feed.closed {
            return false;
        }
        let ready = |job: &Job| {
            job.route.is_none() || (feed.idle_at <= now && !self.blocked.contains(&job.run.to))
        };
        let Some(at) = feed.jobs.iter().position(ready) else {
            if feed.jobs.is_empty() {
                feed.idle += 1;
                let linger =
                    Duration::from_millis(if self.cursor.is_open() { 50 } else { 1 << 30 });
                let (mut feed, waited) = self.shared.work.wait_timeout(guard, linger).unwrap();
                feed.idle -= 1;
                drop(feed);
                if waited.timed_out() {
                    self.cursor.close();
                }
            } else {
                // Each waits for a later record than the last, and so covers for one that is late.
                let turn = feed.timed + u64::from(feed.idle_at <= now);
                let wait = feed.idle_at.saturating_sub(now) + turn * self.shape.time_of(full);
                feed.timed += 1;
                drop(guard);
                std::thread::sleep(Duration::from_nanos(wait));
                self.shared.feed.lock().unwrap().timed -= 1;
            }
            return true;
        };
        let (to, mut room) = (feed.jobs[at].run.to, full as u64);
        while let Some(job) = feed.jobs.get_mut(at).filter(|job| job.run.to == to) {
            let next = &mut job.run.next;
            let left = job.run.end - next.offset;
            // Only a flow's first record could be ragged, so it starts a new one.
            if (left > room && !record.is_empty()) || record.len() == MOST_CHUNKS {
                break;
            }
            next.length = left.min(room) as u32;
            room -= u64::from(next.length);
            record.push(job.clone());
            let run = &mut job.run;
            run.next.offset += u64::from(run.next.length);
            feed.claims.pop_if(|claim| claim.0 == run.handle);
            feed.claims.push((run.handle, run.next.offset));
            if run.next.offset < run.end {
                break;
            }
            feed.jobs.remove(at);
        }
        let bytes = full - room as usize;
        if record[0].route.is_some() {
            let start = feed.idle_at.max(now.saturating_sub(self.shape.catch_up));
            feed.idle_at = start + self.shape.time_of(bytes + 64 * record.len());
            feed.claimed_bytes += bytes as u64;
        }
        let report = feed.claimed_bytes >= feed.report_after || feed.jobs.len() <= at;
        drop(guard);
        if report {
            self.mailer.wake();
        }
        true
    }

    /// Reads the chunks into the buffer, and returns where they end.
    fn read(&mut self, record: &mut Vec<Job>) -> usize {
        let mut end = LENGTH_BYTES;
        for Job {
            run, source, boot, ..
        } in record.drain(..)
        {
            let start = end + run.next.encode(&mut self.buffer[end..]);
            let bytes = &mut self.buffer[start..][..run.next.length as usize];
            match self
                .cursor
                .read(&source, run.source.part, run.next.offset, bytes)
            {
                Ok(true) => end = start + bytes.len(),
                Ok(false) => {}
                Err(error) => self.mailer.send(Mail::Source {
                    boot,
                    token: run.source.token,
                    result: Err(error),
                }),
            }
        }
        end
    }

    fn write(&mut self, address: SocketAddr, session: &Session, end: usize) -> io::Result<()> {
        let peer = session.peer;
        // The peer answers small messages, so its path may be dropping large packets in silence.
        let open = self.connections.get(&peer);
        let narrow = open.is_some_and(|open| stream::is_stuck(&open.socket));
        if narrow || open.is_none_or(|open| open.session != session.peer_id) {
            self.connections
                .insert(peer, self.connect(address, session, narrow)?);
        }
        let connection = self.connections.get_mut(&peer).expect("it is connected");
        let (length, body) = self.buffer[..end].split_at_mut(LENGTH_BYTES);
        length.copy_from_slice(&((end + TAG_BYTES) as u32).to_le_bytes());
        let tag = connection.key.seal_in_place_separate_tag(
            nonce(connection.records),
            Aad::empty(),
            body,
        );
        connection.records += 1;
        self.buffer[end..][..TAG_BYTES].copy_from_slice(tag.map_err(io::Error::other)?.as_ref());
        connection
            .socket
            .write_all(&self.buffer[..end + TAG_BYTES])?;
        self.blocked.push(peer);
        Ok(())
    }

    fn connect(
        &self,
        address: SocketAddr,
        session: &Session,
        narrow: bool,
    ) -> io::Result<Connection> {
        let family = if address.is_ipv4() {
            AddressFamily::INET
        } else {
            AddressFamily::INET6
        };
        let socket =
            rustix::net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        let mut socket = TcpStream::from(socket);
        stream::tune(&socket, &self.shape);
        if narrow {
            stream::set_option(
                &socket,
                libc::IPPROTO_TCP,
                libc::TCP_MAXSEG,
                NARROW_SEGMENT_BYTES,
            );
        }
        socket.set_write_timeout(Some(2 * PATIENCE))?;
        rustix::net::connect(&socket, &address)?;
        socket.set_write_timeout(Some(10 * PATIENCE))?;
        let mut hello = [self.number; HELLO_BYTES];
        hello[..4].copy_from_slice(&session.peer_id.to_le_bytes());
        // The crypto library spends 45 ms on seeding its own generator.
        rustix::rand::getrandom(&mut hello[5..], rustix::rand::GetRandomFlags::empty())?;
        socket.write_all(&hello)?;
        Ok(Connection {
            socket,
            session: session.peer_id,
            key: session.stream_key(true, &hello),
            records: 0,
        })
    }
}

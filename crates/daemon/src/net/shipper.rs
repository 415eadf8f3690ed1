//! Reads one burst from its source, seals it and sends it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use tagflow_protocol::io::Burst;
use tagflow_protocol::request::Error;

use super::Sockets;
use super::count::Count;
use super::socket::{SEND_BYTES, Unsent};
use crate::engine::tuning;
use crate::seal::Session;
use crate::source::{Cursor, Opened, Roots, Wait};

pub struct Job {
    pub burst: Burst,
    pub source: Arc<Opened>,
    /// `None` for a flow within this host.
    pub route: Option<Route>,
}

pub struct Route {
    pub address: SocketAddr,
    pub session: Arc<Session>,
    pub stripe: u8,
}

/// The bytes of a burst that have left, and whether another thread sends the rest.
#[derive(Default)]
pub struct Progress {
    sent: AtomicU32,
    taken_over: AtomicBool,
}

impl Progress {
    /// What is left of the burst, if no other thread has taken that. Its own thread stops after the
    /// send that it is in, whose bytes may then arrive twice.
    pub fn take_over(&self, mut burst: Burst) -> Option<Burst> {
        let sent = self.sent.load(Relaxed);
        if self.taken_over.swap(true, Relaxed) || sent == burst.length {
            return None;
        }
        if sent > 0 {
            burst.header = burst.header.after(sent as usize);
            (burst.offset, burst.length) = (burst.offset + u64::from(sent), burst.length - sent);
        }
        Some(burst)
    }
}

pub enum Shipped {
    Sent,
    /// The flow is within this host, and its bytes are in [`Shipper::last_read`].
    Read,
    /// The disk or the socket was not ready for the rest.
    NotReady,
    /// A fault of the source.
    Failed(Error),
}

pub struct Shipper {
    sockets: Arc<Sockets>,
    wait: Wait,
    pub cursor: Cursor,
    plain: Vec<u8>,
    read: usize,
    sealed: Box<[u8]>,
}

impl Shipper {
    pub fn new(sockets: &Arc<Sockets>, roots: &Arc<Roots>, wait: Wait) -> Self {
        Self {
            sockets: sockets.clone(),
            wait,
            cursor: Cursor::new(roots.clone(), wait),
            plain: Vec::new(),
            read: 0,
            sealed: vec![0; SEND_BYTES].into(),
        }
    }

    /// Reads a job's bytes, and sends them if it has a route.
    pub fn ship(&mut self, job: &Job, progress: &Progress) -> Shipped {
        let Burst { source, offset, .. } = job.burst;
        self.read = job.burst.length as usize;
        self.plain.resize(self.plain.len().max(self.read), 0);
        let plain = &mut self.plain[..self.read];
        match (
            self.cursor.read(&job.source, source.part, offset, plain),
            &job.route,
        ) {
            (Err(error), _) => Shipped::Failed(error),
            (Ok(false), _) => Shipped::NotReady,
            (Ok(true), None) => Shipped::Read,
            (Ok(true), Some(route)) => {
                let mut counted = Count::default();
                let shipped = self.send(route, &job.burst, progress, &mut counted);
                self.sockets.count_sent(counted);
                shipped
            }
        }
    }

    pub fn last_read(&self) -> &[u8] {
        &self.plain[..self.read]
    }

    /// Seals no more at a time than one call sends, so that the kernel copies it from the cache.
    fn send(
        &mut self,
        route: &Route,
        burst: &Burst,
        progress: &Progress,
        counted: &mut Count,
    ) -> Shipped {
        let (mut header, mut rest) = (burst.header, &self.plain[..self.read]);
        let size = burst.shape.datagram_bytes as usize;
        let datagrams = match burst.shape.batched {
            true => self.sockets.batch_datagrams(size),
            false => 1,
        };
        while !rest.is_empty() && !progress.taken_over.load(Relaxed) {
            let out = &mut self.sealed[..datagrams * size];
            // A key that is worn out loses the burst.
            let Some((batch, flow_bytes)) =
                (route.session).seal_data(header, route.stripe, rest, size, out)
            else {
                break;
            };
            match self.sockets.send_data(route, batch, size, self.wait) {
                Ok(()) => counted.data(batch.len().div_ceil(size), batch.len(), flow_bytes),
                // The protocol finds a smaller size, as it does where a switch drops them.
                Err(Unsent::TooLarge) => break,
                Err(Unsent::NoRoom) => return Shipped::NotReady,
            }
            progress.sent.fetch_add(flow_bytes as u32, Relaxed);
            (header, rest) = (header.after(flow_bytes), &rest[flow_bytes..]);
        }
        Shipped::Sent
    }

    /// Gives up its buffers' memory until the next burst.
    pub fn rest(&mut self) {
        (self.plain, self.read) = (Vec::new(), 0);
        tuning::release(&mut self.sealed);
    }
}

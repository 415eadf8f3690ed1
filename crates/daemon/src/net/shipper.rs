//! Reads one burst from its source, seals it and sends it.

use std::net::SocketAddr;
use std::sync::Arc;

use tagflow_protocol::io::Burst;
use tagflow_protocol::request::Error;

use super::Sockets;
use super::socket::{SEND_BYTES, Unsent};
use crate::seal::Session;
use crate::source::{Cursor, Opened, Roots, Wait};

pub struct Job {
    pub burst: Burst,
    pub source: Arc<Opened>,
    /// `None` for a flow within this host.
    pub route: Option<Route>,
    /// The boot that the burst's token and handle belong to.
    pub boot: u64,
}

pub struct Route {
    pub address: SocketAddr,
    pub session: Arc<Session>,
    pub stripe: u8,
}

pub struct Shipper {
    sockets: Arc<Sockets>,
    wait: Wait,
    pub cursor: Cursor,
    plain: Vec<u8>,
    sealed: Box<[u8]>,
}

impl Shipper {
    pub fn new(sockets: &Arc<Sockets>, roots: &Arc<Roots>, wait: Wait) -> Self {
        Self {
            sockets: sockets.clone(),
            wait,
            cursor: Cursor::new(roots.clone(), wait),
            plain: Vec::new(),
            sealed: vec![0; SEND_BYTES].into(),
        }
    }

    /// Reads a job's bytes, and sends them if it has a route. Gives `None` if the disk or the
    /// socket was not ready, and an error for a fault of the source.
    pub fn ship(&mut self, job: &Job) -> Result<Option<&[u8]>, Error> {
        let Burst { source, offset, .. } = job.burst;
        let length = job.burst.length as usize;
        self.plain.resize(self.plain.len().max(length), 0);
        let plain = &mut self.plain[..length];
        let shipped = self.cursor.read(&job.source, source.part, offset, plain)?
            && job
                .route
                .as_ref()
                .is_none_or(|route| self.send(route, &job.burst));
        Ok(shipped.then(|| &self.plain[..length]))
    }

    /// Seals no more at a time than one call sends, so that the kernel copies it from the cache.
    fn send(&mut self, route: &Route, burst: &Burst) -> bool {
        let Route {
            session, stripe, ..
        } = route;
        let (mut header, mut rest) = (burst.header, &self.plain[..burst.length as usize]);
        let size = burst.shape.datagram_bytes as usize;
        let datagrams = match burst.shape.batched {
            true => self.sockets.batch_datagrams(size),
            false => 1,
        };
        while !rest.is_empty() {
            let out = &mut self.sealed[..datagrams * size];
            let Some((batch, flow_bytes)) = session.seal_data(header, *stripe, rest, size, out)
            else {
                return false;
            };
            match self.sockets.send_data(route, batch, size, self.wait) {
                Ok(()) => self.sockets.count_sent(batch, size, flow_bytes),
                // The protocol finds a smaller size, as it does where a switch drops them.
                Err(Unsent::TooLarge) => break,
                Err(Unsent::NoRoom) => return false,
            }
            (header, rest) = (header.after(flow_bytes), &rest[flow_bytes..]);
        }
        true
    }
}

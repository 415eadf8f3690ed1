//! One host on one thread: the transport and the control plane behind a single interface.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

use crate::control::{HostConfig, Plane};
use crate::io::{Boot, Burst, Fresh, Output, Piece, kind};
use crate::transport::{DataHeader, Transport};
use crate::{Checksums, FlowKey, HostId, Nanos, earlier};

/// One host's protocol state, for a driver with one thread. The daemon runs the two halves apart.
///
/// It also has the methods of its [`Plane`]. After any `handle_*` call or burst, drain
/// [`Host::poll_output`] and [`Host::poll_datagram`], then sleep until [`Host::next_deadline`] or
/// [`Host::next_burst`].
pub struct Host {
    transport: Transport,
    plane: Plane,
    /// How long the halves wait to meet once one has something for the other, and when they will.
    lag: Nanos,
    meeting: Option<Nanos>,
    /// Outputs whose commands have been carried out. A discard must not wait for later commands.
    cleared: VecDeque<Output>,
    now: Nanos,
}

impl Deref for Host {
    type Target = Plane;

    fn deref(&self) -> &Plane {
        &self.plane
    }
}

impl DerefMut for Host {
    fn deref_mut(&mut self) -> &mut Plane {
        &mut self.plane
    }
}

impl Host {
    pub fn new(config: HostConfig, boot: Boot) -> Self {
        Self {
            transport: Transport::new(config.host, config.transport.clone(), boot.seed),
            lag: 0,
            meeting: None,
            cleared: VecDeque::new(),
            now: boot.now,
            plane: Plane::new(config, boot),
        }
    }

    /// Delays commands and events between the halves, as a late thread of the daemon does.
    pub fn set_lag(&mut self, lag: Nanos) {
        self.lag = lag;
    }

    /// Any unsealed datagram without flow bytes.
    pub fn handle_datagram(&mut self, now: Nanos, from: HostId, bytes: &[u8]) {
        match bytes.first() == Some(&kind::CONTROL) {
            true => self.plane.handle_datagram(now, from, bytes),
            false => _ = self.transport.handle_datagram(now, from, bytes),
        }
        self.meet(now);
    }

    /// `length` bytes of one flow, from one datagram or several adjacent ones. Returns the part
    /// to store, if any is new.
    pub fn handle_data(
        &mut self,
        now: Nanos,
        from: HostId,
        header: DataHeader,
        length: u32,
    ) -> Option<Fresh> {
        self.transport.handle_data(now, from, header, length)
    }

    /// All of a copy is stored. Say so before its last piece is reported saved.
    pub fn handle_whole(&mut self, key: FlowKey, sums: Checksums) {
        self.transport.handle_whole(key, sums);
    }

    pub fn handle_saved(&mut self, now: Nanos, piece: Piece) {
        self.transport.handle_saved(now, piece);
        self.meet(now);
    }

    pub fn handle_timeout(&mut self, now: Nanos) {
        self.transport.handle_timeout(now);
        self.meet(now);
        self.plane.handle_timeout(now);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.meet(self.now.max(self.plane.now()));
        let later = || (!self.plane.port.has_requests()).then(|| self.plane.poll_output())?;
        self.cleared.pop_front().or_else(later)
    }

    /// A datagram for a peer's `handle_datagram`. A host also sends to itself: the driver hands
    /// that back without a link.
    pub fn poll_datagram(&mut self, now: Nanos) -> Option<(HostId, Vec<u8>)> {
        self.meet(now);
        loop {
            if let Some((to, bytes)) = self.plane.poll_datagram(now) {
                self.transport.charge(now, bytes.len());
                return Some((to, bytes));
            }
            let datagram = self.transport.poll_datagram(now);
            if !self.meet(now) || datagram.is_some() {
                return datagram;
            }
        }
    }

    /// Flow bytes to send now, perhaps to this host itself. A driver asks only when it is free to
    /// send them, so that the order is chosen as late as possible.
    pub fn poll_burst(&mut self, now: Nanos) -> Option<Burst> {
        self.transport.poll_burst(now)
    }

    /// When to call [`Host::poll_burst`] next, if there is credit to spend.
    pub fn next_burst(&self) -> Option<Nanos> {
        self.transport.next_burst()
    }

    /// When to call [`Host::handle_timeout`].
    pub fn next_deadline(&self) -> Option<Nanos> {
        // A poll can leave outputs behind, and a driver that drained those first must come back.
        let undrained = self.plane.has_output() || self.has_news_in_plane();
        let own = self.meeting.filter(|_| self.cleared.is_empty());
        let own = own.or((undrained || !self.cleared.is_empty()).then(|| self.plane.now()));
        let halves = earlier(self.transport.next_deadline(), self.plane.next_timer());
        earlier(halves, own)
    }

    /// Counters and queues, for metrics.
    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    /// For the settings that a driver may change as it runs.
    pub fn transport_mut(&mut self) -> &mut Transport {
        &mut self.transport
    }

    /// Stewards advance when the halves meet. So under a lag they take messages in batches, as in a busy daemon.
    #[inline]
    fn has_news_in_plane(&self) -> bool {
        self.plane.port.has_requests() || self.plane.has_stirred_stewards()
    }

    /// Lets the halves tell each other all that they have. Returns whether they had anything.
    #[inline]
    fn meet(&mut self, now: Nanos) -> bool {
        self.now = now;
        let is_due = |host: &Self| host.has_news_in_plane() || host.transport.has_events();
        if !is_due(self) && !self.transport.has_totals() {
            self.meeting = None;
            return false;
        }
        if *self.meeting.get_or_insert(now + self.lag) > now {
            return false;
        }
        self.meeting = None;
        loop {
            (self.plane.port).exchange(now, &mut self.transport, usize::MAX);
            self.plane.handle_notices(now);
            self.plane.advance_stewards(now);
            if !self.plane.port.has_requests() && !self.transport.has_events() {
                self.cleared
                    .extend(std::iter::from_fn(|| self.plane.poll_output()));
                return true;
            }
        }
    }
}

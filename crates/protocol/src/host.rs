//! One host: the transport and the control plane behind a single interface.

use std::sync::Arc;

use crate::control::{self, Control};
use crate::io::{Boot, Burst, Fingerprint, Fresh, Output, Piece, SourceInfo, kind};
use crate::request::{Error, Request, RequestId};
use crate::transport::{self, DataHeader, Transport};
use crate::{CoflowId, FlowKey, HostId, Nanos, Ticket};

#[derive(Clone, Debug)]
pub struct Config {
    pub host: HostId,
    /// Every host of the cluster, in ascending order.
    pub hosts: Arc<[HostId]>,
    pub transport: transport::Config,
    pub control: control::Config,
}

/// One host's protocol state. After any `handle_*` call or burst, drain [`Host::poll_output`] and
/// [`Host::poll_datagram`], then sleep until [`Host::next_deadline`] or [`Host::next_burst`].
pub struct Host {
    transport: Transport,
    control: Control,
}

impl Host {
    pub fn new(config: Config, boot: Boot) -> Self {
        let mut transport = Transport::new(config.host, config.transport.clone(), boot.seed);
        let mut control = Control::new(config, boot);
        control.settle(&mut transport);
        Self { transport, control }
    }

    /// Any unsealed datagram without flow bytes.
    pub fn handle_datagram(&mut self, now: Nanos, from: HostId, bytes: &[u8]) {
        if bytes.first() == Some(&kind::CONTROL) {
            self.control(now, |control, _| control.handle_datagram(from, bytes));
        } else {
            self.transport.handle_datagram(now, from, bytes);
            self.take_events(now);
        }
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

    pub fn handle_saved(&mut self, now: Nanos, piece: Piece) {
        self.transport.handle_saved(now, piece);
        self.take_events(now);
    }

    /// The CRC-32C of a whole stored flow. Give it before the flow's last piece is reported saved,
    /// and after a boot. Without it, a source that was only touched cannot be sent again.
    pub fn handle_checksum(&mut self, key: FlowKey, crc32c: u32) {
        self.control.handle_checksum(key, crc32c);
    }

    pub fn handle_persisted(&mut self, now: Nanos, token: u64) {
        self.control(now, |control, _| control.handle_persisted(token));
    }

    /// Answers `OpenSource`. Also reports a source that later fails to read, or changes.
    pub fn handle_source(&mut self, now: Nanos, token: u64, result: Result<SourceInfo, Error>) {
        self.control(now, |control, net| {
            control.handle_source(net, token, result)
        });
    }

    /// What a source that `OpenSource` asks for was when this host opened it before, if it did.
    pub fn fingerprint(&self, token: u64) -> Option<Fingerprint> {
        self.control.fingerprint(token)
    }

    /// A stored flow failed its checksum, or is gone.
    pub fn handle_damage(&mut self, now: Nanos, key: FlowKey) {
        self.control(now, |control, net| control.handle_damage(net, key));
    }

    /// Bytes of flow data that the disk can still take. Called at boot and when it changes much.
    pub fn handle_free_space(&mut self, now: Nanos, bytes: u64) {
        self.control(now, |control, net| control.handle_free_space(net, bytes));
    }

    /// The most flow data that the disk could take if it were empty.
    pub fn handle_disk_capacity(&mut self, now: Nanos, bytes: u64) {
        self.control(now, |control, net| control.handle_disk_capacity(net, bytes));
    }

    /// Why flow data cannot be written, or `None` once it can. Meanwhile the host refuses to
    /// receive, and fails the coflows that wait for it to.
    pub fn handle_disk_fault(&mut self, now: Nanos, fault: Option<String>) {
        self.control(now, |control, net| control.handle_disk_fault(net, fault));
    }

    /// The wall clock's reading, given before each request and timeout.
    pub fn handle_wall_clock(&mut self, now: Nanos, unix_nanos: u64) {
        self.control.at(now).handle_wall_clock(unix_nanos);
    }

    pub fn handle_request(&mut self, now: Nanos, id: RequestId, request: Request) {
        self.control(now, |control, net| control.handle_request(net, id, request));
    }

    /// The client has gone, so the request needs no reply.
    pub fn abandon_request(&mut self, id: RequestId) {
        self.control.abandon_request(id);
    }

    pub fn handle_timeout(&mut self, now: Nanos) {
        self.transport.handle_timeout(now);
        self.take_events(now);
        if self.control.next_deadline().is_some_and(|at| at <= now) {
            self.control(now, Control::handle_timeout);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.control.poll_output()
    }

    /// A datagram for a peer's `handle_datagram`. A host also sends to itself: the driver hands
    /// that back without a link.
    pub fn poll_datagram(&mut self, now: Nanos) -> Option<(HostId, Vec<u8>)> {
        loop {
            if let Some((to, bytes)) = self.control.poll_transmit(now) {
                self.transport.charge(now, bytes.len());
                return Some((to, bytes));
            }
            let datagram = self.transport.poll_datagram(now);
            if !self.take_events(now) || datagram.is_some() {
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
        let deadline =
            control::earlier(self.transport.next_deadline(), self.control.next_deadline());
        // A poll can leave outputs behind, and a driver that drained those first must come back.
        control::earlier(deadline, self.control.outputs_since())
    }

    /// Takes up a new host list, in ascending order. Change it on every host, and wait until
    /// `handovers_left` is 0 on all of them before the next change.
    pub fn set_hosts(&mut self, now: Nanos, hosts: Arc<[HostId]>) -> Result<(), Error> {
        self.control(now, |control, _| control.set_hosts(hosts))
    }

    /// Takes up a host list, racks and limits together. An error changes nothing.
    pub fn reconfigure(
        &mut self,
        now: Nanos,
        hosts: Arc<[HostId]>,
        config: control::Config,
    ) -> Result<(), Error> {
        self.control(now, |control, _| control.reconfigure(hosts, config))
    }

    /// Takes up new limits, deadlines and quotas. New racks wait for the next host list.
    pub fn set_limits(&mut self, config: control::Config) {
        self.control.set_limits(config);
    }

    /// A draining host refuses to send or receive for new coflows. This survives a restart
    /// once `settings_synced` is true. The host can leave the list once `coflows_joined` is 0.
    pub fn set_draining(&mut self, draining: bool) {
        self.control.set_draining(draining);
    }

    pub fn stats(&self) -> control::Stats {
        self.control.stats()
    }

    /// The ID of a coflow that this host sends or receives for.
    pub fn coflow_of(&self, ticket: Ticket) -> Option<CoflowId> {
        self.control.coflow_of(ticket)
    }

    /// The tenant of a coflow that this host sends or receives for.
    pub fn tenant_of(&self, ticket: Ticket) -> Option<&str> {
        self.control.tenant_of(ticket)
    }

    /// Counters and queues, for metrics.
    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    /// For the settings that a driver may change as it runs.
    pub fn transport_mut(&mut self) -> &mut Transport {
        &mut self.transport
    }

    /// Runs an event on the control plane, and all that follows from it.
    fn control<T>(
        &mut self,
        now: Nanos,
        event: impl FnOnce(&mut Control, &mut Transport) -> T,
    ) -> T {
        let result = event(self.control.at(now), &mut self.transport);
        self.control.settle(&mut self.transport);
        self.take_events(now);
        result
    }

    /// Passes the transport's events to the control plane. Returns whether there were any.
    #[inline]
    fn take_events(&mut self, now: Nanos) -> bool {
        let mut any = false;
        while let Some(event) = self.transport.poll_event() {
            self.control
                .at(now)
                .handle_event(&mut self.transport, event);
            self.control.settle(&mut self.transport);
            any = true;
        }
        any
    }
}

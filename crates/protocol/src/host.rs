//! One host: the transport and the control plane behind a single interface.
#![allow(unused_variables)]

use std::sync::Arc;

use crate::io::{Boot, Output, Piece, SourceInfo, Transmit};
use crate::request::{Error, Request, RequestId};
use crate::transport::{self, DataHeader, Transport};
use crate::{FlowKey, HostId, Nanos, control};

#[derive(Clone, Debug)]
pub struct Config {
    pub host: HostId,
    /// Every host of the cluster, in ascending order.
    pub hosts: Arc<[HostId]>,
    pub transport: transport::Config,
    pub control: control::Config,
}

/// One host's protocol state. After any `handle_*` call, drain [`Host::poll_output`] and
/// [`Host::poll_transmit`], then sleep until [`Host::next_deadline`].
pub struct Host {
    transport: Transport,
}

impl Host {
    pub fn new(config: Config, boot: Boot) -> Self {
        todo!()
    }
    /// Any unsealed datagram that is not of kind `DATA`.
    pub fn handle_datagram(&mut self, now: Nanos, from: HostId, bytes: &[u8]) {
        todo!()
    }
    /// `length` bytes of one flow, from one datagram or several adjacent ones. Returns the part
    /// to store, if any is new.
    pub fn handle_data(
        &mut self,
        now: Nanos,
        from: HostId,
        header: DataHeader,
        length: u32,
    ) -> Option<Piece> {
        todo!()
    }
    pub fn handle_saved(&mut self, now: Nanos, piece: Piece) {
        todo!()
    }
    pub fn handle_persisted(&mut self, now: Nanos, token: u64) {
        todo!()
    }
    /// Answers `OpenSource`. Also reports a source that later fails to read, or changes.
    pub fn handle_source(&mut self, now: Nanos, token: u64, result: Result<SourceInfo, Error>) {
        todo!()
    }
    /// A stored flow failed its checksum, or is gone.
    pub fn handle_damage(&mut self, now: Nanos, key: FlowKey) {
        todo!()
    }
    /// Bytes of flow data that the disk can still take. Called at boot and when it changes much.
    pub fn handle_free_space(&mut self, now: Nanos, bytes: u64) {
        todo!()
    }
    /// The wall clock's reading, given before each request and timeout.
    pub fn handle_wall_clock(&mut self, now: Nanos, unix_nanos: u64) {
        todo!()
    }
    pub fn handle_request(&mut self, now: Nanos, id: RequestId, request: Request) {
        todo!()
    }
    /// The client has gone, so the request needs no reply.
    pub fn abandon_request(&mut self, id: RequestId) {
        todo!()
    }
    pub fn handle_timeout(&mut self, now: Nanos) {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
    pub fn poll_transmit(&mut self, now: Nanos) -> Option<Transmit> {
        todo!()
    }
    pub fn next_deadline(&self) -> Option<Nanos> {
        todo!()
    }
    /// Takes up a new host list, in ascending order. Change it on every host, and wait until
    /// `handovers_left` is 0 on all of them before the next change.
    pub fn set_hosts(&mut self, now: Nanos, hosts: Arc<[HostId]>) {
        todo!()
    }
    /// Takes up new limits, deadlines and quotas.
    pub fn set_limits(&mut self, config: control::Config) {
        todo!()
    }
    /// A draining host refuses to send or receive for new coflows. This survives a restart. The
    /// host can leave the list once `coflows_joined` is 0.
    pub fn set_draining(&mut self, draining: bool) {
        todo!()
    }
    pub fn stats(&self) -> control::Stats {
        todo!()
    }
    /// The ID of a coflow that this host sends or receives for.
    pub fn coflow_of(&self, ticket: crate::Ticket) -> Option<crate::CoflowId> {
        todo!()
    }
    /// Counters and queues, for metrics.
    pub fn transport(&self) -> &Transport {
        &self.transport
    }
}

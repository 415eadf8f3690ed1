//! The control plane as a driver sees it.

use std::net::SocketAddr;
use std::sync::Arc;

use super::Control;
use super::chain::{Chain, Machine, Progress, Proposal};
use super::context::Pump;
use super::membership::seconding;
use crate::io::{Boot, Footing, Output, SourceInfo, StoredFlow};
use crate::request::{Error, Request, RequestId};
use crate::transport::Port;
use crate::{Checksums, CoflowId, FlowKey, HostId, Nanos, Ticket, control};

/// One host's control plane. After any `handle_*` call, drain [`Plane::poll_output`] and
/// [`Plane::poll_datagram`]. Whenever its port or the transport has something for the other, let
/// them exchange it, and call [`Plane::handle_notices`].
pub struct Plane {
    control: Control,
    pub port: Port,
}

impl Plane {
    pub fn new(config: crate::HostConfig, boot: Boot) -> Self {
        let mut port = Port::default();
        let mut control = Control::new(config, boot, &mut port);
        control.settle(&mut port);
        Self { control, port }
    }

    /// An unsealed datagram that starts with [`kind::CONTROL`](crate::io::kind::CONTROL).
    pub fn handle_datagram(&mut self, now: Nanos, from: HostId, bytes: &[u8]) {
        if self.control.cx.disk_with_past().is_none() {
            self.control(now, |control, _| control.handle_datagram(from, bytes));
        }
    }

    /// A handshake has come from a host that the chain lacks, so there may be a later epoch.
    pub fn handle_stranger(&mut self, now: Nanos) {
        self.control(now, |it, _| it.membership.on_stranger(&mut it.cx));
    }

    /// Hosts that a seed has named. They are asked for later epochs, though this chain may lack them.
    pub fn add_contacts(&mut self, now: Nanos, contacts: &[HostId]) {
        self.control(now, |it, _| {
            it.membership.add_contacts(&mut it.cx, contacts)
        });
    }

    /// This machine's key, address and rack. The host proposes them until the chain has them.
    pub fn describe(&mut self, now: Nanos, machine: Machine) {
        self.control(now, |it, _| it.membership.describe(&mut it.cx, machine));
    }

    /// Makes a proposal that no call waits for. It is repeated until it is granted or refused.
    pub fn propose(&mut self, now: Nanos, proposal: Proposal) {
        self.control(now, |it, _| it.membership.propose(&mut it.cx, proposal));
    }

    /// Why the root last refused this admission of a machine.
    pub fn take_refusal(&mut self, admit: &Proposal) -> Option<Error> {
        self.control.membership.take_refusal(admit)
    }

    pub fn chain(&self) -> &Arc<Chain> {
        self.control.cx.chain()
    }

    /// The address of another machine that has started as this host, since this one did.
    pub fn displaced_by(&self) -> Option<SocketAddr> {
        self.control.membership.displaced_by(&self.control.cx)
    }

    /// Whether it hears from its cluster. If not, its chain may have old addresses.
    pub fn is_in_touch(&self) -> bool {
        self.control.membership.is_in_touch(&self.control.cx)
    }

    /// Whether this host's queues are long, and whether the peer last said that its own are.
    pub fn is_queued_up(&self) -> bool {
        self.control.cx.link().is_queued_up()
    }

    pub fn is_late(&self, peer: HostId) -> bool {
        self.control.cx.link().is_late(peer)
    }

    pub fn hears_no_neighbour(&self) -> bool {
        self.control.membership.hears_no_neighbour()
    }

    /// Whether the disk was not empty, or the root has since confirmed its chain.
    pub fn is_confirmed(&self) -> bool {
        self.control.cx.is_confirmed()
    }

    /// What a host that is not yet confirmed waits for, if it knows.
    pub fn awaited(&self) -> Option<String> {
        self.control.membership.awaited(&self.control.cx)
    }

    /// Takes in what the last exchange brought.
    pub fn handle_notices(&mut self, now: Nanos) {
        for peer in self.port.take_silent() {
            self.control(now, |control, _| control.cx.listen_for(peer));
        }
        while let Some(notice) = self.port.poll() {
            self.control(now, |control, net| control.handle_notice(net, notice));
        }
    }

    /// Answers `Reread`, with `None` if the copy could not be read.
    pub fn handle_reread(&mut self, now: Nanos, key: FlowKey, sums: Option<Checksums>) {
        self.control(now, |control, net| control.handle_reread(net, key, sums));
    }

    /// Answers `Probe`, with the copies on the disks that have failed it.
    pub fn handle_probed(&mut self, now: Nanos, probe: (Ticket, u64), unread: Vec<FlowKey>) {
        self.control(now, |control, net| {
            control.handle_probed(net, probe, unread)
        });
    }

    pub fn handle_persisted(&mut self, now: Nanos, token: u64) {
        self.control(now, |control, net| control.handle_persisted(net, token));
    }

    /// Answers `OpenSource`. Also reports a source that later fails to read, or with
    /// `SourceChanged` one that may have changed, which is then opened again.
    pub fn handle_source(&mut self, now: Nanos, token: u64, result: Result<SourceInfo, Error>) {
        self.handle_sources(now, [(token, result)].into_iter());
    }

    /// The same for many at once.
    pub fn handle_sources(
        &mut self,
        now: Nanos,
        results: impl Iterator<Item = (u64, Result<SourceInfo, Error>)>,
    ) {
        self.control(now, |control, net| control.handle_sources(net, results));
    }

    /// The first look at a late source has not opened it.
    pub fn handle_absent_source(&mut self, now: Nanos, token: u64) {
        self.control(now, |control, net| control.handle_absent_source(net, token));
    }

    /// Says by token what the bytes of open sources rest on, if they were asked for with a history.
    pub fn handle_footings(&mut self, now: Nanos, footings: &[(u64, Footing)]) {
        self.control(now, |control, _| control.handle_footings(footings));
    }

    /// A reader could not read this copy. It is kept until another is saved.
    pub fn handle_damage(&mut self, now: Nanos, key: FlowKey) {
        self.control(now, |control, net| control.handle_damage(net, key));
    }

    /// A disk that was missing at boot has returned with this whole copy, under a key that is new.
    pub fn handle_found(&mut self, now: Nanos, flow: StoredFlow) {
        self.control(now, |control, net| control.handle_found(net, flow));
    }

    /// A disk has returned with these [records](super::missed_records).
    pub fn handle_returned(&mut self, now: Nanos, records: Vec<(Vec<u8>, Vec<u8>)>) {
        self.control(now, |control, net| control.handle_returned(net, records));
    }

    /// Each disk that was missing at boot has now brought its records, or been replaced.
    pub fn handle_all_disks_read(&mut self, now: Nanos) {
        self.control(now, |it, _| it.keeper.on_all_disks_read(&mut it.cx));
    }

    /// A disk that may have had later records was given up unread. Give it before any other event, or else just
    /// before [`Self::handle_all_disks_read`].
    pub fn handle_lost_journal(&mut self, now: Nanos) {
        self.control(now, |it, _| {
            it.cx.await_roles();
            it.keeper.on_lost_journal(&mut it.cx)
        });
    }

    /// What [`Boot::moved_journal`] said has changed. Give it just before [`Self::handle_all_disks_read`], or once the
    /// host is [vouched for](Self::is_vouched_for).
    pub fn handle_awaited_journal(&mut self, journal: Option<String>) {
        self.control.cx.moved_journal = journal;
    }

    pub fn awaits_journal(&self) -> bool {
        self.control.cx.moved_journal.is_some()
    }

    /// Whether its mates have made up for every journal that is away. The disks may then stop awaiting those.
    pub fn is_vouched_for(&self) -> bool {
        self.control.keeper.is_vouched_for(&self.control.cx)
    }

    /// The disks that are missing have no record that the others lack. Give it before any other event.
    pub fn handle_excused_disks(&mut self) {
        self.control.cx.disks.are_excused = true;
    }

    /// The reading of the clock that dates calls.
    pub fn date(&self) -> super::Date {
        self.control.cx.date()
    }

    /// What [`Self::date`] would give now, had the host's last boot run on. Give it before any other event.
    pub fn handle_earlier_date(&mut self, date: super::Date) {
        self.control.cx.resume_era(date);
    }

    /// The host's key was made in this start, so no coflow can have named it. Give it before any other event.
    pub fn handle_first_start(&mut self) {
        self.control.cx.note_newcomer();
    }

    /// An operator has said that no later state of this host's disks is to be expected.
    pub fn handle_restore_accepted(&mut self, now: Nanos) {
        self.control(now, |control, net| {
            seconding::accept_restore(&mut control.cx);
            control.on_accepted(net);
        });
    }

    /// Whether an operator has said so, and the root has yet to record that.
    pub fn is_accepting(&self) -> bool {
        self.control.cx.acceptance().is_some()
    }

    /// Whether an operator may declare a quorum destroyed here.
    pub fn may_give_up(&self) -> bool {
        self.control.cx.may_give_up()
    }

    /// Gives it, before any other event, the last [`Self::progress`] that the machine remembers apart from the
    /// host's disks.
    pub fn handle_witness(&mut self, witnessed: Option<Progress>) {
        let cx = &mut self.control.cx;
        witnessed.into_iter().for_each(|it| cx.note_witness(it));
    }

    /// Nothing shows that this machine has run the host since it booted. If it has a new address, it may be
    /// the clone of one that is only paused.
    pub fn handle_new_machine(&mut self) {
        if self.control.cx.is_away_from_seat() {
            self.control.cx.set_bare(true);
        }
    }

    /// How far the groups have moved, unless the chain is in doubt.
    pub fn progress(&self) -> Option<Progress> {
        let cx = &self.control.cx;
        (cx.is_confirmed() && !cx.heeds_only_voters()).then(|| cx.chain().progress())
    }

    /// A voter of this branch of the cluster has called, with no session.
    pub fn handle_call(&mut self, now: Nanos, voter: HostId) {
        self.control(now, |it, _| {
            it.cx.note_caller(voter);
            if it.cx.is_behind() {
                it.membership.on_stranger(&mut it.cx);
            }
        });
    }

    /// Whether such a call could be the only sign that this host is behind.
    pub fn heeds_calls(&self) -> bool {
        self.control.cx.heeds_calls()
    }

    /// What to tell an operator while the host does not vote on the state that it has.
    pub fn loss_advice(&self) -> Option<String> {
        self.control.cx.loss_advice()
    }

    /// The voters of a later chain that the host has yet to take. It needs sessions with them.
    pub fn take_leads(&mut self) -> Vec<(HostId, Machine)> {
        std::mem::take(&mut self.control.membership.leads)
    }

    /// What to tell an operator while this machine stands in for one that had another disk.
    pub fn while_bare(&self) -> Option<String> {
        self.control.cx.bareness_advice()
    }

    /// Whether it booted from [copies](crate::io::Boot::is_copy), and must again if it stops now: nobody has vouched
    /// for it, or the records that say what it has lost have yet to be synced.
    pub fn is_copy(&self) -> bool {
        self.control.keeper.needs_copy_mark()
    }

    /// Bytes of flow data that the disk can still take. Called at boot and when it changes much.
    pub fn handle_free_space(&mut self, now: Nanos, bytes: u64) {
        self.control(now, |control, net| control.handle_free_space(net, bytes));
    }

    /// What the disk can take beyond its free space, of bytes that have been promised room.
    pub fn handle_disk_reserve(&mut self, now: Nanos, bytes: u64) {
        self.control(now, |control, net| control.handle_disk_reserve(net, bytes));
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

    /// No flow counts as lost or absent here while this names a disk that may have it.
    pub fn consult_on_disks(&mut self, doubts: super::context::disks::DiskDoubts) {
        self.control.cx.disks.doubts = Some(doubts);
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
        self.control.abandon_request(&mut self.port, id);
    }

    /// Takes up new limits, deadlines and quotas.
    pub fn set_limits(&mut self, config: control::Config) {
        self.control.set_limits(config);
    }

    /// A draining host refuses to send or receive for new coflows. This survives a restart
    /// once `settings_synced` is true. The host can leave once `coflows_joined` is 0.
    pub fn set_draining(&mut self, draining: bool) {
        self.control.set_draining(draining);
    }

    /// Has the stewards of complete coflows move this host's saved flows to others. The host must be draining.
    /// This too survives a restart. The host can leave once `coflows_unmoved` is 0.
    pub fn set_moving(&mut self, now: Nanos, is_moving: bool) {
        self.control(now, |control, net| control.set_moving(net, is_moving));
    }

    pub fn stats(&self) -> control::Stats {
        self.control.stats()
    }

    /// The ID of a coflow that this host sends or receives for.
    pub fn coflow_of(&self, ticket: Ticket) -> Option<CoflowId> {
        self.control.coflow_of(ticket)
    }

    /// The ticket that its coflow was admitted with. A copy and a loan have later ones.
    pub fn coflow_ticket(&self, ticket: Ticket) -> Option<Ticket> {
        self.control.members.coflow_ticket(ticket)
    }

    /// The tenant of a coflow that this host sends or receives for.
    pub fn tenant_of(&self, ticket: Ticket) -> Option<&str> {
        self.control.tenant_of(ticket)
    }

    /// Stewards act on their messages only here, so give it all the input that is at hand first.
    pub fn handle_timeout(&mut self, now: Nanos) {
        self.advance_stewards(now);
        if self.next_timer().is_some_and(|at| at <= now) {
            self.control(now, Control::handle_timeout);
            self.advance_stewards(now);
        }
    }

    pub(crate) fn advance_stewards(&mut self, now: Nanos) {
        self.control.at(now).advance_stewards(&mut self.port);
    }

    #[inline]
    pub(crate) fn has_stirred_stewards(&self) -> bool {
        !self.control.stirred.is_empty()
    }

    /// Perform a discard only once the commands that came with it have been exchanged.
    #[inline]
    pub fn poll_output(&mut self) -> Option<Output> {
        self.control.poll_output()
    }

    #[inline]
    pub fn has_output(&self) -> bool {
        self.control.cx.has_output()
    }

    /// A datagram for a peer's plane. Charge the transport for it.
    #[inline]
    pub fn poll_datagram(&mut self, now: Nanos) -> Option<(HostId, Vec<u8>)> {
        let is_silent = self.control.cx.disk_with_past().is_some();
        std::iter::from_fn(|| self.control.poll_transmit(now)).find(|_| !is_silent)
    }

    /// When to call [`Plane::handle_timeout`].
    #[inline]
    pub fn next_deadline(&self) -> Option<Nanos> {
        (self.has_stirred_stewards().then(|| self.now())).or(self.next_timer())
    }

    #[inline]
    pub(crate) fn next_timer(&self) -> Option<Nanos> {
        self.control.next_deadline()
    }

    /// The time of the last call.
    #[inline]
    pub(crate) fn now(&self) -> Nanos {
        self.control.cx.now()
    }

    /// Runs an event, and all that follows from it within the control plane.
    fn control<T>(&mut self, now: Nanos, event: impl FnOnce(&mut Control, &mut Port) -> T) -> T {
        let result = event(self.control.at(now), &mut self.port);
        self.control.settle(&mut self.port);
        result
    }
}

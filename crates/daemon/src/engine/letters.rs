//! What the control plane does with each kind of mail.

use std::time::Duration;

use tagflow_protocol::io::SourceInfo;
use tagflow_protocol::request::Error;
use tagflow_protocol::transport::Queued;
use tagflow_protocol::{MILLISECOND, Nanos};
use tagflow_store::Removal;

use super::hub::Hub;
use super::node::Node;
use super::{DiskChange, Mail, QueueEntry, Reload, Snapshot, clock};

impl Node {
    pub fn handle_mail(&mut self, now: Nanos, hub: &Hub, mail: Mail) {
        match mail {
            Mail::Request(id, request, caller, _parsed) => {
                self.calls.insert(id, (request.coflow, caller));
                // It may have come since `now`, and no call may be dated before its files.
                self.plane.handle_request(crate::clock::now(), id, request);
            }
            Mail::Abandon(id) => {
                if self.calls.remove(&id).is_some() {
                    self.plane.abandon_request(id);
                }
            }
            Mail::Damage(keys, error) => self.handle_damage(now, &keys, &error),
            Mail::LookForSources(looks) => {
                let coflows = looks.lock().unwrap().take().unwrap_or_default();
                let coflow_of = |ticket| self.plane.coflow_of(ticket);
                self.sources
                    .look(|ticket| coflows.get(&coflow_of(ticket)?).cloned());
            }
            Mail::Snapshot(limit, caller) => drop(caller.send(self.snapshot(now, hub, limit))),
            Mail::Reload(files, caller) => {
                hub.store.add_keys(&files.identity.keys.names());
                let acceptance = hub.store.look_for_acceptance();
                self.reload(now, *files);
                let _ = caller.send(acceptance);
            }
            Mail::Seeds(token, seeds) => self.knock_at(&token, seeds),
            Mail::Drain(draining) => self.plane.set_draining(draining),
            Mail::Move(is_moving) => self.plane.set_moving(now, is_moving),
            Mail::Disk(directory, change, caller) => {
                let promised = self.plane.stats().bytes_reserved;
                let _ = caller.send(match change {
                    DiskChange::Remove { give_up } => {
                        hub.store.remove_disk(&directory, give_up, promised)
                    }
                    DiskChange::Add => hub.store.add_disk(&directory),
                });
            }
            Mail::Sources(reports) => {
                let settled = self.sources.settle(hub, reports);
                self.report_sources(now, hub, settled);
            }
            Mail::AbsentSource(token) => self.plane.handle_absent_source(now, token),
            Mail::Footings(footings) => self.plane.handle_footings(now, &footings),
            Mail::Unreadable {
                source,
                token,
                error,
            } => {
                if self.sources.fail(hub, token, &source) {
                    self.report_sources(now, hub, vec![(token, Err(error))]);
                }
            }
            Mail::Probed(probe, unread) => self.plane.handle_probed(now, probe, unread),
            Mail::Reread { key, sums } => self.plane.handle_reread(now, key, sums),
            Mail::Stop => {}
        }
    }

    fn report_sources(
        &mut self,
        now: Nanos,
        hub: &Hub,
        mut results: Vec<(u64, Result<SourceInfo, Error>)>,
    ) {
        for error in results.iter_mut().filter_map(|it| it.1.as_mut().err()) {
            error.host = Some(hub.outside.host);
            tracing::info!(%error, "cannot use a source as it is");
        }
        self.plane.handle_sources(now, results.into_iter());
    }

    fn reload(&mut self, now: Nanos, files: Reload) {
        let Reload {
            config,
            identity,
            confined,
        } = files;
        self.host_timeout = config.limits.host_timeout_ms * MILLISECOND;
        self.plane.set_limits(config.control());
        self.plane.describe(now, identity.machine.clone());
        self.peers.edit(|it| it.list = identity.list.clone());
        self.peers.set_keys(identity.keys.clone());
        *self.environment.identity.write().unwrap() = identity;
        tracing::info!("reloaded");
        // A new tenant is confined before its token is accepted.
        let environment = &self.environment;
        environment.confined.write().unwrap().replace(confined);
        *environment.config.write().unwrap() = config;
    }

    pub fn limits_met(&self, hub: &Hub) -> Vec<String> {
        let path = hub.lock().transport.narrowest_path(clock::now());
        let store = hub.store.stats();
        let mut met = (self.limits).met(&hub.outside.sockets, &store, path);
        met.extend(store.disks.iter().filter_map(|disk| {
            let path = &disk.path;
            Some(match &disk.removal {
                Some(Removal::Waiting(cause)) => format!("the removal of {path} waits: {cause}"),
                _ => format!("the disk of {path} is out of use: {}", disk.fault.as_ref()?),
            })
        }));
        met.extend(self.disk.fault().map(|cause| {
            format!("the disk cannot be written, so this host receives nothing: {cause}")
        }));
        met.extend(self.peers.complaint(clock::now()));
        met.extend(self.environment.fault_switches.then(|| {
            "--fault-switches is on: files in the data directory can now destroy saved bytes".into()
        }));
        met
    }

    fn snapshot(&self, now: Nanos, hub: &Hub, limit: usize) -> Snapshot {
        let state = hub.lock();
        let (uplink, downlink) = (
            state.transport.uplink(limit),
            state.transport.downlink(limit),
        );
        let (transport, disk_bound) = (state.transport.counters(), state.transport.disk_bound());
        let mut stalls = state.stalls;
        stalls.bytes_taken_over = hub.errands.lock().bytes_taken_over;
        drop(state);
        let entry = |queued: Queued| QueueEntry {
            coflow: self.plane.coflow_of(queued.ticket),
            waited: Duration::from_nanos(now.saturating_sub(queued.last_served)),
            queued,
        };
        let (sent, received) = hub.outside.sockets.traffic();
        let mut sealing = self.peers.counters();
        sealing.unknown_messages = self.limits.unknown_messages;
        sealing.wrong_version = self.limits.wrong_versions;
        let store = hub.store.stats();
        let mut control = self.plane.stats();
        control.handovers_left += store.segments_to_rewrite;
        Snapshot {
            uptime: Duration::from_nanos(now),
            transport,
            control,
            disk_failures: store.failures,
            store,
            uplink: uplink.into_iter().map(entry).collect(),
            downlink: downlink.into_iter().map(entry).collect(),
            disk_bound,
            disk_fault: self.disk.fault().cloned(),
            as_copy: self.plane.loss_advice(),
            stalls,
            sent,
            received,
            sealing,
            limits_met: (self.limits_met(hub).into_iter())
                .chain(self.belonging_warnings())
                .collect(),
        }
    }
}

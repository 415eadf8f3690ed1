//! One boot of the protocol and its store. A failed write or sync ends it.

use std::sync::{Arc, RwLock};

use anyhow::Result;
use rustc_hash::FxHashMap;
use tagflow_protocol::io::{Boot, Fresh, Output};
use tagflow_protocol::manifest::Source;
use tagflow_protocol::request::{RequestId, Response};
use tagflow_protocol::transport::{self, DataHeader};
use tagflow_protocol::{FlowKey, Host, HostId, Nanos};
use tagflow_store::{Event, Fill, Store};
use tokio::sync::oneshot;

use super::clock::{self, WallClock};
use super::disk_health::DiskHealth;
use super::sources::Sources;
use super::{Environment, Mail, random};
use crate::source::{Confined, Opener, Wanted};

pub struct Node {
    /// Tells this boot's mail from that of earlier ones.
    pub boot: u64,
    pub host: Host,
    pub store: Store,
    pub sources: Sources,
    pub calls: FxHashMap<RequestId, oneshot::Sender<Response>>,
    /// Outputs wait for [`Node::commit`], which only the engine calls.
    pub uncommitted: bool,
    confined: Arc<RwLock<Confined>>,
    /// A write of flow bytes would only end this boot too.
    broken_disk: bool,
}

impl Node {
    /// Recovers the disk and starts the protocol from what it holds.
    pub fn boot(
        environment: &Environment,
        transport: &transport::Config,
        wall: &mut WallClock,
        disk: &DiskHealth,
    ) -> Result<Self> {
        let (config, hosts) = environment.settings.read().unwrap().clone();
        let mut options = tagflow_store::Options {
            // 16 ms of the link, which is a third of what the transport lets be unsynced.
            batch_bytes: (config.link.gbps * 2e6) as usize,
            capacity_bytes: config.storage.max_bytes,
            keep_free_bytes: config.storage.keep_free_bytes,
            direct_io: config.storage.direct_io,
            host: config.host,
            fault_switches: environment.fault_switches,
            ..Default::default()
        };
        if disk.is_broken() {
            // The store then never has room, so whatever data arrives is dropped.
            options.buffer_bytes = 0;
        }
        let waker = environment.mailer.waker.clone();
        let (store, found) = Store::open(&config.storage.dir, options, move || waker.wake())?;
        if disk.doubts_journal() {
            store.try_journal()?;
        }
        for damage in &found.damage {
            tracing::warn!(damage, "the disk has lost data");
        }
        let (records, flows) = (found.records.len(), found.flows.len());
        tracing::info!(records, flows, "recovered the disk");

        let (boot, mailer) = (random(), environment.mailer.clone());
        let opener = Opener::start(move |token, result| {
            mailer.send(Mail::Source {
                boot,
                token,
                result,
            })
        })?;
        tagflow_protocol::control::check_boot(&found.records, &hosts.ids())?;
        let now = clock::now();
        let mut host = Host::new(
            tagflow_protocol::Config {
                host: config.host,
                hosts: hosts.ids(),
                transport: transport.clone(),
                control: config.control(&hosts),
            },
            Boot {
                now,
                unix_nanos: wall.unix_nanos(now),
                seed: random(),
                records: found.records,
                flows: found.flows,
            },
        );
        host.handle_disk_capacity(now, store.capacity_bytes());
        host.handle_free_space(now, store.free_bytes());
        host.handle_disk_fault(now, disk.fault().cloned());
        *environment.reader.write().unwrap() = Some(store.reader());
        Ok(Self {
            boot,
            host,
            store,
            sources: Sources::new(opener),
            calls: FxHashMap::default(),
            confined: environment.confined.clone(),
            uncommitted: false,
            broken_disk: disk.is_broken(),
        })
    }

    /// Drop the result, which copies the new bytes into the log, once the hub's lock is free.
    pub fn handle_data<'a>(
        &mut self,
        now: Nanos,
        from: HostId,
        header: DataHeader,
        bytes: &'a [u8],
    ) -> Option<Fill<'a>> {
        // A discard or record that is already decided must reach the log before these bytes.
        self.perform_outputs();
        self.store.has_room().then_some(())?;
        let Fresh { skip, piece } = self
            .host
            .handle_data(now, from, header, bytes.len() as u32)?;
        let new = &bytes[skip as usize..];
        Some(self.store.append(piece, &new[..piece.length as usize]))
    }

    /// Starts on what the outputs asked of the disk and the sources. Returns whether any source was
    /// closed.
    pub fn commit(&mut self) -> bool {
        self.uncommitted = false;
        self.store.commit();
        self.sources.flush()
    }

    pub fn handle_damage(&mut self, now: Nanos, keys: &[FlowKey], error: &str) {
        // A read that races a release finds its bytes gone, which is no damage.
        if keys
            .iter()
            .any(|key| self.host.coflow_of(key.ticket).is_some())
        {
            tracing::warn!(error, flows = keys.len(), "fetching flows again");
        }
        keys.iter()
            .for_each(|&key| self.host.handle_damage(now, key));
    }

    /// Passes on the disk's news. An error means that nothing more may be acknowledged.
    pub fn poll_store(&mut self, now: Nanos) -> Result<(), tagflow_store::Error> {
        for event in self.store.poll() {
            match event {
                Event::Saved(piece) => self.host.handle_saved(now, piece),
                Event::Whole(key, sums) => self.host.handle_checksum(key, sums.crc32c),
                Event::Persisted(token) => self.host.handle_persisted(now, token),
                Event::FreeSpace(bytes) => self.host.handle_free_space(now, bytes),
                Event::Failed(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Does the work that the protocol asks for. Returns whether there was any.
    pub fn perform_outputs(&mut self) -> bool {
        let mut any = false;
        while let Some(output) = self.host.poll_output() {
            (any, self.uncommitted) = (true, true);
            match output {
                Output::Persist { key, value, token } => self.store.persist(key, value, token),
                Output::AppendEmpty(_) if self.broken_disk => {}
                Output::AppendEmpty(piece) => drop(self.store.append(piece, &[])),
                Output::DiscardFlow(key) => self.store.discard_flow(key),
                Output::Discard(ticket) => self.store.discard(ticket),
                Output::OpenSource {
                    token,
                    ticket,
                    source,
                    parts,
                    late,
                } => {
                    // With no tenant, the coflow has been released since it asked.
                    let Some(tenant) = self.host.tenant_of(ticket) else {
                        continue;
                    };
                    let (user, source) = match source {
                        Source::AsUser { user, source } => (Some(user), *source),
                        source => (None, source),
                    };
                    let wanted = Wanted {
                        roots: self.confined.read().unwrap().get(tenant, user),
                        earlier: self.host.fingerprint(token),
                        token,
                        source,
                        parts,
                        late,
                    };
                    self.sources.open(ticket, wanted);
                }
                Output::CloseSource { token } => self.sources.close(token),
                Output::Blame { coflow, host } => {
                    let coflow = tagflow_api::CoflowId::from_bytes(coflow.0);
                    tracing::warn!(%coflow, silent = host, "giving up on a host");
                }
                Output::Reply { id, response } => {
                    if let Some(caller) = self.calls.remove(&id) {
                        let _ = caller.send(response);
                    }
                }
            }
        }
        any
    }
}

//! One boot of the protocol and its store. A failed write or sync ends it.

use std::sync::{Arc, RwLock};

use anyhow::Result;
use rustc_hash::FxHashMap;
use tagflow_protocol::io::{Boot, Output};
use tagflow_protocol::request::{RequestId, Response};
use tagflow_protocol::transport;
use tagflow_protocol::{Host, Nanos};
use tagflow_store::{Event, Store};
use tokio::sync::oneshot;

use super::clock::{self, WallClock};
use super::sources::Sources;
use super::{Mail, Shared, random};
use crate::net::Sink;
use crate::source::{Confined, Opener, Roots, Wanted};

pub struct Node {
    /// Tells this boot's mail from that of earlier ones.
    pub boot: u64,
    pub host: Host,
    pub store: Store,
    pub sources: Sources,
    pub calls: FxHashMap<RequestId, oneshot::Sender<Response>>,
    confined: Arc<RwLock<Confined>>,
    events: Vec<Event>,
}

impl Node {
    /// Recovers the disk and starts the protocol from what it holds.
    pub fn boot(
        shared: &Shared,
        roots: &Arc<Roots>,
        transport: &transport::Config,
        wall: &mut WallClock,
    ) -> Result<Self> {
        let (config, hosts) = shared.settings.read().unwrap().clone();
        let options = tagflow_store::Options {
            // 16 ms of the link, which is a third of what the transport lets be unsynced.
            batch_bytes: ((config.link.gbps * 2e6) as usize)
                .min(crate::net::knob("TF_BATCH_KB", 2048usize) << 10),
            // More would only queue, unranked, at the disk.
            buffer_bytes: crate::net::knob("TF_STORE_MB", 24usize) << 20,
            capacity_bytes: config.storage.max_bytes,
            direct_io: config.storage.direct_io,
            ..Default::default()
        };
        let waker = shared.mailer.waker.clone();
        let (store, found) = Store::open(&config.storage.dir, options, move || waker.wake())?;
        for damage in &found.damage {
            tracing::warn!(damage, "the disk has lost data");
        }
        let (records, flows) = (found.records.len(), found.flows.len());
        tracing::info!(records, flows, "recovered the disk");

        let (boot, mailer) = (random(), shared.mailer.clone());
        let opener = Opener::start(roots.clone(), move |token, result| {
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
                control: config.control(),
            },
            Boot {
                now,
                unix_nanos: wall.unix_nanos(now),
                seed: random(),
                records: found.records,
                flows: found.flows,
            },
        );
        host.handle_free_space(now, store.free_bytes());
        *shared.reader.write().unwrap() = Some(store.reader());
        Ok(Self {
            boot,
            host,
            store,
            sources: Sources::new(opener),
            calls: FxHashMap::default(),
            confined: shared.confined.clone(),
            events: Vec::new(),
        })
    }

    pub fn sink(&self) -> Sink {
        Sink {
            intake: self.host.transport().intake(),
            log: self.store.appender(),
        }
    }

    /// Passes on the disk's news. An error means that nothing more may be acknowledged.
    pub fn poll_store(&mut self, now: Nanos) -> Result<(), tagflow_store::Error> {
        self.store.poll(&mut self.events);
        for event in self.events.drain(..) {
            match event {
                Event::Saved(piece) => self.host.handle_saved(now, piece),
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
            any = true;
            match output {
                Output::Persist { key, value, token } => self.store.persist(key, value, token),
                Output::AppendEmpty(piece) => self.store.append(piece, []),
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
                    let wanted = Wanted {
                        roots: self.confined.read().unwrap().get(tenant),
                        token,
                        source,
                        parts,
                        late,
                    };
                    self.sources.open(ticket, wanted);
                }
                Output::CloseSource { token } => self.sources.close(token),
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

//! Tagflow on a testbed, set up as an operator would and called as a client would.

mod watching;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use tagflow_api::{Client, CoflowId, Extent, FlowId, FlowRange, HostId, State, Submission, new_id};
use tagflow_store::faults::Switches;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use toml::Table;

pub use self::watching::Watched;
use super::group::Group;
use super::machine::{deny_realtime, hurry};
use super::{Flow, Network, PATIENCE, Scratch, Site, Stage, Subject, System, join, sleep_until};
use crate::cluster::configure::overlay;
use crate::cluster::process::Process;
use crate::pool::Pool;

/// What every pair of hosts exchanges first, so that no timed stage waits for a handshake.
const GREETING_BYTES: u64 = 1 << 20;
const CALLER_THREADS: usize = 2;
const CHECKS_AT_ONCE: usize = 16;

pub struct Daemons {
    group: Group,
    sockets: Vec<PathBuf>,
    clients: Vec<Client>,
    /// Its threads go ahead of busy cores, so that the time measured is the daemons' own.
    caller: Runtime,
    source: String,
    pool: Pool,
    unchecked: Mutex<Vec<(CoflowId, Vec<Flow>)>>,
    _homes: Scratch,
    data: Scratch,
}

impl Daemons {
    pub fn start(subject: &Subject, site: Site) -> Result<Self> {
        let (network, hosts, source) = (site.network, site.hosts, site.source);
        let (homes, data) = (Scratch::short()?, Scratch::under(site.data_root)?);
        let addresses = (0..hosts).map(|host| match network.rack_name(host) {
            Some(rack) => format!("{} rack={rack}\n", Network::address(host)),
            None => format!("{}\n", Network::address(host)),
        });
        let disk_of = |host: HostId| data.path().join(host.to_string());
        fs::write(homes.path().join("addresses"), String::from_iter(addresses))?;
        let program = subject.program.display();
        let init = Command::new(&subject.program)
            .args(["init", "addresses", "--dir", ".", "--in-place"])
            .args(["--gbps", &site.told_gbps.to_string()])
            .args(["--mtu", &network.links.mtu.to_string()])
            .arg("--root")
            .arg(source.root())
            .current_dir(homes.path())
            .output()
            .with_context(|| format!("cannot run {program}"))?;
        let complaint = String::from_utf8_lossy(&init.stderr);
        ensure!(
            init.status.success(),
            "`{program} init` failed: {complaint}"
        );

        let mut processes = Vec::new();
        for host in 0..hosts {
            let home = homes.path().join(format!("host-{host}"));
            let config = home.join("tagflow.toml");
            adjust(&config, &disk_of(host), subject)?;
            let mut command = network.host(host).command(&subject.program);
            command.args(["daemon", "--config"]).arg(config);
            if site.disk_bytes_per_s.is_some() {
                Switches::install(&disk_of(host))?.set_rate(site.disk_bytes_per_s)?;
                command.arg("--fault-switches");
            }
            if subject.no_realtime {
                deny_realtime(&mut command);
            }
            processes.push((
                Process::new(command, home.join("log")),
                home.join("api.sock"),
            ));
        }
        let sockets: Vec<_> = processes.iter().map(|(_, socket)| socket.clone()).collect();
        let daemons = Self {
            group: Group::start(processes)?,
            clients: sockets.iter().map(Client::unix).collect(),
            sockets,
            caller: Builder::new_multi_thread()
                .worker_threads(CALLER_THREADS)
                .on_thread_start(hurry)
                .enable_all()
                .build()?,
            source: source.path().display().to_string(),
            pool: source.pool,
            unchecked: Mutex::default(),
            _homes: homes,
            data,
        };
        daemons.greet(hosts)?;
        Ok(daemons)
    }

    fn greet(&self, hosts: HostId) -> Result<()> {
        let pairs = (0..hosts).flat_map(|from| (0..hosts).map(move |to| (from, to)));
        let flows = pairs
            .filter(|(from, to)| from != to)
            .map(|(from, to)| Flow {
                from,
                to,
                offset: 0,
                length: GREETING_BYTES,
            });
        self.run(&[Stage::at_once(flows.collect())], SystemTime::now())?;
        self.check()
    }

    fn submission(&self, stage: &Stage) -> Submission {
        let flows = stage.flows.iter().map(|flow| tagflow_api::Flow {
            from: flow.from,
            to: flow.to,
            extents: Some(vec![Extent {
                path: self.source.clone(),
                offset: flow.offset,
                length: Some(flow.length),
            }]),
            bytes: Some(flow.length),
            is_final: true,
            ..Default::default()
        });
        Submission {
            flows: flows.collect(),
            ..Submission::default()
        }
    }

    fn submit_on_time(&self, stages: &[Stage], start: SystemTime) -> Result<Vec<Duration>> {
        hurry();
        let mut calls = Vec::new();
        for stage in stages {
            let (submission, due) = (self.submission(stage), start + stage.arrival);
            let client = self.clients[stage.flows[0].from as usize].clone();
            sleep_until(due);
            let id = new_id();
            let call = async move {
                let verdict = timeout(PATIENCE, client.submit_and_wait(id, &submission)).await;
                let status = verdict.context("a stage never ended")??;
                let failure = status.failure;
                ensure!(
                    status.state == State::Complete,
                    "a stage failed: {failure:?}"
                );
                Ok(due.elapsed()?)
            };
            calls.push(self.caller.spawn(call));
            let mut unchecked = self.unchecked.lock().expect("no holder panics");
            unchecked.push((id, stage.flows.clone()));
        }
        let finish = |call| self.caller.block_on(call)?;
        calls.into_iter().map(finish).collect()
    }

    async fn read_back(&self, stages: Vec<(CoflowId, Vec<Flow>)>) -> Result<()> {
        self.read_flows(&stages, None).await?;
        let clients: Vec<_> = self.sockets.iter().map(Client::unix).collect();
        for (id, flows) in stages {
            clients[flows[0].from as usize].release(id).await?;
        }
        Ok(())
    }

    async fn read_flows(
        &self,
        stages: &[(CoflowId, Vec<Flow>)],
        dead: Option<HostId>,
    ) -> Result<()> {
        // A connection belongs to the runtime that opened it.
        let clients: Vec<_> = self.sockets.iter().map(Client::unix).collect();
        let (mut reads, permits) = (JoinSet::new(), Arc::new(Semaphore::new(CHECKS_AT_ONCE)));
        for (id, flows) in stages {
            for (index, &flow) in (0..).zip(flows).filter(|(_, flow)| Some(flow.to) != dead) {
                let client = clients[flow.to as usize].clone();
                let read = check_flow(client, *id, index, flow, self.pool);
                let permit = Arc::clone(&permits).acquire_owned().await?;
                reads.spawn(async move {
                    let _permit = permit;
                    let checked = timeout(PATIENCE, read).await;
                    checked.context("a read never ended")?
                });
            }
        }
        reads.join_all().await.into_iter().collect()
    }
}

impl System for Daemons {
    fn run(&self, stages: &[Stage], start: SystemTime) -> Result<Vec<Duration>> {
        // On a thread of its own, which takes its raised priority with it.
        let submit = || self.submit_on_time(stages, start);
        (self.group).explain(std::thread::scope(|scope| join(scope.spawn(submit))))
    }

    fn check(&self) -> Result<()> {
        let stages = std::mem::take(&mut *self.unchecked.lock().expect("no holder panics"));
        (self.group).explain(Runtime::new()?.block_on(self.read_back(stages)))
    }

    fn saved_bytes(&self, host: HostId) -> Result<u64> {
        let info = self.caller.block_on(self.clients[host as usize].host());
        Ok(info?.counters.bytes_saved)
    }

    fn pids(&self) -> &[u32] {
        self.group.pids()
    }
}

/// Edits the file as plain TOML, since another release has other keys.
fn adjust(config: &Path, data: &Path, subject: &Subject) -> Result<()> {
    let mut table: Table = fs::read_to_string(config)?.parse()?;
    let data = toml::Value::from(data.display().to_string());
    for setting in [&format!("storage.dir = {data}")]
        .into_iter()
        .chain(&subject.settings)
    {
        let refuse = |error: toml::de::Error| anyhow!("setting {setting:?}: {}", error.message());
        overlay(&mut table, setting.parse().map_err(refuse)?);
    }
    Ok(fs::write(config, table.to_string())?)
}

async fn check_flow(
    client: Client,
    id: CoflowId,
    index: u32,
    flow: Flow,
    pool: Pool,
) -> Result<()> {
    let flows = [FlowRange::single(FlowId { batch: 0, index })];
    let mut reader = client.without_checksums().read_many(id, &flows).await?;
    reader.next_flow().await?;
    let (mut length, mut wrong) = (0, 0);
    while let Some(chunk) = reader.chunk().await? {
        wrong += pool.mismatches(flow.offset + length, &chunk);
        length += chunk.len() as u64;
    }
    reader.next_flow().await?;
    ensure!(
        (length, wrong) == (flow.length, 0),
        "flow {index} of {id} has {length} of its {} bytes, and {wrong} are wrong",
        flow.length
    );
    Ok(())
}

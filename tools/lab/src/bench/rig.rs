//! A cluster with source bytes to send, and what the kernel knows of its daemons.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use procfs::process::Process;
use tagflow_api::{Client, HostId};

use super::{Figures, Options, cores};
use crate::cluster::{self, Cluster};
use crate::cpu::cpu_seconds;
use crate::pool::Pool;

/// IPv4 and UDP headers.
const HEADER_BYTES: u32 = 28;

/// Enough that every coflow has its full number of keepers.
pub const HOSTS: HostId = 6;

/// The longest run of source bytes. With the pool's slack it is more than a processor caches.
pub const LONGEST_FLOW: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub struct Bench<'a> {
    pub options: &'a Options,
    pub mtu: u32,
}

impl Bench<'_> {
    /// The bytes of a bulk transfer: fewer on a small machine, or where `root` has little room.
    pub fn bulk_bytes(self, root: &Path) -> Result<u64> {
        let stats = rustix::fs::statvfs(root)?;
        let room = stats.f_bavail * stats.f_frsize / 6;
        Ok(self
            .options
            .scaled((cores() << 28).min(4 << 30))
            .min(room)
            .max(1 << 20))
    }

    /// Starts `hosts` hosts under `root`, to send runs of up to `longest` bytes.
    pub fn start(self, hosts: HostId, root: &Path, longest: u64, settings: &[&str]) -> Result<Rig> {
        self.start_with(hosts, root, None, longest, settings)
    }

    /// The same, with the source bytes in `sources` if it is given.
    pub fn start_with(
        self,
        hosts: HostId,
        root: &Path,
        sources: Option<&Path>,
        longest: u64,
        settings: &[&str],
    ) -> Result<Rig> {
        let layout = cluster::Options {
            data_root: root.into(),
            ..cluster::Options::new(hosts)
        };
        self.start_as(layout, sources, longest, settings)
    }

    /// Hosts that each have several directories in memory, with their fault switches.
    pub fn start_on_disks(self, hosts: HostId, directories: usize, longest: u64) -> Result<Rig> {
        let layout = cluster::Options {
            data_root: self.options.memory_root.clone(),
            directories,
            host_faults: true,
            ..cluster::Options::new(hosts)
        };
        self.start_as(layout, None, longest, &[])
    }

    pub fn start_as(
        self,
        layout: cluster::Options,
        sources: Option<&Path>,
        longest: u64,
        settings: &[&str],
    ) -> Result<Rig> {
        let hosts = layout.hosts;
        // A local cluster turns this off, but it is what a real host runs with. Another binary may
        // not know the key.
        let shipped = self
            .options
            .program
            .is_none()
            .then_some("link.realtime = true")
            .into_iter();
        let given = self.options.settings.iter().map(String::as_str);
        let settings = shipped.chain(given).chain(settings.iter().copied());
        let cluster = Cluster::start(cluster::Options {
            link_gbps: self.options.link_gbps,
            datagram_bytes: self.mtu - HEADER_BYTES,
            fabric: false,
            roots: sources.into_iter().map(Into::into).collect(),
            settings: settings.map(String::from).collect(),
            program: self.options.program.clone(),
            ..layout
        })?;
        let pool = Pool {
            seed: fastrand::u64(..),
        };
        let pool_path = sources
            .map_or(cluster.source_root(), Into::into)
            .join("pool");
        pool.write(&pool_path, longest)?;
        let expected = fs::read(&pool_path)?;
        ensure!(
            pool.mismatches(0, &expected) == 0,
            "the source file reads wrong"
        );
        Ok(Rig {
            // Another release may be measured, and must get the same calls.
            clients: (0..hosts)
                .map(|host| cluster.client(host).without_checksums())
                .collect(),
            cluster,
            pool,
            pool_path,
            expected: Expected(expected.into()),
        })
    }
}

pub struct Rig {
    pub cluster: Cluster,
    pub clients: Vec<Client>,
    pub pool: Pool,
    pub pool_path: PathBuf,
    pub expected: Expected,
}

/// The pool's bytes in memory. Drawing them afresh would be slower than the reads being timed.
#[derive(Clone)]
pub struct Expected(Arc<Vec<u8>>);

impl Expected {
    pub fn has(&self, offset: u64, bytes: &[u8]) -> bool {
        self.0
            .get(offset as usize..)
            .is_some_and(|rest| rest.starts_with(bytes))
    }
}

impl Rig {
    pub fn client(&self, host: HostId) -> &Client {
        &self.clients[host as usize]
    }

    fn processes(&self) -> Result<Vec<Process>> {
        let hosts = self.cluster.options().local_hosts();
        hosts
            .map(|host| Ok(Process::new(self.cluster.pid(host)? as i32)?))
            .collect()
    }

    /// User and kernel time of all daemons so far.
    pub fn cpu_seconds(&self) -> Result<f64> {
        self.processes()?.iter().map(cpu_seconds).sum()
    }

    /// The largest daemon's resident memory in MiB: now, and at its peak.
    pub fn memory_mib(&self) -> Result<(f64, f64)> {
        let (mut now, mut peak) = (None, None);
        for process in self.processes()? {
            let status = process.status()?;
            (now, peak) = (now.max(status.vmrss), peak.max(status.vmhwm));
        }
        let mib = |kib: Option<u64>| kib.map_or(f64::NAN, |kib| kib as f64 / 1024.0);
        Ok((mib(now), mib(peak)))
    }

    /// How often each daemon's present threads have gone to sleep.
    pub fn sleeps(&self) -> Result<Vec<u64>> {
        let of_process = |process: &Process| {
            let tasks = process.tasks()?.flatten();
            Ok(tasks
                .filter_map(|task| task.status().ok()?.voluntary_ctxt_switches)
                .sum())
        };
        self.processes()?.iter().map(of_process).collect()
    }

    fn segments(&self, host: HostId) -> Result<impl Iterator<Item = PathBuf>> {
        let entries = fs::read_dir(self.cluster.disk_path(host))?.flatten();
        let segments = entries.filter(|entry| tagflow_store::is_segment(&entry.file_name()));
        Ok(segments.map(|entry| entry.path()))
    }

    /// Makes the next read of a host's saved bytes come from its disk.
    pub fn evict(&self, host: HostId) -> Result<()> {
        for segment in self.segments(host)? {
            // One that has been deleted meanwhile is not in the cache either.
            let _ = crate::testbed::machine::evict(&segment);
        }
        Ok(())
    }

    /// Waits until released bytes have left the disks, so that deleting them slows no later run.
    pub async fn settle(&self) -> Result<()> {
        let start = Instant::now();
        for host in self.cluster.options().local_hosts() {
            while self
                .segments(host)?
                .flat_map(fs::metadata)
                .map(|file| file.blocks() * 512)
                .sum::<u64>()
                > 1 << 20
            {
                ensure!(
                    start.elapsed().as_secs() < 60,
                    "host {host} keeps released bytes"
                );
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        Ok(())
    }

    /// Notes the peak memory under `name`, and the limits that the daemons met.
    pub async fn finish(self, name: &str, figures: &mut Figures) -> Result<()> {
        self.cluster.check()?;
        figures.add(format!("{name}_peak_mib"), self.memory_mib()?.1);
        for client in &self.clients {
            figures.warnings.extend(client.host().await?.warnings);
        }
        Ok(())
    }
}

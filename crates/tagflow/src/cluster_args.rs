//! The flags of every command that starts a local cluster.

use std::net::{IpAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use tagflow_fabric::model::{Faults, HostId, Racks};
use tagflow_lab::cluster::{Options, Span};

use crate::run_args::share;

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArgs {
    /// Let hosts send straight to each other, with nothing to enforce the link rate
    #[arg(long)]
    no_fabric: bool,
    #[command(flatten)]
    racks: RackArgs,
    /// The size of each fabric queue [default: 1.3 ms of the link, and at least 256 KiB]
    #[arg(long, value_name = "BYTES")]
    queue_bytes: Option<u64>,
    /// Threads for the fabric [default: by the total rate and the cores]
    #[arg(long, value_name = "N")]
    fabric_threads: Option<usize>,
    /// The largest UDP payload
    #[arg(long, value_name = "BYTES", default_value_t = Options::new(1).datagram_bytes)]
    datagram_bytes: u32,
    /// Cap each host's disk writes at this rate
    #[arg(long, value_name = "GBPS")]
    disk_gbps: Option<f64>,
    /// Keep the hosts' disks under this directory [default: $TMPDIR or /tmp]
    #[arg(long, value_name = "DIR")]
    data_root: Option<PathBuf>,
    /// A line of TOML for every host's configuration, such as limits.lease_ms=5000
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Span these machines, given by name or address in the same order on each
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = resolve)]
    #[arg(requires_all = ["machine", "secret"])]
    machines: Vec<IpAddr>,
    /// This machine's position in --machines, from 0
    #[arg(long, value_name = "N", requires = "machines")]
    machine: Option<usize>,
    /// What the machines derive the hosts' keys from: 16 random characters or more
    #[arg(long, env = "TAGFLOW_CLUSTER_SECRET", hide_env_values = true)]
    secret: Option<String>,
    #[command(flatten)]
    faults: FaultArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Network faults")]
pub struct FaultArgs {
    /// The share of datagrams to drop, such as 0.01 or 1%
    #[arg(long, value_name = "SHARE", value_parser = share)]
    loss: Option<f64>,
    /// The share to deliver twice
    #[arg(long, value_name = "SHARE", value_parser = share)]
    duplicate: Option<f64>,
    /// The share to hold for up to 5 ms, so that others pass
    #[arg(long, value_name = "SHARE", value_parser = share)]
    reorder: Option<f64>,
    /// The share in which to flip a bit
    #[arg(long, value_name = "SHARE", value_parser = share)]
    corrupt: Option<f64>,
    /// A delay for every datagram, one way
    #[arg(long, value_name = "MS", value_parser = nanos_of_ms)]
    delay_ms: Option<u64>,
}

/// Racks, for real and simulated clusters alike.
#[derive(clap::Args)]
pub struct RackArgs {
    /// Put this many hosts in each rack
    #[arg(long, value_name = "HOSTS", value_parser = value_parser!(u32).range(1..))]
    rack_hosts: Option<u32>,
    /// The summed rate of a rack's hosts over that of its link to the core
    #[arg(
        long,
        value_name = "RATIO",
        default_value_t = 4.0,
        requires = "rack_hosts"
    )]
    oversubscription: f64,
}

impl RackArgs {
    pub fn racks(&self) -> Option<Racks> {
        self.rack_hosts.map(|hosts_per_rack| Racks {
            hosts_per_rack,
            oversubscription: self.oversubscription,
        })
    }
}

impl ClusterArgs {
    pub fn options(&self, hosts: HostId, link_gbps: f64) -> Options {
        let defaults = Options::new(hosts);
        let place = self.machine.zip(self.secret.clone());
        Options {
            link_gbps,
            fabric: !self.no_fabric,
            racks: self.racks.racks(),
            queue_bytes: self.queue_bytes,
            fabric_threads: self.fabric_threads,
            faults: self.faults.applied_to(Faults::default()),
            datagram_bytes: self.datagram_bytes,
            disk_gbps: self.disk_gbps,
            data_root: (self.data_root.clone()).unwrap_or(defaults.data_root.clone()),
            settings: self.settings.clone(),
            span: place.map(|(machine, secret)| Span {
                machines: self.machines.clone(),
                machine,
                secret,
            }),
            ..defaults
        }
    }
}

impl FaultArgs {
    /// Changes the faults that were named, and keeps the others.
    pub fn applied_to(&self, faults: Faults) -> Faults {
        Faults {
            loss: self.loss.unwrap_or(faults.loss),
            duplicate: self.duplicate.unwrap_or(faults.duplicate),
            reorder: self.reorder.unwrap_or(faults.reorder),
            corrupt: self.corrupt.unwrap_or(faults.corrupt),
            delay_nanos: self.delay_ms.unwrap_or(faults.delay_nanos),
            ..faults
        }
    }
}

fn nanos_of_ms(text: &str) -> Result<u64> {
    let ms: f64 = text.parse()?;
    ensure!(ms >= 0.0, "a delay cannot be negative");
    Ok((ms * 1e6) as u64)
}

fn resolve(machine: &str) -> Result<IpAddr> {
    let address = (machine, 0).to_socket_addrs()?.next();
    Ok(address.context("it has no address")?.ip())
}

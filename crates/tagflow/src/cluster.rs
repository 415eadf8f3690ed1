//! `tagflow cluster`: starts, disturbs and stops a local cluster.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tagflow_daemon::ops::host_ranges;
use tagflow_fabric::model::{Cut, Faults, HostId};
use tagflow_fabric::relay::Status;
use tagflow_lab::cluster::{self, Cluster, Options, State};
use tagflow_protocol::transport::Policy;

use crate::cluster_args::{ClusterArgs, FaultArgs};

#[derive(clap::Args)]
pub struct Args {
    /// Tells clusters apart when several run at once
    #[arg(long, global = true, env = "TAGFLOW_CLUSTER", default_value = "local")]
    name: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start the hosts and their fabric
    Start(Box<Start>),
    /// Stop the cluster and delete its data
    Stop,
    /// Show the processes, and the fabric's faults and counters
    Status {
        #[arg(long)]
        json: bool,
    },
    /// Print the path of a host's API socket
    Socket { host: HostId },
    /// Start new hosts that join with a token, and print their numbers
    Join {
        #[arg(value_name = "N")]
        count: usize,
        /// They are given no votes
        #[arg(long)]
        transient: bool,
    },
    /// Remove hosts, live or dead, with any flows that they hold. Each is stopped once no group needs it
    Leave(Hosts),
    /// Kill hosts with SIGKILL
    Kill(Hosts),
    /// Start hosts again, killing any that still run
    Restart(Hosts),
    /// Freeze hosts with SIGSTOP
    Pause(Hosts),
    /// Wake paused hosts
    Resume(Hosts),
    /// Change the named network faults, and keep the others
    Fault(FaultArgs),
    /// Cut hosts off from the others, on top of earlier partitions
    Partition {
        #[command(flatten)]
        side: Hosts,
        /// They still hear the others
        #[arg(long)]
        one_way: bool,
    },
    /// End all network faults and partitions
    Heal,
    #[command(hide = true)]
    Supervise,
}

#[derive(clap::Args)]
struct Start {
    /// How many hosts to run
    #[arg(long, value_name = "N", default_value_t = 4)]
    hosts: HostId,
    /// How many more may have joined at any one time [default: 1024, or as many as `ulimit -Hn` allows]
    #[arg(long, value_name = "N")]
    room: Option<HostId>,
    /// Each host's rate in each direction
    #[arg(long, value_name = "GBPS", default_value_t = 1.0)]
    link_gbps: f64,
    /// fair, fifo-lm or fifo-tiers
    #[arg(long, default_value_t)]
    policy: Policy,
    /// A directory that hosts may send files from
    #[arg(long = "root", value_name = "DIR", default_value = ".")]
    roots: Vec<PathBuf>,
    /// Stay in the foreground, and stop the cluster at Ctrl-C
    #[arg(long)]
    foreground: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Args)]
struct Hosts {
    /// Host numbers
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<HostId>,
}

pub fn run(Args { name, command }: Args) -> Result<()> {
    let open = || Cluster::open(&name);
    match command {
        Command::Start(args) => start(&name, *args),
        Command::Stop => {
            let found = Cluster::stop(&name)?;
            let outcome = if found { "stopped" } else { "was not running" };
            println!("Cluster {name} {outcome}.");
            Ok(())
        }
        Command::Status { json } => status(&open()?, json),
        Command::Socket { host } => each(&open()?, &[host], |cluster, host| {
            println!("{}", cluster.socket(host).display());
            Ok(())
        }),
        Command::Join { count, transient } => {
            for host in block_on(open()?.join(count, transient))? {
                println!("{host}");
            }
            Ok(())
        }
        Command::Leave(Hosts { hosts }) => {
            let cluster = open()?;
            cluster.check_local(&hosts)?;
            block_on(cluster.leave(&hosts))
        }
        Command::Kill(Hosts { hosts }) => each(&open()?, &hosts, Cluster::kill),
        Command::Restart(Hosts { hosts }) => {
            let cluster = open()?;
            each(&cluster, &hosts, Cluster::begin_restart)?;
            each(&cluster, &hosts, Cluster::wait_until_listening)
        }
        Command::Pause(Hosts { hosts }) => each(&open()?, &hosts, Cluster::pause),
        Command::Resume(Hosts { hosts }) => each(&open()?, &hosts, Cluster::resume),
        Command::Fault(changes) => {
            let cluster = open()?;
            cluster.set_faults(changes.applied_to(cluster.fabric_status()?.faults))
        }
        Command::Partition { side, one_way } => {
            let cluster = open()?;
            let (options, joined) = (cluster.options(), cluster.states()?.ports);
            let port_of = |&host: &HostId| {
                let port = joined.get(&host).copied();
                let port = port.or((host < options.hosts).then_some(host));
                port.with_context(|| format!("there is no host {host}"))
            };
            let ports = side.hosts.iter().map(port_of).collect::<Result<Vec<_>>>()?;
            let mut faults = cluster.fabric_status()?.faults;
            faults
                .cuts
                .extend(Cut::around(&ports, options.spare_ports().end, one_way));
            cluster.set_faults(faults)
        }
        Command::Heal => open()?.set_faults(Faults::default()),
        Command::Supervise => cluster::supervise(),
    }
}

fn start(name: &str, args: Start) -> Result<()> {
    const USUAL_ROOM: HostId = 1_024;
    let spare_ports = cluster::most_ports().saturating_sub(args.hosts);
    let cluster = Cluster::start(Options {
        name: Some(name.to_owned()),
        policy: args.policy,
        roots: args.roots,
        room: args.room.unwrap_or(spare_ports.min(USUAL_ROOM)),
        ..args.cluster.options(args.hosts, args.link_gbps)
    })?;
    describe(&cluster);
    if args.foreground {
        println!("Ctrl-C stops it and deletes its data.");
        cluster.wait();
        Ok(())
    } else {
        println!("`tagflow cluster stop --name {name}` stops it and deletes its data.");
        cluster.detach()
    }
}

/// Does nothing unless every host is on this machine.
fn each(
    cluster: &Cluster,
    hosts: &[HostId],
    act: fn(&Cluster, HostId) -> Result<()>,
) -> Result<()> {
    cluster.check_local(hosts)?;
    hosts.iter().try_for_each(|&host| act(cluster, host))
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().build()?.block_on(work)
}

fn describe(cluster: &Cluster) {
    let options = cluster.options();
    let (local, gbps, policy) = (options.local_hosts(), options.link_gbps, options.policy);
    let (first, last) = (local.start, local.end - 1);
    println!("Hosts {first} to {last} at {gbps} Gbps, policy {policy}.");
    println!("Host {first}'s API: {}", cluster.socket(first).display());
}

fn status(cluster: &Cluster, json: bool) -> Result<()> {
    let states = cluster.states()?;
    let running = matches!(states.fabric, Some(State::Running { .. }));
    let mut fabric = running.then(|| cluster.fabric_status()).transpose()?;
    // A cut also names the spare ports, so that it holds for hosts that join later.
    let joined = BTreeSet::from_iter(states.ports.values());
    for cut in fabric.iter_mut().flat_map(|it| &mut it.faults.cuts) {
        for side in [&mut cut.from, &mut cut.to] {
            side.retain(|port| *port < cluster.options().hosts || joined.contains(port));
        }
    }
    if json {
        let all = serde_json::json!({"dir": cluster.dir(), "processes": states, "fabric": fabric});
        println!("{}", serde_json::to_string_pretty(&all)?);
        return Ok(());
    }
    describe(cluster);
    for (host, state) in &states.hosts {
        println!("host {host}: {state}");
    }
    if let Some(state) = states.fabric {
        println!("fabric: {state}");
    }
    fabric.iter().for_each(print_fabric);
    Ok(())
}

fn print_fabric(Status { faults, counters }: &Status) {
    let (loss, duplicate, reorder) = (faults.loss, faults.duplicate, faults.reorder);
    let (corrupt, delay_ms) = (faults.corrupt, faults.delay_nanos as f64 / 1e6);
    print!("  loss {loss}, duplicate {duplicate}, reorder {reorder}, ");
    println!("corrupt {corrupt}, delay {delay_ms} ms");
    for Cut { from, to } in &faults.cuts {
        let [from, to] = [from, to].map(|side| {
            let ports = Vec::from_iter(BTreeSet::from_iter(side.iter().copied()));
            host_ranges(&ports)
        });
        println!("  cut from {from} to {to}");
    }
    for (name, links) in [
        ("uplinks", counters.uplinks),
        ("rack links", counters.rack_links),
        ("downlinks", counters.downlinks),
    ] {
        let (bytes, drops, deepest) = (links.bytes, links.drops, links.deepest_bytes);
        println!("  {name}: {bytes} bytes, {drops} drops, deepest queue {deepest} bytes");
    }
    let (lost, cut, overruns) = (counters.lost, counters.cut, counters.overruns);
    let late_us = counters.late_nanos / counters.sent.max(1) / 1000;
    println!(
        "  datagrams: {lost} lost, {cut} cut, {overruns} overruns, {late_us} us late on average"
    );
}

//! `tagflow init`: writes configurations and keys for a list of hosts.

use std::path::PathBuf;

use anyhow::Result;
use tagflow_daemon::config::{HOSTS_FILE, HostList, Tenant, config_path};
use tagflow_daemon::ops::init::{Plan, has_too_few_racks, init, parse_tenant};

#[derive(clap::Args)]
pub struct Args {
    /// A file with one host on each line: its name or IP address, with :PORT if that is not 7400,
    /// and then rack=NAME if it has a rack
    addresses: PathBuf,
    /// Where to write. Hosts that are already there are kept as they are
    #[arg(long, default_value = "cluster")]
    dir: PathBuf,
    /// A directory that the hosts may send files from. Repeat it for more
    #[arg(long = "root", value_name = "DIR", required = true)]
    roots: Vec<PathBuf>,
    /// A tenant, and the users, by name or ID, who may call as it. Repeat it for more
    #[arg(long = "tenant", value_name = "NAME=USER,...", value_parser = parse_tenant)]
    tenants: Vec<Tenant>,
    /// The rate that Tagflow may use on each host, in each direction
    #[arg(long, default_value_t = 25.0)]
    gbps: f64,
    /// The network's MTU
    #[arg(long, default_value_t = 9_000, value_parser = clap::value_parser!(u32).range(1_280..=65_000))]
    mtu: u32,
    /// Keep each host's data and socket in its directory, to run it from there without installing
    #[arg(long)]
    in_place: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Args {
        addresses,
        dir,
        roots,
        tenants,
        gbps,
        mtu,
        in_place,
    } = args;
    let roots = roots
        .iter()
        .map(std::path::absolute)
        .collect::<Result<_, _>>()?;
    let written = init(
        &addresses,
        &dir,
        &Plan {
            roots,
            gbps,
            mtu,
            in_place,
            tenants,
        },
        |warning| eprintln!("warning: {warning}"),
    )?;
    for (host, address) in &written {
        println!(
            "host {host} at {address}: {}",
            config_path(&dir, *host).display()
        );
    }
    if has_too_few_racks(&HostList::load(&dir.join(HOSTS_FILE))?) {
        eprintln!(
            "warning: it takes three racks of two hosts, or more, to outlast the loss of one"
        );
    }
    match written.is_empty() {
        true => println!(
            "Every host is already in {}.",
            dir.join(HOSTS_FILE).display()
        ),
        false => println!(
            "Every host needs {}, and its own tagflow.toml and host.* files. If it has a \
             `founder` file, move that beside its key, and start it within an hour.",
            dir.join(HOSTS_FILE).display()
        ),
    }
    Ok(())
}

//! Writes a cluster's keys and configurations.

use std::fs;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use tagflow_daemon::config::{Config, Join, PrivateKey, provision_as};
use tagflow_fabric::address::attachment;
use tagflow_fabric::model::HostId;
use tagflow_fabric::relay::{self, Attachment};
use toml::{Table, Value};

use super::Options;
use super::layout::{self, Layout};

/// `own_address` is this machine's.
pub(super) fn write_all(options: &Options, layout: &Layout, own_address: IpAddr) -> Result<()> {
    let address_of = |host| match &options.span {
        Some(span) => span.machines[options.machine_of(host)],
        None => own_address,
    };
    let attachments: Vec<Attachment> = (0..options.spare_ports().end)
        .map(|host| attachment(address_of(host), host))
        .collect();
    let listed: Vec<_> = (0..options.hosts)
        .zip(attachments.iter().map(|at| at.host))
        .collect();
    let template = template(options, layout)?;
    let key_of = |host: HostId| match &options.span {
        Some(span) => {
            let material = format!("{host} {}", span.secret);
            blake3::derive_key("tagflow local cluster host key", material.as_bytes()).into()
        }
        None => PrivateKey::generate(),
    };
    let topology = options.topology();
    let rack_of = |host| (options.racks).map(|_| format!("r{}", topology.rack_of(host)));
    let key_and_rack = |host| (key_of(host), rack_of(host));
    provision_as(&layout.dir, &listed, key_and_rack, |config| {
        let host = config.host.expect("it is listed");
        *config = template.clone();
        config.host = Some(host);
        config.link.relay = (options.fabric).then(|| attachments[host as usize].port);
        let directories = layout.directories(host, options.directories);
        config.storage.dir = directories
            .try_into()
            .expect("a cluster has a few for each host");
        config.api.socket = layout.socket(host);
    })?;
    let spares = options.spare_ports().len() as HostId;
    let fabric = relay::Config {
        topology,
        hosts: attachments,
        local: options.local_hosts().start..options.local_hosts().end + spares,
        spares,
        threads: options.relay_threads(),
        seed: options.seed,
    };
    let fabric = serde_json::to_vec_pretty(&fabric)?;
    Ok(fs::write(layout.fabric_config(), fabric)?)
}

/// Writes the configuration of a machine that joins at a spare `port`, and returns its path.
pub(super) fn write_newcomer(
    options: &Options,
    layout: &Layout,
    (serial, port): (u32, HostId),
    at: Attachment,
    mut join: Join,
) -> Result<PathBuf> {
    let mut config = template(options, layout)?;
    join.address = Some(at.host);
    join.rack = (options.racks).map(|_| format!("r{}", options.topology().rack_of(port)));
    (config.host, config.hosts_file, config.join) = (None, None, Some(join));
    config.link.relay = options.fabric.then_some(at.port);
    let directories = layout::within(layout.newcomer_disk(serial), options.directories);
    config.storage.dir = (directories.try_into()).expect("a cluster has a few for each host");
    let path = layout.newcomer(serial).join("tagflow.toml");
    fs::create_dir(layout.newcomer(serial))?;
    fs::write(&path, toml::to_string(&config)?)?;
    Ok(path)
}

/// What all hosts' configurations have in common.
fn template(options: &Options, layout: &Layout) -> Result<Config> {
    let mut config = Config::new(0);
    // So many real-time threads would starve the fabric and everything else on the machine.
    config.link.realtime = false;
    config.link.gbps = options.link_gbps;
    config.link.datagram_bytes = options.datagram_bytes;
    config.link.policy = options.policy;
    config.roots.push(layout.sources());
    for root in &options.roots {
        let found = root.canonicalize();
        let found = found.with_context(|| format!("cannot use {} as a root", root.display()))?;
        config.roots.push(found);
    }
    for setting in &options.settings {
        let refuse = |error: toml::de::Error| anyhow!("setting {setting:?}: {}", error.message());
        let mut table = Table::try_from(&config)?;
        overlay(&mut table, setting.parse().map_err(refuse)?);
        config = table.try_into().map_err(refuse)?;
    }
    Ok(config)
}

pub(crate) fn overlay(table: &mut Table, changes: Table) {
    for (key, change) in changes {
        match (table.get_mut(&key), change) {
            (Some(Value::Table(inner)), Value::Table(changes)) => overlay(inner, changes),
            (_, change) => drop(table.insert(key, change)),
        }
    }
}

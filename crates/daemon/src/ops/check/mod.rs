//! Checks a machine against a host's configuration. It leaves nothing behind.

mod daemon;
mod disk;
mod machine;
mod peers;
mod probe;
mod roots;

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use tagflow_protocol::HostId;

use crate::config::{Config, HostList, Join, PrivateKeys, is_plain_rack_name};
use crate::engine::Identity;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Ok,
    /// The host will work, but more slowly or less safely than it could.
    Warning,
    Failure,
}

#[derive(Debug)]
pub struct Finding {
    pub level: Level,
    pub subject: &'static str,
    pub found: String,
    /// What to change.
    pub advice: Option<String>,
}

impl Finding {
    fn ok(subject: &'static str, found: impl Into<String>) -> Self {
        Self {
            level: Level::Ok,
            subject,
            found: found.into(),
            advice: None,
        }
    }

    fn warn_if(self, condition: bool, advice: impl Into<String>) -> Self {
        self.mark(condition, Level::Warning, advice.into())
    }

    fn fail_if(self, condition: bool, advice: impl Into<String>) -> Self {
        self.mark(condition, Level::Failure, advice.into())
    }

    fn warning(subject: &'static str, found: impl Into<String>, advice: impl Into<String>) -> Self {
        Self::ok(subject, found).warn_if(true, advice)
    }

    fn failure(subject: &'static str, found: impl Into<String>, advice: impl Into<String>) -> Self {
        Self::ok(subject, found).fail_if(true, advice)
    }

    /// The first condition that holds stands.
    fn mark(self, condition: bool, level: Level, advice: String) -> Self {
        match condition && self.level == Level::Ok {
            true => Self {
                level,
                advice: Some(advice),
                ..self
            },
            false => self,
        }
    }
}

/// Passes each finding to `report` as it is made. Fails only if the files cannot be loaded.
/// Only with `all_peers` does a finding depend on any one other host.
pub fn check(config_path: &Path, all_peers: bool, mut report: impl FnMut(Finding)) -> Result<()> {
    let config = Config::load(config_path)?;
    config.api.load_certificate()?;
    let (own, address, hosts) = match &config.join {
        None => listed(&config, &mut report)?,
        Some(join) => joining(&config, join, &mut report)?,
    };
    if let Some(name) = hosts
        .racks()
        .values()
        .find(|name| !is_plain_rack_name(name))
    {
        let advice = "If it is a slip, it makes two racks of one. Correct the host list.";
        report(Finding::warning(
            "config",
            format!("a rack is named {name:?}"),
            advice,
        ));
    }
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(roots::check(&config, &mut report));
    let address = config.link.bind.unwrap_or(address);
    report(machine::address(address));
    report(machine::clock());
    report(machine::buffers(&config.link));
    report(machine::mtu(&config, own, &hosts));
    let is_in_use = disk::check(&config, &mut report);
    let prober = probe::Prober {
        client: tagflow_api::Client::unix(&config.api.socket),
        own: own.unwrap_or_default(),
        max_lease_ms: config.limits.max_lease_ms,
        most_coflows: config.limits.tenant_coflows.unwrap_or(u64::MAX).max(1),
    };
    runtime.block_on(async {
        match daemon::check(&prober.client, is_in_use, &mut report).await {
            Some(own) if all_peers => peers::survey(&prober, &own, &mut report).await,
            Some(own) => report(peers::sample(&prober, &own).await),
            None => machine::ports(&config, address, is_in_use)
                .into_iter()
                .for_each(&mut report),
        }
    });
    Ok(())
}

/// The host's number if it has one, its address, and the hosts that its files name.
type Place = (Option<HostId>, SocketAddr, HostList);

fn listed(config: &Config, report: &mut impl FnMut(Finding)) -> Result<Place> {
    let (host, path) = config.listed().context("the configuration names no host")?;
    let (hosts, keys) = (HostList::load(path)?, PrivateKeys::load(&config.key_file)?);
    let own = hosts.get(host);
    let own = own.with_context(|| format!("host {host} is not in {}", path.display()))?;
    let count = hosts.entries().len();
    let found = format!("host {host}, one of {count}, at {}", own.address);
    let advice = format!(
        "{} is not this host's key in the host list. Copy both again.",
        config.key_file.display()
    );
    report(Finding::ok("config", found).fail_if(!keys.has(own.key), advice));
    Ok((Some(host), own.address, hosts))
}

fn joining(config: &Config, join: &Join, report: &mut impl FnMut(Finding)) -> Result<Place> {
    let Some(Identity {
        host,
        list,
        machine,
        ..
    }) = Identity::load(config)?
    else {
        let (token, address) = (
            join.token()?.id(),
            join.own_address(config.link.bind, None)?,
        );
        let found = format!("a machine at {address} that will join with token {token:08x}");
        report(Finding::ok("config", found));
        return Ok((None, address, HostList::default()));
    };
    let address = machine.address;
    report(Finding::ok("config", format!("host {host}, at {address}")));
    Ok((Some(host), address, list))
}

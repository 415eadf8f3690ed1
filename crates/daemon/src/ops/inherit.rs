//! What a new host takes over from an old one's configuration.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;

use crate::config::{self, Config, HOSTS_FILE, HostEntry, config_path};

pub struct Model {
    config: Config,
    address: SocketAddr,
}

impl Model {
    pub fn load(dir: &Path, entry: &HostEntry) -> Result<Self> {
        Ok(Self {
            config: Config::load_as_written(&config_path(dir, entry.host))?,
            address: entry.address,
        })
    }

    /// Gives the new host at `address` every setting but those that only fit the old one.
    pub fn pass_on(&self, new: &mut Config, address: SocketAddr, mut warn: impl FnMut(String)) {
        let own = std::mem::replace(new, self.config.clone());
        new.host = own.host;
        // Hosts that run in place may share a machine, and must not share files.
        if [&own.hosts_file, &new.hosts_file] != [Path::new(HOSTS_FILE); 2] {
            (new.hosts_file, new.key_file) = (own.hosts_file, own.key_file);
            (new.storage.dir, new.api.socket) = (own.storage.dir, own.api.socket);
        }
        let (host, model) = (new.host, self.config.host);
        if new.link.bind.take().is_some() {
            warn(format!(
                "host {host} has no link.bind, though host {model} has: set it by hand"
            ));
        }
        let listener = new.api.listen.take();
        new.api.listen = listener.and_then(|old| self.listener_for(old, host, address));
        if let (Some(old), None) = (listener, new.api.listen) {
            warn(format!(
                "host {host} has no api.listen, since host {model}'s is {old}, which is not its \
                 address in the host list: set it by hand"
            ));
        }
    }

    fn listener_for(&self, old: SocketAddr, host: u16, address: SocketAddr) -> Option<SocketAddr> {
        let ip = match old.ip() {
            ip if ip == self.address.ip() => address.ip(),
            ip if ip.is_unspecified() || ip.is_loopback() => ip,
            _ => return None,
        };
        let same_machine = address.ip() == self.address.ip() || address.ip().is_loopback();
        let port = match same_machine && ip == old.ip() {
            true => old.port().checked_add(host - self.config.host)?,
            false => old.port(),
        };
        Some((ip, port).into())
    }
}

/// Has a host that listens for calls at its listed address follow that to a new one. The rest of
/// its file stays as it was written.
pub fn move_listener(path: &Path, from: SocketAddr, to: SocketAddr) -> Result<()> {
    let listener = Config::load_as_written(path)?.api.listen;
    if let Some(old) = listener.filter(|old| old.ip() == from.ip()) {
        let new = SocketAddr::new(to.ip(), old.port());
        let text = config::read_text(path)?;
        fs::write(path, text.replace(&old.to_string(), &new.to_string()))?;
    }
    Ok(())
}

/// Marks a replacement as one that must hear from the cluster before it serves.
pub fn set_joins(path: &Path) -> Result<()> {
    let text = config::read_text(path)?;
    let is_other = |line: &&str| line.split('=').next().map(str::trim) != Some("joins");
    let rest: String = text.split_inclusive('\n').filter(is_other).collect();
    Ok(fs::write(path, format!("joins = true\n{rest}"))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_is_passed_on_where_it_fits_and_else_missed_aloud() {
        for (listener, address, expected) in [
            ("0.0.0.0:7401", "192.0.2.2:7400", Some("0.0.0.0:7401")),
            ("127.0.0.1:7401", "192.0.2.2:7400", Some("127.0.0.1:7401")),
            ("192.0.2.1:7401", "192.0.2.1:7500", Some("192.0.2.1:7403")),
            ("198.51.100.1:7401", "192.0.2.2:7400", None),
        ] {
            let (mut config, mut new, mut warned) = (Config::new(3), Config::new(5), false);
            config.api.listen = listener.parse().ok();
            config.api.socket = "/run/one.sock".into();
            config.link.realtime = false;
            let model = Model {
                config,
                address: "192.0.2.1:7400".parse().unwrap(),
            };
            model.pass_on(&mut new, address.parse().unwrap(), |_| warned = true);
            assert_eq!(new.api.listen, expected.map(|text| text.parse().unwrap()));
            assert_eq!((new.host, warned), (5, expected.is_none()));
            assert!(!new.link.realtime && new.api.socket == Config::new(5).api.socket);
        }
    }
}

//! What a new host takes over from an old one's configuration.

use std::net::SocketAddr;
use std::path::{Component, Path};

use anyhow::Result;

use crate::config::{self, Config, HostEntry, config_path, files};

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
        let (host, model) = (new.host, self.config.host);
        for (key, flag, same) in [
            ("roots", "--root", own.roots == new.roots),
            ("link.gbps", "--gbps", own.link.gbps == new.link.gbps),
            (
                "link.datagram_bytes",
                "--mtu",
                own.link.datagram_bytes == new.link.datagram_bytes,
            ),
        ] {
            if !same {
                warn(format!(
                    "host {host} has host {model}'s {key}, and not what {flag} gives"
                ));
            }
        }
        // Hosts that run in place may share a machine, and must not share files.
        let in_place =
            [&own.hosts_file, &new.hosts_file].map(|it| *it == Config::new(0).hosts_file);
        if in_place.contains(&true) {
            (new.hosts_file, new.key_file) = (own.hosts_file, own.key_file);
            new.api.socket = own.api.socket;
            let is_own = |dir: &Path| {
                dir.components()
                    .all(|it| matches!(it, Component::Normal(_)))
            };
            let fits = !in_place.contains(&false) && new.storage.dir.iter().all(|it| is_own(it));
            if !fits && new.storage.dir != own.storage.dir {
                warn(format!(
                    "host {host} has the default storage.dir, and not host {model}'s, because one of \
                     them runs in place: set it by hand"
                ));
                new.storage.dir = own.storage.dir;
            }
        }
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

/// Marks a replacement as one that must hear from the cluster before it serves, and has what listens
/// at its listed address follow that to a new one. The rest of its file stays as it was written.
pub fn hand_over(
    path: &Path,
    (from, to): (SocketAddr, SocketAddr),
    mut warn: impl FnMut(String),
) -> Result<()> {
    let (config, mut text) = (Config::load_as_written(path)?, config::read_text(path)?);
    for (key, old) in [
        ("api.listen", config.api.listen),
        ("link.bind", config.link.bind),
    ] {
        let Some(old) = old.filter(|_| from != to) else {
            continue;
        };
        if old.ip() == from.ip() {
            let is_listed = key == "link.bind" && old == from;
            let new = SocketAddr::new(to.ip(), if is_listed { to.port() } else { old.port() });
            let name = key.rsplit('.').next().unwrap_or(key);
            let moved = |line: &str| match line.contains(name) {
                true => line.replace(&old.to_string(), &new.to_string()),
                false => line.into(),
            };
            text = text.split_inclusive('\n').map(moved).collect();
        } else if !old.ip().is_unspecified() && !old.ip().is_loopback() {
            let host = config.host;
            warn(format!(
                "host {host}'s {key} is still {old}: set it by hand for the new machine"
            ));
        }
    }
    let is_other = |line: &&str| line.split('=').next().map(str::trim) != Some("joins");
    let rest: String = text.split_inclusive('\n').filter(is_other).collect();
    files::replace(path, &format!("joins = true\n{rest}"), files::same_mode)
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

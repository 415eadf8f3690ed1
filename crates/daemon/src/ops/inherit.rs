//! What a new host takes over from an old one's configuration.

use std::net::SocketAddr;
use std::path::{Component, Path};

use anyhow::Result;
use tagflow_protocol::HostId;

use crate::config::{Config, HostEntry, config_path};

pub struct Model {
    config: Config,
    host: HostId,
    address: SocketAddr,
}

impl Model {
    pub fn load(dir: &Path, entry: &HostEntry) -> Result<Self> {
        Ok(Self {
            config: Config::load_as_written(&config_path(dir, entry.host))?,
            host: entry.host,
            address: entry.address,
        })
    }

    /// Gives the new host at `address` every setting but those that only fit the old one.
    pub fn pass_on(
        &self,
        new: &mut Config,
        (host, address): (HostId, SocketAddr),
        mut warn: impl FnMut(String),
    ) {
        let own = std::mem::replace(new, self.config.clone());
        new.host = own.host;
        let model = self.host;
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

    fn listener_for(&self, old: SocketAddr, host: u32, address: SocketAddr) -> Option<SocketAddr> {
        let ip = match old.ip() {
            ip if ip == self.address.ip() => address.ip(),
            ip if ip.is_unspecified() || ip.is_loopback() => ip,
            _ => return None,
        };
        let same_machine = address.ip() == self.address.ip() || address.ip().is_loopback();
        let port = match same_machine && ip == old.ip() {
            true => old
                .port()
                .checked_add((host - self.host).try_into().ok()?)?,
            false => old.port(),
        };
        Some((ip, port).into())
    }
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
                host: 3,
                address: "192.0.2.1:7400".parse().unwrap(),
            };
            model.pass_on(&mut new, (5, address.parse().unwrap()), |_| warned = true);
            assert_eq!(new.api.listen, expected.map(|text| text.parse().unwrap()));
            assert_eq!((new.host, warned), (Some(5), expected.is_none()));
            assert!(!new.link.realtime && new.api.socket == Config::new(5).api.socket);
        }
    }
}

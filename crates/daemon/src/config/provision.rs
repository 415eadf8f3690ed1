//! Writes keys, configuration files and the host list for a cluster.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tagflow_protocol::HostId;

use super::{Config, HostEntry, HostList, PrivateKey, files, founder};

/// The host list's name in a provisioned directory.
pub const HOSTS_FILE: &str = "hosts.txt";

/// Where [`provision`] puts a host's configuration. Its key is beside it, as `host.key`.
pub fn config_path(dir: &Path, host: HostId) -> PathBuf {
    dir.join(format!("host-{host}")).join("tagflow.toml")
}

/// Gives each host a directory under `dir` with a new key and a configuration, and adds the hosts
/// to `dir`'s host list. If there was none, they may found a cluster. `adjust` edits each host's [`Config::new`]. Returns the configurations'
/// paths. Nothing is written if a host is already listed or a configuration is invalid.
pub fn provision(
    dir: &Path,
    hosts: &[(HostId, SocketAddr)],
    adjust: impl FnMut(&mut Config),
) -> Result<Vec<PathBuf>> {
    provision_as(dir, hosts, |_| (PrivateKey::generate(), None), adjust)
}

/// [`provision`], with each host's key and rack from the caller.
pub fn provision_as(
    dir: &Path,
    hosts: &[(HostId, SocketAddr)],
    key_and_rack: impl Fn(HostId) -> (PrivateKey, Option<String>),
    mut adjust: impl FnMut(&mut Config),
) -> Result<Vec<PathBuf>> {
    let list_path = dir.join(HOSTS_FILE);
    let has_list = list_path.exists();
    let mut list = match has_list {
        true => format!("{}\n", super::read_text(&list_path)?.trim_end()),
        false => "# host  address  public key\n".to_owned(),
    };
    let mut homes = Vec::new();
    for &(host, address) in hosts {
        let ((private, rack), path) = (key_and_rack(host), config_path(dir, host));
        ensure!(!path.exists(), "{} already exists", path.display());
        let key = private.public();
        let rack = rack.map_or(String::new(), |name| format!(" rack={name}"));
        list += &format!("{}{rack}\n", HostEntry { host, address, key });
        let mut config = Config::new(host);
        adjust(&mut config);
        let text = toml::to_string(&config)?;
        Config::parse(&text).with_context(|| format!("host {host}'s configuration"))?;
        homes.push((path, text, private));
    }
    list.parse::<HostList>().context("the new host list")?;

    for (path, text, private) in &homes {
        let home = path.parent().unwrap_or(dir);
        files::create_dir(home)?;
        private.save(&home.join("host.key"))?;
        if let Some(last) = hosts.iter().map(|it| it.0).max().filter(|_| !has_list) {
            founder::grant(&home.join("host.key"), last)?;
        }
        // A configuration may hold tokens.
        files::create(path, text)?;
    }
    write_host_list(dir, &list)?;
    Ok(homes.into_iter().map(|(path, ..)| path).collect())
}

pub(crate) fn write_host_list(dir: &Path, list: &str) -> Result<()> {
    files::replace(&dir.join(HOSTS_FILE), list, files::same_mode)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_can_be_added_but_not_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let host = |host: HostId| {
            [(
                host,
                SocketAddr::from(([127, 0, 0, 1], 7_000 + host as u16)),
            )]
        };
        provision(dir.path(), &host(0), |_| {}).unwrap();
        let paths = provision(dir.path(), &host(1), |config| config.link.gbps = 0.1).unwrap();
        provision(dir.path(), &host(1), |_| {}).unwrap_err();

        let config = Config::load(&paths[0]).unwrap();
        let list = HostList::load(config.listed().unwrap().1).unwrap();
        let keys = crate::config::PrivateKeys::load(&config.key_file).unwrap();
        assert_eq!(config.link.bytes_per_s(), 12_500_000);
        assert_eq!(*list.ids(), [0, 1]);
        let first_key = dir.path().join("host-0/host.key");
        let founders =
            [&first_key, &config.key_file].map(|key| founder::read(key).unwrap().map(|it| it.last));
        assert_eq!(founders, [Some(0), None]);
        assert!(keys.has(list.get(1).unwrap().key));
    }
}

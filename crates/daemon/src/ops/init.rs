//! Turns a list of addresses into a directory of configurations and keys.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nix::unistd::User;
use tagflow_protocol::HostId;

use super::inherit::Model;
use crate::config::{
    self, Config, DEFAULT_PORT, HOSTS_FILE, HostList, Racks, Tenant, config_path,
    is_plain_rack_name,
};

/// What the new hosts have in common.
pub struct Plan {
    pub roots: Vec<PathBuf>,
    pub gbps: f64,
    pub mtu: u32,
    /// Leaves the paths relative to each host's directory, in place of the package's.
    pub in_place: bool,
    /// Beside those that new hosts inherit from the last of the old ones.
    pub tenants: Vec<Tenant>,
}

type Addresses = Vec<(HostId, SocketAddr)>;

/// Provisions the hosts of the `addresses` file that `dir` lacks, and returns them.
pub fn init(
    addresses: &Path,
    dir: &Path,
    plan: &Plan,
    mut warn: impl FnMut(String),
) -> Result<Addresses> {
    let list_path = dir.join(HOSTS_FILE);
    let list = list_path
        .exists()
        .then(|| HostList::load(&list_path))
        .transpose()?;
    let known = list.as_ref().map_or(&[][..], HostList::entries);
    let was_removed =
        |host| config_path(dir, host).exists() && known.iter().all(|it| it.host != host);
    let parsed = parse(&config::read_text(addresses)?, |host| {
        list.is_some() && was_removed(host)
    });
    let (wanted, mut racks) = parsed.with_context(|| addresses.display().to_string())?;
    let unchanged = known
        .iter()
        .filter(|entry| wanted.iter().all(|line| line.0 != entry.host));
    let unchanged = unchanged.map(|entry| (entry.host, entry.address));
    check_reach(wanted.iter().copied().chain(unchanged))?;
    // Hosts that are no longer in the addresses stay as they are.
    let unlisted = |(host, _): &(&HostId, &String)| wanted.iter().all(|line| line.0 != **host);
    let old_racks = list.iter().flat_map(|list| list.racks().iter());
    racks.extend(
        old_racks
            .filter(unlisted)
            .map(|(h, name)| (*h, name.clone())),
    );

    let mut new = Addresses::new();
    for &(host, address) in &wanted {
        match known.iter().find(|entry| entry.host == host) {
            Some(entry) if entry.address == address => {}
            Some(entry) => bail!(
                "host {host} is at {}, not {address}: keep each host's number. To move a host, \
                 change its address in {HOSTS_FILE} too",
                entry.address
            ),
            // The founders are the hosts up to some number, and a number is not used again.
            None if known.last().is_some_and(|last| last.host > host) => {
                bail!("host {host} is new, and needs a higher number than every host in the list")
            }
            None => new.push((host, address)),
        }
    }
    if !new.is_empty() {
        let headers = wanted
            .iter()
            .map(|(_, address)| header_bytes(address))
            .max();
        let datagram_bytes = plan.mtu - headers.unwrap_or_default();
        let model = known
            .iter()
            .rev()
            .find(|entry| config_path(dir, entry.host).exists());
        let model = model.map(|entry| Model::load(dir, entry)).transpose()?;
        let address_of = BTreeMap::from_iter(new.iter().copied());
        if let Some((host, _)) = new.iter().find(|it| config_path(dir, it.0).exists()) {
            bail!(
                "there has been a host {host}, and its number is not used again: give the new one another"
            );
        }
        config::provision(dir, &new, |config| {
            if !plan.in_place {
                config.hosts_file = Some(HOSTS_FILE.into());
                config.storage.dir = "/var/lib/tagflow".into();
                config.api.socket = tagflow_api::DEFAULT_SOCKET.into();
            }
            config.roots.clone_from(&plan.roots);
            (config.link.gbps, config.link.datagram_bytes) = (plan.gbps, datagram_bytes);
            if let Some(model) = &model {
                let host = config.host.unwrap_or_default();
                model.pass_on(config, (host, address_of[&host]), &mut warn);
            }
            add_tenants(config, plan)
        })?;
    }
    let list = HostList::load(&list_path)?;
    if *list.racks() != racks {
        config::write_host_list(dir, &list.with_racks(racks).to_string())?;
    }
    Ok(new)
}

/// Many installers map a machine's own name to a loopback address.
fn check_reach(hosts: impl Iterator<Item = (HostId, SocketAddr)>) -> Result<()> {
    let (local, remote): (Addresses, Addresses) =
        hosts.partition(|(_, address)| address.ip().to_canonical().is_loopback());
    if let (Some((host, address)), Some((other, _))) = (local.first(), remote.first()) {
        bail!(
            "host {host} has the loopback address {}, where host {other} cannot reach it: give \
             its IP address in place of its name",
            address.ip()
        );
    }
    Ok(())
}

/// Whether the list names racks, but too few for every coflow to outlast the loss of one.
pub fn has_too_few_racks(list: &HostList) -> bool {
    let (hosts, mut sizes) = (list.entries().len(), BTreeMap::<_, usize>::new());
    for name in list.racks().values() {
        *sizes.entry(name).or_default() += 1;
    }
    // A group has up to six voters, and can do without a third of them.
    let (voters, spare) = if hosts >= 6 {
        (6, 2)
    } else {
        (hosts.min(4), 1)
    };
    let spread = hosts - list.racks().len() + sizes.values().map(|&n| n.min(spare)).sum::<usize>();
    !sizes.is_empty() && (hosts < 3 || spread < voters)
}

/// Reads `NAME=USER,USER`, where a user is a name or an ID.
pub fn parse_tenant(text: &str) -> Result<Tenant> {
    let parts = text.split_once('=').filter(|(name, _)| !name.is_empty());
    let (name, users) = parts.context("expected NAME=USER, or NAME=USER,USER")?;
    let uid = |user: &str| match user.parse() {
        Ok(uid) => Ok(uid),
        Err(_) => User::from_name(user)?
            .map(|found| found.uid.as_raw())
            .with_context(|| format!("this machine has no user {user:?}: give its user ID")),
    };
    Ok(Tenant {
        name: name.into(),
        users: users
            .split(',')
            .map(str::trim)
            .map(uid)
            .collect::<Result<_>>()?,
        ..Tenant::default()
    })
}

fn add_tenants(config: &mut Config, plan: &Plan) {
    let inherited = config.tenants.len();
    for tenant in &plan.tenants {
        match (config.tenants.iter()).position(|old| old.name == tenant.name) {
            // The file's entry stands, since it may have gained roots or quotas.
            Some(at) if at < inherited => {}
            Some(at) => config.tenants[at].users.extend(&tenant.users),
            None => config.tenants.push(tenant.clone()),
        }
    }
}

/// A line is an address, after the host's number if that is not one more than the last, and before
/// its rack if it has one. The count passes over the numbers of hosts that were removed.
fn parse(text: &str, was_removed: impl Fn(HostId) -> bool) -> Result<(Addresses, Racks)> {
    let mut racks = Racks::new();
    let (mut hosts, mut seen) = (BTreeMap::new(), BTreeSet::new());
    let mut next = 0;
    let mut add = |line: &str| {
        let (line, rack) = config::split_rack(line)?;
        if let Some(name) = rack.as_ref().filter(|name| !is_plain_rack_name(name)) {
            bail!(
                "the rack's name {name:?} must be letters and digits, with only - _ . : or / \
                 between them"
            );
        }
        let (host, address) = match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] if rack.is_none() => return Ok(()),
            [address] => {
                let host = (next..HostId::MAX).find(|&host| !was_removed(host));
                (host.context("host numbers end at 4294967294")?, address)
            }
            [host, address] => (
                host.parse().ok().with_context(|| {
                    format!("{host:?} is not a host number from 0 to 4294967294")
                })?,
                address,
            ),
            _ => bail!("expected an address, or a host number and an address"),
        };
        let address = resolve(address)?;
        ensure!(
            hosts.insert(host, address).is_none(),
            "host {host} is listed twice"
        );
        ensure!(seen.insert(address), "{address} is listed twice");
        racks.extend(rack.map(|name| (host, name)));
        next = HostId::saturating_add(host, 1);
        Ok(())
    };
    for (at, line) in text.lines().enumerate() {
        add(line.split('#').next().unwrap_or_default())
            .with_context(|| format!("line {}", at + 1))?;
    }
    ensure!(!hosts.is_empty(), "no host is listed");
    Ok((hosts.into_iter().collect(), racks))
}

/// What IP and UDP add to a datagram.
pub(super) fn header_bytes(address: &SocketAddr) -> u32 {
    if address.is_ipv4() { 28 } else { 48 }
}

fn resolve(text: &str) -> Result<SocketAddr> {
    let bare = text
        .strip_prefix('[')
        .and_then(|rest| rest.strip_suffix(']'));
    let address: SocketAddr = match (text.parse(), bare.unwrap_or(text).parse::<IpAddr>()) {
        (Ok(address), _) => address,
        (_, Ok(ip)) => (ip, DEFAULT_PORT).into(),
        _ => {
            // The resolver would read "7" as 0.0.0.7, and "10.0.0.010" as 10.0.0.8.
            ensure!(
                text.contains(char::is_alphabetic),
                "{text:?} is not an IP address or a host name"
            );
            let found = match text.contains(':') {
                true => text.to_socket_addrs(),
                false => (text, DEFAULT_PORT).to_socket_addrs(),
            };
            let found = found.with_context(|| format!("cannot find the address of {text:?}"))?;
            found
                .min()
                .with_context(|| format!("{text:?} has no address"))?
        }
    };
    ensure!(
        address.port() != 0 && !address.ip().is_unspecified(),
        "peers cannot send to {address}"
    );
    Ok(address)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn run(dir: &Path, text: &str) -> Result<Vec<HostId>, String> {
        let plan = Plan {
            roots: vec![dir.into()],
            gbps: 1.0,
            mtu: 1_500,
            in_place: true,
            tenants: ["etl=root, 7", "etl=8"]
                .map(|it| parse_tenant(it).unwrap())
                .into(),
        };
        fs::write(dir.join("addresses"), text).unwrap();
        let written =
            init(&dir.join("addresses"), dir, &plan, drop).map_err(|error| format!("{error:#}"))?;
        Ok(written.into_iter().map(|(host, _)| host).collect())
    }

    #[test]
    fn a_second_run_adds_only_new_hosts_and_moves_none_unasked() {
        let temp = tempfile::tempdir().unwrap();
        let dir = temp.path();
        let list = || HostList::load(&dir.join(HOSTS_FILE)).unwrap();
        assert_eq!(
            run(dir, "\u{feff}127.0.0.1\r\n\r\n127.0.0.2:9 # b\r\n"),
            Ok(vec![0, 1])
        );
        let first = list();
        assert_eq!(
            run(dir, "127.0.0.1\n127.0.0.2:9\n7 127.0.0.3\n127.0.0.4"),
            Ok(vec![7, 8])
        );
        assert_eq!(list().entries()[..2], *first.entries());
        assert_eq!(
            Config::load(&config_path(dir, 8))
                .unwrap()
                .link
                .datagram_bytes,
            1_472
        );

        assert!(
            run(dir, "3 127.0.0.9")
                .unwrap_err()
                .contains("higher number")
        );
        let moved = "127.0.0.1\n127.0.0.5";
        assert!(
            run(dir, moved)
                .unwrap_err()
                .contains("keep each host's number")
        );
        let without_last = HostList::from_iter(list().entries()[..3].iter().copied());
        config::write_host_list(dir, &without_last.to_string()).unwrap();
        assert_eq!(run(dir, "7 127.0.0.3\n127.0.0.10"), Ok(vec![9]));
        config::write_host_list(dir, &without_last.to_string()).unwrap();
        assert!(
            run(dir, "8 127.0.0.9")
                .unwrap_err()
                .contains("not used again")
        );
    }

    #[test]
    fn added_hosts_confine_tenants_as_the_old_ones_do() {
        let temp = tempfile::tempdir().unwrap();
        let dir = temp.path();
        let load = |host| Config::load_as_written(&config_path(dir, host)).unwrap();
        run(dir, "[fd00::3]").unwrap();
        let mut first = load(0);
        assert_eq!(first.tenants[0].users, [0, 7, 8]);
        first.tenants[0].roots = Some(vec![dir.join("etl")]);
        first.limits.tenant_bytes = Some(9);
        (first.link.gbps, first.link.datagram_bytes) = (0.5, 1_400);
        first.roots.push("/second".into());
        fs::write(config_path(dir, 0), toml::to_string(&first).unwrap()).unwrap();
        run(dir, "fd00::3\n[fd00::4]").unwrap();
        assert_eq!(
            (load(1).tenants, load(1).limits),
            (first.tenants, first.limits)
        );
        assert_eq!((load(1).link, load(1).roots), (first.link, first.roots));
        let mixed = run(dir, "fd00::3\nfd00::4\n10.0.0.1").unwrap_err();
        assert!(mixed.contains("mixes IPv4 and IPv6"), "{mixed}");
    }

    #[test]
    fn a_loopback_address_among_remote_ones_is_refused() {
        let temp = tempfile::tempdir().unwrap();
        let refusal = run(temp.path(), "192.0.2.1\n127.0.1.1").unwrap_err();
        assert!(refusal.starts_with("host 1 has the loopback"), "{refusal}");
        run(temp.path(), "192.0.2.1").unwrap();
        assert!(run(temp.path(), "1 127.0.1.1").is_err());
    }

    #[test]
    fn the_apis_listener_follows_hosts_that_are_added() {
        let temp = tempfile::tempdir().unwrap();
        let dir = temp.path();
        let load = |host| Config::load_as_written(&config_path(dir, host)).unwrap();
        run(dir, "192.0.2.1").unwrap();
        let mut first = load(0);
        first.tenants[0].token = Some("0123456789abcdef".into());
        first.api.listen = "192.0.2.1:7401".parse().ok();
        first.api.plain = true;
        fs::write(config_path(dir, 0), toml::to_string(&first).unwrap()).unwrap();
        run(dir, "192.0.2.1\n192.0.2.2").unwrap();
        assert_eq!(load(1).api.listen, "192.0.2.2:7401".parse().ok());
    }

    #[test]
    fn racks_can_be_named_later() {
        let temp = tempfile::tempdir().unwrap();
        let dir = temp.path();
        let list = || HostList::load(&dir.join(HOSTS_FILE)).unwrap();
        run(dir, "127.0.0.1\n127.0.0.2").unwrap();
        let first = list();
        run(
            dir,
            "127.0.0.1 rack=A\n127.0.0.2\track=a\r\n5 127.0.0.3 rack=b",
        )
        .unwrap();
        assert_eq!(list().entries()[..2], *first.entries());
        run(dir, "127.0.0.1 rack=a").unwrap();
        let racks = [(0, "a".into()), (1, "a".into()), (5, "b".into())];
        assert_eq!(*list().racks(), racks.into());
        assert!(has_too_few_racks(&list()));
    }

    #[test]
    fn mistakes_get_their_line_and_cause() {
        for (line, cause) in [
            ("127.0.0.1:7400", "127.0.0.1:7400 is listed twice"),
            ("0 127.0.0.2", "host 0 is listed twice"),
            ("::1 rack=\"a\"", "the rack's name \"\\\"a\\\"\" must be"),
            ("::1 rack=a.", "the rack's name \"a.\" must be"),
            (
                "::1 rack=a\u{200b}1",
                "the rack's name \"a\\u{200b}1\" must be",
            ),
            ("127.0.0.010", "\"127.0.0.010\" is not an IP address"),
            ("127.0.0.2 127.0.0.3", "\"127.0.0.2\" is not a host number"),
        ] {
            let message = format!(
                "{:#}",
                parse(&format!("127.0.0.1\n{line}"), |_| false).unwrap_err()
            );
            assert!(
                message.starts_with(&format!("line 2: {cause}")),
                "{message}"
            );
        }
    }
}

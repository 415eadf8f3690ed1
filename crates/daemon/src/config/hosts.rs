//! A list of hosts, one on each line. A cluster is founded from one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tagflow_protocol::HostId;
use tagflow_protocol::control::membership::{Chain, Machine, Standing};

use super::PublicKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostEntry {
    pub host: HostId,
    /// Where the host receives UDP.
    pub address: SocketAddr,
    pub key: PublicKey,
}

impl HostEntry {
    pub fn of(host: HostId, machine: &Machine) -> Self {
        Self {
            host,
            address: machine.address,
            key: machine.key.into(),
        }
    }
}

impl FromStr for HostEntry {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Self> {
        let [host, address, key] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            bail!("expected a host number, an address and a public key");
        };
        let bad_host = |_| anyhow!("{host:?} is not a host number from 0 to 4294967294");
        let bad_address = |_| anyhow!("{address:?} is not an IP address and port");
        Ok(Self {
            host: host.parse().map_err(bad_host)?,
            address: address.parse().map_err(bad_address)?,
            key: key.parse()?,
        })
    }
}

impl fmt::Display for HostEntry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.host, self.address, self.key)
    }
}

/// The rack of each host that has one.
pub type Racks = BTreeMap<HostId, String>;

/// Hosts in ascending order. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostList {
    entries: Arc<[HostEntry]>,
    racks: Arc<Racks>,
}

impl HostList {
    pub fn load(path: &Path) -> Result<Self> {
        let text = super::read_text(path)?;
        text.parse().with_context(|| path.display().to_string())
    }

    pub fn entries(&self) -> &[HostEntry] {
        &self.entries
    }

    pub fn get(&self, host: HostId) -> Option<&HostEntry> {
        let at = self.entries.binary_search_by_key(&host, |entry| entry.host);
        at.ok().map(|at| &self.entries[at])
    }

    pub fn racks(&self) -> &Racks {
        &self.racks
    }

    pub fn ids(&self) -> Arc<[HostId]> {
        self.entries.iter().map(|entry| entry.host).collect()
    }

    pub fn machine(&self, host: HostId) -> Option<Machine> {
        let entry = self.get(host)?;
        Some(Machine {
            key: entry.key.into(),
            address: entry.address,
            rack: self.racks.get(&host).cloned(),
        })
    }

    /// The hosts that a chain expects to answer: the active ones, and any other that still has a vote.
    pub fn of(chain: &Chain) -> Self {
        let (mut entries, mut racks) = (Vec::new(), Racks::new());
        for (host, seat) in chain.seats() {
            if seat.standing == Standing::Active || chain.is_peer(host) && chain.depends_on(host) {
                entries.push(HostEntry::of(host, &seat.machine));
                racks.extend(seat.machine.rack.clone().map(|name| (host, name)));
            }
        }
        Self::from_iter(entries).with_racks(racks)
    }

    pub fn with_racks(mut self, racks: Racks) -> Self {
        self.racks = racks.into();
        self
    }
}

impl FromIterator<HostEntry> for HostList {
    fn from_iter<T: IntoIterator<Item = HostEntry>>(entries: T) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| entry.host);
        Self {
            entries: entries.into(),
            racks: Arc::default(),
        }
    }
}

impl fmt::Display for HostList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for entry in self.entries() {
            match self.racks.get(&entry.host) {
                Some(name) => writeln!(f, "{entry} rack={name}")?,
                None => writeln!(f, "{entry}")?,
            }
        }
        Ok(())
    }
}

impl FromStr for HostList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut entries, mut racks) = (BTreeMap::new(), BTreeMap::new());
        let (mut addresses, mut keys) = (BTreeSet::new(), BTreeSet::new());
        let mut first_family = None;
        let mut add = |line: &str| {
            let (line, rack) = split_rack(line)?;
            let entry @ HostEntry { host, address, key } = line.parse()?;
            racks.extend(rack.map(|name| (host, name)));
            // A daemon has one socket, and so reaches only its own family.
            let family = (address.is_ipv4(), address.ip().to_canonical().is_ipv4());
            ensure!(
                *first_family.get_or_insert(family) == family,
                "{address} mixes IPv4 and IPv6 in one host list: use the same for every host"
            );
            ensure!(host < HostId::MAX, "host numbers end at 4294967294");
            let repeated = entries.insert(host, entry).is_some();
            ensure!(!repeated, "host {host} is listed twice");
            ensure!(addresses.insert(address), "{address} is listed twice");
            ensure!(keys.insert(key), "host {host} has an earlier host's key");
            Ok(())
        };
        for (at, line) in text.lines().enumerate() {
            let line = line.split('#').next().unwrap_or_default();
            if !line.trim().is_empty() {
                add(line).with_context(|| format!("line {}", at + 1))?;
            }
        }
        ensure!(!entries.is_empty(), "the host list is empty");
        Ok(Self::from_iter(entries.into_values()).with_racks(racks))
    }
}

/// A stray mark would make two racks of one, and so put too many of a group's voters in it.
pub fn is_plain_rack_name(name: &str) -> bool {
    let plain = |c: char| c.is_alphanumeric() || "-_.:/".contains(c);
    name.chars().all(plain) && name.trim_matches(|c: char| !c.is_alphanumeric()) == name
}

/// Takes `rack=NAME` off the end of a line. Names are not case-sensitive.
pub(crate) fn split_rack(line: &str) -> Result<(&str, Option<String>)> {
    let (rest, last) = line
        .trim()
        .rsplit_once(char::is_whitespace)
        .unwrap_or(("", line));
    let name = last.to_lowercase().strip_prefix("rack=").map(String::from);
    let rest = if name.is_some() { rest } else { line };
    ensure!(
        !rest.contains('=') && name.as_deref() != Some(""),
        "a line may end in rack=NAME, with no spaces"
    );
    Ok((rest, name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_case_and_order_do_not_matter() {
        let (a, b) = ("ab".repeat(32), "CD".repeat(32));
        let text = format!("# hosts\r\n\r\n7\t[::1]:9 {b} Rack=B2 # spare\r\n2 [::2]:9 {a}");
        let list: HostList = text.parse().unwrap();
        assert_eq!(*list.ids(), [2, 7]);
        assert_eq!(*list.racks(), [(7, "b2".into())].into());
        assert_eq!(list.get(7).unwrap().key, PublicKey([0xcd; 32]));
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        let (a, b) = ("ab".repeat(32), "cd".repeat(32));
        for (line, cause) in [
            (format!("1 127.0.0.1:2 {b}"), "host 1 is listed twice"),
            (format!("2 127.0.0.1:2 {a}"), "host 2 has an earlier"),
            (format!("2 example:2 {b}"), "\"example:2\" is not an IP"),
            (format!("2 [::1]:2 {b}"), "[::1]:2 mixes IPv4 and IPv6"),
            (format!("2 127.0.0.1:2 {b} rack = a"), "a line may end in"),
            ("2 127.0.0.1:2 ff".into(), "a key is 64"),
        ] {
            let error = format!("1 127.0.0.1:1 {a}\n{line}").parse::<HostList>();
            let message = format!("{:#}", error.unwrap_err());
            assert!(
                message.starts_with(&format!("line 2: {cause}")),
                "{message}"
            );
        }
    }
}

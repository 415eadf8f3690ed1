//! The host list: one line for each host, the same file on all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::digest::{Context as Sha256, SHA256};
use tagflow_protocol::HostId;
use tagflow_protocol::control::{Racks, Roster};

use super::PublicKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostEntry {
    pub host: HostId,
    /// Where the host receives UDP.
    pub address: SocketAddr,
    pub key: PublicKey,
}

impl FromStr for HostEntry {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Self> {
        let [host, address, key] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            bail!("expected a host number, an address and a public key");
        };
        let bad_host = |_| anyhow!("{host:?} is not a host number from 0 to 65535");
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

/// The cluster's hosts, in ascending order. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostList {
    entries: Arc<[HostEntry]>,
    racks: Racks,
    is_first: bool,
}

/// Starts the comment that marks a cluster's first list.
pub(super) const FIRST_LIST: &str = "# first list ";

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

    /// Whether it is marked as the cluster's first, and still has those hosts and racks.
    pub fn is_first(&self) -> bool {
        self.is_first
    }

    /// The line that would mark it so. It covers all that decides who a coflow's keepers are.
    pub(super) fn first_mark(&self) -> String {
        let roster = Roster::new(self.ids(), &self.racks);
        let mut digest = Sha256::new(&SHA256);
        for &host in roster.hosts.iter() {
            digest.update(format!("{host} {}\n", roster.rack_of(host)).as_bytes());
        }
        format!(
            "{FIRST_LIST}{}",
            hex::encode(&digest.finish().as_ref()[..8])
        )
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
        let mut list = Self {
            entries: entries.into_values().collect(),
            racks: racks.into(),
            is_first: false,
        };
        let mark = list.first_mark();
        list.is_first = text.lines().any(|line| line.trim() == mark);
        Ok(list)
    }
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
        assert_eq!(**list.racks(), [(7, "b2".into())].into());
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

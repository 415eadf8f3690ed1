//! Whose keys this host accepts, and where those hosts are. Once the host has a chain, the only
//! other word that it takes on a key is that of its host list, or of a seed under a token that the chain has
//! not revoked. It asks for either only when it has lost touch, and takes no key that its chain has replaced.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use tagflow_protocol::HostId;
use tagflow_protocol::control::membership::{Chain, TokenId};

use crate::config::{HostEntry, HostList};

#[derive(Clone)]
pub struct Directory {
    pub chain: Arc<Chain>,
    /// The cluster's ID, or 0 until the root has confirmed that this host's chain is its own.
    pub cluster: u64,
    /// Whom a host with no chain asks for one. A number in it that was never used may also join.
    pub list: HostList,
    /// Hosts that a seed has named since the chain last grew.
    pub contacts: BTreeMap<HostId, HostEntry>,
    /// Addresses that hosts have given since the chain last named theirs. Only a handshake proves one.
    pub hints: BTreeMap<HostId, SocketAddr>,
    /// This host has left, and talks to nobody.
    pub is_closed: bool,
}

impl Directory {
    pub fn new(list: HostList) -> Self {
        Self {
            chain: Arc::default(),
            cluster: 0,
            list,
            contacts: BTreeMap::new(),
            hints: BTreeMap::new(),
            is_closed: false,
        }
    }

    /// A host that may have a session.
    pub fn get(&self, host: HostId) -> Option<HostEntry> {
        if self.is_closed {
            None
        } else if let Some(&contact) = self.contacts.get(&host) {
            Some(contact)
        } else if self.chain.epoch() == 0 {
            self.list.get(host).copied()
        } else {
            self.seated(host).filter(|_| self.chain.is_peer(host))
        }
    }

    /// A host that has left, and is only told so.
    pub fn departed(&self, host: HostId) -> Option<HostEntry> {
        self.seated(host).filter(|_| !self.chain.is_peer(host))
    }

    /// A host that the operator has added to the list, and that has yet to join.
    pub fn newcomer(&self, host: HostId) -> Option<HostEntry> {
        let listed = self.list.get(host).copied();
        listed.filter(|_| !self.chain.has_used(host))
    }

    /// The hosts whose numbers may have this low half.
    pub fn ending_in(&self, low_half: u16) -> Vec<HostId> {
        let first = HostId::from(low_half);
        let all = (first..=self.chain.highest_number().max(first)).step_by(1 << 16);
        Vec::from_iter(all.filter(|&it| it == first || self.chain.seat(it).is_some()))
    }

    fn seated(&self, host: HostId) -> Option<HostEntry> {
        Some(HostEntry::of(host, &self.chain.seat(host)?.machine))
    }

    /// Takes in hosts that a seed has named. A host that this chain knows to have left stays out.
    pub fn meet(&mut self, token: TokenId, named: &[HostEntry]) {
        self.take_in(named, !self.chain.may_have_revoked(token));
    }

    /// The lines of the host list that the chain lacks, or has with other keys or addresses.
    pub fn differing_lines(&self) -> Vec<HostEntry> {
        let differs = |line: &HostEntry| match self.seated(line.host) {
            Some(known) => {
                self.chain.is_member(line.host)
                    && (known.key, known.address) != (line.key, line.address)
            }
            None => !self.chain.has_used(line.host),
        };
        self.list
            .entries()
            .iter()
            .copied()
            .filter(differs)
            .collect()
    }

    /// Goes by this line, or by the chain again if it went by the line. Either may be the stale one.
    pub fn alternate(&mut self, line: HostEntry) {
        if self.contacts.remove(&line.host).is_none() {
            self.take_in(&[line], true);
        }
    }

    pub fn take_in(&mut self, named: &[HostEntry], takes_keys: bool) {
        for &entry in named {
            let is_out = (self.chain.seat(entry.host))
                .is_some_and(|it| it.has_left() || it.has_replaced(entry.key.into()));
            match self.seated(entry.host) {
                Some(known) if known.key == entry.key && known.address == entry.address => {}
                Some(known) if known.key == entry.key => {
                    self.hints.insert(entry.host, entry.address);
                }
                _ if is_out || !takes_keys => {}
                _ => _ = self.contacts.insert(entry.host, entry),
            }
        }
    }

    pub fn follow(&mut self, chain: Arc<Chain>, cluster: u64) {
        let before = std::mem::replace(&mut self.chain, chain);
        if self.chain.epoch() > before.epoch() {
            self.contacts.clear();
        }
        let address = |chain: &Chain, host| Some(chain.seat(host)?.machine.address);
        (self.hints).retain(|&host, hint| {
            let is_stale =
                address(&before, host).is_some_and(|old| Some(old) != address(&self.chain, host));
            !is_stale && address(&self.chain, host).is_some_and(|known| known != *hint)
        });
        self.cluster = cluster;
    }

    /// The hosts that this one knows of.
    pub fn hosts(&self) -> HostList {
        match self.chain.epoch() {
            0 => self.list.clone(),
            _ => HostList::of(&self.chain),
        }
    }
}

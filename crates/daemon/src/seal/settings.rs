//! What a host's sessions have in common.

use std::net::SocketAddr;

use tagflow_protocol::HostId;

use super::directory::Directory;
use super::handshake::{Identity, Versions};
use crate::config::PrivateKeys;

/// A key is replaced after this much use, and is never used twice as much.
const ROTATE_BYTES: u64 = 1 << 37;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub host: HostId,
    /// Where peers reach this host.
    pub address: SocketAddr,
    pub versions: Versions,
    pub rotate_datagrams: u64,
    /// How many datagrams may overtake one that is still accepted.
    pub replay_span: usize,
}

impl Settings {
    pub fn new(
        (host, address): (HostId, SocketAddr),
        datagram_bytes: usize,
        link_bytes_per_s: u64,
    ) -> Self {
        let datagrams_in_100_ms = link_bytes_per_s as usize / 10 / datagram_bytes;
        Self {
            host,
            address,
            versions: Versions::OWN,
            rotate_datagrams: ROTATE_BYTES / datagram_bytes as u64,
            replay_span: datagrams_in_100_ms.max(448),
        }
    }

    pub(super) fn identity(
        &self,
        mut keys: PrivateKeys,
        directory: &Directory,
        run: u32,
    ) -> Identity {
        if let Some(own) = directory.get(self.host) {
            keys.put_first(own.key);
        }
        Identity {
            host: self.host,
            keys: Identity::pairs(&keys),
            run,
            address: self.address,
            cluster: directory.cluster,
            chain: directory.chain.clone(),
            versions: self.versions,
        }
    }
}

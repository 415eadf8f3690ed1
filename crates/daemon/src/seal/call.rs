//! A *call* tells a host that its cluster runs, although it may know none of the keys there.
//!
//! Anyone who knows the host's public key can make one. So **a call never makes a host trust anyone**.

use std::net::SocketAddr;

use aws_lc_rs::digest::{Digest, SHA256, digest};
use tagflow_protocol::HostId;
use tagflow_protocol::control::membership::PublicKey;

use super::envelope::{HEADER_BYTES, Header, Kind};

/// After the header come a digest of the called host's key, and the caller's address.
pub fn write((from, address): (HostId, SocketAddr), (to, key): (HostId, PublicKey)) -> Vec<u8> {
    let header = Header {
        from,
        to: to as u16,
        kind: Kind::Call,
        stripe: 0,
        session: 0,
        counter: 0,
    };
    let (name, address) = (name_of(key), address.to_string());
    [&header.encode(), name.as_ref(), address.as_bytes()].concat()
}

/// The caller's address, if the datagram is a call for the host with this key.
pub fn read(datagram: &[u8], key: PublicKey) -> Option<SocketAddr> {
    (Header::decode(datagram).ok()?.kind == Kind::Call).then_some(())?;
    let address = datagram[HEADER_BYTES..].strip_prefix(name_of(key).as_ref())?;
    str::from_utf8(address).ok()?.parse().ok()
}

fn name_of(key: PublicKey) -> Digest {
    digest(&SHA256, &key.0)
}

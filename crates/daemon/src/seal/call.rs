//! A *call* tells a host that its cluster runs, although it may know none of the keys there.
//!
//! Anyone who knows the host's public key can make one. So **a call never makes a host trust anyone**.

use std::net::SocketAddr;

use aws_lc_rs::digest::{Digest, SHA256, digest};
use tagflow_protocol::HostId;
use tagflow_protocol::control::membership::{Chain, PublicKey};

use super::envelope::{HEADER_BYTES, Header, Kind};

pub struct Call {
    pub address: SocketAddr,
    from: HostId,
    tag: u32,
}

impl Call {
    /// The caller, if it has votes in a later epoch of this chain. Only one who has had a host list of the
    /// cluster can forge that, and a replay names a host that is known by then.
    pub fn unknown_voter(&self, chain: &Chain) -> Option<HostId> {
        (!chain.has_used(self.from) && self.tag == voters_tag(chain, self.from))
            .then_some(self.from)
    }
}

fn voters_tag(chain: &Chain, voter: HostId) -> u32 {
    let words = [
        chain.cluster(),
        chain.branch().last_restore.at_ms,
        voter.into(),
    ];
    let hash = digest(&SHA256, words.map(u64::to_le_bytes).as_flattened());
    u32::from_le_bytes(*hash.as_ref().first_chunk().expect("it is longer")) | 1
}

/// After the header come a digest of the called host's key, and the caller's address. A caller that has
/// votes puts its tag in the place of a session.
pub fn write(chain: &Chain, from: HostId, to: HostId) -> Option<Vec<u8>> {
    let (address, key) = (
        chain.seat(from)?.machine.address,
        chain.seat(to)?.machine.key,
    );
    let has_votes = chain.votes_of(from) > 0;
    let header = Header {
        from,
        to: to as u16,
        kind: Kind::Call,
        stripe: 0,
        session: if has_votes {
            voters_tag(chain, from)
        } else {
            0
        },
        counter: 0,
    };
    let (name, address) = (name_of(key), address.to_string());
    Some([&header.encode(), name.as_ref(), address.as_bytes()].concat())
}

/// `None` unless the datagram is a call for the host with this key.
pub fn read(datagram: &[u8], key: PublicKey) -> Option<Call> {
    let header = Header::decode(datagram)
        .ok()
        .filter(|it| it.kind == Kind::Call)?;
    let address = datagram[HEADER_BYTES..].strip_prefix(name_of(key).as_ref())?;
    Some(Call {
        address: str::from_utf8(address).ok()?.parse().ok()?,
        from: header.from,
        tag: header.session,
    })
}

fn name_of(key: PublicKey) -> Digest {
    digest(&SHA256, &key.0)
}

//! The Noise KK handshake: one round trip between hosts that know each other's public keys, in
//! which they also agree on a wire version.
//!
//! A first message has a *countersign*, which is a digest of both public keys. It proves nothing, since all hosts know
//! those. But a stranger cannot make one, and so causes no work on the curve.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};
use tagflow_protocol::control::membership::{Branch, Chain};
use tagflow_protocol::{HostId, Nanos};

use super::curve::Resolver;
use super::envelope::{HEADER_BYTES, Header, Kind, WIRE_VERSION};
use crate::config::{HostEntry, PrivateKey, PrivateKeys, PublicKey};

const PATTERN: &str = "Noise_KK_25519_AESGCM_SHA256";
pub const MAX_MESSAGE_BYTES: usize = 1_200;

/// Either message: the header, an ephemeral key, and sealed, the sender's number for the session,
/// its [`Versions`], its cluster, its [run](super::runs), its address and its [`Branch`]. A later version may add to those.
pub type Message = Vec<u8>;

/// The wire versions that a host speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: u8,
    pub newest: u8,
}

impl Versions {
    pub const OWN: Self = Self {
        oldest: WIRE_VERSION,
        newest: WIRE_VERSION,
    };
    /// Those of a host that plays the next release.
    pub const NEXT: Self = Self {
        oldest: Self::OWN.newest,
        newest: Self::OWN.newest + 1,
    };

    fn agree(self, peer: Self) -> Result<u8, Refusal> {
        let newest = self.newest.min(peer.newest);
        match newest >= self.oldest.max(peer.oldest) {
            true => Ok(newest),
            false => Err(Refusal::Versions(peer)),
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "version {}", self.newest),
            false => write!(f, "versions {} to {}", self.oldest, self.newest),
        }
    }
}

/// What a handshake yields.
pub struct Agreed {
    pub peer_id: u32,
    pub version: u8,
    pub run: u32,
    /// Where the peer listens, by its own word.
    pub address: SocketAddr,
    pub branch: Branch,
    pub sealing: [u8; 32],
    pub opening: [u8; 32],
}

/// Why it yields nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The message is not authentic: one host lacks the key that the other lists for it.
    Keys,
    /// It is, and the peer speaks only these.
    Versions(Versions),
    /// It is, and the two hosts began from different host lists.
    Cluster,
    /// It is, and only one of the two has followed a restore. That is the peer if this is true.
    Branch(bool),
    /// It is from a second machine with the peer's key, at this address.
    Twin(SocketAddr),
    /// The peer says that of this machine.
    OwnTwin,
}

/// Why a peer is turned away. The message may be replayed, so it says which machine or run it means.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dismissal {
    Left,
    /// Another machine than the one at this address answers with its key.
    Twin(SocketAddr),
    /// Another has run with its key since this run began.
    Overlapped(u32),
}

pub struct Identity {
    pub host: HostId,
    /// Peers may list any of them. The one that the chain has is the likeliest, and is first.
    pub keys: Vec<(PrivateKey, PublicKey)>,
    pub versions: Versions,
    pub address: SocketAddr,
    /// 0 if it is not known.
    pub cluster: u64,
    pub chain: Arc<Chain>,
    pub run: u32,
}

/// What a peer says in its message.
struct Payload {
    id: u32,
    versions: Versions,
    cluster: u64,
    run: u32,
    address: SocketAddr,
    branch: Branch,
}

/// A handshake that this host has begun, once under each key that it has tried.
pub struct Initiation {
    pub id: u32,
    pub begun_at: Nanos,
    tries: Vec<(Message, HandshakeState)>,
}

impl Initiation {
    pub fn new(id: u32, begun_at: Nanos) -> Self {
        let tries = Vec::with_capacity(1);
        Self {
            id,
            begun_at,
            tries,
        }
    }

    pub fn hellos(&self) -> impl Iterator<Item = &Message> {
        self.tries.iter().map(|(hello, _)| hello)
    }
}

impl Identity {
    pub fn pairs(keys: &PrivateKeys) -> Vec<(PrivateKey, PublicKey)> {
        Vec::from_iter(keys.iter().map(|key| (key.clone(), key.public())))
    }

    /// The key of this host's that a first message from `peer` is for, by its countersign.
    pub fn key_for(&self, peer: &HostEntry, message: &[u8]) -> Option<&PrivateKey> {
        let shown = Header::decode(message).ok()?.session;
        let mut own = self.keys.iter();
        Some(&own.find(|it| countersign(peer.key, it.1) == shown)?.0)
    }

    /// Adds a `Hello` under the next of this host's keys, if one is left.
    pub fn try_next_key(&self, peer: &HostEntry, begun: &mut Initiation) -> Option<()> {
        let (key, public) = self.keys.get(begun.tries.len())?;
        let header = self.header(peer, Kind::Hello, countersign(*public, peer.key));
        let mut state = begin(key, peer, &header, true)?;
        let hello = self.write(&mut state, header, begun.id)?;
        begun.tries.push((hello, state));
        Some(())
    }

    /// Answers an authentic `Hello`, even if no version suits both, so that both can say so.
    pub fn respond(
        &self,
        peer: &HostEntry,
        id: u32,
        hello: &[u8],
    ) -> Option<(Result<Agreed, Refusal>, Message)> {
        let mut state = self.begin_answer(peer, hello)?;
        let said = read(&mut state, hello)?;
        let welcome = self.write(&mut state, self.header(peer, Kind::Welcome, said.id), id)?;
        Some((self.conclude(&mut state, said), welcome))
    }

    fn begin_answer(&self, peer: &HostEntry, message: &[u8]) -> Option<HandshakeState> {
        let key = self.key_for(peer, message)?;
        begin(key, peer, &message[..HEADER_BYTES], false)
    }

    /// What this first message of a handshake says, if the peer made it. It may be a replay.
    pub fn open_first(&self, peer: &HostEntry, message: &[u8]) -> Option<Vec<u8>> {
        read_message(&mut self.begin_answer(peer, message)?, message)
    }

    /// The address that this `Hello` names, if the peer made it.
    pub fn address_in(&self, peer: &HostEntry, hello: &[u8]) -> Option<SocketAddr> {
        Some(parse(&self.open_first(peer, hello)?)?.address)
    }

    pub fn dismissal(&self, peer: &HostEntry, cause: Dismissal) -> Option<Message> {
        let (key, public) = self.keys.first()?;
        let header = self.header(peer, Kind::Dismissal, countersign(*public, peer.key));
        let mut state = begin(key, peer, &header, true)?;
        write_message(&mut state, &header, &serde_json::to_vec(&cause).ok()?)
    }

    /// Takes a `Welcome`. After a forged one the real one is still accepted.
    pub fn finish(&self, begun: &mut Initiation, welcome: &[u8]) -> Result<Agreed, Refusal> {
        for (_, state) in &mut begun.tries {
            if let Some(said) = read(state, welcome) {
                return self.conclude(state, said);
            }
        }
        Err(Refusal::Keys)
    }

    fn conclude(&self, state: &mut HandshakeState, said: Payload) -> Result<Agreed, Refusal> {
        if ![0, self.cluster].contains(&said.cluster) && self.cluster != 0 {
            return Err(Refusal::Cluster);
        } else if self.chain.has_parted_from(said.branch) {
            let own = self.chain.branch().last_restore;
            return Err(Refusal::Branch(own.at_ms < said.branch.last_restore.at_ms));
        }
        let (mut sealing, mut opening) = state.dangerously_get_raw_split();
        if !state.is_initiator() {
            std::mem::swap(&mut sealing, &mut opening);
        }
        Ok(Agreed {
            peer_id: said.id,
            run: said.run,
            address: said.address,
            branch: said.branch,
            version: self.versions.agree(said.versions)?,
            sealing,
            opening,
        })
    }

    fn header(&self, peer: &HostEntry, kind: Kind, session: u32) -> [u8; HEADER_BYTES] {
        let header = Header {
            from: self.host,
            to: peer.host as u16,
            kind,
            stripe: 0,
            session,
            counter: 0,
        };
        header.encode()
    }

    fn write(
        &self,
        state: &mut HandshakeState,
        header: [u8; HEADER_BYTES],
        id: u32,
    ) -> Option<Message> {
        let Versions { oldest, newest } = self.versions;
        // A host that plays the next release adds to the payload, as that one may.
        let added: &[u8] = if self.versions == Versions::NEXT {
            b"next"
        } else {
            b""
        };
        let (address, cluster) = (self.address.to_string(), self.cluster.to_le_bytes());
        let (start, length) = (id.to_le_bytes(), [address.len() as u8]);
        let payload = [
            &start[..],
            &[oldest, newest],
            &cluster,
            &self.run.to_le_bytes(),
            &length,
            address.as_bytes(),
            &self.chain.branch().to_bytes(),
            added,
        ]
        .concat();
        write_message(state, &header, &payload)
    }
}

fn countersign(from: PublicKey, to: PublicKey) -> u32 {
    let hash = digest(&SHA256, [from.0, to.0].as_flattened());
    u32::from_le_bytes(*hash.as_ref().first_chunk().expect("it is longer"))
}

/// The `Hello`'s header is the prologue, which binds the keys to both hosts.
fn begin(
    key: &PrivateKey,
    peer: &HostEntry,
    prologue: &[u8],
    initiator: bool,
) -> Option<HandshakeState> {
    let builder = Builder::with_resolver(PATTERN.parse().ok()?, Box::new(Resolver))
        .local_private_key(&key.0)
        .and_then(|builder| builder.remote_public_key(&peer.key.0))
        .and_then(|builder| builder.prologue(prologue))
        .ok()?;
    match initiator {
        true => builder.build_initiator().ok(),
        false => builder.build_responder().ok(),
    }
}

pub(super) fn write_message(
    state: &mut HandshakeState,
    header: &[u8],
    payload: &[u8],
) -> Option<Message> {
    let mut body = [0; MAX_MESSAGE_BYTES - HEADER_BYTES];
    let length = state.write_message(payload, &mut body).ok()?;
    Some([header, &body[..length]].concat())
}

pub(super) fn read_message(state: &mut HandshakeState, message: &[u8]) -> Option<Vec<u8>> {
    let mut payload = [0; MAX_MESSAGE_BYTES];
    let length = state.read_message(&message[HEADER_BYTES..], &mut payload);
    Some(payload[..length.ok()?].to_vec())
}

fn read(state: &mut HandshakeState, message: &[u8]) -> Option<Payload> {
    parse(&read_message(state, message)?)
}

fn parse(payload: &[u8]) -> Option<Payload> {
    let (&id, rest) = payload.split_first_chunk()?;
    let (&[oldest, newest], rest) = rest.split_first_chunk()?;
    let (&cluster, rest) = rest.split_first_chunk()?;
    let (&run, rest) = rest.split_first_chunk()?;
    let (&length, rest) = rest.split_first()?;
    let (address, rest) = rest.split_at_checked(length.into())?;
    Some(Payload {
        branch: Branch::from_bytes(rest)?,
        id: u32::from_le_bytes(id),
        versions: Versions { oldest, newest },
        cluster: u64::from_le_bytes(cluster),
        run: u32::from_le_bytes(run),
        address: str::from_utf8(address).ok()?.parse().ok()?,
    })
}

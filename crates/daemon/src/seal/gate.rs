//! How a machine with a token asks a seed for a number, and for hosts to talk to.
//!
//! It is one round trip of Noise, keyed by the token, and makes no session. So a stranger learns
//! nothing and gets no answer, and a token alone opens no session: that takes the machine's own key.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};
use tagflow_protocol::HostId;
use tagflow_protocol::control::membership::{Chain, Epoch, Machine, Proposal, has_left};
use tagflow_protocol::request::Error;

use super::curve::Resolver;
use super::envelope::{HEADER_BYTES, Header, Kind};
use super::handshake::{read_message, write_message};
use crate::config::{HostEntry, HostList, JoinToken, PublicKey};

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// So many hosts are named in an answer.
const CONTACTS: usize = 6;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Knock {
    pub key: [u8; 32],
    /// Where the machine listens, and so where the answer goes.
    pub address: SocketAddr,
    pub rack: Option<String>,
    pub purpose: Purpose,
    /// The cluster that it belongs to, or 0 if it does not know.
    #[serde(default)]
    pub cluster: u64,
    /// Of its [claim](Self::claim), by the token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signature: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Join {
        stable: bool,
    },
    /// It has this number, and has lost touch. It joined in this epoch, if it knows.
    Find {
        host: HostId,
        joined: Option<Epoch>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// A host list, which has the machine's own line.
    Member(String),
    /// The root has yet to decide.
    Wait,
    Refused(String),
}

impl Knock {
    pub fn new(machine: &Machine, purpose: Purpose) -> Self {
        Self {
            key: machine.key.0,
            address: machine.address,
            rack: machine.rack.clone(),
            purpose,
            cluster: 0,
            signature: None,
        }
    }

    /// If it asks to join. So a seed can use the signature for no other machine, and for no vote.
    fn claim(&self) -> Option<Vec<u8>> {
        let Purpose::Join { stable } = self.purpose else {
            return None;
        };
        Some([&self.key[..], &[stable.into()]].concat())
    }

    fn machine(&self) -> Machine {
        Machine {
            key: PublicKey(self.key).into(),
            address: self.address,
            rack: self.rack.clone(),
        }
    }
}

/// A knock that waits for its answer.
pub struct Visit {
    state: HandshakeState,
    pub datagram: Vec<u8>,
}

impl Visit {
    /// Fails if the knock does not fit a datagram.
    pub fn new(token: &JoinToken, knock: &Knock) -> Option<Self> {
        let header = header(Kind::Knock, token.id());
        let signature = knock.claim().and_then(|claim| token.sign(&claim));
        let knock = &Knock {
            signature,
            ..knock.clone()
        };
        let mut state = begin(&token.stored, &header)?.build_initiator().ok()?;
        let datagram = write_message(&mut state, &header, &serde_json::to_vec(knock).ok()?)?;
        Some(Self { state, datagram })
    }

    /// After a forged answer the real one is still accepted.
    pub fn take(&mut self, datagram: &[u8]) -> Option<Answer> {
        (Header::decode(datagram).ok()?.kind == Kind::Answer).then_some(())?;
        serde_json::from_slice(&read_message(&mut self.state, datagram)?).ok()
    }
}

/// What a seed makes of an authentic knock.
pub struct Reception {
    pub to: SocketAddr,
    pub datagram: Vec<u8>,
    pub proposal: Option<Proposal>,
}

/// `own` is this host where it now is, which the chain may not have yet. The root goes by another clock, and
/// may have `refused` what the seed would grant.
pub fn receive(
    chain: &Chain,
    own: HostEntry,
    wall_ms: u64,
    datagram: &[u8],
    refused: impl FnOnce(&Proposal) -> Option<Error>,
) -> Option<Reception> {
    let token = chain.token(Header::decode(datagram).ok()?.session)?;
    let builder = begin(&token.secret, &datagram[..HEADER_BYTES])?;
    let mut state = builder.build_responder().ok()?;
    let knock: Knock = serde_json::from_slice(&read_message(&mut state, datagram)?).ok()?;
    let (machine, mut proposal) = (knock.machine(), None);
    let is_vouched =
        |claim: Vec<u8>| JoinToken::of(token).vouches_for(&claim, knock.signature.as_deref());
    knock.claim().is_none_or(is_vouched).then_some(())?;
    let answer = match (chain.holder_of(machine.key), knock.purpose) {
        // This cluster can say nothing of what another has forgotten.
        _ if ![0, chain.cluster()].contains(&knock.cluster) => Answer::Wait,
        (Some((host, _)), _) if !chain.is_peer(host) => Answer::Refused(has_left(host).message),
        (Some((host, _)), _) => {
            Answer::Member(contacts(chain, [HostEntry::of(host, &machine), own]))
        }
        (None, Purpose::Join { stable }) => {
            let admit = Proposal::Admit {
                machine,
                stable,
                token: token.id,
            };
            match refused(&admit).map_or_else(|| chain.judge(&admit, chain.epoch(), wall_ms), Err) {
                Ok(_) => {
                    proposal = Some(admit);
                    Answer::Wait
                }
                Err(refusal) => Answer::Refused(refusal.message),
            }
        }
        // While its seat is there, one of the two has only missed a change of its key.
        (
            None,
            Purpose::Find {
                host,
                joined: Some(at),
            },
        ) if at <= chain.epoch() && chain.joined(host) != Some(at) => {
            Answer::Refused(FORGOTTEN.into())
        }
        (None, Purpose::Find { .. }) => Answer::Wait,
    };
    let payload = serde_json::to_vec(&answer).ok()?;
    Some(Reception {
        to: knock.address,
        datagram: write_message(&mut state, &header(Kind::Answer, token.id), &payload)?,
        proposal,
    })
}

const FORGOTTEN: &str = "the cluster has forgotten this host: it was gone for very long, or joined after a backup \
    that has been restored. Its saved flows stay on its disks, but no host serves them. `tagflow rescue` \
    lists them and copies them out, unconfirmed. To use the machine as a new host, give it no key and empty ones";

/// The two hosts, and some stable ones that differ from one machine to the next.
fn contacts(chain: &Chain, named: [HostEntry; 2]) -> String {
    let stable = chain.stable();
    let (before, after) = stable.split_at(named[0].host as usize % stable.len().max(1));
    let others = after.iter().chain(before);
    let others = others.filter_map(|&host| Some(HostEntry::of(host, &chain.seat(host)?.machine)));
    let mut chosen = Vec::<HostEntry>::new();
    for entry in named.into_iter().chain(others) {
        if chosen.len() == CONTACTS {
            break;
        } else if chosen
            .iter()
            .all(|it| it.host != entry.host && it.address != entry.address)
        {
            chosen.push(entry);
        }
    }
    HostList::from_iter(chosen).to_string()
}

pub fn is_its(datagram: &[u8]) -> bool {
    Header::decode(datagram).is_ok_and(|header| header.kind.is_of_gate())
}

/// Neither end knows a number for the other.
fn header(kind: Kind, token: u32) -> [u8; HEADER_BYTES] {
    let header = Header {
        from: HostId::MAX,
        to: u16::MAX,
        kind,
        stripe: 0,
        session: token,
        counter: 0,
    };
    header.encode()
}

fn begin<'a>(secret: &'a [u8; 32], prologue: &'a [u8]) -> Option<Builder<'a>> {
    let builder = Builder::with_resolver(PATTERN.parse().ok()?, Box::new(Resolver));
    builder.psk(0, secret).ok()?.prologue(prologue).ok()
}

//! The settings of a machine that joins by itself, and its token.

use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use hex::FromHex;
use serde::{Deserialize, Serialize};
use tagflow_protocol::control::membership::{Token, TokenId};

use super::{PrivateKey, is_plain_rack_name, read_text};

/// The UDP port of an address that names none.
pub const DEFAULT_PORT: u16 = 7_400;
const TOKEN_PREFIX: &str = "tagflow";
const SIGNING: &[u8] = b"signing";

/// Every machine of a pool can have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Join {
    /// Names or addresses of hosts of the cluster. A name may stand for many.
    pub seeds: Vec<String>,
    pub token: Option<String>,
    pub token_file: Option<PathBuf>,
    /// A transient host is given no votes, so it comes and goes with no handover.
    #[serde(default)]
    pub transient: bool,
    /// Where peers reach this host, if not at `link.bind`, or on its route to the first seed.
    pub address: Option<SocketAddr>,
    pub rack: Option<String>,
    pub rack_file: Option<PathBuf>,
}

impl Join {
    pub(super) fn check(&self) -> Result<()> {
        ensure!(!self.seeds.is_empty(), "join.seeds is empty");
        ensure!(
            self.token.is_some() != self.token_file.is_some(),
            "set one of join.token and join.token_file"
        );
        ensure!(
            self.rack.is_none() || self.rack_file.is_none(),
            "set only one of join.rack and join.rack_file"
        );
        Ok(())
    }

    pub fn token(&self) -> Result<JoinToken> {
        match &self.token_file {
            Some(path) => (read_text(path)?.parse()).with_context(|| path.display().to_string()),
            None => (self.token.as_deref().unwrap_or_default().parse()).context("join.token"),
        }
    }

    pub fn rack(&self) -> Result<Option<String>> {
        let read = self.rack_file.as_deref().map(read_text).transpose()?;
        let name = read.or_else(|| self.rack.clone()).unwrap_or_default();
        let name = name.trim().to_lowercase();
        if let Some(path) = self.rack_file.as_ref().filter(|_| name.is_empty()) {
            bail!("join.rack_file names no rack: {} is empty", path.display());
        }
        ensure!(
            is_plain_rack_name(&name),
            "the rack's name {name:?} must be letters and digits, with only - _ . : or / between them"
        );
        Ok((!name.is_empty()).then_some(name))
    }

    /// With a `peer`, only seeds of its kind count, and the host needs no name server to start.
    pub fn own_address(
        &self,
        bind: Option<SocketAddr>,
        peer: Option<SocketAddr>,
    ) -> Result<SocketAddr> {
        if let Some(address) = self.address.or(bind.filter(|it| !it.ip().is_unspecified())) {
            return Ok(address);
        }
        let is_like_peer = |seed: &SocketAddr| {
            peer.is_none_or(|it| {
                (it.is_ipv4(), it.ip().is_loopback()) == (seed.is_ipv4(), seed.ip().is_loopback())
            })
        };
        let seeds =
            resolve_seeds(&self.seeds).or_else(|error| peer.map(|_| Vec::new()).ok_or(error))?;
        let seed = seeds.into_iter().find(is_like_peer).or(peer);
        let socket = socket_towards(seed.context("no seed has an address")?);
        let route = socket
            .or_else(|error| socket_towards(peer.ok_or(error)?))?
            .local_addr()?;
        Ok((route.ip(), bind.map_or(DEFAULT_PORT, |it| it.port())).into())
    }
}

/// Looks the seeds up, which may block. It fails only if none is found.
pub fn resolve_seeds(seeds: &[String]) -> Result<Vec<SocketAddr>> {
    let (mut all, mut failure) = (Vec::new(), None);
    for seed in seeds {
        let bare = seed.trim_matches(['[', ']']);
        let found = seed.to_socket_addrs();
        match found.or_else(|_| (bare, DEFAULT_PORT).to_socket_addrs()) {
            Ok(found) => all.extend(found),
            Err(error) => failure = Some(format!("cannot find the seed {seed:?}: {error}")),
        }
    }
    match failure {
        Some(failure) if all.is_empty() => bail!(failure),
        _ => Ok(all),
    }
}

pub fn socket_towards(address: SocketAddr) -> Result<UdpSocket> {
    let socket = UdpSocket::bind(if address.is_ipv4() {
        "0.0.0.0:0"
    } else {
        "[::]:0"
    })?;
    (socket.connect(address)).with_context(|| format!("there is no route to {address}"))?;
    Ok(socket)
}

/// Written as `tagflow-ID-SECRET`. The ID follows from the secret, and so shows a slip in either.
///
/// The secret is a signing key, and hosts store only its public key, so no host's disk admits a machine.
/// A token that 0.5.0 made is stored whole. The ID tells the two apart, in a way that no host can drop.
#[derive(Clone)]
pub struct JoinToken {
    id: TokenId,
    /// What the chain has of it, and what the handshake with a seed is keyed by.
    pub stored: [u8; 32],
    signing_key: Option<[u8; 32]>,
}

fn id_of(prefix: &[u8], stored: &[u8; 32]) -> TokenId {
    let hash = digest(&SHA256, &[prefix, stored].concat());
    TokenId::from_be_bytes(*hash.as_ref().first_chunk().expect("it is longer"))
}

fn key_pair(secret: &[u8; 32]) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(secret).expect("any 32 bytes are a key")
}

impl JoinToken {
    pub fn generate() -> Self {
        Self::signing(PrivateKey::generate().0)
    }

    pub fn signing(secret: [u8; 32]) -> Self {
        let stored = key_pair(&secret)
            .public_key()
            .as_ref()
            .try_into()
            .expect("32 bytes");
        Self {
            id: id_of(SIGNING, &stored),
            stored,
            signing_key: Some(secret),
        }
    }

    /// As a host knows it. That serves to find the cluster, and not to join it.
    pub fn of(token: &Token) -> Self {
        Self {
            id: token.id,
            stored: token.secret,
            signing_key: None,
        }
    }

    fn whole(stored: [u8; 32]) -> Self {
        Self {
            id: id_of(b"", &stored),
            stored,
            signing_key: None,
        }
    }

    pub fn id(&self) -> TokenId {
        self.id
    }

    pub fn sign(&self, claim: &[u8]) -> Option<String> {
        Some(hex::encode(key_pair(&self.signing_key?).sign(claim)))
    }

    pub fn vouches_for(&self, claim: &[u8], signature: Option<&str>) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, self.stored);
        let signature = signature.and_then(|it| hex::decode(it).ok());
        self.id != id_of(SIGNING, &self.stored)
            || signature.is_some_and(|it| key.verify(claim, &it).is_ok())
    }
}

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let secret = hex::encode(self.signing_key.unwrap_or(self.stored));
        write!(f, "{TOKEN_PREFIX}-{:08x}-{secret}", self.id)
    }
}

impl FromStr for JoinToken {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let secret = text.trim().rsplit('-').next().map(<[u8; 32]>::from_hex);
        let secret = secret.and_then(Result::ok).into_iter();
        let mut kinds = secret.flat_map(|it| [Self::signing(it), Self::whole(it)]);
        let token = kinds.find(|token| token.to_string() == text.trim());
        token.context("this is not a whole token as `tagflow token create` prints it")
    }
}

#[test]
fn a_token_with_any_slip_is_refused() {
    for token in [JoinToken::signing([7; 32]), JoinToken::whole([7; 32])] {
        let text = token.to_string();
        let read = format!(" {text}\n").parse::<JoinToken>().unwrap();
        assert_eq!(
            (read.stored, read.signing_key),
            (token.stored, token.signing_key)
        );
        for at in 0..text.len() {
            let mut slipped = text.clone();
            slipped.replace_range(at..=at, if &text[at..=at] == "1" { "2" } else { "1" });
            assert!(
                slipped.parse::<JoinToken>().is_err() && text[..at].parse::<JoinToken>().is_err()
            );
        }
    }
}

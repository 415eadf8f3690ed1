//! The Noise KK handshake: one round trip between hosts that know each other's public keys.

use snow::{Builder, HandshakeState};
use tagflow_protocol::HostId;

use super::curve::Resolver;
use super::envelope::{HEADER_BYTES, Header, Kind, TAG_BYTES};
use crate::config::{HostEntry, PrivateKey};

const PATTERN: &str = "Noise_KK_25519_AESGCM_SHA256";

/// Either message: the header, an ephemeral key, and the sender's sealed number for the session.
pub type Message = [u8; HEADER_BYTES + 32 + 4 + TAG_BYTES];

/// What a handshake yields.
pub struct Agreed {
    pub peer_id: u32,
    pub sealing: [u8; 32],
    pub opening: [u8; 32],
}

pub struct Identity {
    pub host: HostId,
    pub key: PrivateKey,
}

/// A handshake that this host has begun.
pub struct Initiation {
    pub id: u32,
    pub hello: Message,
    state: HandshakeState,
}

impl Identity {
    pub fn initiate(&self, peer: &HostEntry, id: u32) -> Option<Initiation> {
        let header = self.header(peer, Kind::Hello, 0);
        let mut state = self.begin(peer, &header, true)?;
        let hello = write(&mut state, header, id)?;
        Some(Initiation { id, hello, state })
    }

    /// Answers an authentic `Hello`.
    pub fn respond(&self, peer: &HostEntry, id: u32, hello: &Message) -> Option<(Agreed, Message)> {
        let mut state = self.begin(peer, &hello[..HEADER_BYTES], false)?;
        let peer_id = read(&mut state, hello)?;
        let welcome = write(&mut state, self.header(peer, Kind::Welcome, peer_id), id)?;
        let (opening, sealing) = state.dangerously_get_raw_split();
        let agreed = Agreed {
            peer_id,
            sealing,
            opening,
        };
        Some((agreed, welcome))
    }

    fn header(&self, peer: &HostEntry, kind: Kind, session: u32) -> [u8; HEADER_BYTES] {
        let header = Header {
            from: self.host,
            to: peer.host,
            kind,
            stripe: 0,
            session,
            counter: 0,
        };
        header.encode()
    }

    /// The `Hello`'s header is the prologue, which binds the keys to both hosts and the version.
    fn begin(&self, peer: &HostEntry, prologue: &[u8], initiator: bool) -> Option<HandshakeState> {
        let builder = Builder::with_resolver(PATTERN.parse().ok()?, Box::new(Resolver))
            .local_private_key(&self.key.0)
            .and_then(|builder| builder.remote_public_key(&peer.key.0))
            .and_then(|builder| builder.prologue(prologue))
            .ok()?;
        match initiator {
            true => builder.build_initiator().ok(),
            false => builder.build_responder().ok(),
        }
    }
}

impl Initiation {
    /// Takes an authentic `Welcome`. After a forged one the real one is still accepted.
    pub fn finish(&mut self, welcome: &Message) -> Option<Agreed> {
        let peer_id = read(&mut self.state, welcome)?;
        let (sealing, opening) = self.state.dangerously_get_raw_split();
        Some(Agreed {
            peer_id,
            sealing,
            opening,
        })
    }
}

fn write(state: &mut HandshakeState, header: [u8; HEADER_BYTES], id: u32) -> Option<Message> {
    let mut message: Message = [0; _];
    let (head, body) = message.split_at_mut(HEADER_BYTES);
    head.copy_from_slice(&header);
    state.write_message(&id.to_le_bytes(), body).ok()?;
    Some(message)
}

fn read(state: &mut HandshakeState, message: &Message) -> Option<u32> {
    let mut id = [0; 4];
    state.read_message(&message[HEADER_BYTES..], &mut id).ok()?;
    Some(u32::from_le_bytes(id))
}

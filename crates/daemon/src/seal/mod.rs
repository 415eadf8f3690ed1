//! Authenticates and encrypts datagrams between hosts. It opens no socket and reads no clock.
//! `docs/security.md` describes the design.

mod cipher;
mod curve;
mod envelope;
mod handshake;
mod inbound;
mod keyring;
mod peers;
mod refusals;
mod replay;
mod session;
#[cfg(test)]
mod tests;

pub use curve::key_pair;
pub use envelope::{DATA_OVERHEAD, KIND_AT, Kind, STRIPES, WIRE_VERSION};
pub use handshake::Versions;
pub use inbound::{Inbound, Item, Signal};
pub use keyring::Keyring;
pub use peers::{Peers, Settings};
pub use session::Session;

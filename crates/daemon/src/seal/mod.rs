//! Authenticates and encrypts datagrams between hosts. It opens no socket and reads no clock.
//! `docs/security.md` describes the design.

mod curve;
mod envelope;
mod handshake;
mod inbound;
mod path;
mod peers;
mod replay;
mod session;
#[cfg(test)]
mod tests;

pub use curve::key_pair;
pub use envelope::{DATA_OVERHEAD, WIRE_VERSION};
pub use inbound::{Inbound, Item, Unsealer};
pub use peers::{Peers, Ready, Settings};
pub use session::{Session, nonce};

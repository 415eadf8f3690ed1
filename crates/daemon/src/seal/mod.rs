//! Authenticates and encrypts datagrams between hosts. It opens no socket and reads no clock.
//! `docs/security.md` describes the design.

mod budget;
pub mod call;
mod cipher;
mod companions;
mod contest;
mod crossing;
mod curve;
mod directory;
mod envelope;
pub mod gate;
mod handshake;
mod inbound;
mod keyring;
mod peers;
mod refusals;
mod replay;
mod runs;
mod salt;
mod session;
mod settings;
#[cfg(test)]
mod tests;
pub mod way;

pub use envelope::{DATA_OVERHEAD, KIND_AT, Kind, STRIPES, WIRE_VERSION};
pub use handshake::Versions;
pub use inbound::{Inbound, Item, Signal};
pub use keyring::Keyring;
pub use peers::{Event, Peers, SealingCounters};
pub use session::Session;
pub use settings::Settings;

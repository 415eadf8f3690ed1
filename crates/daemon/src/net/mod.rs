//! The sockets, and the threads that move flow bytes through them.

mod lanes;
mod meter;
mod receiver;
mod socket;

pub use lanes::{Job, Lanes, Route};
pub use receiver::{Intake, Receiver};
pub use socket::Sockets;

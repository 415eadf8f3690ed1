//! The sockets, and the threads that move flow bytes through them.

mod lanes;
mod meter;
mod receiver;
mod shipper;
mod socket;

pub use lanes::Lanes;
pub use receiver::Receiver;
pub use shipper::{Job, Route};
pub use socket::Sockets;

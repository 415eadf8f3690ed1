//! The sockets, and the threads that move flow bytes through them. Messages go as datagrams, and
//! flow bytes as sealed records over TCP.

mod inlets;
mod lanes;
mod meter;
mod receiver;
mod socket;
mod stream;

pub use inlets::{Inlets, Sink};
pub use lanes::{Job, Lanes};
pub use receiver::Receiver;
pub use socket::Sockets;
pub use stream::{Shape, knob};

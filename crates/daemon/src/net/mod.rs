//! The sockets, and the work of moving bytes through them.

mod count;
mod reader;
mod shipper;
mod socket;
mod steering;

pub use reader::Reader;
pub use shipper::{Job, Progress, Route, Shipped, Shipper};
pub use socket::Sockets;

//! The sockets, and the work of moving bytes through them.

mod count;
mod ports;
mod reader;
mod route;
mod shipper;
mod socket;
mod steering;

pub use count::Traffic;
pub use reader::Reader;
pub use route::Route;
pub use shipper::{Job, Progress, Shipped, Shipper};
pub use socket::Sockets;

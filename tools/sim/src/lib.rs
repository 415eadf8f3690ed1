//! The protocol and the link model on a seeded virtual clock and disk.
//!
//! The `world` runs the same [`Host`](tagflow_protocol::Host) as the daemon. Bytes are never made:
//! a packet says which range of which source it stands for. A scenario plays the clients and their
//! files. [`stages`] replays a workload and measures it, [`chaos`] runs one under faults, and
//! [`fleet`] has hosts come and go.
//!
//! One seed gives one run, whatever the number of threads.

mod alarms;
pub mod chaos;
pub mod fleet;
mod mix;
mod options;
mod parallel;
mod shuffle;
pub mod stages;
mod tuner;
mod world;

pub use mix::Mix;
pub use options::{Grain, Options, Outage};

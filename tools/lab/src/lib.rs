//! Local clusters, replay and benchmarks, as clients of the public API.

pub mod bench;
pub mod chaos;
pub mod cluster;
mod cpu;
pub mod links;
mod pool;
pub mod replay;
pub mod testbed;
pub mod versus;

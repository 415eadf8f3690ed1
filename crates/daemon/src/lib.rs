//! The per-host daemon: drives the protocol with real sockets and disks.
//!
//! Start from [`config::Config`], which says what a host is, and [`Engine`], which runs one.

mod clock;
pub mod config;
pub mod engine;
pub mod http;
pub mod log;
mod net;
pub mod ops;
pub mod priority;
mod random;
mod seal;
pub mod service;
mod source;
mod tuning;
mod user_ids;

use tagflow_store::latch;

pub use engine::Engine;
pub use seal::WIRE_VERSION;
pub use source::sentinel::run as run_sentinel;
pub use tagflow_store::heap::Heap;

/// Settings for a property test that runs the same cases every time.
#[cfg(test)]
fn seeded(cases: u32) -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        cases,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}

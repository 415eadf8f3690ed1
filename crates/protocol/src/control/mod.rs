//! Admission, verdicts, liveness and recovery.

mod config;

pub use config::{Config, Quota, Stats};

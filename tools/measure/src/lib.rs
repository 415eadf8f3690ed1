//! Workloads, reports and history checkers, shared by real and simulated runs.

pub mod draw;
pub mod fluid;
pub mod history;
pub mod html;
pub mod report;
pub mod workload;

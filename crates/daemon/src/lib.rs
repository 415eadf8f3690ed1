//! The per-host daemon: drives the protocol with real sockets and disks.
//!
//! Start from [`config::Config`], which says what a host is, and [`Engine`], which runs one.

pub mod config;
pub mod engine;
pub mod http;
pub mod service;

pub use engine::Engine;

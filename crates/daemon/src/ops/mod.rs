//! What an operator does around a daemon: setting up a cluster's files, and checking a host.

pub mod check;
pub(crate) mod filler;
mod inherit;
pub mod init;
pub(crate) mod survey;

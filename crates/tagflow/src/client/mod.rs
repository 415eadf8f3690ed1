//! The commands that submit coflows and follow them, as clients of the public API.

pub mod add;
mod binding;
pub mod connect;
pub mod describe;
mod destination;
pub mod flows;
pub mod follow;
mod holder;
pub mod keep;
mod manifest;
pub mod new_id;
mod partitions;
pub mod read;
pub mod reroute;
mod saved;
pub mod simple;
mod sizes;
pub mod submit;
pub mod wait;
pub mod why;
pub mod withdraw;

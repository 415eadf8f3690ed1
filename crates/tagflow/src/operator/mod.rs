//! The commands that set up, watch and maintain hosts.

pub mod check;
pub mod disk;
pub mod drain;
pub mod fleet;
pub mod hosts;
pub mod init;
pub mod leave;
pub mod list;
pub mod rekey;
pub mod reload;
pub mod rescue;
pub mod restore;
pub mod token;
pub mod top;

//! The checksummed segment log, with group commit and recovery. Start from [`Store`].
//!
//! Flow bytes go to *segments*, in frames that describe themselves, so one sync saves them.
//! Records, discards and the index of the segments go to a small *journal*, which is synced on
//! its own and so never queues behind bulk data. `docs/storage.md` has the format.

mod batch;
mod buffer;
mod catalog;
pub mod disk;
mod error;
pub mod faults;
mod frame;
mod index;
mod journal;
mod queue;
mod read;
mod records;
mod recover;
mod segment;
mod shared;
mod space;
mod store;
mod worker;

pub use error::Error;
pub use read::{ReadError, Reader, Span};
pub use recover::Recovered;
pub use store::{Appender, Event, Options, Stats, Store};

/// The version of the on-disk format.
pub const FORMAT_VERSION: u32 = 1;

//! The steps by which a start, or the mending of a disk, finds out what the directories hold.
//!
//! [`survey`] reads a directory and judges nothing. [`plan`] judges the surveys and touches no disk. The
//! others read the segments and fill the catalog. [`crate::recover`] runs them, and lists their invariants.

pub mod opening;
pub mod plan;
pub mod returned;
pub mod survey;
pub mod tails;

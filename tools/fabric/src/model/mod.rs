//! The network as arithmetic: no socket, clock or thread.
//!
//! A datagram crosses the [`Hop`]s of [`Topology::first_hop`] and [`Topology::next_hop`] in turn.
//! Each is a [`Link`] of its own, so different threads can own different links. [`Faults::fate`]
//! decides what else befalls it once it has left its sender's uplink.

mod faults;
mod link;
mod topology;

pub use faults::{Arrival, Cut, Fate, Faults};
pub use link::{Link, LinkCounters};
pub use topology::{Hop, Racks, Topology, standard_queue_bytes};

/// A host's number.
pub type HostId = u32;

/// A span of time, or an instant on the caller's clock.
pub type Nanos = u64;

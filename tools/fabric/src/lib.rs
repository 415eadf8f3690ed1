//! A user-space network with rate-limited links and finite queues. It routes on two host numbers
//! and knows nothing of coflows or ranks.
//!
//! [`model`] touches no socket or clock, and the simulator runs it on virtual time. [`relay`] runs
//! it on real UDP sockets, and [`control`] reaches a running relay.

pub mod address;
pub mod control;
pub mod model;
pub mod relay;

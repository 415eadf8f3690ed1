//! The control plane, one situation at a time. The simulator's soak covers them in combination.

mod calls;
mod cluster;
mod cost;
mod cuts;
mod faults;
mod leases;
mod limits;
mod membership;
mod overload;
mod racks;
mod room;
mod storms;

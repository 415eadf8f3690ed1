//! The control plane, one situation at a time. The simulator's soak covers them in combination.

mod accounts;
mod calls;
mod clocks;
mod cluster;
mod content;
mod cost;
mod cuts;
mod faults;
mod fuzz;
mod leases;
mod limits;
mod membership;
mod network;
mod overload;
mod portions;
mod proof;
mod racks;
mod reroutes;
mod restarts;
mod restored;
mod rivals;
mod room;
mod storms;
mod troubles;
mod upgrades;
mod votes;

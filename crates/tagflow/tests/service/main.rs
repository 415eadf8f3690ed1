//! The service as its users and operators meet it: real daemons, set up and driven by the commands
//! that the manual gives.

mod checksums;
mod commands;
mod confinement;
mod cuts;
mod fleet;
mod hogs;
mod http;
mod joining;
mod leases;
mod load;
mod logging;
mod maintenance;
mod order;
mod racks;
mod reading;
mod reroutes;
mod rescue;
mod rolling;
mod site;
mod threads;
mod upgrade;
mod vanishing;
mod versions;

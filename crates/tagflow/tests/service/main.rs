//! The service as its users and operators meet it: real daemons, set up and driven by the commands
//! that the manual gives.

mod commands;
mod http;
mod load;
mod maintenance;
mod site;
mod upgrade;
mod vanishing;

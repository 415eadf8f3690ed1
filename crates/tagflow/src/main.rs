//! The `tagflow` command. Each subcommand lives in its own module.

fn main() {}

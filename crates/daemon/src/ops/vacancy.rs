//! Shows that no daemon runs at some addresses, before a cluster is founded beside them.
//!
//! A daemon answers no stranger. So only a closed port counts, and a machine that is down or cut off does not.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::config::{resolve_seeds, socket_towards};

const PATIENCE: Duration = Duration::from_secs(1);

/// Refuses unless each of the `seeds` is one of the `own` addresses, or has its port closed.
pub fn check(seeds: &[String], own: &[SocketAddr]) -> Result<()> {
    for seed in resolve_seeds(seeds)? {
        ensure!(
            own.contains(&seed) || is_closed(seed)?,
            "a cluster may run at {seed}, since that does not report its UDP port closed"
        );
    }
    Ok(())
}

fn is_closed(address: SocketAddr) -> Result<bool> {
    let socket = socket_towards(address)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    let answer = socket.send(&[0]).and_then(|_| socket.recv(&mut [0]));
    Ok(answer.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused))
}

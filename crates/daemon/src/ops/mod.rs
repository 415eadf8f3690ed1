//! What an operator does around a daemon: setting up a cluster's files, and checking a host.

pub mod check;
mod inherit;
pub mod init;
pub mod rekey;
pub(crate) mod survey;

/// Names hosts that are in ascending order, as in "hosts 3, 40-79".
pub fn host_ranges(hosts: &[tagflow_protocol::HostId]) -> String {
    let runs = hosts.chunk_by(|a, b| b - a == 1).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    let plural = if hosts.len() == 1 { "" } else { "s" };
    format!("host{plural} {}", runs.collect::<Vec<_>>().join(", "))
}

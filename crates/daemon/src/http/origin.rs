//! The far end of a connection.

use std::net::IpAddr;

#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Socket {
        uid: u32,
        pid: Option<i32>,
        /// The user is root or the daemon's own.
        owner: bool,
    },
    Tcp(IpAddr),
}

#[cfg(test)]
impl Origin {
    pub fn process(uid: u32, pid: i32) -> Self {
        let (pid, owner) = (Some(pid), uid == 0);
        Self::Socket { uid, pid, owner }
    }
}

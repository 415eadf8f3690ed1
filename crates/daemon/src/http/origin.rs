//! The far end of a connection.

use std::net::IpAddr;

#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Socket {
        /// `None` for a user that the daemon's user namespace cannot tell from others, or one outside its container.
        uid: Option<u32>,
        pid: Option<i32>,
        /// The user is root or the daemon's own.
        owner: bool,
    },
    Tcp(IpAddr),
}

impl Origin {
    /// As the daemon sees it. That is 0 for a process that it cannot see.
    pub fn pid(self) -> Option<i32> {
        match self {
            Self::Socket { pid, .. } => pid,
            Self::Tcp(_) => None,
        }
    }
}

#[cfg(test)]
impl Origin {
    pub fn process(uid: u32, pid: i32) -> Self {
        let (uid, pid, owner) = (Some(uid), Some(pid), uid == 0);
        Self::Socket { uid, pid, owner }
    }
}

//! Addresses for networks that share one machine.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

use crate::model::HostId;
use crate::relay::Attachment;

/// The most hosts that one address has ports for.
pub const MAX_HOSTS: HostId = 10_000;

// All lie below Linux's ephemeral ports, so nothing takes a host's port while it is down.
const CLAIM_PORT: u16 = 7_999;
const FIRST_PORT: u16 = 8_000;

/// The sole use of one address's ports, until dropped.
pub struct Claim {
    pub address: IpAddr,
    _socket: UdpSocket,
}

impl Claim {
    pub fn of(address: IpAddr) -> io::Result<Self> {
        let _socket = UdpSocket::bind((address, CLAIM_PORT))?;
        Ok(Self { address, _socket })
    }

    /// An unused loopback address. Linux answers on all of 127/8 with no set-up.
    pub fn loopback() -> io::Result<Self> {
        let addresses = (1..u32::from(u16::MAX)).map(|n| Ipv4Addr::from_bits(0x7f54_0000 | n));
        let in_use = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        addresses
            .map(|address| Self::of(address.into()))
            .find(|claim| !claim.as_ref().is_err_and(in_use))
            .unwrap_or(Err(io::ErrorKind::AddrInUse.into()))
    }
}

/// Where `host` and its relay port listen on a claimed address.
pub fn attachment(address: IpAddr, host: HostId) -> Attachment {
    Attachment {
        host: SocketAddr::new(address, FIRST_PORT + 2 * host as u16),
        port: SocketAddr::new(address, FIRST_PORT + 2 * host as u16 + 1),
    }
}

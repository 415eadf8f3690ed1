//! The kernel's clock and network settings. Nothing here sends a packet.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use rustix::net::sockopt;

use super::Finding;
use crate::config::{Config, HostList, Link};
use crate::net::Sockets;
use crate::ops::init::header_bytes;

pub fn address(address: SocketAddr) -> Finding {
    match UdpSocket::bind((address.ip(), 0)) {
        Ok(_) => Finding::ok("address", format!("{} is on this machine", address.ip())),
        Err(error) => Finding::failure(
            "address",
            format!("cannot listen at {}: {error}", address.ip()),
            "Correct the host list, or set link.bind if the address is translated.",
        ),
    }
}

/// Before a first start, says if the daemon could not listen.
pub fn ports(config: &Config, link: SocketAddr, is_in_use: bool) -> Option<Finding> {
    let refusal = || {
        (!is_in_use).then_some(())?;
        let api = || (config.api.listen).and_then(|at| Some((at, TcpListener::bind(at).err()?)));
        UdpSocket::bind(link)
            .err()
            .map(|error| (link, error))
            .or_else(api)
    };
    refusal()?;
    // It may be the daemon that has the port, and is about to make its files.
    std::thread::sleep(Duration::from_secs(1));
    let (address, error) = refusal()?;
    let advice = "Stop whatever has that port, or choose another.";
    Some(Finding::failure(
        "address",
        format!("cannot listen at {address}: {error}"),
        advice,
    ))
}

pub fn clock() -> Finding {
    // SAFETY: all zeros is a valid `timex`, and with no mode bits set the call only fills it in.
    let (state, time) = unsafe {
        let mut time: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&mut time), time)
    };
    let advice =
        "Run chrony or systemd-timesyncd. Skew cannot give a wrong answer, but it skews the order.";
    match state {
        -1 => Finding::warning(
            "clock",
            format!("cannot ask the kernel: {}", io::Error::last_os_error()),
            advice,
        ),
        libc::TIME_ERROR => Finding::warning("clock", "not synchronised", advice),
        _ => Finding::ok(
            "clock",
            format!("synchronised to within {} ms", time.maxerror / 1_000),
        ),
    }
}

pub fn buffers(link: &Link) -> Finding {
    let wanted = link.socket_buffer_bytes;
    let advice = format!("Run: sysctl -w net.core.rmem_max={wanted} net.core.wmem_max={wanted}");
    match Sockets::granted_buffers(link) {
        Ok((receive, send)) => {
            let found = format!(
                "{} KiB to receive and {} KiB to send, of {} KiB wanted",
                receive >> 10,
                send >> 10,
                wanted >> 10
            );
            Finding::ok("buffers", found).warn_if(receive.min(send) + 1 < wanted, advice)
        }
        Err(error) => Finding::warning("buffers", error.to_string(), advice),
    }
}

/// The kernel's MTU for the route to each peer, which includes what it has learned of the path.
pub fn mtu(config: &Config, own: Option<tagflow_protocol::HostId>, hosts: &HostList) -> Finding {
    let mut smallest = None;
    for peer in hosts.entries().iter().filter(|peer| Some(peer.host) != own) {
        let address = config.link.relay.unwrap_or(peer.address);
        let room = match route_mtu(address) {
            Ok(mtu) => (mtu.saturating_sub(header_bytes(&address)), mtu, peer.host),
            Err(error) => {
                let found = format!("no route to host {} at {address}: {error}", peer.host);
                return Finding::failure("mtu", found, "Correct the routes or the host list.");
            }
        };
        smallest = Some(smallest.map_or(room, |least| room.min(least)));
    }
    let Some((room, mtu, host)) = smallest else {
        return Finding::ok("mtu", "there are no peers");
    };
    let wanted = config.link.datagram_bytes;
    Finding::ok(
        "mtu",
        format!("{mtu} on the narrowest route (to host {host}), for datagrams of {wanted} bytes"),
    )
    .warn_if(
        room < wanted,
        format!(
            "Raise the MTU to {}, or set link.datagram_bytes = {room} on every host.",
            wanted + mtu - room
        ),
    )
}

fn route_mtu(peer: SocketAddr) -> io::Result<u32> {
    let socket = match peer {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }?;
    socket.connect(peer)?;
    Ok(if peer.is_ipv4() {
        sockopt::ip_mtu(&socket)
    } else {
        sockopt::ipv6_mtu(&socket)
    }?)
}

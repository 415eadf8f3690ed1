//! Has the kernel sort what arrives at one port into several sockets: messages into the first, so
//! that they wait behind no data. Then come a set for bulk and a like set for short coflows, and data
//! goes into its set by its stripe.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_DIV, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MOD, BPF_RET,
};
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};

use crate::seal::{KIND_AT, Kind, STRIPES};

/// Opens two sets of `count` more sockets at the address of `first`, for data. That one was bound unshared,
/// which showed that no other daemon has the address.
pub fn split(first: &UdpSocket, count: usize) -> io::Result<Vec<UdpSocket>> {
    if count == 0 {
        return Ok(Vec::new());
    }
    let address = first.local_addr()?;
    sockopt::set_socket_reuseport(first, true)?;
    let others = (0..2 * count).map(|_| join(address));
    let others = others.collect::<io::Result<_>>()?;
    attach_rule(first, count as u32)?;
    Ok(others)
}

fn join(address: SocketAddr) -> io::Result<UdpSocket> {
    let family = match address {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    let socket = rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    sockopt::set_socket_reuseport(&socket, true)?;
    rustix::net::bind(&socket, &address)?;
    Ok(socket.into())
}

/// The rule is classic BPF, which needs no privilege. It gives a socket's place in order of binding.
fn attach_rule(socket: &UdpSocket, count: u32) -> io::Result<()> {
    let step = |code: u32, k: u32| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k,
    };
    let load = step(BPF_LD | BPF_B | BPF_ABS, KIND_AT as u32);
    let sort = |kind: Kind, first: u32| {
        [
            load,
            step(BPF_ALU | BPF_MOD, STRIPES.into()),
            libc::sock_filter {
                jf: 5,
                ..step(BPF_JMP | BPF_JEQ, kind as u32)
            },
            load,
            step(BPF_ALU | BPF_DIV, STRIPES.into()),
            step(BPF_ALU | BPF_MOD, count),
            step(BPF_ALU | BPF_ADD, first),
            step(BPF_RET | BPF_A, 0),
        ]
    };
    let mut steps = [sort(Kind::Data, 1), sort(Kind::ShortData, 1 + count)].concat();
    steps.push(step(BPF_RET, 0));
    let program = libc::sock_fprog {
        len: steps.len() as u16,
        filter: steps.as_mut_ptr(),
    };
    // SAFETY: the kernel copies `program` and `steps`, which outlive the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_ATTACH_REUSEPORT_CBPF,
            (&raw const program).cast(),
            size_of_val(&program) as libc::socklen_t,
        )
    };
    match result {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_reach_the_first_socket_and_stripes_the_others() {
        let first = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (address, others) = (first.local_addr().unwrap(), split(&first, 3).unwrap());
        assert!(UdpSocket::bind(address).is_err());
        let outside = UdpSocket::bind("127.0.0.1:0").unwrap();
        for stripe in 0..STRIPES {
            for (kind, socket) in [
                (Kind::Message, &first),
                (Kind::Data, &others[usize::from(stripe % 3)]),
                (Kind::ShortData, &others[usize::from(3 + stripe % 3)]),
            ] {
                let (mut sent, mut received) = ([0; 32], [0; 32]);
                sent[KIND_AT] = stripe * STRIPES + kind as u8;
                outside.send_to(&sent, address).unwrap();
                let patience = std::time::Duration::from_secs(20);
                socket.set_read_timeout(Some(patience)).unwrap();
                socket.recv(&mut received).unwrap();
                assert_eq!(received, sent);
            }
        }
    }
}

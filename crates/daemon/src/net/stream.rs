//! What both ends of a connection agree on. It starts with a hello: the receiver's number for the
//! session, the lane and a salt. Each record is then a length, sealed chunks, and a tag.

use std::num::NonZero;
use std::os::fd::{AsFd, AsRawFd};
use std::str::FromStr;

use tagflow_protocol::{MICROSECOND, Nanos};

use crate::config::Link;

pub const HELLO_BYTES: usize = 4 + 1 + 16;
pub const LENGTH_BYTES: usize = 4;
pub const TAG_BYTES: usize = 16;
pub const MOST_RECORD_BYTES: usize = 2 << 20;

/// A setting that an experiment may override.
pub fn knob<T: FromStr>(name: &str, default: T) -> T {
    std::env::var(name)
        .ok()
        .and_then(|text| text.parse().ok())
        .unwrap_or(default)
}

/// How a link of some rate is driven.
#[derive(Clone, Copy)]
pub struct Shape {
    pub lanes: usize,
    /// Flow bytes in a full record.
    pub record_bytes: usize,
    pub nanos_per_byte: f64,
    /// How far the lanes may catch up after they were late.
    pub catch_up: Nanos,
    pub buffer_bytes: usize,
}

impl Shape {
    pub fn of(link: &Link) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let lanes = match link.lanes {
            0 => (link.gbps.ceil() as usize).clamp(1, 3).min(cores),
            lanes => lanes,
        };
        let rate = link.bytes_per_s() as f64;
        let record = ((rate * 300e-6) as usize)
            .next_power_of_two()
            .clamp(32 << 10, 256 << 10);
        let datagram = f64::from(link.datagram_bytes);
        let framing = (datagram + 66.0) / (datagram - 24.0);
        Self {
            lanes: knob("TF_LANES", lanes),
            record_bytes: knob("TF_RECORD_KB", record >> 10) << 10,
            nanos_per_byte: 1e9 / rate * framing / knob("TF_PACE", 0.995),
            catch_up: knob("TF_CATCH_US", 500) * MICROSECOND,
            buffer_bytes: link.socket_buffer_bytes,
        }
    }

    pub fn time_of(&self, bytes: usize) -> Nanos {
        (bytes as f64 * self.nanos_per_byte) as Nanos
    }
}

/// Threads that move bytes may never sleep. At real-time priority they would starve the API.
pub fn yield_to_engine() {
    if !knob("TF_BULK_RT", false) {
        crate::engine::tuning::be_prompt(false);
    }
}

/// Sets an option that an older kernel may lack.
pub fn set_option(socket: impl AsFd, level: libc::c_int, name: libc::c_int, value: usize) {
    let (fd, value) = (socket.as_fd().as_raw_fd(), value as libc::c_int);
    // SAFETY: the kernel reads four bytes of `value`, which outlives the call.
    unsafe { libc::setsockopt(fd, level, name, (&raw const value).cast(), 4) };
}

/// Suits a connection to a data centre. The timers can be set from Linux 6.15.
pub fn tune(socket: impl AsFd, shape: &Shape) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    const TCP_DELACK_MAX_US: libc::c_int = 46;
    let socket = socket.as_fd();
    set_option(
        socket,
        libc::SOL_SOCKET,
        libc::SO_SNDBUF,
        shape.buffer_bytes,
    );
    if let kib @ 1.. = knob("TF_RCVBUF_KB", 4096 / shape.lanes) {
        set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUF, kib << 10);
    }
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_NODELAY, 1);
    // The kernel refuses less than two of its ticks.
    let rto = knob("TF_RTO_US", 2_000);
    for micros in [20_000, 8_000, 2_000]
        .into_iter()
        .filter(|&micros| micros >= rto)
    {
        set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, micros);
        set_option(socket, libc::IPPROTO_TCP, TCP_DELACK_MAX_US, micros);
    }
    // Cubic all but stops at 10% loss. Where BBR is not allowed, the system's choice stays.
    let _ = rustix::net::sockopt::set_tcp_congestion(socket, &knob("TF_CC", "bbr".to_owned()));
}

/// Whether the oldest bytes have timed out several times in a row.
pub fn is_stuck(socket: impl AsFd) -> bool {
    // The third byte of `tcp_info` counts them.
    let (fd, mut info, mut length) = (socket.as_fd().as_raw_fd(), [0u8; 8], 8);
    // SAFETY: the kernel writes at most `length` bytes.
    unsafe {
        libc::getsockopt(
            fd,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    info[2] >= 5
}

/// Bytes that were written and that the kernel has not yet sent.
pub fn unsent_bytes(socket: impl AsFd) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one int.
    unsafe {
        libc::ioctl(
            socket.as_fd().as_raw_fd(),
            libc::SIOCOUTQNSD as _,
            &raw mut bytes,
        )
    };
    bytes as usize
}

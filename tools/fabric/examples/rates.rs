//! Measures the rates that the relay enforces, as its hosts see them.
//!
//!     cargo run --release -p tagflow-fabric --example rates -- HOSTS GBPS DATAGRAM_BYTES THREADS
//!
//! Every sender offers more than the link under test can carry, and each receiver divides the
//! bytes it got by the time between the kernel's stamps on its first and last datagram.

use std::error::Error;
use std::io::IoSliceMut;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tagflow_fabric::address::{Claim, attachment};
use tagflow_fabric::model::Topology;
use tagflow_fabric::relay::{Attachment, Config, Relay};

const WARM_UP: Duration = Duration::from_millis(700);
const RUN: Duration = Duration::from_secs(4);
const HOST_THREADS: usize = 12;

struct Host {
    socket: UdpSocket,
    state: UdpSocketState,
    attachment: Attachment,
    batch: Vec<u8>,
    sent: f64,
    received: usize,
    stamps: Option<(Duration, Duration)>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [hosts, gbps, datagram_bytes, threads] = &args[..] else {
        return Err("expected HOSTS GBPS DATAGRAM_BYTES THREADS".into());
    };
    let (count, rate): (u32, f64) = (hosts.parse()?, gbps.parse::<f64>()? * 1e9 / 8.0);
    let size: usize = datagram_bytes.parse()?;
    // A ring fills every uplink, and pairs of senders fill every second downlink.
    let ring: fn(u32) -> u32 = |host| host + 1;
    for (links, peer, load) in [("uplinks", ring, 1.2), ("downlinks", |h| (h | 1) + 1, 0.7)] {
        let claim = Claim::loopback()?;
        let attachments: Vec<_> = (0..count).map(|h| attachment(claim.address, h)).collect();
        let relay = Relay::start(Config {
            spares: 0,
            topology: Topology::flat(rate * 8.0),
            hosts: attachments.clone(),
            local: 0..count,
            threads: threads.parse()?,
            seed: 1,
        })?;
        let mut hosts = Vec::new();
        for (host, attachment) in (0..count).zip(attachments) {
            let mut datagram = [host, peer(host) % count]
                .map(|it| (it as u16).to_le_bytes())
                .concat();
            datagram.resize(size, 0);
            // About a millisecond of the link, as a daemon would send.
            let datagrams = ((rate / 1e3) as usize / size).clamp(1, 65_000 / size);
            hosts.push(Host::new(attachment, datagram.repeat(datagrams))?);
        }
        let start = Instant::now();
        std::thread::scope(|scope| {
            for group in hosts.chunks_mut((count as usize).div_ceil(HOST_THREADS)) {
                scope.spawn(move || drive(group, start, rate * load, size));
            }
        });
        let shares = hosts.iter().filter_map(|host| Some(host.rate()? / rate));
        let (low, high) = shares.fold((f64::MAX, 0.0), |(l, h), s| (s.min(l), s.max(h)));
        let counters = relay.status().counters;
        println!(
            "{count} x {gbps} Gbps, {size} B, {threads} threads, {links}: {:.2}% to {:.2}%, \
             late {} us mean, {} us most, {:.2} cores",
            low * 100.0,
            high * 100.0,
            counters.late_nanos / counters.sent.max(1) / 1000,
            counters.most_late_nanos / 1000,
            relay_cpu()?.div_duration_f64(WARM_UP + RUN),
        );
    }
    Ok(())
}

/// The CPU time of the relay's threads.
fn relay_cpu() -> Result<Duration, Box<dyn Error>> {
    let mut nanos = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let task = task?.path();
        if std::fs::read_to_string(task.join("comm")).is_ok_and(|name| name.starts_with("relay")) {
            let times = std::fs::read_to_string(task.join("schedstat"))?;
            nanos += times.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    Ok(Duration::from_nanos(nanos))
}

fn drive(hosts: &mut [Host], start: Instant, offered: f64, size: usize) {
    let mut buffer = vec![0; 1 << 16];
    let batch_time = Duration::from_secs_f64(hosts[0].batch.len() as f64 / offered);
    while start.elapsed() < WARM_UP + RUN {
        for host in &mut *hosts {
            let elapsed = start.elapsed();
            host.send(offered * elapsed.as_secs_f64(), size);
            host.receive(&mut buffer, elapsed > WARM_UP);
        }
        std::thread::sleep(batch_time / 2);
    }
}

impl Host {
    fn new(attachment: Attachment, batch: Vec<u8>) -> std::io::Result<Self> {
        let socket = UdpSocket::bind(attachment.host)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
        Ok(Self {
            state: UdpSocketState::new((&socket).into())?,
            socket,
            attachment,
            batch,
            sent: 0.0,
            received: 0,
            stamps: None,
        })
    }

    fn send(&mut self, due_bytes: f64, size: usize) {
        let transmit = Transmit {
            destination: self.attachment.port,
            ecn: None,
            contents: &self.batch,
            segment_size: Some(size),
            src_ip: None,
        };
        for _ in 0..4 {
            if self.sent < due_bytes
                && self
                    .state
                    .try_send((&self.socket).into(), &transmit)
                    .is_ok()
            {
                self.sent += self.batch.len() as f64;
            }
        }
    }

    fn receive(&mut self, buffer: &mut [u8], counts: bool) {
        let (mut slices, mut meta) = ([IoSliceMut::new(buffer)], [RecvMeta::default()]);
        while (self
            .state
            .recv((&self.socket).into(), &mut slices, &mut meta))
        .is_ok()
        {
            match (meta[0].timestamp.filter(|_| counts), &mut self.stamps) {
                (Some(stamp), None) => self.stamps = Some((stamp, stamp)),
                (Some(stamp), Some((_, last))) => {
                    *last = stamp;
                    self.received += meta[0].len;
                }
                (None, _) => {}
            }
        }
    }

    fn rate(&self) -> Option<f64> {
        let (first, last) = self.stamps?;
        Some(self.received as f64 / (last - first).as_secs_f64())
    }
}

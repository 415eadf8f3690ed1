//! Says which limits of the machine, its network or its peers are costing speed or service.

use tagflow_protocol::transport::Shape;
use tagflow_protocol::{CoflowId, HostId, Nanos, SECOND};

use crate::WIRE_VERSION;
use crate::config::Config;
use crate::net::Sockets;

/// Anyone can send a datagram, so what they cause is logged at most this often.
const LOG_INTERVAL: Nanos = 10 * SECOND;
/// It stays among the warnings for this long.
const MEMORY: Nanos = 600 * SECOND;

pub struct Limits {
    /// A receive buffer that holds a millisecond of the link.
    buffer_needed: usize,
    buffer_asked: usize,
    realtime_refused: bool,
    wants_offload: bool,
    wants_direct_io: bool,
    pub wrong_versions: u64,
    last_wrong_version: Option<(Nanos, String)>,
    pub unknown_messages: u64,
    last_unknown: Option<(Nanos, String)>,
    last_dispute: Option<(Nanos, String)>,
}

impl Limits {
    pub fn new(config: &Config, realtime: bool) -> Self {
        Self {
            buffer_needed: config.link.bytes_per_s() as usize / 1_000,
            buffer_asked: config.link.socket_buffer_bytes,
            realtime_refused: config.link.realtime && !realtime,
            wants_offload: config.link.offload,
            wants_direct_io: config.storage.direct_io,
            wrong_versions: 0,
            last_wrong_version: None,
            unknown_messages: 0,
            last_unknown: None,
            last_dispute: None,
        }
    }

    pub fn wrong_version(&mut self, now: Nanos, from: HostId, version: u8) {
        self.wrong_versions += 1;
        complain(now, &mut self.last_wrong_version, || {
            format!(
                "refused a datagram that names host {from} and wire version {version}: this \
                 daemon speaks only version {WIRE_VERSION}; give both hosts the same release"
            )
        });
    }

    /// A message that this host `sent` to the peer, or else got from it, did not decode.
    pub fn unknown(&mut self, now: Nanos, peer: HostId, sent: bool) {
        self.unknown_messages += 1;
        complain(now, &mut self.last_unknown, || match sent {
            true => format!("host {peer} did not know a message from this host: upgrade it"),
            false => format!("host {peer} sent a message that this release does not know"),
        });
    }

    pub fn disputed(&mut self, now: Nanos, coflow: CoflowId) {
        complain(now, &mut self.last_dispute, || {
            let id = tagflow_api::CoflowId::from_bytes(coflow.0);
            format!("coflow {id} may have been released: `tagflow status` on it says what to do")
        });
    }

    pub fn met(
        &self,
        sockets: &Sockets,
        store: &tagflow_store::Stats,
        narrowest_path: Option<(Shape, HostId)>,
    ) -> Vec<String> {
        let mut met = Vec::new();
        let (granted, needed) = (sockets.receive_buffer_bytes(), self.buffer_needed);
        if granted < needed {
            let setting = match granted < self.buffer_asked {
                true => "net.core.rmem_max and net.core.wmem_max",
                false => "link.socket_buffer_bytes",
            };
            met.push(format!(
                "the socket's receive buffer of {granted} bytes limits credit: raise {setting} to \
                 at least {needed}"
            ));
        }
        if self.realtime_refused && crate::priority::is_under_small_quota() {
            met.push(
                "real-time priority is not used, because its threads would pass the CPU quota: \
                 raise that to two cores, or set link.realtime = false"
                    .into(),
            );
        } else if self.realtime_refused {
            met.push(
                "real-time priority was refused, so other programs that keep the cores busy will \
                 slow the link: raise RLIMIT_RTPRIO to 2 (systemd: LimitRTPRIO=2)"
                    .into(),
            );
        }
        if !sockets.has_offload() {
            met.push(
                match self.wants_offload {
                    true => {
                        "the kernel or the network device has no UDP segmentation offload (GSO), \
                         so each datagram costs a system call"
                    }
                    false => "link.offload is off, so each datagram costs a system call",
                }
                .to_owned(),
            );
        }
        if self.wants_direct_io && !store.direct_io {
            met.push("saved bytes go through the page cache: storage.dir has no O_DIRECT".into());
        }
        met.extend(narrowest_path.map(|(shape, host)| match shape.batched {
            true => format!(
                "the path to host {host} has a smaller MTU than link.datagram_bytes needs, so its \
                 datagrams are cut to {} bytes",
                shape.datagram_bytes
            ),
            false => format!(
                "batches of datagrams do not reach host {host}, so each costs a system call: check \
                 the network device's offloads"
            ),
        }));
        let complaints = [
            &self.last_wrong_version,
            &self.last_unknown,
            &self.last_dispute,
        ];
        let lately = complaints
            .into_iter()
            .flatten()
            .filter(|(at, _)| super::clock::now() < at + MEMORY);
        met.extend(lately.map(|(_, message)| message.clone()));
        met
    }
}

fn complain(now: Nanos, last: &mut Option<(Nanos, String)>, message: impl FnOnce() -> String) {
    if last.as_ref().is_none_or(|(at, _)| now >= at + LOG_INTERVAL) {
        let message = message();
        tracing::warn!("{message}");
        *last = Some((now, message));
    }
}

//! Mutates the datagrams of a live coflow. Sealing keeps such bytes from reaching a host, but a
//! faulty peer could send them, and they must not crash it or hang it.
//!
//! `TAGFLOW_FUZZ_SEEDS` sets the length of the run.

use std::collections::VecDeque;

use fastrand::Rng;
use tagflow_protocol::io::{Boot, Output, SourceInfo};
use tagflow_protocol::manifest::{Batch, Group, Receiver, Sender, Source};
use tagflow_protocol::request::{Call, Request, Response, Verdict};
use tagflow_protocol::transport::{self, DataHeader, Policy};
use tagflow_protocol::{CoflowId, Config, Host, HostId, MICROSECOND, Nanos, SECOND};

/// Marks a datagram with flow bytes, as the envelope does.
const DATA: u8 = 1;
const HOSTS: HostId = 4;
const UNIX_MS: u64 = 1_800_000_000_000;
const FLOW_BYTES: u64 = 5_000;
/// Far more than any honest run needs. Mutants may leave hosts retrying for ever.
const MAX_STEPS: usize = 3_000;

struct World {
    now: Nanos,
    hosts: Vec<Host>,
    wire: VecDeque<(HostId, HostId, Vec<u8>)>,
    /// The latest answer to a call.
    answer: Option<Response>,
}

impl World {
    fn new(policy: Policy) -> Self {
        let boot = |host| {
            let config = Config {
                host,
                hosts: (0..HOSTS).collect(),
                transport: transport::Config::new(policy, 12_500_000, 1_472),
                control: Default::default(),
            };
            let boot = Boot {
                unix_nanos: UNIX_MS * 1_000_000,
                seed: host.into(),
                ..Boot::default()
            };
            let mut host = Host::new(config, boot);
            host.handle_free_space(0, 1 << 40);
            host
        };
        Self {
            now: 0,
            hosts: (0..HOSTS).map(boot).collect(),
            wire: VecDeque::new(),
            answer: None,
        }
    }

    /// Does all that a host asks for, with a disk that takes no time.
    fn serve(&mut self, from: HostId) {
        let (host, now) = (&mut self.hosts[from as usize], self.now);
        for _ in 0..1_000_000 {
            if let Some((to, bytes)) = host.poll_datagram(now) {
                self.wire.push_back((from, to, bytes));
            } else if let Some(burst) = host.poll_burst(now) {
                assert!(burst.header.offset + u64::from(burst.length) <= FLOW_BYTES);
                let mut bytes = vec![DATA; 1 + burst.length as usize];
                bytes.extend_from_slice(&burst.header.encode());
                self.wire.push_back((from, burst.to, bytes));
            } else {
                match host.poll_output() {
                    Some(Output::Persist {
                        token: Some(token), ..
                    }) => host.handle_persisted(now, token),
                    Some(Output::AppendEmpty(piece)) => host.handle_saved(now, piece),
                    Some(Output::OpenSource { token, parts, .. }) => {
                        let lengths = vec![FLOW_BYTES; parts as usize];
                        host.handle_source(now, token, Ok(SourceInfo { lengths, stamp: 1 }));
                    }
                    Some(Output::Reply { response, .. }) => self.answer = Some(response),
                    Some(_) => {}
                    None => return,
                }
            }
        }
        panic!("host {from} never runs out of work");
    }

    fn deliver(&mut self, from: HostId, to: HostId, bytes: &[u8]) {
        let Some(host) = self.hosts.get_mut(to as usize) else {
            return;
        };
        match bytes.strip_prefix(&[DATA]).and_then(DataHeader::decode) {
            Some((header, payload)) => {
                if let Some(piece) = host.handle_data(self.now, from, header, payload.len() as u32)
                {
                    // The daemon slices the datagram by these.
                    let end = piece.offset + u64::from(piece.length);
                    assert!(
                        header.offset <= piece.offset
                            && end <= header.offset + payload.len() as u64
                    );
                    host.handle_saved(self.now, piece);
                }
            }
            None => host.handle_datagram(self.now, from, bytes),
        }
        self.serve(to);
    }

    /// Makes a call at host 0, while `tamper` adds datagrams to those on the wire.
    fn call(
        &mut self,
        id: u64,
        call: Call,
        tamper: &mut impl FnMut(&[u8]) -> Option<Vec<u8>>,
    ) -> Option<Response> {
        let coflow = CoflowId((u128::from(UNIX_MS) << 80 | 7 << 76 | 2 << 62).to_be_bytes());
        let caller = Default::default();
        self.hosts[0].handle_request(
            self.now,
            id,
            Request {
                coflow,
                caller,
                call,
            },
        );
        self.serve(0);
        for _ in 0..MAX_STEPS {
            if self.answer.is_some() {
                break;
            }
            self.now += 20 * MICROSECOND;
            if let Some((from, to, bytes)) = self.wire.pop_front() {
                if let Some(mutant) = tamper(&bytes) {
                    self.deliver(from, to, &mutant);
                }
                self.deliver(from, to, &bytes);
                continue;
            }
            let due = self
                .hosts
                .iter()
                .flat_map(|host| [host.next_deadline(), host.next_burst()])
                .flatten()
                .min()?;
            self.now = due.clamp(self.now, self.now + SECOND);
            for host in 0..HOSTS {
                self.hosts[host as usize].handle_timeout(self.now);
                self.serve(host);
            }
        }
        self.answer.take()
    }
}

/// Runs a coflow from submission to release. Returns whether it was reported complete.
fn run(seed: u64, mut tamper: impl FnMut(&[u8]) -> Option<Vec<u8>>) -> bool {
    let sender = |host| Sender {
        host,
        source: Source::Partitioned {
            path: "/in/data".into(),
            index: "/in/index".into(),
        },
        late: host == 2,
        bytes: None,
    };
    let group = Group {
        senders: [0, 1, 2].map(sender).into(),
        receivers: [1, 3].map(|host| Receiver { host, bytes: None }).into(),
    };
    let batch = Batch {
        groups: vec![group],
    };
    let submit = |whole| Call::Submit {
        whole,
        estimate: None,
        lease_ms: None,
    };
    let calls = match seed % 2 {
        0 => vec![submit(Some(batch))],
        _ => vec![submit(None), Call::Add { number: 5, batch }, Call::Seal],
    };
    let mut world = World::new(Policy::ALL[seed as usize % 3]);
    let mut complete = false;
    for (id, call) in (0..).zip(
        calls
            .into_iter()
            .chain([Call::Wait, Call::Status, Call::Release]),
    ) {
        if let Some(Response::Status(status)) = world.call(id, call, &mut tamper) {
            complete |= status.verdict == Some(Verdict::Complete);
        }
    }
    complete
}

fn mutate(rng: &mut Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let at = rng.usize(..bytes.len().min(rng.clone().choice([24, 1_200]).unwrap()));
    // A data datagram has its header at the end.
    let at = if bytes[0] == DATA {
        bytes.len() - 1 - at
    } else {
        at
    };
    match rng.u8(..6) {
        0 => bytes.truncate(at),
        1 => bytes[at] ^= 1 << rng.u8(..8),
        2 => bytes[at] = rng.choice([0, 1, 0x7f, 0x80, 0xff]).unwrap(),
        3 => rng.fill(&mut bytes[at..]),
        4 => drop(bytes.remove(at)),
        // The largest number of each width, as a varint.
        _ => {
            let (width, last) = rng.choice([(2, 3), (4, 15), (9, 1)]).unwrap();
            bytes.splice(at..=at, std::iter::repeat_n(0xff, width).chain([last]));
        }
    }
    bytes
}

#[test]
fn datagrams_of_unknown_kinds_change_nothing() {
    for seed in 0..6 {
        assert!(run(seed, |bytes| Some([&[0xee], &bytes[1..]].concat())));
    }
}

#[test]
fn mutated_datagrams_never_crash_a_host() {
    let seeds = std::env::var("TAGFLOW_FUZZ_SEEDS").map_or(2_000, |text| text.parse().unwrap());
    let crashes = |&seed: &u64| {
        let mut rng = Rng::with_seed(seed);
        let rarity = rng.choice([2, 10, 50]).unwrap();
        let tamper = move |bytes: &[u8]| (rng.u8(..rarity) == 0).then(|| mutate(&mut rng, bytes));
        std::panic::catch_unwind(|| run(seed, tamper)).is_err()
    };
    let crashed: Vec<_> = (0..seeds).filter(crashes).collect();
    assert!(crashed.is_empty(), "these seeds crashed: {crashed:?}");
}

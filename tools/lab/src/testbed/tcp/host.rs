//! The process that is one TCP host.
//!
//! Unless it is [pooled], a flow is a random name, its offset in the source and its length, then its bytes. The receiver
//! answers with one byte when they are synced.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixListener;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use serde_json::{Value, to_value};
use tagflow_api::HostId;
use tagflow_fabric::control;

use super::disk::SlowDisk;
use super::log::Log;
use super::pooled::{self, Frame, Peer};
use super::{Design, Request, Setup, send_file};
use crate::pool::Pool;
use crate::testbed::{Flow, Network, PATIENCE, in_parallel, sleep_until};

/// Opened to each peer before the run. More are opened, and kept, when these are all in use.
const READY_CONNECTIONS: usize = 8;
/// Under heavy loss the kernel gives a connection up, and its flow starts again on another.
const RETRIES: usize = 3;
const RECEIVE_BYTES: usize = 256 << 10;

struct Host {
    setup: Setup,
    source: File,
    /// For each peer. The last one used goes first, since its window is the most open.
    idle: Vec<Mutex<Vec<TcpStream>>>,
    peers: Vec<Arc<Peer>>,
    logs: Mutex<Vec<Arc<Log>>>,
    disk: Option<SlowDisk>,
    /// The length of each flow that was saved since the last check, once or more.
    saved: Mutex<HashMap<u64, u64>>,
}

/// The body of `tagflow tcp-host`.
pub fn serve(setup: &str) -> Result<()> {
    let setup: Setup = serde_json::from_str(setup)?;
    setup.data.iter().try_for_each(fs::create_dir)?;
    let peers = TcpListener::bind((Network::address(setup.host), setup.port))?;
    let host = Arc::new(Host {
        source: File::open(&setup.source)?,
        idle: (0..setup.hosts).map(|_| Mutex::default()).collect(),
        peers: (0..setup.hosts).map(|_| Arc::default()).collect(),
        logs: Mutex::default(),
        disk: setup.disk_bytes_per_s.map(SlowDisk::new),
        saved: Mutex::default(),
        setup,
    });
    let accepting = Arc::clone(&host);
    std::thread::spawn(move || {
        let Err(error) = accepting.accept(&peers);
        eprintln!("cannot take a connection: {error}");
        std::process::exit(1);
    });
    let driver = UnixListener::bind(&host.setup.socket)?;
    let answer = |request| host.answer(request).map_err(|error| format!("{error:#}"));
    Err(control::serve(&driver, answer).into())
}

impl Host {
    fn answer(&self, request: Request) -> Result<Value> {
        Ok(match request {
            Request::Connect => {
                for peer in (0..self.setup.hosts).filter(|&peer| peer != self.setup.host) {
                    if let Design::Pooled { gbps } = self.setup.design {
                        self.peers[peer as usize]
                            .open(gbps, &self.source, || self.connect(peer))?;
                        continue;
                    }
                    for _ in 0..READY_CONNECTIONS {
                        self.keep(peer, self.connect(peer)?);
                    }
                }
                Value::Null
            }
            Request::Send(plan) => to_value(match self.setup.design {
                Design::ByFlow => self.send_on_time(plan)?,
                Design::Pooled { .. } => self.send_pooled(&plan)?,
            })?,
            Request::Check => {
                let logs = self.logs.lock().expect("no holder panics").clone();
                let seed = self.setup.seed;
                let check = |logs: &[Arc<Log>]| -> Result<u64> {
                    logs.iter().map(|log| log.check(Pool { seed })).sum()
                };
                let found = in_parallel(logs.chunks(logs.len() / 4 + 1), check)?;
                let mut saved = self.saved.lock().expect("no holder panics");
                Value::from(match self.setup.design {
                    Design::ByFlow => saved.drain().map(|(_, length)| length).sum::<u64>(),
                    Design::Pooled { .. } => found.iter().sum(),
                })
            }
        })
    }

    fn send_on_time(&self, plan: Vec<(SystemTime, Flow)>) -> Result<Vec<Duration>> {
        let (times, ends) = std::sync::mpsc::channel();
        let count = plan.len();
        std::thread::scope(|scope| {
            for (number, (due, flow)) in plan.into_iter().enumerate() {
                sleep_until(due);
                let times = &times;
                // A thread that nobody will join frees its stack as it ends.
                scope.spawn(move || {
                    let took = self.send(flow).and_then(|()| Ok(due.elapsed()?));
                    let _ = times.send((number, took));
                });
            }
        });
        let mut took = vec![Duration::ZERO; count];
        for (number, outcome) in ends.try_iter() {
            took[number] = outcome?;
        }
        Ok(took)
    }

    fn send_pooled(&self, plan: &[(SystemTime, Flow)]) -> Result<Vec<Duration>> {
        let (saved, news) = std::sync::mpsc::channel();
        let mut numbers = 0..;
        for due in plan.chunk_by(|a, b| a.0 == b.0) {
            let mut arrived = vec![Vec::new(); self.peers.len()];
            for (
                &(
                    _,
                    Flow {
                        to, offset, length, ..
                    },
                ),
                flow,
            ) in due.iter().zip(&mut numbers)
            {
                let saved = saved.clone();
                arrived[to as usize].extend((length > 0).then_some(Frame {
                    flow,
                    offset,
                    length,
                    saved,
                }));
            }
            sleep_until(due[0].0);
            for (peer, flows) in self.peers.iter().zip(arrived) {
                peer.add(flows);
            }
        }
        let mut left: u64 = plan.iter().map(|(_, flow)| flow.length).sum();
        let mut took = vec![Duration::ZERO; plan.len()];
        while left > 0 {
            let (flow, bytes, at) = news.recv_timeout(PATIENCE)?;
            took[flow] = took[flow].max(at.duration_since(plan[flow].0)?);
            left -= bytes;
        }
        Ok(took)
    }

    fn append(&self, log: &Log, bytes: &[u8]) -> io::Result<()> {
        let Some(disk) = &self.disk else {
            return log.append(bytes);
        };
        (bytes.chunks(SlowDisk::TURN_BYTES))
            .try_for_each(|turn| disk.take_turn(turn.len(), || log.append(turn)))
    }

    fn send(&self, flow: Flow) -> Result<()> {
        let name = fastrand::u64(..);
        (0..RETRIES).fold(self.try_to_send(name, flow), |sent, _| {
            sent.or_else(|_| self.try_to_send(name, flow))
        })
    }

    fn try_to_send(&self, name: u64, flow: Flow) -> Result<()> {
        let idle = &self.idle[flow.to as usize];
        let ready = idle.lock().expect("no holder panics").pop();
        let mut stream = ready.map_or_else(|| self.connect(flow.to), Ok)?;
        stream.write_all(
            [name, flow.offset, flow.length]
                .map(u64::to_be_bytes)
                .as_flattened(),
        )?;
        send_file(&stream, &self.source, flow.offset, flow.length)?;
        stream.read_exact(&mut [0])?;
        self.keep(flow.to, stream);
        Ok(())
    }

    fn connect(&self, peer: HostId) -> io::Result<TcpStream> {
        let (address, start) = ((Network::address(peer), self.setup.port), Instant::now());
        let stream = loop {
            match TcpStream::connect(address) {
                // The peer is cut off, and the kernel has spent seconds in asking for it.
                Err(e)
                    if e.kind() == io::ErrorKind::HostUnreachable && start.elapsed() < PATIENCE => {
                }
                outcome => break outcome?,
            }
        };
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        Ok(stream)
    }

    fn keep(&self, peer: HostId, stream: TcpStream) {
        let idle = &self.idle[peer as usize];
        idle.lock().expect("no holder panics").push(stream);
    }

    fn accept(self: &Arc<Self>, listener: &TcpListener) -> io::Result<std::convert::Infallible> {
        loop {
            let (stream, _) = listener.accept()?;
            let mut logs = self.logs.lock().expect("no holder panics");
            stream.set_nodelay(true)?;
            let is_pooled = matches!(self.setup.design, Design::Pooled { .. });
            let header_bytes = if is_pooled {
                pooled::HEADER_BYTES as u64
            } else {
                0
            };
            let create = |dir: &std::path::Path| {
                Log::create(&dir.join(logs.len().to_string()), header_bytes)
            };
            let log = self.setup.data.as_deref().map(create).transpose()?;
            let log = log.map(Arc::new);
            logs.extend(log.clone());
            // On an error the connection closes, and the flow's sender reports it.
            let host = Arc::clone(self);
            std::thread::spawn(move || match log.as_deref() {
                Some(log) if is_pooled => pooled::receive(&stream, log, |it| host.append(log, it)),
                log => receive(&host, stream, log),
            });
        }
    }
}

fn receive(host: &Host, mut stream: TcpStream, log: Option<&Log>) -> io::Result<()> {
    let mut buffer = vec![0; RECEIVE_BYTES];
    loop {
        let mut header = [[0; 8]; 3];
        stream.read_exact(header.as_flattened_mut())?;
        let [name, offset, length] = header.map(u64::from_be_bytes);
        for done in (0..length).step_by(RECEIVE_BYTES) {
            let piece = &mut buffer[..RECEIVE_BYTES.min((length - done) as usize)];
            stream.read_exact(piece)?;
            log.map_or(Ok(()), |log| host.append(log, piece))?;
        }
        if let Some(log) = log {
            log.note(offset, length);
            log.sync()?;
        }
        (host.saved.lock().expect("no holder panics")).insert(name, length);
        stream.write_all(&[0])?;
    }
}

//! What a good shuffle service does: a few lasting connections to each peer, which all flows share.
//!
//! Flows go in frames, each with its offset in the source and its length. Small ones go whole, in order of
//! arrival, on a connection of their own. Large ones take turns over the others. A receiver appends each
//! connection to one file, syncs as many frames as have come, and answers each with one byte.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Condvar, Mutex};
use std::time::SystemTime;
use std::{iter, thread};

use anyhow::Result;
use rustix::net::SendFlags;
use socket2::SockRef;

use super::log::Log;
use super::send_file;

pub const HEADER_BYTES: usize = 16;
const MOST_SMALL_BYTES: u64 = 256 << 10;
/// With more small flows waiting than this, the other connections take them too, before any large one.
const BACKLOG: usize = 4;
/// There is a connection for large flows for each this much of the link, so that no one thread is the limit.
const LANE_GBPS: f64 = 10.0;
const TURN_SECONDS: f64 = 200e-6;
const RECEIVE_BYTES: usize = 1 << 20;

/// A flow's number, some of its bytes, and when they were known to be synced.
pub type Saved = (usize, u64, SystemTime);

/// A range of one flow.
#[derive(Clone)]
pub struct Frame {
    pub flow: usize,
    pub offset: u64,
    pub length: u64,
    pub saved: Sender<Saved>,
}

#[derive(Default)]
struct Waiting {
    small: VecDeque<Frame>,
    large: VecDeque<Frame>,
}

/// What is still to be sent to one host.
#[derive(Default)]
pub struct Peer {
    waiting: Mutex<Waiting>,
    wake_small: Condvar,
    wake_large: Condvar,
}

impl Peer {
    pub fn open(
        self: &Arc<Self>,
        gbps: f64,
        source: &File,
        connect: impl Fn() -> io::Result<TcpStream>,
    ) -> Result<()> {
        let turn = ((gbps * 1.25e8 * TURN_SECONDS) as u32).clamp(64 << 10, 1 << 20);
        for lane in 0..=(gbps / LANE_GBPS).ceil() as usize {
            let (stream, peer) = (connect()?, self.clone());
            stream.set_read_timeout(None)?;
            // Bytes that wait in the socket have lost their turn to any later flow, so it holds few.
            SockRef::from(&stream).set_tcp_notsent_lowat(turn)?;
            let next = move || match lane {
                0 => peer.next_small(),
                _ => peer.next_large(turn.into()),
            };
            start_lane(stream, source.try_clone()?, next)?;
        }
        Ok(())
    }

    pub fn add(&self, flows: Vec<Frame>) {
        let mut waiting = self.waiting.lock().expect("no holder panics");
        for flow in flows {
            match flow.length <= MOST_SMALL_BYTES {
                true => waiting.small.push_back(flow),
                false => waiting.large.push_back(flow),
            }
        }
        let (small, large) = (waiting.small.len(), waiting.large.len());
        drop(waiting);
        if small > 0 {
            self.wake_small.notify_one();
        }
        if small > BACKLOG || large > 0 {
            self.wake_large.notify_all();
        }
    }

    fn next_small(&self) -> Option<Frame> {
        let waiting = self.waiting.lock().ok()?;
        let waiting = self
            .wake_small
            .wait_while(waiting, |it| it.small.is_empty());
        waiting.ok()?.small.pop_front()
    }

    fn next_large(&self, turn: u64) -> Option<Frame> {
        let is_idle = |it: &mut Waiting| it.small.len() <= BACKLOG && it.large.is_empty();
        let waiting = self.waiting.lock().ok()?;
        let mut waiting = self.wake_large.wait_while(waiting, is_idle).ok()?;
        if waiting.small.len() > BACKLOG {
            return waiting.small.pop_front();
        }
        let mut frame = waiting.large.pop_front()?;
        if frame.length > turn {
            let (offset, length) = (frame.offset + turn, frame.length - turn);
            waiting.large.push_back(Frame {
                offset,
                length,
                ..frame.clone()
            });
            frame.length = turn;
        }
        Some(frame)
    }
}

/// Starts a thread that sends whatever `next` gives it, and one that hears what was saved.
fn start_lane(
    stream: TcpStream,
    source: File,
    next: impl Fn() -> Option<Frame> + Send + 'static,
) -> Result<()> {
    let (answers, (sent, in_flight)) = (BufReader::new(stream.try_clone()?), channel());
    spawn_vital(move || {
        while let Some(frame) = next() {
            let (offset, length) = (frame.offset, frame.length);
            sent.send(frame)?;
            let header = [offset, length].map(u64::to_be_bytes);
            let mut rest = header.as_flattened();
            while !rest.is_empty() {
                rest = &rest[rustix::net::send(&stream, rest, SendFlags::MORE)?..];
            }
            send_file(&stream, &source, offset, length)?;
        }
        Ok(())
    });
    spawn_vital(move || {
        for answer in answers.bytes() {
            let (_, frame): (_, Frame) = (answer?, in_flight.recv()?);
            frame
                .saved
                .send((frame.flow, frame.length, SystemTime::now()))?;
        }
        Ok(())
    });
    Ok(())
}

/// Its failure ends the host, and so the run.
fn spawn_vital(work: impl FnOnce() -> Result<()> + Send + 'static) {
    thread::spawn(|| {
        if let Err(error) = work() {
            eprintln!("a connection broke: {error:#}");
            std::process::exit(1);
        }
    });
}

/// Has `append` write whatever comes to the log. One sync covers every frame that ended during the last.
pub fn receive(
    mut stream: &TcpStream,
    log: &Log,
    append: impl Fn(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    thread::scope(|scope| {
        let (written, unsynced) = channel::<usize>();
        scope.spawn(move || {
            while let Ok(first) = unsynced.recv() {
                let count = iter::once(first).chain(unsynced.try_iter()).sum();
                log.sync()?;
                { stream }.write_all(&vec![0; count])?;
            }
            io::Result::Ok(())
        });
        let (mut buffer, mut header, mut left) = (vec![0; RECEIVE_BYTES], Vec::new(), 0);
        while let count @ 1.. = stream.read(&mut buffer)? {
            let (mut rest, mut ended) = (&buffer[..count], 0);
            append(rest)?;
            while !rest.is_empty() {
                let wanted = if left > 0 {
                    left
                } else {
                    HEADER_BYTES - header.len()
                };
                let taken;
                (taken, rest) = rest.split_at(rest.len().min(wanted));
                if left > 0 {
                    left -= taken.len();
                    ended += usize::from(left == 0);
                    continue;
                }
                header.extend(taken);
                if let &[offset, length] = header.as_chunks().0 {
                    left = u64::from_be_bytes(length) as usize;
                    log.note(u64::from_be_bytes(offset), left as u64);
                    header.clear();
                }
            }
            if ended > 0 && written.send(ended).is_err() {
                break;
            }
        }
        Ok(())
    })
}

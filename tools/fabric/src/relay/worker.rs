//! One relay thread: sleeps until a datagram arrives or falls due, then moves it.

use std::io;
use std::num::NonZeroU64;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::io::Errno;

use super::Crossbar;
use super::port::{Buffers, Port};
use super::switch::{Packet, Switch};
use crate::model::{HostId, Nanos};

/// How late the kernel may wake a thread. Datagrams due within it share a wake-up and a batch.
const TIMER_SLACK_NANOS: u64 = 20_000;

/// A thread runs at most once in the time that a link takes for these bytes, half a jumbo datagram.
/// Waking for every datagram costs more than moving it, and since datagrams carry their own times,
/// a rest adds a little delay but changes no rate.
const PASS_BYTES: f64 = 4_500.0;
const LONGEST_PASS: Duration = Duration::from_millis(1);

/// An older receive time means that the wall clock was set, and is not believed.
const MAX_AGE: Duration = Duration::from_secs(1);

const BELL: u64 = u64::MAX;

pub(super) struct Worker {
    crossbar: Arc<Crossbar>,
    thread: usize,
    epoll: OwnedFd,
    /// The ports of every `threads`-th local host.
    ports: Vec<Port>,
    /// For each port, the date of its latest datagram.
    latest: Vec<Nanos>,
    buffers: Buffers,
    leaving: Vec<Packet>,
}

impl Worker {
    pub fn new(crossbar: Arc<Crossbar>, thread: usize) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let (data, readable) = (epoll::EventData::new_u64, epoll::EventFlags::IN);
        epoll::add(
            &epoll,
            crossbar.inboxes[thread].bell(),
            data(BELL),
            readable,
        )?;
        let config = &crossbar.config;
        let mut ports = Vec::new();
        for host in config.local.clone().skip(thread).step_by(config.threads) {
            let port = Port::bind(config.hosts[host as usize].port)?;
            epoll::add(&epoll, &port, data(host.into()), readable)?;
            ports.push(port);
        }
        Ok(Self {
            crossbar,
            thread,
            epoll,
            latest: vec![0; ports.len()],
            ports,
            buffers: Buffers::new(),
            leaving: Vec::new(),
        })
    }

    pub fn run(mut self) {
        // Failing only leaves the default slack of 50 us.
        let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(TIMER_SLACK_NANOS));
        let crossbar = Arc::clone(&self.crossbar);
        let inbox = &crossbar.inboxes[self.thread];
        let mut events = Vec::with_capacity(self.ports.len() + 1);
        let pass_s = PASS_BYTES * 8.0 / crossbar.config.topology.bits_per_second;
        let pass = Duration::from_secs_f64(pass_s).min(LONGEST_PASS);
        let mut deadline = None;
        while !crossbar.stopping.load(Ordering::SeqCst) {
            match self.sleep(inbox.plan_sleep(deadline), &mut events) {
                Ok(()) | Err(Errno::INTR) => {}
                Err(error) => panic!("the relay cannot wait for its sockets: {error}"),
            }
            let woke = Instant::now();
            let mut switch = crossbar.switch(self.thread);
            self.read_ports(&events, &mut switch);
            for packet in inbox.take() {
                switch.hold(packet);
            }
            switch.advance(&crossbar.config, crossbar.now(), &mut self.leaving);
            for (thread, inbox) in crossbar.inboxes.iter().enumerate() {
                switch.counters.overruns += inbox.post(&mut switch.handovers[thread]);
            }
            self.send_leaving(&mut switch);
            deadline = switch.next_deadline();
            drop(switch);
            std::thread::sleep(pass.saturating_sub(woke.elapsed()));
        }
    }

    /// Fills `events`. Before Linux 5.11 epoll's own timeout is in whole milliseconds, so the
    /// waiting is left to `ppoll`.
    fn sleep(&self, deadline: Option<Nanos>, events: &mut Vec<epoll::Event>) -> Result<(), Errno> {
        events.clear();
        let left = deadline.map(|at| at.saturating_sub(self.crossbar.now()));
        let timeout = left.map(|nanos| Timespec {
            tv_sec: (nanos / 1_000_000_000) as _,
            tv_nsec: (nanos % 1_000_000_000) as _,
        });
        let mut any_event = [PollFd::new(&self.epoll, PollFlags::IN)];
        if left == Some(0) || poll(&mut any_event, timeout.as_ref())? > 0 {
            let events = spare_capacity(events);
            epoll::wait(&self.epoll, events, Some(&Timespec::default()))?;
        }
        Ok(())
    }

    /// Datagrams are dated by the kernel. Dated by this thread, all that came while it was off
    /// the CPU would look like one burst, and overflow their queues.
    fn read_ports(&mut self, events: &[epoll::Event], switch: &mut Switch) {
        let crossbar = &*self.crossbar;
        for event in events {
            let Ok(host) = HostId::try_from(event.data.u64()) else {
                crossbar.inboxes[self.thread].silence();
                continue;
            };
            let mut clocks = None;
            let index = self.port_index(host);
            let (port, latest) = (&self.ports[index], &mut self.latest[index]);
            port.read(&mut self.buffers, |stamp, datagram| {
                let (wall, now) =
                    *clocks.get_or_insert_with(|| (SystemTime::now(), crossbar.now()));
                let age = stamp.and_then(|stamp| wall.duration_since(stamp).ok());
                let age = age.filter(|age| *age < MAX_AGE).unwrap_or_default();
                // A batch has one stamp, and its datagrams must stay in order.
                *latest = now.saturating_sub(age.as_nanos() as Nanos).max(*latest + 1);
                switch.receive(crossbar, host, *latest, datagram);
            });
        }
    }

    fn send_leaving(&mut self, switch: &mut Switch) {
        let config = &self.crossbar.config;
        // The sort is stable, so each host's datagrams stay in order.
        self.leaving.sort_by_key(|packet| packet.to);
        for run in self.leaving.chunk_by(|a, b| a.to == b.to) {
            let attachment = config.hosts[run[0].to as usize];
            let (port, destination) = match run[0].hop {
                None => (self.port_index(run[0].to), attachment.host),
                Some(_) => (0, attachment.port),
            };
            let now = self.crossbar.now();
            let counters = &mut switch.counters;
            counters.sent += run.len() as u64;
            counters.late_nanos += run.iter().map(|packet| now - packet.at).sum::<Nanos>();
            counters.most_late_nanos = counters.most_late_nanos.max(now - run[0].at);
            let datagrams = run.iter().map(|packet| &packet.bytes[..]);
            counters.overruns += self.ports[port].send(&mut self.buffers, destination, datagrams);
        }
        self.leaving.clear();
    }

    fn port_index(&self, host: HostId) -> usize {
        let config = &self.crossbar.config;
        (host - config.local.start) as usize / config.threads
    }
}

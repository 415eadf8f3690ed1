//! A *turn* tells the transport and the control plane all that has happened, and does what is then due.
//!
//! Workers take turns for messages and timers. Any other thread that brings news, and has nothing
//! else to do, takes the turn as a *guest*, and wakes nobody. Invariants:
//!
//! 1. **A guest is no worker.** It reads no socket and puts off no standby, so the host needs nothing
//!    of a thread that may hang on a disk between its turns.
//! 2. **A guest leaves nothing due.** It rings for what it does not do, and sets the alarm for the rest.
//!
//! See `journal/turns.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tagflow_protocol::Nanos;
use tagflow_protocol::io::Burst;

use super::clock;
use super::courier::Courier;
use super::errands::{Errand, cost_of};
use super::hub::{Hub, State};
use super::node::Berth;
use crate::priority::Ration;
use crate::seal::Inbound;

/// With no senders, a turn takes short bursts until it has this much, so that they share it.
const LONE_BYTES: u64 = 32 << 10;
/// Enough for a pass, for the record that it has synced in memory, and for the bursts that follow.
const GUEST_TURNS: usize = 3;

#[inline(always)]
pub fn off(name: &str) -> bool {
    on(name)
}

#[inline(always)]
pub fn on(name: &str) -> bool {
    let all = ["api", "store", "sources", "receiver", "late", "open", "listen", "spin", "own", "fat", "a", "b", "c"];
    static AT: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
        use std::os::fd::AsRawFd;
        let Ok(file) = std::fs::File::open("/dev/shm/engine/switch") else { return Box::leak(Box::new(0u32)) as *mut u32 as usize };
        unsafe { libc::mmap(std::ptr::null_mut(), 4096, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0) as usize }
    });
    let bits = unsafe { (*AT as *const u32).read_volatile() };
    bits != 0 && bits >> all.iter().position(|it| *it == name).unwrap() & 1 == 1
}

/// What a thread that brings news can do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guest {
    /// It has other work, or has lost its priority, and only rings.
    Busy,
    Free,
    /// It may also hang in a source, and so sends the short bursts.
    Sending,
}

pub struct Turns {
    berth: Berth,
    /// While no sender is at work, a turn sends up to so much itself.
    own_bytes: u64,
    /// Beyond this, control work runs at ordinary priority. `None` if all work does.
    ration: Option<Ration>,
    guests_courier: Mutex<Courier>,
    /// It is dropped last, since the host counts as stopped once nobody has it.
    pub hub: Arc<Hub>,
}

/// Who takes a turn, and what it brings.
pub struct Taker<'a> {
    /// `None` for a guest.
    pub worker: Option<usize>,
    pub batch: Option<&'a mut Inbound>,
    pub courier: Option<&'a mut Courier>,
    /// Whether its last turn ran the control plane.
    pub controlled: bool,
}

/// What a turn has come to.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    /// There was something to do.
    pub worked: bool,
    pub controlled: bool,
    /// It has made news itself, for which another turn must follow.
    pub owes_turn: bool,
}

impl Turns {
    pub fn new(
        hub: Arc<Hub>,
        berth: Berth,
        own_bytes: u64,
        ration: Option<Ration>,
        guests_courier: Courier,
    ) -> Self {
        Self {
            berth,
            own_bytes,
            ration,
            guests_courier: guests_courier.into(),
            hub,
        }
    }

    /// Takes the news in one hold of the latch. A guest takes nothing, and gets `None`, if the turn is a worker's.
    pub fn take(&self, taker: Taker) -> Option<Outcome> {
        let (hub, bell) = (&*self.hub, &self.hub.outside.mailer.bell);
        let any_received = (taker.batch.as_ref()).is_some_and(|it| !it.items.is_empty());
        let is_backed_up = hub
            .outside
            .sockets
            .is_backed_up(hub.most_unsent.load(Relaxed));
        let (mut state, now) = (hub.lock(), clock::now());
        let lowered = (self.ration.as_ref()).is_some_and(|it| it.is_spent(now));
        // A timer may give up on a peer whose answer lies in the socket.
        let has_timer = !taker.controlled && state.node_due <= now;
        if taker.worker.is_none() && (lowered || has_timer) {
            return None;
        }
        let fills = taker
            .batch
            .and_then(|batch| hub.deliver(now, &mut state, batch));
        let any_news = hub.take_time(now, &mut state);
        if is_backed_up {
            state.transport.hold_uplink(now);
        }
        if hub.outside.mailer.has_mail() {
            state.node_due = 0;
        }
        // Control work that never ends leaves every other turn to the bursts.
        let is_due = |at: Option<Nanos>| at.is_some_and(|at| at <= now);
        let owes_bursts = taker.controlled && is_due(state.transport.next_burst());
        let controls = is_due(state.control_due()) && !owes_bursts;
        let mut node = controls.then(|| self.berth.take(&mut state));
        if let Some(node) = &mut node {
            node.collect(now, &mut state);
        }
        let own_bytes = (taker.courier.is_some() && !controls).then_some(self.own_bytes);
        let (own, called) = dispatch(now, hub, &mut state, own_bytes);
        hub.release_with(now, state, |rota| {
            taker.worker.inspect(|&it| rota.begin_turn(it, now));
        });
        hub.senders.wake(called);
        let worked =
            any_received || (any_news && !hub.inflow.streams()) || controls || !own.is_empty();
        let owes_turn = bell.muffled(|| {
            drop(fills);
            node.map(|node| node.run(hub, &self.berth, self.ration.as_ref(), lowered));
            crate::source::help();
        });
        if let Some(courier) = taker.courier {
            own.into_iter()
                .for_each(|burst| ship(hub, now, courier, burst, taker.worker.is_some()));
        }
        Some(Outcome {
            worked,
            controlled: controls,
            owes_turn,
        })
    }

    /// Takes turns for the news that this thread has brought.
    pub fn visit(&self, guest: Guest) {
        let mut courier = match guest {
            Guest::Busy => return self.hub.outside.mailer.bell.ring(),
            Guest::Free => None,
            Guest::Sending => self.guests_courier.try_lock().ok(),
        };
        let (mut last, mut is_done) = (Outcome::default(), false);
        for _ in 0..GUEST_TURNS {
            let Some(outcome) = self.take(Taker {
                worker: None,
                batch: None,
                courier: courier.as_deref_mut(),
                controlled: last.controlled,
            }) else {
                break;
            };
            (last, is_done) = (outcome, !outcome.owes_turn && self.hub.leave());
            if is_done || !outcome.worked {
                break;
            }
        }
        if !is_done {
            self.hub.outside.mailer.bell.ring();
        }
        // No timer wakes a guest to do that later.
        courier.as_deref_mut().map(Courier::close);
    }
}

fn ship(hub: &Hub, now: Nanos, courier: &mut Courier, burst: Burst, is_worker: bool) {
    // Even a call that is told not to wait can hang, on a disk's full queue or on a virus scanner.
    // So one worker always stays out of the sources, and the host goes on answering.
    let others = hub.shipping.fetch_add(is_worker.into(), Relaxed);
    let tries = others + 1 < hub.workers;
    courier.ship(hub, now, &Errand::new(burst), tries);
    hub.shipping.fetch_sub(is_worker.into(), Relaxed);
}

/// Takes the bursts that are due. Returns those that this thread is to send, which are none without
/// `own_bytes`, and the senders to wake for the others.
fn dispatch(
    now: Nanos,
    hub: &Hub,
    state: &mut State,
    own_bytes: Option<u64>,
) -> (Vec<Burst>, Vec<usize>) {
    let mut errands = hub.errands.lock();
    let is_stuck = errands.stuck_at().is_some_and(|at| at <= now);
    if errands.is_idle() && state.transport.next_burst().is_none() {
        return Default::default();
    }
    let is_alone = is_stuck || hub.senders.count() == 0;
    let is_light = errands.is_idle() && !state.transport.has_much_left()[0];
    if own_bytes.is_none() && (is_alone || is_light) {
        return Default::default();
    } else if is_alone {
        let mut own = errands.take_back(now);
        drop(errands);
        own.extend(take_bursts(now, hub, state, LONE_BYTES));
        return (own, Vec::new());
    }
    let (room, is_idle) = (errands.room(), errands.is_idle());
    drop(errands);
    let bursts = take_bursts(now, hub, state, room);
    if is_idle && own_bytes.is_some_and(|most| bursts.iter().map(cost_of).sum::<u64>() <= most) {
        return (bursts, Vec::new());
    }
    let mut errands = hub.errands.lock();
    let (mut own, mut left) = (Vec::new(), own_bytes.filter(|_| on("own")).unwrap_or(0));
    for burst in bursts {
        if burst.is_short && burst.offset == 0 && cost_of(&burst) <= left && burst.length < 60_000 {
            left -= cost_of(&burst);
            own.push(burst);
            continue;
        }
        errands.push(now, burst);
    }
    (own, errands.call(now))
}

fn take_bursts(now: Nanos, hub: &Hub, state: &mut State, room: u64) -> Vec<Burst> {
    let (mut bursts, mut cost) = (Vec::new(), 0);
    while cost < room
        && hub.full_until.load(Relaxed) <= now
        && let Some(burst) = state.transport.poll_burst(now)
    {
        cost += cost_of(&burst);
        bursts.push(burst);
    }
    bursts
}

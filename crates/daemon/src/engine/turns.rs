//! A *turn* tells the transport and the control plane all that has happened, and does what is then due.
//!
//! Workers take turns for messages, mail and timers. A thread of the store that has just synced something takes
//! the turn that reports it, as a *guest*, and wakes nobody. Invariants:
//!
//! 1. **A guest is no worker.** It reads no socket or source and puts off no standby, so the host needs nothing
//!    of a thread that may hang on a disk between its turns.
//! 2. **A guest leaves nothing due.** It rings for what it does not do, and sets the alarm for the rest.
//!
//! `journal/turns.md` has the measurements, and those of the other threads as guests.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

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
/// One for its own news, and one for what has come meanwhile.
const GUEST_TURNS: usize = 2;

pub struct Turns {
    berth: Berth,
    /// While no sender is at work, a worker sends up to so much itself.
    own_bytes: u64,
    /// Beyond this, control work runs at ordinary priority. `None` if all work does.
    ration: Option<Ration>,
    /// It is dropped last, since the host counts as stopped once nobody has it.
    pub hub: Arc<Hub>,
}

/// What a worker brings to a turn, and a guest lacks.
pub struct Hands<'a> {
    pub worker: usize,
    pub batch: &'a mut Inbound,
    pub courier: &'a mut Courier,
}

/// What a turn has come to.
#[derive(Clone, Copy, Default)]
pub struct Outcome {
    /// There was something to do.
    pub worked: bool,
    /// It has made news itself, for which another turn must follow.
    pub owes_turn: bool,
    controlled: bool,
}

impl Turns {
    pub fn new(hub: Arc<Hub>, berth: Berth, own_bytes: u64, ration: Option<Ration>) -> Self {
        Self {
            berth,
            own_bytes,
            ration,
            hub,
        }
    }

    /// Takes all the news in one hold of the latch. `last` is what this thread's last turn came to.
    pub fn take(&self, hands: Option<Hands>, last: Outcome) -> Outcome {
        let (hub, bell) = (&*self.hub, &self.hub.outside.mailer.bell);
        let worker = hands.as_ref().map(|it| it.worker);
        let (batch, courier) = hands.map(|it| (it.batch, it.courier)).unzip();
        let any_received = batch.as_ref().is_some_and(|it| !it.items.is_empty());
        let is_backed_up = (hub.outside.sockets).is_backed_up(hub.most_unsent.load(Relaxed));
        let (mut state, now) = (hub.lock(), clock::now());
        let fills = batch.and_then(|batch| hub.deliver(now, &mut state, batch));
        let any_news = hub.take_time(now, &mut state);
        if is_backed_up {
            state.transport.hold_uplink(now);
        }
        if hub.outside.mailer.has_mail() {
            state.node_due = 0;
        }
        // Control work that never ends leaves every other turn to the bursts.
        let is_due = |at: Option<Nanos>| at.is_some_and(|at| at <= now);
        let owes_bursts = last.controlled && is_due(state.transport.next_burst());
        // A timer may give up on a peer whose answer lies in the socket.
        let needs_worker = worker.is_none() && state.node_due <= now;
        let controls = is_due(state.control_due()) && !owes_bursts && !needs_worker;
        let mut node = controls.then(|| self.berth.take(&mut state));
        if let Some(node) = &mut node {
            node.collect(now, &mut state);
        }
        let own_bytes = (worker.is_some() && !controls).then_some(self.own_bytes);
        let (own, called) = dispatch(now, hub, &mut state, own_bytes);
        hub.release_with(now, state, |rota| {
            worker.inspect(|&it| rota.begin_turn(it, now));
        });
        hub.senders.wake(called);
        let worked =
            any_received || (any_news && !hub.inflow.streams()) || controls || !own.is_empty();
        let owes_turn = bell.muffled(|| {
            drop(fills);
            if let Some(node) = node {
                node.run(hub, &self.berth, self.ration.as_ref());
            }
        });
        if let Some(courier) = courier {
            (own.into_iter()).for_each(|burst| ship(hub, now, courier, burst));
        }
        Outcome {
            worked,
            owes_turn,
            controlled: controls,
        }
    }

    /// Calls `notify`. If that rings for a worker, this thread takes the turn as a guest instead.
    pub fn visit(&self, notify: impl FnOnce()) {
        let (bell, mut last) = (&self.hub.outside.mailer.bell, Outcome::default());
        if !bell.muffled(notify) {
            return;
        }
        for _ in 0..GUEST_TURNS {
            last = self.take(None, last);
            if !last.owes_turn && self.hub.leave() {
                return;
            } else if !last.controlled {
                break;
            }
        }
        bell.ring();
    }
}

fn ship(hub: &Hub, now: Nanos, courier: &mut Courier, burst: Burst) {
    // Even a call that is told not to wait can hang, on a disk's full queue or on a virus scanner.
    // So one worker always stays out of the sources, and the host goes on answering.
    let others = hub.shipping.fetch_add(1, Relaxed);
    let tries = others + 1 < hub.workers;
    courier.ship(hub, now, &Errand::new(burst), tries);
    hub.shipping.fetch_sub(1, Relaxed);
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
    for burst in bursts {
        errands.push(now, burst);
    }
    (Vec::new(), errands.call(now))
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

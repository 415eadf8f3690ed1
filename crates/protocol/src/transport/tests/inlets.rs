//! Another thread takes bytes through the inlets at any moment, even in the middle of a call of the transport.

use std::sync::{Arc, Mutex};

use super::*;

const RECEIVER: HostId = 2;

/// That thread's world.
struct Outside {
    inlets: Inlets,
    rng: fastrand::Rng,
    now: Nanos,
    sockets: Vec<(HostId, DataHeader, u32)>,
    stored: BTreeMap<FlowKey, Vec<(u64, u32)>>,
    unsynced: Vec<Piece>,
    bytes_let_in: u64,
}

impl Outside {
    fn store(&mut self, fresh: &Fresh) {
        for (_, piece) in fresh.pieces() {
            (self.stored.entry(piece.key).or_default()).push((piece.offset, piece.length));
            self.unsynced.push(piece);
        }
    }
}

impl SharedInlets for Mutex<Outside> {
    fn with(&self, work: &mut dyn FnMut(&mut Inlets)) {
        let it = &mut *self.lock().unwrap();
        if let Some(&(from, header, length)) = it.sockets.last().filter(|_| it.rng.u8(..4) == 0)
            && let Some(fresh) = it.inlets.take(it.now, from, header, length)
        {
            it.sockets.pop();
            it.bytes_let_in += u64::from(length);
            it.store(&fresh);
        }
        work(&mut it.inlets);
    }
}

/// Passes on all messages at once, and leaves no, one or two copies of each burst in the sockets.
fn carry(net: &mut Net, outside: &Mutex<Outside>) {
    for from in 0..=RECEIVER {
        net.hosts[from as usize].handle_timeout(net.now);
        while let Some((to, packet)) = net.hosts[from as usize].poll_packet(net.now) {
            let Packet::Data(burst) = packet else {
                net.deliver(from, to, packet);
                continue;
            };
            let sockets = &mut outside.lock().unwrap().sockets;
            for _ in 0..[0, 1, 1, 1, 1, 1, 2, 2][net.rng.usize(..8)] {
                let at = net.rng.usize(..=sockets.len());
                sockets.insert(at, (from, burst.header, burst.length));
            }
        }
    }
}

/// Has a flow that is not yet saved offered again, moved to the other sender, or begun afresh.
fn disturb(net: &mut Net, outside: &Mutex<Outside>) {
    let at = net.rng.usize(..net.flows.len());
    let (flow, now) = (net.flows[at], net.now);
    if net.saved_at.contains_key(&flow.key) {
        return;
    }
    match net.rng.u8(..3) {
        0 => net.hosts[0].send(now, flow),
        1 => net.hosts[RECEIVER as usize].bar(now, flow.key, Some(0)),
        _ => {
            net.hosts[RECEIVER as usize].forget(flow.key);
            outside.lock().unwrap().stored.remove(&flow.key);
        }
    }
    net.hosts[1].send(now, flow);
}

#[test]
fn each_byte_is_stored_once_whenever_the_inlets_take_it() {
    for seed in 0..40 {
        let mut net = Net::new(Policy::FifoTiers, 3, seed);
        let outside = Arc::new(Mutex::new(Outside {
            inlets: Inlets::default(),
            rng: net.rng.fork(),
            now: 0,
            sockets: Vec::new(),
            stored: BTreeMap::new(),
            unsynced: Vec::new(),
            bytes_let_in: 0,
        }));
        net.hosts[RECEIVER as usize].share_inlets(outside.clone());
        for length in [3_000, 200_000] {
            let profile = net.start(&[0], &[RECEIVER; 6], length);
            net.hosts[1].open(0, profile);
        }
        let small = &net.flows[..6];
        small.iter().for_each(|it| net.hosts[0].cancel(0, it.key));
        net.hosts[0].send_together(0, small);

        while net.saved_at.len() < net.flows.len() {
            net.now += 300 * MICROSECOND;
            assert!(net.now < 60 * SECOND, "seed {seed} does not end");
            outside.lock().unwrap().now = net.now;
            carry(&mut net, &outside);
            if net.now < 300 * MILLISECOND && net.rng.u8(..12) == 0 {
                disturb(&mut net, &outside);
            }
            let host = &mut net.hosts[RECEIVER as usize];
            let data = (outside.lock().unwrap().sockets).pop_if(|_| net.rng.u8(..4) == 0);
            let fresh =
                data.and_then(|(from, it, length)| host.handle_data(net.now, from, it, length));
            fresh.inspect(|fresh| outside.lock().unwrap().store(fresh));
            let synced = outside.lock().unwrap().unsynced.pop_if(|_| net.rng.bool());
            synced.inspect(|&piece| save(host, net.now, piece, true));
            while let Some(event) = host.poll_event() {
                if let Event::Saved { key, copy } = event {
                    assert!(copy.sender.is_some(), "bytes came after their sender's bar");
                    net.saved_at.insert(key, net.now);
                }
            }
        }
        let outside = outside.lock().unwrap();
        assert!(outside.bytes_let_in > 300_000 && outside.inlets.open.is_empty());
        net.stored = outside.stored.clone();
        net.assert_each_byte_stored_once();
    }
}

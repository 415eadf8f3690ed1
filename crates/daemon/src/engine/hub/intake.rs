//! Where the transport meets the store.
//!
//! `journal/workers.md` has the measurements behind its numbers.

use tagflow_protocol::io::{Concern, Output};
use tagflow_protocol::transport::{
    DataHeader, Fresh, Inlets, Piece, Port, SharedInlets, Transport,
};
use tagflow_protocol::{HostId, Nanos};
use tagflow_store::{Fill, Store};

use crate::latch::Latch;
use crate::seal::Item;

/// The transport takes or drops this many flows in one hold of the latch, which lasts about 30 us.
pub const STEPS_PER_HOLD: usize = 64;

#[derive(Default)]
pub struct LatchedInlets(pub Latch<Inlets>);

impl SharedInlets for LatchedInlets {
    fn with(&self, work: &mut dyn FnMut(&mut Inlets)) {
        work(&mut self.0.lock());
    }
}

/// Data that the store has no memory for is dropped unseen, and so is granted again. The caller
/// holds the latch, and drops the result once that is free.
pub fn take_data<'a>(
    (store, transport): (&Store, &mut Transport),
    now: Nanos,
    data: impl IntoIterator<Item = (HostId, DataHeader, &'a [u8])>,
) -> Option<Fill<'a>> {
    let mut pieces = Vec::new();
    for (from, header, bytes) in data.into_iter().take_while(|_| store.has_room()) {
        let fresh = transport.handle_data(now, from, header, bytes.len() as u32);
        pieces.extend(pieces_of(&fresh, bytes));
    }
    (!pieces.is_empty()).then(|| store.append_all(pieces.into_iter()))
}

/// The same for those of the `items` that an inlet takes, with no need of the transport. It leaves the others.
pub fn let_in<'a>(
    (store, inlets): (&Store, &LatchedInlets),
    now: Nanos,
    items: &mut Vec<Item>,
    plain: &'a [u8],
) -> Option<Fill<'a>> {
    (!items.is_empty() && store.has_room()).then_some(())?;
    let mut pieces = Vec::with_capacity(items.len());
    let mut inlets = inlets.0.lock();
    items.retain(|item| {
        let Item::Data {
            from,
            header,
            bytes,
        } = item
        else {
            return true;
        };
        let fresh = inlets.take(now, *from, *header, bytes.len() as u32);
        pieces.extend(pieces_of(&fresh, &plain[bytes.clone()]));
        fresh.is_none()
    });
    // A flow's discard follows the shutting of its inlet, so this hold puts the pieces before it.
    (!pieces.is_empty()).then(|| store.append_all(pieces.into_iter()))
}

fn pieces_of<'a>(
    fresh: &Option<Fresh>,
    bytes: &'a [u8],
) -> impl Iterator<Item = (Piece, &'a [u8])> {
    let pieces = fresh.iter().flat_map(Fresh::pieces);
    pieces.map(|(skip, piece)| (piece, &bytes[skip as usize..][..piece.length as usize]))
}

/// Gives the transport control's commands, and then the store the `work` that must follow them. If that
/// discards flows that may come again, or has a record that bytes must wait for, it is queued before
/// the transport can take such bytes. `exchange` is one hold of the latch.
pub fn hand_over(
    store: &Store,
    port: &mut Port,
    work: Vec<Output>,
    mut exchange: impl FnMut(&mut Port) -> bool,
) {
    port.defer_offers(port.reopens() || work.iter().any(precedes_bytes));
    while port.has_requests() && !exchange(port) {}
    work.into_iter().for_each(|work| drop(queue(store, work)));
    port.defer_offers(false);
    while port.has_requests() {
        exchange(port);
    }
}

fn precedes_bytes(work: &Output) -> bool {
    matches!(work, Output::Name(..))
        || matches!(work, Output::Persist { key, value: Some(_), .. } if Concern::of(key) != Concern::Nothing)
}

pub fn queue(store: &Store, work: Output) -> Option<Fill<'static>> {
    match work {
        Output::Persist { key, value, token } => store.persist(key, value, token),
        Output::Name(ticket, id) => store.name(ticket, id),
        Output::AppendEmpty(piece) => return Some(store.append(piece, &[])),
        Output::DiscardFlow(key) => store.discard_flow(key),
        Output::Discard(ticket) => store.discard(ticket),
        _ => unreachable!("it is not for the disk"),
    }
    None
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;
    use std::sync::mpsc::{Receiver, channel};
    use std::time::Duration;

    use tagflow_protocol::io::{Burst, SourceRef};
    use tagflow_protocol::transport::{Config, Outgoing, Policy, Profile};
    use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp, Ticket};
    use tagflow_store::{Event, Options, Span};

    use super::*;

    const LENGTH: u64 = 1_000;
    const KEY: FlowKey = FlowKey {
        ticket: Ticket {
            micros: 1,
            host: 0,
            salt: 0,
        },
        flow: FlowId { batch: 0, index: 0 },
    };

    /// A host that sends a flow to itself.
    struct Host {
        store: Rc<Store>,
        transport: Transport,
        wakes: Receiver<()>,
        _dir: tempfile::TempDir,
    }

    impl Host {
        fn new(options: Options) -> Self {
            let (dir, (wake, wakes)) = (tempfile::tempdir().unwrap(), channel());
            let notify = move || wake.send(()).unwrap_or_default();
            let (store, _) = Store::open(&[dir.path()], options, notify).unwrap();
            let config = Config::new(Policy::FifoTiers, 125_000_000, 8_972);
            let mut transport = Transport::new(0, config, 1);
            let profile = Profile {
                ticket: KEY.ticket,
                basis: Default::default(),
                tenant: 0,
                size: None,
                senders: 1,
                receivers: 1,
                mesh: false,
            };
            transport.open(0, profile);
            transport.allow(KEY.ticket, u64::MAX);
            Self {
                store: store.into(),
                transport,
                wakes,
                _dir: dir,
            }
        }

        /// Offers the flow, and takes its data. Returns whether that went to the store.
        fn send(&mut self, byte: u8) -> bool {
            let (length, stamp) = (LENGTH, Stamp::Quiet(7));
            let flow = Outgoing {
                key: KEY,
                to: 0,
                meta: FlowMeta { length, stamp },
                source: SourceRef { token: 0, part: 0 },
                receiver_load: None,
            };
            self.transport.cancel(0, KEY);
            self.transport.send(0, flow);
            while let Some((_, bytes)) = self.transport.poll_datagram(0) {
                self.transport.handle_datagram(0, 0, &bytes);
            }
            let Some(Burst { header, .. }) = self.transport.poll_burst(0) else {
                return false;
            };
            let bytes = [byte; LENGTH as usize];
            take_data(
                (&self.store, &mut self.transport),
                0,
                [(0, header, &bytes[..])],
            )
            .is_some()
        }

        /// Hands over, while another worker tries to take new bytes after each hold. Returns
        /// whether it could, each time.
        fn race(&mut self, port: &mut Port, work: Vec<Output>) -> Vec<bool> {
            let (store, mut taken) = (self.store.clone(), Vec::new());
            hand_over(&store, port, work, |port| {
                let is_done = port.exchange(0, &mut self.transport, STEPS_PER_HOLD);
                taken.push(self.send(2));
                is_done
            });
            taken
        }

        fn wait_for(&self, wanted: impl Fn(&Event) -> bool) {
            while !self.store.poll().iter().any(&wanted) {
                self.wakes.recv_timeout(Duration::from_secs(60)).unwrap();
            }
        }
    }

    #[test]
    fn a_discard_takes_no_byte_that_comes_after_its_flow_was_forgotten() {
        let (mut host, mut port) = (Host::new(Options::default()), Port::default());
        let is_saved = |event: &Event| matches!(event, Event::Saved(_));
        assert!(host.send(1));
        host.wait_for(is_saved);
        port.forget(KEY);
        let taken = host.race(&mut port, vec![Output::DiscardFlow(KEY)]);
        assert_eq!(taken, [false, true]);
        host.wait_for(is_saved);
        host.store.persist(Vec::new(), None, Some(0));
        host.store.commit();
        host.wait_for(|event| matches!(event, Event::Persisted(_)));

        let (key, offset, length) = (KEY, 0, LENGTH);
        let read = host.store.reader().read(&[Span {
            key,
            offset,
            length,
        }]);
        assert_eq!(read.unwrap().concat(), [2; LENGTH as usize]);
    }

    #[test]
    fn a_record_behind_a_discard_is_not_passed_by_the_bytes_that_it_allows() {
        let (mut host, mut port) = (Host::new(Options::default()), Port::default());
        port.allow(KEY.ticket, LENGTH);
        let record = Output::Persist {
            key: Vec::new(),
            value: Some(Vec::new()),
            token: None,
        };
        let work = vec![Output::DiscardFlow(KEY.with_copy(1)), record];
        assert_eq!(host.race(&mut port, work), [false, true]);
    }

    #[test]
    fn data_that_the_store_has_no_memory_for_is_not_counted_as_received() {
        let mut host = Host::new(Options {
            buffer_bytes: 0,
            ..Options::default()
        });
        assert!(!host.send(1));
        assert_eq!(host.transport.counters().bytes_received, 0);
    }
}

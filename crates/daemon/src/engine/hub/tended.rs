//! The transport, with what it last said of itself. Most turns of a short stage concern only the control
//! plane, and those run none of the transport's code. See `journal/turns.md`.

use std::ops::{Deref, DerefMut};

use tagflow_protocol::transport::Transport;
use tagflow_protocol::{HostId, Nanos};

/// Any mutable use outdates the bearings, and has it polled again. So does a timer, through its timeout.
pub struct Tended {
    transport: Transport,
    host: HostId,
    bearings: Option<Bearings>,
}

/// Each is what the method of [`Transport`] with its name gives.
#[derive(Clone, Copy)]
pub struct Bearings {
    pub next_deadline: Option<Nanos>,
    pub next_burst: Option<Nanos>,
    pub link_states: [(u64, u64); 2],
    pub has_much_left: [bool; 2],
    pub has_flows: bool,
    pub most_unsent: u64,
}

impl Tended {
    pub fn new(host: HostId, transport: Transport) -> Self {
        Self {
            transport,
            host,
            bearings: None,
        }
    }

    pub fn next_deadline(&self) -> Option<Nanos> {
        (self.bearings).map_or_else(|| self.transport.next_deadline(), |it| it.next_deadline)
    }

    pub fn next_burst(&self) -> Option<Nanos> {
        (self.bearings).map_or_else(|| self.transport.next_burst(), |it| it.next_burst)
    }

    /// It only puts work off, so the bearings can at worst bring a turn too soon.
    pub fn charge(&mut self, now: Nanos, datagram_bytes: usize) {
        self.transport.charge(now, datagram_bytes);
    }

    /// Takes the frames that it has for other hosts, and says how it then stands.
    pub fn poll(&mut self, now: Nanos) -> (Vec<(HostId, Vec<u8>)>, Bearings) {
        let (mut frames, transport) = (Vec::new(), &mut self.transport);
        let bearings = self.bearings.get_or_insert_with(|| {
            while let Some((to, bytes)) = transport.poll_datagram(now) {
                match to == self.host {
                    true => _ = transport.handle_datagram(now, to, &bytes),
                    false => frames.push((to, bytes)),
                }
            }
            Bearings {
                next_deadline: transport.next_deadline(),
                next_burst: transport.next_burst(),
                link_states: transport.link_states(),
                has_much_left: transport.has_much_left(),
                has_flows: transport.has_flows(),
                most_unsent: transport.most_unsent(),
            }
        });
        (frames, *bearings)
    }
}

impl Deref for Tended {
    type Target = Transport;

    fn deref(&self) -> &Transport {
        &self.transport
    }
}

impl DerefMut for Tended {
    fn deref_mut(&mut self) -> &mut Transport {
        self.bearings = None;
        &mut self.transport
    }
}

#[cfg(test)]
mod tests {
    use tagflow_protocol::io::SourceRef;
    use tagflow_protocol::transport::{Config, Outgoing, Policy, Profile};
    use tagflow_protocol::{FlowId, FlowKey, FlowMeta, Stamp, Ticket};

    use super::*;

    #[test]
    fn a_transport_that_was_at_rest_is_polled_after_any_change() {
        let config = Config::new(Policy::FifoTiers, 125_000_000, 8_972);
        let mut tended = Tended::new(0, Transport::new(0, config, 1));
        assert!(!tended.poll(0).1.has_flows);
        let (micros, host, salt) = (1, 0, 0);
        let (ticket, flow) = (Ticket { micros, host, salt }, FlowId { batch: 0, index: 0 });
        let profile = Profile {
            ticket,
            basis: Default::default(),
            tenant: 0,
            size: None,
            senders: 1,
            receivers: 1,
            mesh: false,
        };
        tended.open(0, profile);
        let (length, stamp) = (1_000, Stamp::Quiet(7));
        let flow = Outgoing {
            key: FlowKey { ticket, flow },
            to: 1,
            meta: FlowMeta { length, stamp },
            source: SourceRef { token: 0, part: 0 },
            receiver_load: None,
        };
        tended.send(0, flow);
        let (offers, bearings) = tended.poll(0);
        assert!(offers.len() == 1 && bearings.has_flows);
        let late = tended.next_deadline().expect("the offer may be late");
        tended.handle_timeout(late);
        assert!(tended.poll(late).0.is_empty() && tended.next_deadline() > Some(late));
        let due = tended.next_deadline().expect("the offer may be lost");
        assert!(tended.poll(due).0.is_empty());
        tended.handle_timeout(due);
        assert!(!tended.poll(due).0.is_empty() && tended.next_deadline() > Some(due));
    }
}

//! Who holds a coflow's saved flows, as its register records that.
//!
//! The flows of one receiver are its *lot*, which is named by that host. A further *copy* of a lot is
//! kept by a member on another host, under a ticket of its own. `docs/copies.md` has the invariants.

use std::collections::BTreeMap;

use minicbor::{Decode, Decoder, Encode, decode};

use crate::control::chain::Epoch;
use crate::control::record::Record;
use crate::request::{Code, Error};
use crate::{HostId, Ticket};

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode)]
pub struct Holdings {
    /// See [`Caller::spare_copies`](crate::request::Caller::spare_copies).
    #[n(0)]
    pub spares: u8,
    /// In order of lot, and then of age.
    #[n(1)]
    pub copies: Vec<LotCopy>,
    /// The time in the last ticket that a copy was given. No ticket is given twice.
    #[n(2)]
    pub issued: u64,
    /// In order, the receivers that have given up their lots. One that turns out to have flows is listed again.
    #[n(3)]
    pub relieved: Vec<HostId>,
    /// The number and digest of each reroute that came after the verdict.
    #[n(4)]
    pub reroutes: Vec<(u32, u64)>,
    /// By lot, its *home*, unless that is its receiver. Readers are sent there first, and it keeps the lot until it
    /// goes away. Only a reroute changes it, or the host's ceasing to hold the lot.
    #[n(6)]
    pub homes: BTreeMap<HostId, HostId>,
}

/// The same fields, and one in which disk format 4 has the retired copies.
#[derive(Decode)]
struct Written(
    #[n(0)] u8,
    #[n(1)] Vec<WrittenCopy>,
    #[n(2)] u64,
    #[n(3)] Vec<HostId>,
    #[n(4)] Vec<(u32, u64)>,
    #[n(5)] Option<Vec<LotCopy>>,
    #[n(6)] Option<BTreeMap<HostId, HostId>>,
);

/// A copy, and whether formats 4 and 5 mark it as its lot's home.
struct WrittenCopy(LotCopy, bool);

#[derive(Decode)]
struct HomeMark(#[n(6)] Option<bool>);

impl<'b, C> Decode<'b, C> for WrittenCopy {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, decode::Error> {
        let HomeMark(is_home) = decoder.probe().decode()?;
        let copy = LotCopy::decode(decoder, context)?;
        Ok(Self(copy, is_home == Some(true) && !copy.is_retired()))
    }
}

impl<'b, C> Decode<'b, C> for Holdings {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, decode::Error> {
        let Written(spares, copies, issued, relieved, reroutes, retired, homes) =
            Written::decode(decoder, context)?;
        let mut holdings = Self {
            spares,
            copies: copies.iter().map(|it| it.0).collect(),
            issued,
            relieved,
            reroutes,
            homes: homes.unwrap_or_default(),
        };
        for WrittenCopy(copy, _) in copies.iter().filter(|it| it.1) {
            holdings.set_home(copy.lot, copy.host);
        }
        for copy in retired.into_iter().flatten() {
            holdings.add_retired(copy);
        }
        Ok(holdings)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LotCopy {
    #[n(0)]
    pub lot: HostId,
    #[n(1)]
    pub host: HostId,
    /// The time in its ticket, which is otherwise the coflow's.
    #[n(2)]
    pub micros: u64,
    /// The chain's epoch when it was placed.
    #[n(3)]
    pub epoch: Epoch,
    /// Which flows the lot had then: see [`Finish::moved`](crate::control::record::receipt::Finish::moved).
    /// A retired copy has none.
    #[n(4)]
    pub moved: Option<u32>,
    /// Its holder has had all the lot's flows synced, with the verdict's sum. In a coflow that is not complete,
    /// it has had all that it is to get from a host that leaves.
    #[n(5)]
    pub is_whole: bool,
    // Formats 4 and 5 have used the number 6.
}

impl LotCopy {
    /// A retired copy is fed no more and counts for nothing. It keeps what it has until others prove to have that.
    pub fn is_retired(&self) -> bool {
        self.moved.is_none()
    }

    /// A copy that the verdict waits for has the coflow's place in the order. A later one has a newcomer's.
    pub fn new(record: &Record, lot: HostId, host: HostId, epoch: Epoch, wall_ms: u64) -> Self {
        let now = record.verdict.as_ref().map_or(0, |_| wall_ms * 1_000);
        Self {
            lot,
            host,
            micros: now.max(record.ticket.micros + 1),
            epoch,
            moved: Some(0),
            is_whole: false,
        }
    }

    pub fn ticket(&self, coflow: Ticket) -> Ticket {
        let micros = self.micros;
        Ticket { micros, ..coflow }
    }
}

impl Holdings {
    /// Those of a coflow that has no flows yet, or none any more.
    pub fn with_spares(spares: u8) -> Option<Box<Self>> {
        (spares > 0).then(|| {
            Box::new(Self {
                spares,
                ..Self::default()
            })
        })
    }

    pub fn of(&self, lot: HostId) -> &[LotCopy] {
        &self.copies[self.places_of(lot)]
    }

    pub fn of_mut(&mut self, lot: HostId) -> &mut [LotCopy] {
        let places = self.places_of(lot);
        &mut self.copies[places]
    }

    fn places_of(&self, lot: HostId) -> std::ops::Range<usize> {
        let start = self.copies.partition_point(|it| it.lot < lot);
        start..self.copies.partition_point(|it| it.lot <= lot)
    }

    /// Lists a copy, under a new ticket that is no earlier than the one that it asks for.
    pub fn add(&mut self, mut copy: LotCopy) {
        self.issued = copy.micros.max(self.issued + 1);
        copy.micros = self.issued;
        self.copies.insert(self.places_of(copy.lot).end, copy);
    }

    /// Lists a copy under the ticket that it has.
    pub fn add_retired(&mut self, copy: LotCopy) {
        self.issued = self.issued.max(copy.micros);
        let moved = None;
        let at = (self.copies).partition_point(|it| (it.lot, it.micros) < (copy.lot, copy.micros));
        self.copies.insert(at, LotCopy { moved, ..copy });
    }

    fn current_mut(&mut self, lot: HostId) -> impl Iterator<Item = &mut LotCopy> {
        self.of_mut(lot).iter_mut().filter(|it| !it.is_retired())
    }

    pub fn retire(&mut self, lot: HostId, host: HostId) {
        for copy in self.current_mut(lot).filter(|it| it.host == host) {
            (copy.moved, copy.is_whole) = (None, false);
        }
    }

    /// Makes it a whole copy of this lot, unless its host holds that already.
    pub fn reinstate(&mut self, retired: LotCopy, lot: HostId, moved: u32) {
        if self.is_held_by(lot, retired.host) {
            return;
        }
        for copy in self.copies.iter_mut().filter(|it| **it == retired) {
            (copy.lot, copy.moved, copy.is_whole) = (lot, Some(moved), true);
        }
        self.copies.sort_by_key(|it| (it.lot, it.micros));
    }

    pub fn mark_whole(&mut self, lot: HostId, host: HostId) {
        for copy in self.current_mut(lot) {
            copy.is_whole |= copy.host == host;
        }
    }

    pub fn set_home(&mut self, lot: HostId, host: HostId) {
        match host == lot {
            true => self.homes.remove(&lot),
            false => self.homes.insert(lot, host),
        };
    }

    pub fn home_of(&self, lot: HostId) -> HostId {
        self.homes.get(&lot).copied().unwrap_or(lot)
    }

    pub fn is_relieved(&self, receiver: HostId) -> bool {
        self.relieved.binary_search(&receiver).is_ok()
    }

    /// Makes a relieved receiver a holder again. A lot counts each host once, so a copy of it there is retired.
    pub fn take_back_relief(&mut self, receiver: HostId) {
        self.relieved.retain(|&it| it != receiver);
        self.retire(receiver, receiver);
    }

    pub fn is_held_by(&self, lot: HostId, host: HostId) -> bool {
        (host == lot && !self.is_relieved(lot))
            || self
                .of(lot)
                .iter()
                .any(|it| it.host == host && !it.is_retired())
    }
}

impl Record {
    /// How many hosts should hold each lot.
    pub fn wanted_copies(&self) -> usize {
        1 + self.holdings.as_ref().map_or(0, |it| it.spares as usize)
    }

    pub fn is_relieved(&self, receiver: HostId) -> bool {
        (self.holdings.as_ref()).is_some_and(|it| it.is_relieved(receiver))
    }

    /// Whether it has no place for flows that the host has saved under this ticket.
    pub fn lacks_place(&self, host: HostId, ticket: Ticket) -> bool {
        match ticket == self.ticket {
            true => self.is_relieved(host),
            false => ticket.is_copy_of(self.ticket) && self.has_dropped(host, ticket),
        }
    }

    /// Whether the ticket is that of a loan, or of a copy that the host is not listed with.
    pub fn has_dropped(&self, host: HostId, ticket: Ticket) -> bool {
        let mut copies = self.holdings.iter().flat_map(|it| &it.copies);
        ticket.derives_from(self.ticket)
            && !copies.any(|it| (it.host, it.ticket(self.ticket)) == (host, ticket))
    }
}

pub fn out_of_reach(holder: HostId) -> Error {
    let message = format!("host {holder} may have a copy of the flow, and is out of reach");
    Error::new(Code::HostLost, message).at(holder)
}

pub fn cut_off(holder: HostId, to: HostId) -> Error {
    let message = format!("host {holder} cannot send its copy of the flows to host {to}");
    Error::new(Code::HostLost, message)
}

/// An old disk can have a copy of another version, and only the other flows could show that this one is not.
pub fn unprovable(host: HostId) -> Error {
    let message = format!(
        "host {host} has a copy of the flow that may not be the verdict's, and the flows or sources that could prove it are \
         lost or have changed. `tagflow rescue` there copies it out, unconfirmed"
    );
    Error::new(Code::DataLost, message).at(host)
}

#[test]
fn the_homes_that_format_5_marks_on_copies_stay() {
    // Lot 1 is at home on a copy, and lot 4 on its receiver, which has taken its relief back.
    let copy = |lot, host, moved: Option<u32>, is_home| (lot, host, host, 0, moved, true, is_home);
    let copies = [
        copy(1, 1, None, true),
        copy(1, 2, Some(0), false),
        copy(1, 3, Some(0), true),
        copy(4, 4, None, true),
        copy(4, 5, Some(0), false),
    ];
    let written = crate::codec::encode(&(0, copies, 5, [0; 0], [0; 0]));
    let holdings: Holdings = crate::codec::decode(&written).unwrap();
    assert_eq!(holdings.copies.len(), 5);
    assert_eq!([1, 4].map(|lot| holdings.home_of(lot)), [3, 4]);
}

//! Writes the changes to who holds the coflow's lots: those that the crew wants, and a client's.

use std::collections::BTreeSet;

use super::Steward;
use crate::control::config::MAX_REROUTES;
use crate::control::context::Context;
use crate::control::context::turns::Pause;
use crate::control::record::holdings::{Holdings, LotCopy};
use crate::control::record::sums::SourceSums;
use crate::control::record::{Entry, Record};
use crate::control::shares::check_none_left;
use crate::control::shares::layout::Layouts;
use crate::control::shares::routes::undecodable;
use crate::request::{Code, Error};
use crate::{FlowId, HostId, Ticket};

impl Record {
    /// Under a lease that deletes, the hosts that would cease to have any copy.
    fn hosts_dropped_by(&self, next: &Holdings) -> BTreeSet<HostId> {
        let hosts = |it: &Holdings| BTreeSet::from_iter(it.copies.iter().map(|copy| copy.host));
        let last = self.holdings.as_ref().filter(|_| !self.lease.keeps_flows());
        last.map_or_else(BTreeSet::new, |last| &hosts(last) - &hosts(next))
    }

    /// A verdict has just been set, which drops no copy. `complete` has counted every second copy of its lots. One
    /// that was handed over has yet to show the verdict's sum.
    pub(super) fn settle_copies(&mut self) {
        let (is_complete, is_counted) = (self.failure().is_none(), self.wanted_copies() > 1);
        for copy in self
            .holdings
            .iter_mut()
            .filter(|_| is_complete)
            .flat_map(|it| &mut it.copies)
        {
            copy.is_whole = is_counted && !copy.is_retired();
        }
    }
}

impl Steward {
    pub fn has_holders(&self) -> bool {
        (self.term.chosen.value.as_ref()).is_some_and(|record| record.holdings.is_some())
    }

    pub(super) fn tend_holdings(&mut self, cx: &mut Context) -> Result<(), Pause> {
        let chosen = self.term.chosen.value.as_ref().filter(|it| !it.released);
        let (Some(record), Some(crew)) = (chosen, &mut self.crew) else {
            return Ok(());
        };
        crew.direct_holders(cx, &self.term.log, record, self.term.chosen.number)?;
        // Verdicts and calls change the holdings too, so a review waits until those are chosen.
        let is_chosen = self.term.chosen.number == self.term.latest_write();
        let is_current = |it: &Record| {
            it.verdict == record.verdict
                && (is_chosen || it.holdings == record.holdings)
                && !it.released
        };
        if !self.term.value.as_deref().is_some_and(is_current) {
            return Ok(());
        }
        match crew.review_holdings(cx, &self.term.log, record) {
            Ok(Some(holdings)) => self.write_holdings(holdings),
            Ok(None) => {}
            Err(_) if record.has_gone_back() => {}
            Err(error) => self.fail(cx, error),
        }
        Ok(())
    }

    pub(super) fn send_enlistments(&mut self, cx: &mut Context) -> Result<(), Pause> {
        match (&mut self.crew, &self.term.chosen.value) {
            (Some(crew), Some(record)) if self.end.is_none() && !record.released => {
                crew.send_enlistments(cx, &self.term.log, record)
            }
            _ => Ok(()),
        }
    }

    fn write_holdings(&mut self, holdings: Holdings) {
        let dropped = self
            .term
            .value
            .iter()
            .flat_map(|it| it.hosts_dropped_by(&holdings));
        let has_nothing = |host| {
            self.crew
                .as_ref()
                .is_some_and(|it| it.has_only_empty_copies(host))
        };
        let formers = Vec::from_iter(dropped.filter(|&it| !has_nothing(it)));
        self.change(|record| {
            for host in formers {
                record.former_holders.get_or_insert_default().insert(host);
            }
            record.holdings = Some(Box::new(holdings));
        });
        if let Some(crew) = &mut self.crew {
            crew.await_holdings(self.term.latest_write());
        }
    }

    /// A host has this flow where the record lists none. Either may have gone back, or the host has missed its
    /// clearance. So the place is listed again, a copy as retired, and goes through the gate like any other.
    pub(super) fn list_again(
        &mut self,
        cx: &Context,
        record: &Record,
        (host, ticket): (HostId, Ticket),
        flow: FlowId,
    ) -> Option<()> {
        let mut holdings = record.holdings.as_deref().cloned().unwrap_or_default();
        if ticket == record.ticket {
            holdings.take_back_relief(host);
            self.write_holdings(holdings);
            return Some(());
        }
        let lot = Layouts::default().receiver(&self.term.log, record.tip.len, flow);
        // They may have forgotten the flow's batch too.
        let lot = lot.or(record.has_gone_back().then_some(host))?;
        // They may also have given its ticket to another copy since.
        (holdings.copies.iter().all(|it| it.micros != ticket.micros)).then_some(())?;
        let copy = LotCopy::new(record, lot, host, cx.chain().epoch(), 0);
        holdings.add_retired(LotCopy {
            micros: ticket.micros,
            ..copy
        });
        self.write_holdings(holdings);
        Some(())
    }

    /// Gives the lots of a complete coflow new homes. The old ones keep them until they are replaced.
    pub(super) fn rehome(
        &mut self,
        cx: &Context,
        record: &Record,
        entry: &Entry,
    ) -> Result<(), Error> {
        let mut holdings = record.holdings.as_deref().cloned().unwrap_or_default();
        let reroute = entry.unpack_reroute().ok_or_else(undecodable)?;
        if let Some(&(_, digest)) = holdings.reroutes.iter().find(|it| it.0 == entry.number()) {
            return (digest == entry.digest)
                .then_some(())
                .ok_or_else(super::reroute::conflict);
        } else if !reroute.senders.is_empty() || reroute.moves().any(|it| it.flow.is_some()) {
            let message = "the coflow is complete, so only whole receivers can be rerouted";
            return Err(Error::new(Code::Decided, message));
        } else if record
            .contents
            .iter()
            .any(|it| record.sum_of_lot(it.0).is_none())
            || record.sums == SourceSums::Unknown
        {
            let message = "the coflow was completed by a version that recorded no digests, so its flows stay where they are";
            return Err(Error::new(Code::Decided, message));
        } else if holdings.reroutes.len() >= MAX_REROUTES {
            let message = format!("a coflow may have {MAX_REROUTES} reroutes after its verdict");
            return Err(Error::new(Code::TooLarge, message));
        }
        check_none_left(reroute.moves().map(|one| one.to), cx.chain())?;
        for &(lot, _) in &record.contents {
            let home = holdings.home_of(lot);
            let Some(one) = reroute.receivers.iter().find(|it| it.from == home) else {
                continue;
            };
            if !holdings.is_held_by(lot, one.to) {
                holdings.add(LotCopy::new(
                    record,
                    lot,
                    one.to,
                    cx.chain().epoch(),
                    cx.wall_ms(),
                ));
            }
            holdings.set_home(lot, one.to);
        }
        holdings.reroutes.push((entry.number(), entry.digest));
        self.write_holdings(holdings);
        Ok(())
    }
}

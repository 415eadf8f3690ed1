//! Asks the receivers which flows they have saved.

use std::collections::BTreeMap;

use super::Crew;
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::Record;
use crate::request::{HolderState, Inventory, Stock};
use crate::{HostId, Nanos};

/// One call's round of questions.
pub struct Stocktaking {
    /// By the host that was asked for each lot, and the serial of that order, with the lot's name.
    receivers: BTreeMap<(HostId, u32), (HostId, Inventory)>,
    since: Nanos,
    pub until: Nanos,
}

impl Stocktaking {
    pub fn on_stock(&mut self, from: HostId, serial: u32, stock: &Stock) {
        if let Some((_, inventory)) = self.receivers.get_mut(&(from, serial)) {
            inventory.stock = Some(stock.clone());
        }
    }

    /// The answers, once no more are worth waiting for.
    pub fn result(&mut self, cx: &Context, crew: &Crew, record: &Record) -> Option<Vec<Inventory>> {
        let settled = |it: &Inventory| it.stock.is_some() || cx.link().is_silent(it.host);
        let over = self.until <= cx.now()
            || (self.receivers.values().all(|it| settled(&it.1))
                && crew.has_heard_all_holders(cx, record, self.since));
        let receivers = over.then(|| std::mem::take(&mut self.receivers))?;
        let judge = |(lot, mut it): (HostId, Inventory)| {
            it.holders = crew.holdings_since(cx, record, lot, self.since);
            // Its last flows may have come since its list.
            let lacked = it.stock.as_ref().is_some_and(|it| !it.missing.is_empty());
            for own in it.holders.iter_mut().filter(|own| own.host == it.host) {
                if lacked && record.failure().is_none() {
                    own.state = own.state.max(HolderState::Copying);
                }
            }
            it
        };
        Some(receivers.into_values().map(judge).collect())
    }
}

impl Crew {
    pub fn take_stock(&mut self, cx: &mut Context, record: &Record) -> Stocktaking {
        let (ticket, mut receivers) = (self.ticket(), BTreeMap::new());
        for lot in Vec::from_iter(self.lots(record)) {
            let holders = self.holdings_of(cx, record, lot);
            let serial = self.take_stock_of_copy(cx, lot).or_else(|| {
                let mut member = self.members.edit_host(lot)?;
                if !cx.link().is_suspect(lot) {
                    member.order(cx, ticket, Order::TakeStock);
                }
                Some(member.serial)
            });
            let inventory = Inventory {
                host: holders.first().map_or(lot, |home| home.host),
                flows: self.flows_of_lot(lot),
                stock: None,
                holders,
            };
            receivers.insert((inventory.host, serial.unwrap_or(0)), (lot, inventory));
        }
        let until = cx.now() + cx.link().patience();
        let since = self.poll_holders(cx, record);
        Stocktaking {
            receivers,
            since,
            until,
        }
    }
}

//! Asks the receivers which flows they have saved.

use std::collections::BTreeMap;

use super::Crew;
use crate::control::context::Context;
use crate::control::message::Order;
use crate::control::record::Record;
use crate::request::{Inventory, Stock};
use crate::{HostId, Nanos};

/// One call's round of questions.
pub struct Stocktaking {
    /// By the host that was asked for each lot, and the serial of that order.
    receivers: BTreeMap<(HostId, u32), Inventory>,
    pub until: Nanos,
}

impl Stocktaking {
    pub fn on_stock(&mut self, from: HostId, serial: u32, stock: &Stock) {
        if let Some(inventory) = self.receivers.get_mut(&(from, serial)) {
            inventory.stock = Some(stock.clone());
        }
    }

    /// The answers, once no more are worth waiting for.
    pub fn result(&mut self, cx: &Context) -> Option<Vec<Inventory>> {
        let settled = |it: &Inventory| it.stock.is_some() || cx.link().is_silent(it.host);
        let over = self.until <= cx.now() || self.receivers.values().all(settled);
        let receivers = over.then(|| std::mem::take(&mut self.receivers))?;
        Some(receivers.into_values().collect())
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
            receivers.insert((inventory.host, serial.unwrap_or(0)), inventory);
        }
        let until = cx.now() + cx.link().patience();
        Stocktaking { receivers, until }
    }
}

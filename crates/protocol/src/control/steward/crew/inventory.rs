//! Asks the receivers which flows they have saved.

use std::collections::BTreeMap;

use super::Crew;
use crate::control::context::Context;
use crate::control::message::Order;
use crate::request::{Inventory, Stock};
use crate::{HostId, Nanos};

/// One call's round of questions.
pub struct Stocktaking {
    /// Each receiver, with the serial of the order that asked it.
    receivers: BTreeMap<HostId, (u32, Inventory)>,
    pub until: Nanos,
}

impl Stocktaking {
    pub fn on_stock(&mut self, from: HostId, serial: u32, stock: &Stock) {
        if let Some((_, inventory)) = (self.receivers.get_mut(&from)).filter(|it| it.0 == serial) {
            inventory.stock = Some(stock.clone());
        }
    }

    /// The answers, once no more are worth waiting for.
    pub fn result(&mut self, cx: &Context) -> Option<Vec<Inventory>> {
        let settled =
            |(_, it): &(u32, Inventory)| it.stock.is_some() || cx.link().is_silent(it.host);
        let over = self.until <= cx.now() || self.receivers.values().all(settled);
        let receivers = over.then(|| std::mem::take(&mut self.receivers))?;
        Some(receivers.into_values().map(|(_, it)| it).collect())
    }
}

impl Crew {
    pub fn take_stock(&mut self, cx: &mut Context) -> Stocktaking {
        let (ticket, mut receivers) = (self.ticket(), BTreeMap::new());
        for member in self.members.iter_mut().filter(|member| member.receives > 0) {
            if !cx.link().is_suspect(member.host) {
                member.order(cx, ticket, Order::TakeStock);
            }
            let inventory = Inventory {
                host: member.host,
                flows: member.receives,
                stock: None,
            };
            receivers.insert(member.host, (member.serial, inventory));
        }
        let until = cx.now() + cx.link().patience();
        Stocktaking { receivers, until }
    }
}

//! What this host has promised to the coflows that it takes part in: space, flows and quotas.

use std::collections::BTreeMap;

use crate::control::context::Context;
use crate::control::shares::Part;
use crate::request::{Code, Error};

/// What one coflow holds on this host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Charge {
    pub declared: u64,
    pub saved: u64,
    pub flows: u64,
}

impl Charge {
    pub fn add(&mut self, part: &Part) {
        self.flows += part.flows_in() + part.flows_out();
        self.declared = self.declared.saturating_add(part.reserve);
    }

    pub fn reserved(self) -> u64 {
        self.declared.saturating_sub(self.saved)
    }

    fn bytes(self) -> u64 {
        self.declared.max(self.saved)
    }
}

/// Sums are wide, because a declared size can be anything.
#[derive(Clone, Copy, Default)]
struct Usage {
    bytes: u128,
    coflows: u64,
}

#[derive(Default)]
pub struct Ledger {
    /// The disk's last word on its free space.
    free: Option<u64>,
    reserved: u128,
    flows: u64,
    coflows: usize,
    tenants: BTreeMap<String, Usage>,
}

impl Ledger {
    pub fn reserved(&self) -> u64 {
        self.reserved.try_into().unwrap_or(u64::MAX)
    }

    pub fn set_free(&mut self, bytes: u64) {
        self.free = Some(bytes);
    }

    /// Replaces a coflow's charge. `None` is a coflow that is not on this host.
    pub fn update(&mut self, tenant: &str, old: Option<Charge>, new: Option<Charge>) {
        let (was, is) = (old.unwrap_or_default(), new.unwrap_or_default());
        self.reserved = self.reserved + u128::from(is.reserved()) - u128::from(was.reserved());
        self.flows = self.flows + is.flows - was.flows;
        self.coflows = self.coflows + usize::from(new.is_some()) - usize::from(old.is_some());
        if !self.tenants.contains_key(tenant) {
            self.tenants.insert(tenant.into(), Usage::default());
        }
        if let Some(usage) = self.tenants.get_mut(tenant) {
            usage.bytes = usage.bytes + u128::from(is.bytes()) - u128::from(was.bytes());
            usage.coflows = usage.coflows + u64::from(new.is_some()) - u64::from(old.is_some());
            if usage.coflows == 0 {
                self.tenants.remove(tenant);
            }
        }
    }

    /// Refuses more work, for a coflow that is `new` here or not, if there is no room for it.
    pub fn admit<'a>(
        &self,
        cx: &Context,
        tenant: &str,
        new: bool,
        parts: impl Iterator<Item = &'a Part>,
    ) -> Result<(), Error> {
        let (mut more, mut receives) = (Charge::default(), false);
        for part in parts {
            more.add(part);
            receives |= !part.receives.is_empty();
        }
        let (host, config) = (cx.host, &cx.config);
        let usage = self.tenants.get(tenant).copied().unwrap_or_default();
        let (code, reason) = if new && cx.draining {
            (Code::Draining, "is draining".into())
        } else if new && self.coflows >= config.max_coflows {
            let most = config.max_coflows;
            (
                Code::Overloaded,
                format!("has {most} unreleased coflows, its limit"),
            )
        } else if self.flows + more.flows > config.max_host_flows {
            let most = config.max_host_flows;
            (
                Code::Overloaded,
                format!("would have over {most} flows of unreleased coflows"),
            )
        } else if let Some(most) = config
            .quota(tenant)
            .coflows
            .filter(|&n| new && usage.coflows >= n)
        {
            (
                Code::OverQuota,
                format!("allows tenant {tenant:?} {most} unreleased coflows"),
            )
        } else if receives {
            // Flows of unknown size need room for something.
            return self.check_bytes(cx, tenant, more.declared.max(1));
        } else {
            return Ok(());
        };
        Err(Error::new(code, format!("host {host} {reason}"))
            .at(host)
            .retry_after(1_000))
    }

    /// Refuses to let a tenant have `more` bytes, if they do not fit its quota or the disk.
    pub fn check_bytes(&self, cx: &Context, tenant: &str, more: u64) -> Result<(), Error> {
        let used = self.tenants.get(tenant).map_or(0, |usage| usage.bytes);
        let room = self.free.map(|free| free.saturating_sub(self.reserved()));
        let quota = cx.config.quota(tenant).bytes;
        if let Some(most) = quota.filter(|&most| used + u128::from(more) > most.into()) {
            let message = format!(
                "host {} allows tenant {tenant:?} {most} bytes; it has {used} and wants {more} more",
                cx.host
            );
            Err(Error::new(Code::OverQuota, message)
                .at(cx.host)
                .retry_after(5_000))
        } else if let Some(room) = room.filter(|&room| more > room) {
            Err(no_space(
                cx,
                format!("has room for {room} bytes, and {more} are wanted"),
            ))
        } else {
            Ok(())
        }
    }

    /// Whether bytes that no one reserved would now take space that someone did.
    pub fn is_tight(&self) -> bool {
        self.free.is_some_and(|free| free <= self.reserved())
    }

    /// Whether the bytes would fit if nothing else were reserved.
    pub fn could_hold(&self, bytes: u64) -> bool {
        self.free.is_none_or(|free| bytes <= free)
    }

    pub fn is_full(&self) -> bool {
        self.free == Some(0)
    }
}

pub fn no_space(cx: &Context, reason: String) -> Error {
    let message = format!("the disk of host {} {reason}", cx.host);
    Error::new(Code::NoSpace, message)
        .at(cx.host)
        .retry_after(5_000)
}

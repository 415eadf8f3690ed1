//! What this host has promised to the coflows that it takes part in: space, flows and quotas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::Ticket;
use crate::control::context::Context;
use crate::control::shares::footprint::{FLOW_BYTES, Weights};
use crate::request::Accounts;
use crate::request::{Code, Error};

/// About what a host spends on knowing of a flow, in memory and in its index. Without this, empty
/// flows would be free of any quota.
const BYTES_PER_FLOW: u64 = 128;

/// What a flow takes of the store's tables, however short it is.
const TABLE_BYTES_PER_FLOW: u64 = 80;
/// The store keeps back one byte in so many for its tables.
const TABLE_SHARE: u64 = 64;
const BLOCK_BYTES: u64 = 4_096;

/// What one coflow holds on this host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Charge {
    /// For its unfinished batches.
    pub declared: u64,
    /// The room that offered flows were given past that, those of finished batches included.
    pub allowed: u64,
    /// What its offers so far suggest that it will need in all. It promises nothing.
    pub forecast: u64,
    /// Durable bytes, those of unfinished flows included.
    pub written: u64,
    pub flows: u64,
    /// How many flows it has yet to save here.
    pub unsaved: u64,
    /// The [memory](crate::control::shares::footprint) of its sources, their names and its entries as a receiver.
    pub source_bytes: u64,
    pub weights: Weights,
}

impl Charge {
    /// The bytes that it may store.
    pub fn bytes(self) -> u64 {
        self.declared.saturating_add(self.allowed)
    }

    /// What it may yet take of the space that the disk shows as free.
    pub fn reserved(self) -> u64 {
        self.unwritten().saturating_add(self.tables())
    }

    fn unwritten(self) -> u64 {
        self.bytes().saturating_sub(self.written)
    }

    /// The whole blocks that its flows' entries take past the store's own allowance, as those of tiny flows do.
    fn tables(self) -> u64 {
        let bytes = self.unsaved * TABLE_BYTES_PER_FLOW;
        bytes.saturating_sub(self.unwritten() / TABLE_SHARE) / BLOCK_BYTES * BLOCK_BYTES
    }

    /// The flows that count as memory.
    fn weighed(self) -> u64 {
        match self.weights {
            Weights::Whole => self.flows,
            Weights::NamesOnly => 0,
        }
    }

    fn claim(self) -> u64 {
        self.forecast.saturating_sub(self.bytes())
    }
}

/// What a coflow would be charged with more parts.
#[derive(Clone, Copy)]
pub struct Demand {
    pub charge: Charge,
    /// This host receives in some of those parts, and so needs room on its disk.
    pub receives: bool,
}

/// How long a refusal holds.
#[derive(Clone, Copy)]
enum Lasts {
    /// Until other coflows are released, or the drain ends. The client is told to retry.
    ForNow,
    ForGood,
}

impl Lasts {
    fn if_fits_alone(fits: bool) -> Self {
        if fits { Self::ForNow } else { Self::ForGood }
    }
}

/// The room that coflows of unknown size expect to ask for, which younger ones must leave them.
/// If all took room as it came, each would get a part and none could finish.
#[derive(Default)]
struct Claims {
    by_age: BTreeMap<Ticket, u64>,
    total: u128,
}

impl Claims {
    fn set(&mut self, ticket: Ticket, claim: u64) {
        let old = match claim {
            0 => self.by_age.remove(&ticket),
            _ => self.by_age.insert(ticket, claim),
        };
        self.total = self.total + u128::from(claim) - u128::from(old.unwrap_or(0));
    }

    /// What older coflows leave of `room`. A claim that cannot be met holds up no one.
    fn left(&self, ticket: Ticket, room: u64) -> u64 {
        let older = self.by_age.range(..ticket).map(|(_, &claim)| claim);
        older.fold(room, |room, claim| room.checked_sub(claim).unwrap_or(room))
    }

    fn leave(&self, ticket: Ticket, more: u64, room: u64) -> bool {
        self.total + u128::from(more) <= room.into() || more <= self.left(ticket, room)
    }
}

/// Sums are wide, because a declared size can be anything.
#[derive(Default)]
struct Usage {
    bytes: u128,
    flows: u64,
    weighed: u64,
    source_bytes: u64,
    coflows: u64,
    claims: Claims,
}

impl Usage {
    fn held(&self) -> u64 {
        self.bytes.try_into().unwrap_or(u64::MAX)
    }
}

/// What the driver last said of the disk.
#[derive(Default)]
pub struct Disk {
    /// What may be promised.
    pub free: Option<u64>,
    /// What may not, and keeps promises good when padding has taken some of their room.
    pub reserve: u64,
    /// The most that could ever be free.
    pub capacity: Option<u64>,
    /// Why it cannot be written.
    pub fault: Option<String>,
}

#[derive(Default)]
pub struct Ledger {
    pub disk: Disk,
    reserved: u128,
    source_bytes: u64,
    /// The coflows that `reserved` is for.
    pub reserving: BTreeSet<Ticket>,
    /// The sum of all tenants' claims.
    claimed: u128,
    flows: u64,
    weighed: u64,
    coflows: usize,
    tenants: BTreeMap<Arc<str>, Usage>,
}

impl Ledger {
    pub fn reserved(&self) -> u64 {
        self.reserved.try_into().unwrap_or(u64::MAX)
    }

    pub fn free(&self) -> u64 {
        match self.disk.fault {
            Some(_) => 0,
            None => self.disk.free.unwrap_or(u64::MAX),
        }
    }

    /// What coflows that have their room can still write.
    pub fn writable(&self) -> u64 {
        match self.disk.fault {
            Some(_) => 0,
            None => self.free().saturating_add(self.disk.reserve),
        }
    }

    pub fn unpromised(&self) -> u64 {
        self.free().saturating_sub(self.reserved())
    }

    pub fn account(&self, accounts: &mut Accounts) {
        for (tenant, usage) in &self.tenants {
            let account = accounts.of(tenant);
            (account.coflows, account.flows) = (usage.coflows, usage.flows);
            account.bytes = usage.held();
        }
    }

    /// Checks the totals against every coflow's charge.
    pub fn audit(&self, charges: &BTreeMap<Ticket, Charge>) {
        let sum =
            |of: fn(Charge) -> u64| charges.values().map(|&c| u128::from(of(c))).sum::<u128>();
        assert_eq!(self.coflows, charges.len());
        assert_eq!(self.reserved, sum(Charge::reserved));
        assert_eq!(self.claimed, sum(Charge::claim));
        assert_eq!(u128::from(self.flows), sum(|charge| charge.flows));
        assert_eq!(u128::from(self.weighed), sum(Charge::weighed));
        assert_eq!(
            u128::from(self.source_bytes),
            sum(|charge| charge.source_bytes)
        );
        let tenants = self.tenants.values().map(|usage| usage.bytes);
        assert_eq!(tenants.sum::<u128>(), sum(Charge::bytes));
        let reserving = charges.iter().filter(|(_, charge)| charge.reserved() > 0);
        assert!(reserving.map(|(ticket, _)| ticket).eq(&self.reserving));
    }

    /// Replaces a coflow's charge. `None` is a coflow that is not on this host.
    pub fn update(
        &mut self,
        ticket: Ticket,
        tenant: &str,
        old: Option<Charge>,
        new: Option<Charge>,
    ) {
        let (was, is) = (old.unwrap_or_default(), new.unwrap_or_default());
        self.reserved = self.reserved + u128::from(is.reserved()) - u128::from(was.reserved());
        match (was.reserved(), is.reserved()) {
            (0, 1..) => _ = self.reserving.insert(ticket),
            (1.., 0) => _ = self.reserving.remove(&ticket),
            _ => {}
        }
        self.flows = self.flows + is.flows - was.flows;
        self.weighed = self.weighed + is.weighed() - was.weighed();
        self.source_bytes = self.source_bytes + is.source_bytes - was.source_bytes;
        self.coflows = self.coflows + usize::from(new.is_some()) - usize::from(old.is_some());
        if !self.tenants.contains_key(tenant) {
            self.tenants.insert(tenant.into(), Usage::default());
        }
        if let Some(usage) = self.tenants.get_mut(tenant) {
            usage.bytes = usage.bytes + u128::from(is.bytes()) - u128::from(was.bytes());
            usage.flows = usage.flows + is.flows - was.flows;
            usage.weighed = usage.weighed + is.weighed() - was.weighed();
            usage.source_bytes = usage.source_bytes + is.source_bytes - was.source_bytes;
            usage.coflows = usage.coflows + u64::from(new.is_some()) - u64::from(old.is_some());
            if is.claim() != was.claim() {
                usage.claims.set(ticket, is.claim());
                self.claimed = self.claimed + u128::from(is.claim()) - u128::from(was.claim());
            }
            if usage.coflows == 0 {
                self.tenants.remove(tenant);
            }
        }
    }

    /// Refuses to let a coflow's charge grow. `old` is `None` for a new coflow.
    pub fn admit(
        &self,
        cx: &Context,
        tenant: &str,
        old: Option<Charge>,
        demand: Demand,
    ) -> Result<(), Error> {
        let new = demand.charge;
        let (config, quota) = (cx.config(), cx.config().quota(tenant));
        let usage = self.tenants.get(tenant);
        let (tenant_coflows, tenant_flows) = usage.map_or((0, 0), |u| (u.coflows, u.flows));
        let (was, is_new) = (old.unwrap_or_default(), old.is_none());
        let more_flows = new.flows - was.flows;
        let refuse = |code, reason: String, lasts| Err(refusal(cx, code, reason, lasts));

        let most_flows = config.portion(config.max_host_flows, 0);
        if new.flows > most_flows {
            let flows = new.flows;
            let reason =
                format!("would have {flows} flows of this coflow, and may have {most_flows}");
            return refuse(Code::TooLarge, reason, Lasts::ForGood);
        }
        if let Some(most) = quota.bytes.map(|bytes| bytes / BYTES_PER_FLOW)
            && tenant_flows + more_flows > most
        {
            let reason = format!(
                "allows tenant {tenant:?} {most} flows, one for each {BYTES_PER_FLOW} bytes of its quota"
            );
            return refuse(
                Code::OverQuota,
                reason,
                Lasts::if_fits_alone(new.flows <= most),
            );
        }
        if demand.receives {
            self.check_size(cx, Some(tenant), new.bytes())?;
            self.check_size(cx, None, new.bytes().saturating_add(new.tables()))?;
        }
        if is_new && cx.is_draining() {
            return Err(draining(cx));
        }
        let others = self.coflows as u64 - tenant_coflows;
        if is_new && tenant_coflows >= config.portion(config.max_coflows as u64, others) {
            let reason = format!(
                "has {} unreleased coflows, and no room for more of tenant {tenant:?}",
                self.coflows
            );
            return refuse(Code::Overloaded, reason, Lasts::ForNow);
        }
        let most_flows = config.portion(config.max_host_flows, self.flows - tenant_flows);
        if tenant_flows + more_flows > most_flows {
            let reason = format!(
                "would have over {most_flows} flows of unreleased coflows of tenant {tenant:?}"
            );
            return refuse(Code::Overloaded, reason, Lasts::ForNow);
        }
        self.check_memory(cx, tenant, was, new)?;
        if let Some(most) = quota.coflows.filter(|&n| is_new && tenant_coflows >= n) {
            let reason = format!("allows tenant {tenant:?} {most} unreleased coflows");
            return refuse(Code::OverQuota, reason, Lasts::if_fits_alone(most > 0));
        }
        if !demand.receives {
            return Ok(());
        }
        // A new coflow of unknown size needs room for something.
        let more = (new.bytes().saturating_sub(was.bytes())).max(is_new.into());
        let tables = new.tables().saturating_sub(was.tables());
        self.check_room(cx, Some(tenant), (more, tables), None)
    }

    /// Sources have a limit of their own, and one that they share with flows.
    fn check_memory(
        &self,
        cx: &Context,
        tenant: &str,
        was: Charge,
        new: Charge,
    ) -> Result<(), Error> {
        let (config, usage) = (cx.config(), self.tenants.get(tenant));
        for (limit, each) in [
            (config.sources_bytes(), 0),
            (config.members_bytes(), FLOW_BYTES),
        ] {
            let [was, new] = [was, new].map(|it| it.source_bytes + it.weighed() * each);
            let own = usage.map_or(0, |it| it.source_bytes + it.weighed * each);
            let most = config.assured_portion(limit, self.source_bytes + self.weighed * each - own);
            if new > was && own + new - was > most {
                let reason = format!(
                    "would need over {most} bytes of memory for the sources and flows of tenant {tenant:?}; \
                     limits.max_host_flows raises that"
                );
                return Err(match new > config.portion(limit, 0) {
                    true => refusal(cx, Code::TooLarge, reason, Lasts::ForGood),
                    false => refusal(cx, Code::Overloaded, reason, Lasts::ForNow),
                });
            }
        }
        Ok(())
    }

    /// A tenant's name, in the memory that its other coflows share.
    pub fn name(&self, tenant: &str) -> Arc<str> {
        let known = self.tenants.get_key_value(tenant);
        known.map_or_else(|| tenant.into(), |(name, _)| name.clone())
    }

    /// Refuses, for good, a coflow of more `bytes` than the tenant's whole quota or the whole disk.
    pub fn check_size(&self, cx: &Context, tenant: Option<&str>, bytes: u64) -> Result<(), Error> {
        let (code, limit) = if let Some(tenant) = tenant
            && let Some(most) = cx.config().quota(tenant).bytes.filter(|&most| bytes > most)
        {
            (Code::OverQuota, format!("allows tenant {tenant:?} {most}"))
        } else if let Some(most) = self.disk.capacity.filter(|&most| bytes > most) {
            (Code::NoSpace, format!("can store {most}"))
        } else if let Some((tenant, capacity)) = tenant.zip(self.disk.capacity)
            && cx.config().quota(tenant).bytes.is_none()
            && let most = cx.config().portion(capacity, 0)
            && bytes > most
        {
            (
                Code::NoSpace,
                format!("can store for tenant {tenant:?} {most}"),
            )
        } else {
            return Ok(());
        };
        let reason = format!("{limit} bytes, and this coflow alone needs {bytes}");
        Err(refusal(cx, code, reason, Lasts::ForGood))
    }

    /// Refuses `more` bytes, for now, if they do not fit the tenant's quota or the disk. The disk
    /// must hold `tables` too. An `undeclared` coflow also comes after the claims of older ones.
    pub fn check_room(
        &self,
        cx: &Context,
        tenant: Option<&str>,
        (more, tables): (u64, u64),
        undeclared: Option<Ticket>,
    ) -> Result<(), Error> {
        let usage = tenant.and_then(|it| self.tenants.get(it));
        let lack = |room: u64, claimed_by_others: u64| {
            let left = room - claimed_by_others;
            let is_claimed = |(ticket, it): (_, &Usage)| !it.claims.leave(ticket, more, left);
            if more > room {
                Some(format!("{more} more are wanted"))
            } else {
                (more > left || undeclared.zip(usage).is_some_and(is_claimed))
                    .then(|| "older coflows of undeclared size look set to need them".into())
            }
        };
        if let Some(tenant) = tenant
            && let Some(most) = cx.config().quota(tenant).bytes
        {
            let room = most.saturating_sub(usage.map_or(0, Usage::held));
            if let Some(lack) = lack(room, 0) {
                let reason =
                    format!("allows tenant {tenant:?} {most} bytes; {room} are left, and {lack}");
                return Err(refusal(cx, Code::OverQuota, reason, Lasts::ForNow));
            }
        }
        let room = self.unpromised();
        if self.free() == 0 {
            Err(self.no_space(cx, 0))
        } else if let room = room.saturating_sub(tables)
            && let contested = undeclared.filter(|_| self.claimed + u128::from(more) > room.into())
            && let others = contested.map_or(0, |it| self.claimed_by_others(cx, tenant, it, room))
            && let Some(lack) = lack(room, others)
        {
            let reason = format!("has room on its disk for {room} bytes, and {lack}");
            Err(refusal(cx, Code::NoSpace, reason, Lasts::ForNow))
        } else if let Some(tenant) = tenant
            && let Some(room) = self.left_of_portion(cx, tenant, room)
            && let Some(lack) = lack(room, 0)
        {
            let reason = format!(
                "has {room} bytes left of tenant {tenant:?}'s portion of its disk, and {lack}"
            );
            Err(refusal(cx, Code::NoSpace, reason, Lasts::ForNow))
        } else {
            Ok(())
        }
    }

    /// How much of the disk's `room` other tenants' older coflows expect to need. Together a tenant's claims
    /// count for no more than its quota and its portion would let it take, so none touches what is set aside.
    fn claimed_by_others(
        &self,
        cx: &Context,
        tenant: Option<&str>,
        ticket: Ticket,
        room: u64,
    ) -> u64 {
        let (config, all) = (cx.config(), self.held());
        let others = self.tenants.iter().filter(|it| Some(&**it.0) != tenant);
        others.fold(0, |claimed, (name, usage)| {
            let beside = (all - usage.held()).saturating_add(claimed);
            let portion = config.portion(all.saturating_add(room), beside);
            let most = portion.min(config.quota(name).bytes.unwrap_or(u64::MAX));
            let most = most.saturating_sub(usage.held()).min(room - claimed);
            claimed + (most - usage.claims.left(ticket, most))
        })
    }

    fn held(&self) -> u64 {
        (self.tenants.values().map(Usage::held)).fold(0, u64::saturating_add)
    }

    /// How much of the disk's `room` a tenant may take. A quota, which an operator chose, stands in
    /// for this.
    fn left_of_portion(&self, cx: &Context, tenant: &str, room: u64) -> Option<u64> {
        let own = self.tenants.get(tenant).map_or(0, Usage::held);
        let portion = self.portion(cx, own, room)?;
        (cx.config().quota(tenant).bytes.is_none()).then(|| portion.saturating_sub(own))
    }

    /// That of a tenant that holds `own`, while so much `room` is left.
    fn portion(&self, cx: &Context, own: u64, room: u64) -> Option<u64> {
        let all = self.held();
        Some(cx.config().portion(all.checked_add(room)?, all - own))
    }

    /// Refuses, for now, what the tenant has been charged, if it and `more` pass its quota, or if it passes
    /// its portion of the disk.
    pub fn check_quota(&self, cx: &Context, tenant: &str, more: u64) -> Result<(), Error> {
        let own = self.tenants.get(tenant).map_or(0, Usage::held);
        let bytes = own.saturating_add(more);
        match cx.config().quota(tenant).bytes {
            Some(most) if bytes > most => {
                let reason =
                    format!("allows tenant {tenant:?} {most} bytes, and its coflows need {bytes}");
                Err(refusal(cx, Code::OverQuota, reason, Lasts::ForNow))
            }
            None if let Some(most) = self
                .portion(cx, own, self.unpromised())
                .filter(|&it| own > it) =>
            {
                let reason = format!(
                    "has {most} bytes as tenant {tenant:?}'s portion of its disk, and its coflows need {own}"
                );
                Err(refusal(cx, Code::NoSpace, reason, Lasts::ForNow))
            }
            _ => Ok(()),
        }
    }

    /// The error for a coflow that the disk can no longer give the `needed` bytes.
    pub fn no_space(&self, cx: &Context, needed: u64) -> Error {
        let reason = match (&self.disk.fault, self.free()) {
            (Some(fault), _) => format!("cannot write its disk: {fault}"),
            (None, 0) => "has a full disk".into(),
            (None, _) => format!("no longer has room on its disk for {needed} more bytes"),
        };
        refusal(cx, Code::NoSpace, reason, Lasts::ForNow)
    }
}

pub fn draining(cx: &Context) -> Error {
    refusal(cx, Code::Draining, "is draining".into(), Lasts::ForNow)
}

fn refusal(cx: &Context, code: Code, reason: String, lasts: Lasts) -> Error {
    let error = Error::new(code, format!("host {} {reason}", cx.host())).at(cx.host());
    match (lasts, code) {
        (Lasts::ForGood, _) => error,
        (Lasts::ForNow, Code::NoSpace | Code::OverQuota) => error.retry_after(5_000),
        (Lasts::ForNow, _) => error.retry_after(1_000),
    }
}

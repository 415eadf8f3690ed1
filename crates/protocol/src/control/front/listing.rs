//! What a host says that it holds, from its own memory. It needs no keeper, so it works in an outage.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use crate::CoflowId;
use crate::control::Control;
use crate::control::context::{Clients, Stewardship};
use crate::request::Accounts;
use crate::request::{Listed, Selection};

impl Control {
    pub(in crate::control) fn accounts(&self) -> Accounts {
        let mut accounts = Accounts::default();
        self.members.account(&mut accounts);
        for (tenant, calls) in self.cx.requesters().all() {
            accounts.of(tenant).calls = calls;
        }
        for (tenant, decided) in &self.cx.stewarded().decided {
            accounts.of(tenant).decided = *decided;
        }
        let stewards = self.stewards.values();
        let slow_hosts = stewards.flat_map(|steward| steward.slow_members(&self.cx));
        accounts.slow_hosts = slow_hosts.collect();
        accounts
    }

    /// The unreleased coflows that this host takes part in or is steward of.
    pub(in crate::control) fn list(&self, selection: Selection) -> Vec<Listed> {
        let describe = |id| {
            let stewarded = (self.stewards.get(&id)).and_then(|it| it.describe(&self.cx));
            let (all_bytes, stewarded_ms) =
                (stewarded.as_ref()).map_or((None, 0), |it| (it.all_bytes, it.age_ms));
            let listed = self.members.describe(&self.cx, id).or(stewarded)?;
            let kept_ms = self.keeper.age_ms(&self.cx, id, listed.ticket);
            Some(Listed {
                all_bytes,
                age_ms: listed.age_ms.max(stewarded_ms).max(kept_ms),
                ..listed
            })
        };
        match selection {
            Selection::These(ids) => ids.into_iter().filter_map(describe).collect(),
            Selection::Page { after, limit } => {
                let rest = (after.map_or(Unbounded, Excluded), Unbounded);
                let stewards = self.stewards.range(rest);
                let stewarded =
                    stewards.filter_map(|(_, steward)| Some(steward.describe(&self.cx)?.id));
                let mut ids: BTreeSet<CoflowId> = stewarded.take(limit).collect();
                ids.extend(self.members.ids(rest).take(limit));
                ids.into_iter().filter_map(describe).take(limit).collect()
            }
        }
    }
}

//! What a host says that it holds, from its own memory. It needs no keeper, so it works in an outage.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use super::Control;
use super::context::{Clients, Stewardship};
use crate::CoflowId;
use crate::request::Accounts;
use crate::request::{Listed, Selection};

impl Control {
    pub(super) fn accounts(&self) -> Accounts {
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
    pub(super) fn list(&self, selection: Selection) -> Vec<Listed> {
        let describe = |id| {
            let stewarded = self
                .stewards
                .get(&id)
                .and_then(|steward| steward.describe());
            let all_bytes = stewarded.as_ref().and_then(|listed| listed.all_bytes);
            let listed = self.members.describe(id).or(stewarded)?;
            Some(Listed {
                all_bytes,
                ..listed
            })
        };
        match selection {
            Selection::These(ids) => ids.into_iter().filter_map(describe).collect(),
            Selection::Page { after, limit } => {
                let rest = (after.map_or(Unbounded, Excluded), Unbounded);
                let stewards = self.stewards.range(rest);
                let stewarded = stewards.filter_map(|(_, steward)| Some(steward.describe()?.id));
                let mut ids: BTreeSet<CoflowId> = stewarded.take(limit).collect();
                ids.extend(self.members.ids(rest).take(limit));
                ids.into_iter().filter_map(describe).take(limit).collect()
            }
        }
    }
}

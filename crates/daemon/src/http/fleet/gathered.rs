//! Joins what each host has found.

use std::collections::BTreeMap;

use tagflow_api::{CoflowId, Found, Held, HostId, limits};

#[derive(Default)]
pub struct Gathered {
    coflows: BTreeMap<CoflowId, Held>,
    omitted: u64,
    silent: Vec<HostId>,
}

impl Gathered {
    /// Of several hosts that name one coflow, the one that knows most is believed.
    pub fn add(&mut self, host: HostId, found: Option<Found>) {
        let Some(found) = found else {
            return self.silent.push(host);
        };
        self.omitted += found.omitted;
        for held in found.coflows {
            let known = self.coflows.entry(held.id).or_insert_with(|| held.clone());
            let age_ms = held.age_ms.max(known.age_ms);
            if (held.tenant.is_some(), held.bytes) > (known.tenant.is_some(), known.bytes) {
                *known = held;
            }
            known.age_ms = age_ms;
        }
        while self.coflows.len() > limits::FOUND_COFLOWS {
            self.coflows.pop_last();
            self.omitted += 1;
        }
    }

    pub fn finish(mut self) -> Found {
        self.silent.sort_unstable();
        Found {
            coflows: self.coflows.into_values().collect(),
            omitted: self.omitted,
            silent: self.silent,
        }
    }
}

#[cfg(test)]
#[test]
fn the_oldest_coflows_are_kept_each_once() {
    let found = |ids: std::ops::Range<u128>, bytes| {
        let held = |id| Held {
            id: CoflowId::from_u128(id),
            tenant: None,
            label: None,
            age_ms: 0,
            bytes,
        };
        Some(Found {
            coflows: ids.map(held).collect(),
            omitted: 100,
            ..Found::default()
        })
    };
    let (mut all, most) = (Gathered::default(), limits::FOUND_COFLOWS);
    all.add(9, None);
    all.add(0, found(1..most as u128 + 1, 5));
    all.add(1, found(0..2, 7));
    all.add(2, found(1..2, 6));
    all.add(3, None);
    let all = all.finish();
    assert_eq!((all.coflows.len(), all.omitted), (most, 301));
    assert_eq!([0, 1, 2].map(|at| all.coflows[at].bytes), [7, 7, 5]);
    assert_eq!(all.silent, [3, 9]);
}

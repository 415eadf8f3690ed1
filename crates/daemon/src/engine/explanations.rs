//! Logs each verdict that this host reaches, and remembers the latest.

use std::collections::VecDeque;
use std::sync::Mutex;

use tagflow_api as api;
use tagflow_protocol::request::Explanation;
use tagflow_protocol::{CoflowId, HostId, Ticket};

use crate::http::explanation::{convert, verdict};

/// Of the coflows that were too short to be sampled, and of the others, which those must not push out.
const MOST_KEPT: [usize; 2] = [1_000, 4_000];

#[derive(Default)]
pub struct Explanations(Mutex<[VecDeque<Explanation>; 2]>);

impl Explanations {
    pub fn add(&self, host: HostId, new: Explanation) {
        log(host, &new);
        let kind = usize::from(new.duration_micros >= Explanation::FIRST_LOOK_MS * 1_000);
        let kept = &mut self.0.lock().unwrap()[kind];
        if kept.len() == MOST_KEPT[kind] {
            kept.pop_front();
        }
        kept.push_back(new);
    }

    pub fn find(&self, id: CoflowId, is_its: impl Fn(Ticket) -> bool) -> Option<Explanation> {
        let kept = self.0.lock().unwrap();
        let mut all = kept.iter().flatten();
        all.rfind(|it| it.id == id && is_its(it.ticket)).cloned()
    }
}

fn log(host: HostId, it: &Explanation) {
    let ms = |micros: u64| micros as f64 / 1e3;
    let listed = |texts: Vec<String>| (!texts.is_empty()).then(|| texts.join(" "));
    let api::Explanation { delays, moved, .. } = &convert(host, it);
    let replaced = |it: &api::Moved| format!("{}>{}", it.from, it.to);
    tracing::info!(
        coflow = %api::CoflowId::from_bytes(it.id.0),
        tenant = it.tenant,
        label = it.label,
        verdict = &*verdict(it),
        bytes = it.bytes,
        ms = ms(it.duration_micros),
        alone_ms = it.alone_micros.map(ms),
        open_ms = it.open_micros.map(ms),
        delays = listed(delays.iter().map(api::Delay::to_string).collect()),
        moved = listed(moved.iter().map(replaced).collect()),
        restarted = listed(it.restarted.iter().map(HostId::to_string).collect()),
        taken_over = it.was_taken_over.then_some(true),
        unknown_ms = ms(it.unknown_micros()),
        "decided"
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_bounded_and_short_coflows_push_out_no_long_one() {
        let (all, id) = (Explanations::default(), |n: u128| CoflowId(n.to_be_bytes()));
        let add = |number, duration_micros| {
            let (micros, host, salt) = Default::default();
            let new = Explanation {
                id: id(number),
                ticket: Ticket { micros, host, salt },
                tenant: String::new(),
                label: String::new(),
                failure: None,
                bytes: 0,
                duration_micros,
                alone_micros: None,
                open_micros: None,
                was_taken_over: false,
                delays: Vec::new(),
                restarted: Vec::new(),
                moved: Vec::new(),
            };
            all.add(0, new);
        };
        (0..=4_000).for_each(|number| add(number, 100_000));
        (10_000..=20_000).for_each(|number| add(number, 99_999));
        let has = |number| all.find(id(number), |_| true).is_some();
        assert_eq!([0, 1, 19_000, 19_001].map(has), [false, true, false, true]);
        assert!(all.find(id(1), |_| false).is_none());
    }
}

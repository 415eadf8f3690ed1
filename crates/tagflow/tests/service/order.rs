//! What an operator's settings and a submission's priority do to the order.

use std::num::NonZeroU16;

use tagflow_api::{Code, Flow, HostId, Queued, Submission, new_id};
use tagflow_daemon::config::Tenant;

use crate::site::{Site, block_on, until};

/// Each takes a minute alone.
const BYTES: usize = 8 << 20;
const GBPS: f64 = 0.001;

fn submission(site: &Site, from: HostId, bytes: usize, priority: Option<i32>) -> Submission {
    let flow = Flow::file(from, 1, site.source(&new_id().to_string(), bytes).0);
    let bytes = Some(bytes as u64);
    Submission {
        flows: vec![Flow { bytes, ..flow }],
        priority,
        ..Submission::default()
    }
}

fn downlink(site: &Site) -> Vec<Queued> {
    block_on(site.client(1).host_with_queues(9))
        .unwrap()
        .downlink
}

#[test]
fn a_priority_is_kept_within_the_tenants_cap_and_across_restarts() {
    let mut site = Site::new(3, GBPS);
    site.configure(|config| config.limits.tenant_max_priority = 2);
    site.start_all();
    for (priority, code) in [(3, Code::Forbidden), (259, Code::BadManifest)] {
        let submission = submission(&site, 0, 1, Some(priority));
        let refusal = block_on(site.client(0).submit(new_id(), &submission)).unwrap_err();
        assert_eq!(refusal.code(), Some(code), "{refusal}");
    }
    for (priority, bytes) in [(-3, BYTES / 2), (0, BYTES), (2, 2 * BYTES)] {
        site.source(&bytes.to_string(), bytes);
        let line = format!("submit --flow 0:1:in/{bytes} --priority {priority}");
        site.run(2, &line).unwrap();
    }
    for _ in 0..2 {
        until("all three are queued", || downlink(&site).len() == 3);
        let priorities = downlink(&site).into_iter().map(|queued| queued.priority);
        assert_eq!(Vec::from_iter(priorities), [2, 0, -3]);
        for host in 0..3 {
            site.stop(host, rustix::process::Signal::KILL);
        }
        site.start_all();
    }
}

#[test]
fn a_tenant_with_a_weight_is_served_beside_anothers_better_rank() {
    const TOKEN: &str = "0123456789abcdef";
    let mut site = Site::new(3, 40.0 * GBPS);
    site.configure(|config| {
        config.tenants.push(Tenant {
            name: "etl".into(),
            token: Some(TOKEN.into()),
            weight: NonZeroU16::new(20),
            ..Tenant::default()
        });
    });
    site.start_all();
    let (large, small) = (new_id(), new_id());
    let [larger, smaller] =
        [(0, 5 * BYTES), (2, BYTES)].map(|(from, bytes)| submission(&site, from, bytes, None));
    block_on(async {
        let etl = site.client(1).with_token(TOKEN);
        etl.submit(large, &larger).await.unwrap();
        site.client(1).submit(small, &smaller).await.unwrap();
    });
    let moved = |id| {
        let queued = downlink(&site).into_iter().find(|q| q.coflow == Some(id));
        queued.map_or(0, |queued| queued.bytes_moved)
    };
    // By rank alone, the small one would end before the large one had moved a tenth.
    until("the large one leads while the small one moves", || {
        moved(large) > BYTES as u64 / 2 && moved(small) > 0
    });
}

//! What keeps a coflow's bytes, and how an operator finds and frees them.

use std::time::Duration;

use rustix::process::Signal;
use tagflow_api::{Code, Flow, FlowId, Submission, new_id};

use crate::site::{Site, block_on, until};

#[test]
fn a_read_in_progress_outlasts_the_lease() {
    const LEASE_MS: u64 = 1_500;
    let site = Site::running(3, 10.0);
    let (path, bytes) = site.source("a", 48 << 20);
    let (client, id) = (site.client(1), new_id());
    let submission = Submission {
        flows: vec![Flow::file(0, 1, path)],
        lease_ms: Some(LEASE_MS),
        ..Submission::default()
    };
    block_on(async {
        client.submit(id, &submission).await.unwrap();
        let reader = client.read(id, FlowId { batch: 0, index: 0 }).await;
        tokio::time::sleep(Duration::from_millis(2 * LEASE_MS)).await;
        assert!(reader.unwrap().bytes().await.unwrap() == bytes);
    });
    until("the lease ends", || {
        site.run(1, "list --ids") == Ok(String::new())
    });
}

#[test]
fn an_operator_lists_coflows_by_label_and_releases_them() {
    let site = Site::running(3, 1.0);
    site.source("a", 3_000);
    let submit = |label| {
        let line = format!("submit --flow 0:1:in/a --wait --label {label}");
        site.run(0, &line).unwrap()
    };
    let ids = ["nightly-1", "hourly", "nightly-2"].map(submit);
    let table = site.run(1, "list").unwrap();
    let row: Vec<_> = table.lines().nth(2).unwrap().split_whitespace().collect();
    assert_eq!([row[0], row[1], row[6]], [&ids[1], "default", "hourly"]);
    assert!(row[4].starts_with('3'), "{table}");
    for line in [format!("status {}", ids[1]), "drain".into()] {
        assert!(site.run(1, &line).unwrap().contains("hourly"));
    }
    assert_eq!(site.run(1, "list --ids --older-than 600").unwrap(), "");
    assert_eq!(site.run(1, "list --ids --tenant etl").unwrap(), "");

    let nightly = site.run(1, "list --ids --label nightly").unwrap();
    site.run(2, &format!("release {nightly}")).unwrap();
    until("two are released", || {
        site.run(1, "list --ids") == Ok(ids[1].clone())
    });
    block_on(async {
        let refusal = site.client(1).with_key("job").list(None, 10).await;
        assert_eq!(refusal.unwrap_err().code(), Some(Code::Forbidden));
        for label in ["x".repeat(201), "two\nlines".into()] {
            let submission = Submission {
                label: Some(label),
                ..Submission::open(None)
            };
            let refusal = site.client(0).submit(new_id(), &submission).await;
            assert_eq!(refusal.unwrap_err().code(), Some(Code::BadManifest));
        }
    });
}

#[test]
fn top_and_why_show_labels_to_operators() {
    let site = Site::running(3, 0.001);
    site.source("a", 30_000_000);
    let id = site.run(0, "submit --flow 0:1:in/a --label giant").unwrap();
    until("it is queued", || {
        site.run(1, "top --once").unwrap().contains("giant")
    });
    assert!(site.run(2, &format!("why {id}")).unwrap().contains("giant"));
    let seen = site.run(1, "top --json --key other").unwrap();
    assert!(seen.contains(&id) && !seen.contains("giant"), "{seen}");
}

#[test]
fn a_drain_that_was_answered_survives_a_crash() {
    let mut site = Site::running(1, 1.0);
    for draining in [true, false, true, false] {
        block_on(site.client(0).set_draining(draining)).unwrap();
        site.stop(0, Signal::KILL);
        site.start(0);
        assert_eq!(block_on(site.client(0).host()).unwrap().draining, draining);
    }
}

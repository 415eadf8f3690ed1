//! What an operator sees of one host's health, of the fleet, and of tenants.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use rustix::process::Signal;
use tagflow_api::{
    Code, Condition, FILLER_BYTES, FILLER_PATH, Flow, FlowId, Search, Submission, new_id,
};
use tagflow_daemon::config::Tenant;

use crate::site::{Site, block_on, until};

const CHECK: &str = "check --config host-0/tagflow.toml";

#[track_caller]
fn assert_says(text: &str, parts: &[&str]) {
    for part in parts {
        assert!(text.contains(part), "no {part:?} in:\n{text}");
    }
}

#[test]
fn check_passes_beside_a_dead_peer_and_a_survey_names_it() {
    let mut site = Site::running(4, 1.0);
    let survey = format!("{CHECK} --peers");
    let found = site.run(0, &survey).unwrap();
    let passed = "3 of 3 answer, and data passes to and from 3";
    assert_says(&found, &["clock", "buffers", "mtu", "disk", passed]);
    let counters = block_on(site.client(0).host()).unwrap().counters;
    assert!(counters.bytes_saved == 3 * FILLER_BYTES && counters.bytes_sent >= 3 * FILLER_BYTES);
    // A member hears of a release after the caller may have. The probes' leases last 30 s.
    let ended = Instant::now();
    until("the probes are freed", || {
        let listed = site.run(0, "list --ids").unwrap();
        assert!(
            listed.is_empty() || ended.elapsed().as_secs() < 15,
            "{listed}"
        );
        listed.is_empty()
    });

    site.stop(2, Signal::KILL);
    let passed = "2 of 3 peers asked answer, and data passes to and from hosts 1, 3";
    assert_says(&site.run(0, CHECK).unwrap(), &[passed]);
    let found = site.run(0, &survey).unwrap_err();
    assert_says(&found, &["no answer from host 2", "2 of 3 answer"]);
}

#[test]
fn check_fails_for_a_host_that_is_cut_off_or_stopped_but_not_for_a_new_one() {
    let mut site = Site::new(3, 1.0);
    assert_says(&site.run(0, CHECK).unwrap(), &["warn  daemon"]);
    site.start(0);
    assert_says(
        &site.run(0, CHECK).unwrap(),
        &["warn  network  none of the 2"],
    );
    (1..3).for_each(|host| site.start(host));
    site.run(0, "submit --open").unwrap();
    (1..3).for_each(|host| site.stop(host, Signal::KILL));
    assert_says(
        &site.run(0, CHECK).unwrap_err(),
        &["FAIL  network  none of"],
    );
    site.stop(0, Signal::TERM);
    fs::copy(site.path("host-1/host.key"), site.path("host-0/host.key")).unwrap();
    let found = site.run(0, CHECK).unwrap_err();
    assert_says(&found, &["FAIL  daemon", "not this host's key"]);
}

#[test]
fn check_fails_where_messages_pass_and_data_does_not() {
    let mut site = Site::new(2, 1.0);
    // Host 1's listed address is a filter's, which passes only short datagrams on to it.
    let filter = UdpSocket::bind((site.claim.address, site.ports[&1])).unwrap();
    let behind = SocketAddr::from((site.claim.address, 7_399));
    site.configure(|config| config.link.bind = (config.host == Some(1)).then_some(behind));
    let pause = Duration::from_millis(100);
    filter.set_read_timeout(Some(pause)).unwrap();
    site.start_all();
    let (own, all) = std::thread::scope(|scope| {
        let own = scope.spawn(|| site.run(0, CHECK));
        let all = scope.spawn(|| site.run(0, &format!("{CHECK} --peers")));
        let mut datagram = vec![0; 1 << 16];
        while !own.is_finished() || !all.is_finished() {
            if let Ok(length @ ..1_000) = filter.recv(&mut datagram) {
                filter.send_to(&datagram[..length], behind).unwrap();
            }
        }
        (own.join().unwrap(), all.join().unwrap())
    });
    let stall = "host 1: messages pass, but data does not pass from this host";
    assert_says(&own.unwrap_err(), &["FAIL  network", stall]);
    assert_says(&all.unwrap_err(), &["FAIL  peers", stall]);
}

#[test]
fn the_filler_has_the_bytes_that_the_manual_says() {
    let (site, id) = (Site::running(2, 1.0), new_id());
    let submission = Submission {
        flows: vec![Flow::file(0, 1, FILLER_PATH)],
        ..Submission::default()
    };
    let (client, flow) = (site.client(1), FlowId { batch: 0, index: 0 });
    let read = block_on(async {
        client.submit(id, &submission).await?;
        client.read(id, flow).await?.bytes().await
    });
    let counts = (0..FILLER_BYTES / 8).flat_map(u64::to_be_bytes);
    assert!(read.unwrap().into_iter().eq(counts));
}

#[test]
fn any_host_shows_the_fleet_and_finds_a_coflow_by_its_label() {
    let mut site = Site::new(7, 1.0);
    site.configure(|config| config.link.offload = config.host != Some(2));
    site.start_all();
    site.source("a", 2_500);
    let submit = |host, label| {
        let line = format!("submit --wait --flow 1:2:in/a --flow 2:3:in/a --label {label}");
        site.run(host, &line).unwrap()
    };
    let ids = [
        submit(1, "daily&50%"),
        submit(2, "hourly"),
        submit(3, "daily&50%"),
    ];
    assert_says(
        &site.run(0, "list --fleet --label hourly").unwrap(),
        &[" 5 kB"],
    );
    site.run(4, "drain").unwrap();
    (5..7).for_each(|host| site.stop(host, Signal::KILL));

    let fleet = block_on(site.client(0).fleet(&[])).unwrap();
    let answered = fleet.iter().map(|host| host.condition != Condition::Silent);
    assert!(answered.eq((0..7).map(|host| host < 5)), "{fleet:?}");
    let receiver = fleet[2].vitals.as_ref().unwrap();
    assert_eq!(
        (receiver.live_coflows, receiver.received_bytes_per_s),
        (3, 0)
    );
    let lines = [
        "1 draining, 2 silent",
        "silent    hosts 5-6: no answer",
        "draining  host 4: 0 coflows left",
        "warning   host 2: link.offload is off",
    ];
    assert_says(&site.run(1, "fleet").unwrap(), &lines);
    assert_says(&site.run(0, "fleet 9").unwrap_err(), &["no host \"9\""]);

    assert_eq!(site.run(0, "list --ids").unwrap(), "");
    let found = site.run(0, "list --fleet --label y&50%").unwrap();
    let rows: Vec<_> = found.lines().skip(1).map(|row| &row[..36]).collect();
    assert_eq!(rows, [&ids[0], &ids[2]]);
}

#[test]
fn a_search_looks_at_every_coflow_and_counts_those_that_do_not_fit_its_answer() {
    let site = Site::running(1, 1.0);
    let client = site.client(0);
    block_on(async {
        let submit = async |number| {
            let submission = Submission {
                open: true,
                label: Some(format!("job {number}.")),
                ..Submission::default()
            };
            client.submit(new_id(), &submission).await.unwrap();
        };
        let submissions = futures_util::stream::iter(0..1_100).map(submit);
        submissions.buffer_unordered(100).count().await;
        let found = client.search(&Search::default()).await.unwrap();
        assert_eq!((found.coflows.len(), found.omitted), (1_000, 100));
    });
    let found = site.run(0, "list --fleet --ids --label 1099.").unwrap();
    assert_eq!(found.lines().count(), 1);
}

#[test]
fn a_search_finds_a_coflow_whose_steward_and_keepers_are_dead() {
    let mut site = Site::new(3, 1.0);
    site.configure(|config| config.limits.host_timeout_ms = 3_000);
    site.start_all();
    site.source("a", 2_500);
    let id = site.run(1, "submit --wait --flow 0:0:in/a").unwrap();
    (1..3).for_each(|host| site.stop(host, Signal::KILL));
    until("it is found", || {
        site.run(0, "list --fleet --ids").unwrap() == id
    });
}

fn metrics(site: &Site, token: &str) -> String {
    let (mut stream, mut page) = (UnixStream::connect(site.socket(0)).unwrap(), String::new());
    let call = format!("GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token:x<16}\r\n\r\n");
    stream.write_all(call.as_bytes()).unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

#[test]
fn a_tenant_sees_its_own_metrics_and_a_monitor_sees_all() {
    let mut site = Site::new(1, 1.0);
    let root = site.path("in");
    site.configure(|config| {
        let tenant = |(name, token): (&str, &str)| Tenant {
            name: name.into(),
            token: Some(format!("{token:x<16}")),
            roots: Some(vec![root.clone()]),
            max_bytes: Some(9_000),
            monitor: name == "watch",
            ..Tenant::default()
        };
        config.tenants = [("e\"t\\l", "a"), ("ml", "b"), ("watch", "c")]
            .map(tenant)
            .into();
    });
    site.start(0);
    let (path, _) = site.source("a", 5_000);
    let submission = Submission {
        flows: vec![Flow {
            bytes: Some(5_000),
            ..Flow::file(0, 0, path)
        }],
        ..Submission::default()
    };
    let client = site.client(0).with_token(format!("{:x<16}", "a"));
    let micros = block_on(async {
        let status = client.submit_and_wait(new_id(), &submission).await.unwrap();
        let refusal = client.submit(new_id(), &submission).await.unwrap_err();
        assert_eq!(refusal.code(), Some(Code::OverQuota));
        let refusal = client.fleet(&[]).await.unwrap_err();
        assert_eq!(refusal.code(), Some(Code::Forbidden));
        status.duration_micros.unwrap()
    });
    let lines = [
        r#"tenant_coflows{tenant="e\"t\\l"} 1"#,
        r#"tenant_bytes{tenant="e\"t\\l"} 5000"#,
        r#"tenant_quota_bytes{tenant="e\"t\\l"} 9000"#,
        r#"tenant_call_errors_total{tenant="e\"t\\l",code="over_quota"} 1"#,
        r#"tenant_completed_bytes_total{tenant="e\"t\\l"} 5000"#,
        r#"stage_seconds_bucket{le="+Inf",tenant="e\"t\\l"} 1"#,
    ];
    let page = metrics(&site, "a");
    assert_says(&page, &lines);
    // The page does not always have a number's shortest form.
    let sum = page
        .lines()
        .find(|line| line.starts_with("tagflow_stage_seconds_sum"));
    let sum = sum.unwrap().rsplit(' ').next().unwrap();
    assert_eq!(sum.parse(), Ok(micros as f64 / 1e6));
    assert_says(&metrics(&site, "c"), &lines);
    let page = metrics(&site, "b");
    assert!(page.contains("tagflow_uptime_seconds") && !page.contains("{tenant="));
    let monitor = site.client(0).with_token(format!("{:x<16}", "c"));
    assert_eq!(block_on(monitor.fleet(&[])).unwrap().len(), 1);
}

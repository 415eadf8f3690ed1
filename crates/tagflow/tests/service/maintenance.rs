//! The procedures of `docs/operating.md`, each under load.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use tagflow_api::{Code, Error, Flow, Standing, State, Submission, new_id};
use tagflow_daemon::config::Tenant;

use crate::load::Load;
use crate::site::{Site, block_on, until};

const GBPS: f64 = 0.05;

#[test]
fn hosts_restart_in_turn() {
    let mut site = Site::running(6, GBPS);
    let load = Load::start(&site);
    for host in site.live() {
        site.stop(host, Signal::TERM);
        site.start(host);
        load.advance();
    }
    load.finish(&site);
}

#[test]
fn a_host_drains_and_leaves() {
    let mut site = Site::running(7, GBPS);
    let load = Load::start(&site);
    site.run(6, "drain").unwrap();
    load.await_draining_refusal();
    load.use_hosts((0..6).collect());
    load.stop_calling(6);
    let mut drain = site
        .command(6, "leave")
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    until("the host has left", || drain.try_wait().unwrap().is_some());
    assert!(drain.wait().unwrap().success());

    site.stop(6, Signal::TERM);
    load.advance();
    load.finish(&site);
}

#[test]
fn a_dead_host_is_replaced_by_one_with_a_new_number_key_and_disk() {
    let mut site = Site::running(6, GBPS);
    let load = Load::start(&site);
    load.use_hosts(vec![0, 1, 3, 4, 5]);
    load.vacate(2);
    site.stop(2, Signal::KILL);
    site.join(6, false);
    site.run(0, "hosts remove 2 --wait").unwrap();
    load.use_hosts(site.live());
    load.advance();
    load.finish(&site);
}

#[test]
fn a_dead_host_goes_on_with_its_key_at_a_new_address_on_an_empty_disk() {
    let mut site = Site::running(6, GBPS);
    let load = Load::start(&site);
    load.advance();
    site.stop(2, Signal::KILL);
    fs::remove_dir_all(site.path("host-2/data")).unwrap();
    let list = fs::read_to_string(site.path("hosts.txt")).unwrap();
    fs::write(site.path("hosts.txt"), list.replace(":7402", ":7500")).unwrap();
    site.start(2);
    load.finish(&site);
}

#[test]
fn an_added_host_offers_itself_to_no_application_until_the_cluster_accepts_it() {
    const TOKEN: &str = "a-token-for-an-application";
    let mut site = Site::running(4, GBPS);
    site.configure(|config| {
        config.tenants = vec![Tenant {
            name: "etl".into(),
            token: Some(TOKEN.into()),
            ..Tenant::default()
        }];
    });
    site.ports.insert(4, 7_404);
    site.init("");
    site.start(4);
    let ask = || {
        let client = site.client(4).with_token(TOKEN);
        block_on(client.with_patience(Duration::ZERO).host())
    };
    let refusal = ask().unwrap_err().to_string();
    assert!(
        refusal.contains("yet to hear from its cluster"),
        "{refusal}"
    );
    site.reload();
    until("it is accepted", || ask().is_ok());
}

#[test]
fn hosts_are_added() {
    let mut site = Site::running(4, GBPS);
    let load = Load::start(&site);
    site.ports
        .extend((4..8).map(|host| (host, 7_400 + host as u16)));
    site.init("");
    site.reload();
    (4..8).for_each(|host| site.start(host));
    (4..8).for_each(|host| site.await_standing(host, Standing::Active));
    load.use_hosts(site.live());
    site.await_moves();
    load.advance();
    load.finish(&site);
}

#[test]
fn a_tenant_over_its_quota_is_refused_while_others_go_on() {
    const TOKEN: &str = "a-token-for-the-small-tenant";
    let site = Site::running(4, GBPS);
    let load = Load::start(&site);
    site.configure(|config| {
        config.tenants = vec![Tenant {
            name: "small".into(),
            token: Some(TOKEN.into()),
            max_bytes: Some(100_000),
            max_coflows: Some(2),
            ..Tenant::default()
        }];
    });
    site.reload();
    let attempt = async |size: usize, declared: bool| {
        let (client, id) = (site.client(0).with_token(TOKEN), new_id());
        let mut flow = Flow::file(0, 1, site.source(&id.to_string(), size).0);
        flow.bytes = declared.then_some(size as u64);
        let submission = Submission {
            flows: vec![flow],
            ..Submission::default()
        };
        client.submit(id, &submission).await?;
        let status = client.wait(id).await?;
        if status.state == State::Complete {
            return Ok(id);
        }
        client.release(id).await?;
        Err(Error::from(status.failure.unwrap()))
    };
    block_on(async {
        let code = |outcome: Result<_, Error>| outcome.unwrap_err().code();
        let first = attempt(60_000, true).await.unwrap();
        assert_eq!(code(attempt(60_000, true).await), Some(Code::OverQuota));
        attempt(1_000, true).await.unwrap();
        assert_eq!(code(attempt(1_000, true).await), Some(Code::OverQuota));
        site.client(0)
            .with_token(TOKEN)
            .release(first)
            .await
            .unwrap();
        let start = std::time::Instant::now();
        // Hosts free a released coflow's share soon after the call returns, not before.
        let third = loop {
            match attempt(60_000, true).await {
                Ok(id) => break id,
                refused => assert_eq!(code(refused), Some(Code::OverQuota)),
            }
            assert!(start.elapsed() < crate::site::DEADLINE);
        };
        site.client(0)
            .with_token(TOKEN)
            .release(third)
            .await
            .unwrap();
        // Leaving the size out is no way round the quota.
        assert_eq!(code(attempt(2_000_000, false).await), Some(Code::OverQuota));
    });
    load.finish(&site);
}

//! A decided coflow is explained in the log and by `why`, and links' bytes are counted by tenant.

use std::fs::{self, File};

use rustix::process::Signal;
use serde_json::{Value, json};
use tagflow_api::Code;
use tagflow_daemon::config::Tenant;

use crate::fleet::{assert_says, metrics};
use crate::site::{Site, block_on, until};

const ETL: &str = "a-token-for-etl-jobs";
const ADS: &str = "a-token-for-ads-jobs";

/// Host 0 logs to the file `log`.
fn with_tenants(gbps: f64) -> Site {
    let mut site = Site::new(3, gbps);
    let root = site.path("in");
    site.configure(|config| {
        let tenant = |(name, token): (&str, &str)| Tenant {
            name: name.into(),
            token: Some(token.into()),
            roots: Some(vec![root.clone()]),
            ..Tenant::default()
        };
        config.tenants = [("etl", ETL), ("ads", ADS)].map(tenant).into();
    });
    let log = File::create(site.path("log")).unwrap();
    let mut daemon = site.command(0, "daemon --config host-0/tagflow.toml --log-json");
    site.spawn(0, daemon.stderr(log));
    (1..3).for_each(|host| site.start(host));
    site
}

/// On a starved machine the steward may answer too late at first.
fn await_why(site: &Site, id: &str, text: &str) {
    until(text, || {
        (site.run(1, &format!("why {id}"))).is_ok_and(|it| it.contains(text))
    });
}

#[test]
fn a_released_coflow_is_explained_on_any_host_to_those_who_may_see_it() {
    let mut site = with_tenants(0.005);
    site.source("large", 200_000_000);
    let run = |host, line: &str, token| site.run(host, &format!("{line} --token {token}"));
    let label = "q\"1\" verdict=complete";
    // It would take five minutes, and the other's source never comes.
    let flow = json!({"from": 1, "to": 2, "path": "in/large", "bytes": 200_000_000});
    fs::write(
        site.path("first.json"),
        json!({"flows": [flow]}).to_string(),
    )
    .unwrap();
    let first = run(0, "submit --label secret first.json", ADS).unwrap();
    let flows = json!([flow, {"from": 0, "to": 1, "path": "in/late", "late": true, "bytes": 1}]);
    let manifest = json!({"label": label, "flows": flows});
    fs::write(site.path("late.json"), manifest.to_string()).unwrap();
    // A coflow is sampled only now and then, so try ever longer ones.
    let mut seconds = 0;
    let (id, text) = loop {
        seconds += 1;
        assert!(seconds < 15, "no explanation named both causes");
        let id = run(0, "submit late.json", ETL).unwrap();
        run(0, &format!("wait {id} --timeout {seconds}"), ETL).unwrap_err();
        run(0, &format!("release {id}"), ETL).unwrap();
        let text = run(2, &format!("why {id}"), ETL).unwrap();
        if text.contains(&format!("served coflow {first} first"))
            && text.contains("host 0 waited for a late source file")
        {
            break (id, text);
        }
    };
    assert_says(&text, &["(released)", "Its tenant is etl", "not known"]);
    assert!(!text.contains("secret"), "{text}");
    await_why(&site, &id, "first [secret]");
    let stranger = site.client(2).with_token(ADS);
    let refusal = block_on(stranger.explanation(id.parse().unwrap())).unwrap_err();
    assert_eq!(refusal.code(), Some(Code::Forbidden));

    let lines = || {
        let log = fs::read_to_string(site.path("log")).unwrap();
        let all = log.lines().filter_map(|it| serde_json::from_str(it).ok());
        Vec::from_iter(all.filter(|it: &Value| it["message"] == "decided" && it["coflow"] == *id))
    };
    // On a starved machine a keeper may have taken over, and has the line then.
    if text.contains("host 0 decided it") {
        until("the verdict is logged", || !lines().is_empty());
        let [line] = &lines()[..] else {
            panic!("two lines")
        };
        let texts = ["tenant", "label", "verdict"].map(|key| line[key].as_str().unwrap());
        assert_eq!(texts, ["etl", label, "released"]);
        let delays = line["delays"].as_str().unwrap();
        assert_says(delays, &[&format!("behind:{first}@"), "late_source@0="]);
    }
    for host in 0..3 {
        site.stop(host, Signal::TERM);
        site.start(host);
    }
    await_why(&site, &id, "in the log of host 0");
}

#[test]
fn each_tenant_is_told_only_its_own_bytes_on_the_links() {
    let site = with_tenants(1.0);
    site.source("a", 70_000);
    for (token, flows) in [(ETL, "0:2:in/a --flow 0:0:in/a"), (ADS, "2:0:in/a")] {
        let line = format!("submit --wait --token {token} --flow {flows}");
        let id = site.run(0, &line).unwrap();
        await_why(&site, &id, "its time alone");
        site.run(0, &format!("release {id}")).unwrap();
    }
    let traffic = |client: tagflow_api::Client| {
        let tenants = block_on(client.host()).unwrap().tenants.into_iter();
        Vec::from_iter(tenants.map(|it| (it.tenant, it.bytes_sent, it.bytes_received)))
    };
    let all = [("ads".into(), 0, 70_000), ("etl".into(), 70_000, 0)];
    assert_eq!(traffic(site.client(0)), all);
    assert_eq!(traffic(site.client(0).with_token(ETL)), all[1..]);
    let page = metrics(&site, ETL);
    assert_says(&page, &[r#"tenant_sent_bytes_total{tenant="etl"} 70000"#]);
    assert!(!page.contains("\"ads\""), "{page}");
}

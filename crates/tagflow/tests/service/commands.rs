//! The client and operator commands.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};
use tagflow_daemon::config::Tenant;

use crate::site::{Site, until};

fn status(site: &Site, id: &str) -> Value {
    serde_json::from_str(&site.run(0, &format!("status {id} --json")).unwrap()).unwrap()
}

#[track_caller]
fn assert_says(text: &str, parts: &[&str]) {
    assert!(
        parts.iter().all(|part| text.contains(part)),
        "{parts:?} are not all in: {text}"
    );
}

#[test]
fn files_come_back_identical_and_every_command_can_be_repeated() {
    let site = Site::running(4, 1.0);
    let (a, b) = (site.source("a", 3_000_000).1, site.source("b", 0).1);
    let id = site.run(0, "new-id").unwrap();
    for host in [0, 3] {
        let line = format!("submit --id {id} --flow 0:1:in/a --flow 2:1:in/b --wait");
        assert_eq!(site.run(host, &line), Ok(id.clone()));
    }
    assert_eq!(status(&site, &id)["bytes_saved"], 3_000_000);
    site.run(1, &format!("read {id} 0-1 --into out")).unwrap();
    assert!(
        fs::read(site.path("out/0-0")).unwrap() == a
            && fs::read(site.path("out/0-1")).unwrap() == b
    );

    assert_says(
        &site.run(0, &format!("read {id} 0 -o x")).unwrap_err(),
        &["host 1"],
    );
    assert_says(
        &site.run(1, &format!("read {id} 0-2 -o x")).unwrap_err(),
        &["flow 0/2"],
    );
    assert!(!site.path("x").exists(), "a failed read leaves no file");
    site.run(0, &format!("submit --id {id} --flow 0:2:in/a"))
        .unwrap_err();
    for host in [2, 1] {
        assert_says(
            &site.run(host, &format!("cancel {id}")).unwrap(),
            &["complete"],
        );
        assert_says(
            &site.run(host, &format!("release {id}")).unwrap(),
            &["complete", "released"],
        );
    }
}

#[test]
fn an_open_coflow_takes_batches_until_it_is_sealed() {
    let site = Site::running(4, 1.0);
    let data = site.source("data", 1_000).1;
    fs::write(
        site.path("in/index"),
        [0u64, 300, 1_000].map(u64::to_be_bytes).concat(),
    )
    .unwrap();
    let manifest = json!({"shuffles": [{
        "senders": [{"host": 0, "path": "data", "index": "index"}],
        "receivers": [{"host": 1}, {"host": 2}],
    }]});
    fs::write(site.path("in/batch.json"), manifest.to_string()).unwrap();
    let id = site.run(0, "submit --open").unwrap();
    for host in [1, 2] {
        site.run(host, &format!("add {id} 7 in/batch.json"))
            .unwrap();
    }
    site.run(2, &format!("read {id} 7/1 -o part")).unwrap();
    assert_eq!(fs::read(site.path("part")).unwrap(), data[300..]);
    assert_says(
        &site.run(3, &format!("why {id}")).unwrap(),
        &["until it is sealed"],
    );
    assert_says(
        &site.run(3, &format!("wait {id} --timeout 0")).unwrap_err(),
        &["no verdict yet"],
    );
    for line in ["seal", "seal", "wait"] {
        site.run(3, &format!("{line} {id}")).unwrap();
    }
    assert_says(
        &site
            .run(0, &format!("add {id} 8 in/batch.json"))
            .unwrap_err(),
        &["sealed"],
    );
    assert_eq!(status(&site, &id)["flows"], 2);
}

#[test]
fn a_reader_that_has_left_is_no_error_but_a_full_disk_is() {
    let site = Site::running(2, 1.0);
    site.source("a", 100_000);
    let id = site.run(0, "submit --wait --flow 0:1:in/a").unwrap();
    let end = |line: &str, stdout: Stdio| {
        let output = site.command(1, line).stdout(stdout).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        (output.status.code().unwrap(), said)
    };
    let (status, read) = (format!("status {id}"), format!("read {id} 0"));
    for (line, code) in [(&*status, 0), ("list", 0), (&read, 141), ("generate", 141)] {
        let unread = std::io::pipe().unwrap().1;
        assert_eq!(end(line, unread.into()), (code, String::new()), "{line}");
        let (code, said) = end(line, fs::File::create("/dev/full").unwrap().into());
        assert_eq!(code, 1, "{line}");
        assert_says(&said, &["cannot write the output"]);
    }
}

#[test]
fn bad_sources_are_named() {
    let site = Site::running(4, 1.0);
    std::os::unix::fs::symlink("../addresses", site.path("in/link")).unwrap();
    for (flow, expected) in [
        ("0:1:in/absent", &["in/absent", "source_missing"][..]),
        ("0:1:addresses", &["addresses", "source_forbidden"]),
        ("0:1:in/link", &["in/link", "source_forbidden"]),
        ("0:1:in", &["not a regular file"]),
        ("0:9:in/link", &["host 9"]),
        ("0:in/link", &["0:1:part.bin"]),
    ] {
        assert_says(
            &site
                .run(2, &format!("submit --wait --flow {flow}"))
                .unwrap_err(),
            expected,
        );
    }
}

#[test]
fn why_names_a_coflow_a_late_sender_and_a_dead_host() {
    let mut site = Site::running(4, 0.001);
    let why = |site: &Site, id: &str, expected: &str| {
        until(expected, || {
            site.run(0, &format!("why {id}"))
                .unwrap()
                .contains(expected)
        });
    };
    site.source("large", 20_000_000);
    let first = site.run(0, "submit --flow 0:1:in/large").unwrap();
    let second = site.run(0, "submit --flow 0:1:in/large").unwrap();
    why(&site, &second, &format!("serving coflow {first} first"));
    let queues = site.run(1, "top").unwrap();
    assert!(
        queues.find(&first).unwrap() < queues.find(&second).unwrap(),
        "{queues}"
    );

    let manifest = json!({"flows": [{"from": 2, "to": 3, "path": "in/late", "late": true}]});
    fs::write(site.path("late.json"), manifest.to_string()).unwrap();
    let late = site.run(0, "submit late.json").unwrap();
    why(&site, &late, "Host 2 is waiting for a late source");

    site.stop(1, Signal::KILL);
    let at_once = site.run(0, &format!("why {first}")).unwrap();
    let named = ["Host 1 is slow to answer", "Host 1 is not answering"];
    assert!(named.iter().any(|line| at_once.contains(line)), "{at_once}");
    why(&site, &first, "Host 1 is not answering");
}

#[test]
fn a_read_of_many_flows_survives_a_restart_in_the_middle_of_one() {
    let mut site = Site::running(2, 1.0);
    let data = site.source("a", 6_000_000).1;
    let flows = "--flow 0:1:in/a ".repeat(5);
    let id = site.run(0, &format!("submit --wait {flows}")).unwrap();
    let mut command = site.command(1, &format!("read {id} 0-4"));
    let mut read = command.stdout(Stdio::piped()).spawn().unwrap();
    let (mut output, mut bytes) = (read.stdout.take().unwrap(), vec![0; 13_000_000]);
    output.read_exact(&mut bytes).unwrap();
    site.stop(1, Signal::KILL);
    site.start(1);
    output.read_to_end(&mut bytes).unwrap();
    assert!(read.wait().unwrap().success() && bytes == data.repeat(5));
}

#[test]
fn a_tenant_with_its_own_roots_cannot_send_another_tenants_files() {
    const TOKEN: &str = "a-token-for-one-tenant";
    let mut site = Site::running(2, 1.0);
    fs::create_dir(site.path("in/etl")).unwrap();
    let own = site.source("etl/own", 1_000).1;
    site.source("other", 2_000);
    let confine = |site: &Site, root: &str| {
        site.configure(|config| {
            config.tenants = vec![Tenant {
                name: "etl".into(),
                token: Some(TOKEN.into()),
                roots: Some(vec![root.into()]),
                ..Tenant::default()
            }];
        });
    };
    confine(&site, "/usr");
    assert_says(
        &site.run(0, "reload").unwrap_err(),
        &["etl", "not under one of the host's"],
    );
    confine(&site, site.path("in/etl").to_str().unwrap());
    site.reload();
    let run = |site: &Site, line: &str| site.run(1, &format!("{line} --token {TOKEN}"));

    let id = run(&site, "submit --wait --flow 0:1:in/etl/own").unwrap();
    run(&site, &format!("read {id} 0 -o copy")).unwrap();
    assert_eq!(fs::read(site.path("copy")).unwrap(), own);
    let manifest = json!({"flows": [{"from": 0, "to": 1, "path": "in/etl/link", "late": true}]});
    fs::write(site.path("late.json"), manifest.to_string()).unwrap();
    let late = run(&site, "submit late.json").unwrap();
    // The sender must still know whose coflow it is after a restart.
    site.stop(0, Signal::KILL);
    std::os::unix::fs::symlink("../other", site.path("in/etl/link")).unwrap();
    site.start(0);
    for line in [&format!("wait {late}"), "submit --wait --flow 0:1:in/other"] {
        assert_says(&run(&site, line).unwrap_err(), &["source_forbidden"]);
    }
    site.run(1, "submit --wait --flow 0:1:in/etl/link").unwrap();
}

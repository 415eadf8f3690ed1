//! Disks that released versions wrote, by `disks/write.sh`. Every later version opens them whole.

use std::process::Command;
use std::sync::Mutex;

use rustix::process::Signal;
use tagflow_api::{Batch, Client, Code, CoflowId, Flow, FlowId, HostId, State, Submission};
use tagflow_daemon::config::Tenant;

use crate::site::{Site, block_on};

const TOKEN: &str = "0123456789abcdef";
const LETTERS: &[u8] = b"abcdefghijklmnopqrstuvwxyz";

fn id(number: u16) -> CoflowId {
    let text = format!("018f0000-{number:04x}-7000-8000-000000000000");
    text.parse().unwrap()
}

fn site_with(archive: &str, rack_hosts: Option<HostId>) -> Site {
    let mut site = Site::new(3, 1.0);
    site.rack_hosts = rack_hosts;
    site.init("");
    let archive = format!("{}/tests/disks/{archive}", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf", &archive, "-C"]);
    assert!(tar.arg(site.path("")).status().unwrap().success());
    site.configure(|config| {
        config.tenants = vec![Tenant {
            name: "etl".into(),
            token: Some(TOKEN.into()),
            ..Tenant::default()
        }];
    });
    site
}

async fn read(client: &Client, coflow: u16, batch: u32, index: u32) -> Vec<u8> {
    let reader = client.read(id(coflow), FlowId { batch, index }).await;
    reader.unwrap().bytes().await.unwrap()
}

/// The sources are gone, so every byte here comes from the old disks.
async fn assert_whole(site: &Site) {
    let hosts = [0, 1, 2].map(|host| site.client(host));
    let numbers: String = (1..=5_000).map(|n| format!("{n}\n")).collect();
    let slices = [&10u64.to_be_bytes(), &26u64.to_be_bytes(), &LETTERS[10..]].concat();
    let flows: [(usize, &[u8]); 6] = [
        (1, numbers.as_bytes()),
        (1, b"xyzabc"),
        (1, b""),
        (0, &slices),
        (0, &LETTERS[..10]),
        (2, &LETTERS[10..]),
    ];
    for (index, (host, bytes)) in (0..).zip(flows) {
        assert_eq!(read(&hosts[host], 2, 0, index).await, bytes);
    }
    for coflow in [4, 6, 10] {
        assert_eq!(read(&hosts[1], coflow, 0, 0).await, LETTERS);
    }

    let etl = |host: HostId, key| site.client(host).with_token(TOKEN).with_key(key);
    for batch in [0, 7] {
        assert_eq!(read(&etl(1, "job"), 3, batch, 0).await, LETTERS);
    }
    let refusal = etl(0, "another job").status(id(3)).await.unwrap_err();
    assert_eq!(refusal.code(), Some(Code::Forbidden));

    for client in &hosts {
        for (coflow, expected) in [
            (1, Err(Code::Expired)),
            (2, Ok((State::Complete, None, false, 6))),
            (3, Ok((State::Complete, None, false, 2))),
            (4, Ok((State::Failed, Some(Code::Cancelled), false, 1))),
            (5, Ok((State::Open, None, false, 0))),
            (7, Ok((State::Complete, None, true, 1))),
            (8, Ok((State::Failed, Some(Code::Released), true, 0))),
            (9, Err(Code::NotFound)),
            (10, Ok((State::Complete, None, false, 1))),
        ] {
            let status = client.status(id(coflow)).await;
            let found = status
                .map(|s| (s.state, s.failure.map(|f| f.code), s.released, s.flows))
                .map_err(|error| error.code().unwrap());
            assert_eq!(found, expected, "coflow {coflow}");
        }
        let host = client.host().await.unwrap();
        assert_eq!(host.draining, host.host == 2);
    }
}

/// What `write.sh` adds from format 2 on.
async fn assert_later_states(site: &Site) {
    let hosts = [0, 1, 2].map(|host| site.client(host));
    let lines: String = (1..=3_500).map(|n| format!("{n:0999}\n")).collect();
    assert!(read(&hosts[1], 11, 0, 0).await == lines.as_bytes());
    assert_eq!(read(&hosts[1], 14, 0, 0).await, LETTERS);

    for client in &hosts {
        for (coflow, expected) in [
            (11, (State::Complete, None, false)),
            (12, (State::Complete, None, true)),
            (13, (State::Failed, Some(Code::SourceChanged), false)),
            (14, (State::Complete, None, false)),
            (140, (State::Failed, Some(Code::Released), true)),
        ] {
            let s = client.status(id(coflow)).await.unwrap();
            let found = (s.state, s.failure.map(|f| f.code), s.released);
            assert_eq!(found, expected, "coflow {coflow}");
        }
        let label = client.status(id(11)).await.unwrap().label;
        assert_eq!(label.as_deref(), Some("kept"));
        // These were running, and their sources are gone.
        for coflow in [15, 16] {
            let status = client.wait(id(coflow)).await.unwrap();
            assert_eq!((status.state, status.flows), (State::Failed, 1));
        }
    }
}

#[test]
fn a_disk_of_format_1_opens_whole() {
    assert_opens(site_with("format-1.tar.gz", None), assert_whole);
}

#[test]
fn a_disk_of_format_2_opens_whole() {
    assert_opens_with_later_states("format-2.tar.gz");
}

#[test]
fn a_disk_of_format_3_opens_whole() {
    assert_opens_with_later_states("format-3.tar.gz");
}

#[test]
fn a_disk_of_release_0_4_0_opens_whole() {
    assert_opens_with_later_states("format-3-of-0.4.0.tar.gz");
}

#[test]
fn a_disk_of_release_0_5_0_opens_whole() {
    assert_opens_with_copies("format-4-of-0.5.0.tar.gz");
}

#[test]
fn a_disk_of_release_0_6_0_opens_whole() {
    assert_opens_with_copies("format-4-of-0.6.0.tar.gz");
}

#[test]
fn a_disk_of_release_0_7_0_opens_whole() {
    assert_opens_with_copies("format-5.tar.gz");
}

#[test]
fn so_it_does_after_a_lost_quorum() {
    let _addresses = ARCHIVED_ADDRESSES.lock();
    let mut site = site_with("format-5-after-lost-quorum.tar.gz", Some(2));
    let issued = std::fs::read_to_string(site.path("issued")).unwrap();
    let [complete, open] = [0, 1].map(|n| issued.lines().nth(n).unwrap().parse().unwrap());
    for _ in 0..2 {
        site.start_all();
        block_on(async {
            let client = site.client(1);
            for (id, expected) in [
                (id(2), Ok(State::Complete)),
                (id(6), Err(Some(Code::Conflict))),
                (complete, Ok(State::Complete)),
                (open, Ok(State::Open)),
            ] {
                let state = client.status(id).await.map(|it| it.state);
                assert_eq!(state.map_err(|it| it.code()), expected, "{id}");
            }
            for id in [id(14), complete] {
                let reader = client.read(id, FlowId { batch: 0, index: 0 }).await;
                assert_eq!(reader.unwrap().bytes().await.unwrap(), LETTERS);
            }
            // The loss still bars an ID that is dated before it.
            let refusal = client.submit(id(99), &Submission::open(None)).await;
            assert_eq!(refusal.unwrap_err().code(), Some(Code::Conflict));
        });
        (0..3).for_each(|host| site.stop(host, Signal::KILL));
    }
}

#[test]
fn a_copy_that_0_6_0_has_retired_is_kept_under_its_coflows_id() {
    let _addresses = ARCHIVED_ADDRESSES.lock();
    let mut site = site_with("format-4-of-0.6.0.tar.gz", Some(2));
    // No steward can name the copy meanwhile.
    for _ in 0..2 {
        site.start(2);
        let listed = site.run(2, "list").unwrap();
        let mut ids = listed
            .split_whitespace()
            .filter(|it| it.parse::<CoflowId>().is_ok());
        assert!(listed.contains(&id(19).to_string()), "{listed}");
        assert!(ids.all(|it| it.starts_with("018f0000-")), "{listed}");
        site.stop(2, Signal::TERM);
    }
}

/// From format 4 on, an archive has its hosts' keys and addresses.
static ARCHIVED_ADDRESSES: Mutex<()> = Mutex::new(());

fn assert_opens_with_copies(archive: &str) {
    let _addresses = ARCHIVED_ADDRESSES.lock();
    assert_opens(site_with(archive, Some(2)), async |site| {
        assert_whole(site).await;
        assert_later_states(site).await;
        // A second copy, and a saved batch.
        for (host, coflow) in [(2, 17), (1, 18)] {
            assert_eq!(read(&site.client(host), coflow, 0, 0).await, LETTERS);
        }
        // Its flow had two copies when it was rerouted, and its source is gone.
        site.run(0, &format!("cancel {}", id(19))).unwrap();
        let rerouted = site.run(0, &format!("read {} 0 --anywhere", id(19)));
        assert_eq!(rerouted.unwrap().as_bytes(), LETTERS);
        let flow = FlowId { batch: 1, index: 0 };
        let withdrawn = site.client(1).read(id(18), flow).await.err();
        assert_eq!(withdrawn.unwrap().code(), Some(Code::Withdrawn));
    });
}

fn assert_opens_with_later_states(archive: &str) {
    assert_opens(site_with(archive, Some(2)), async |site| {
        assert_whole(site).await;
        assert_later_states(site).await;
    });
}

fn assert_opens(mut site: Site, assert_whole: impl AsyncFn(&Site)) {
    // The second start finds the records as the first rewrote them.
    for _ in 0..2 {
        site.start_all();
        block_on(assert_whole(&site));
        (0..3).for_each(|host| site.stop(host, Signal::KILL));
    }

    site.start_all();
    block_on(async {
        let (client, (path, bytes)) = (site.client(1), site.source("new", 1_000));
        let batch = Batch {
            flows: vec![Flow::file(0, 1, path)],
            ..Batch::default()
        };
        let again = client.submit(id(5), &Submission::open(None)).await;
        assert_eq!(again.unwrap().state, State::Open);
        client.add(id(5), 0, &batch).await.unwrap();
        client.seal(id(5)).await.unwrap();
        assert_eq!(client.wait(id(5)).await.unwrap().state, State::Complete);
        assert_eq!(read(&client, 5, 0, 0).await, bytes);
        assert!(client.release(id(2)).await.unwrap().released);
    });
}

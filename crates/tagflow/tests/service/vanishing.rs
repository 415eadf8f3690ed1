//! Clients that vanish at each step of a coflow's life leave nothing behind once their leases end.

use std::fs;
use std::time::Duration;

use tagflow_api::*;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::site::{Site, block_on, until};

const HOSTS: HostId = 4;
const STEPS: usize = 8;
const CLIENTS_AT_ONCE: usize = 32;
const LEASE_MS: u64 = 1_000;

#[test]
fn a_thousand_clients_vanish() {
    vanish(2, 500);
}

#[test]
#[ignore = "takes two minutes"]
fn fifty_thousand_clients_vanish() {
    vanish(10, 5_000);
}

fn vanish(rounds: usize, coflows: usize) {
    let mut site = Site::new(HOSTS, 1.0);
    site.configure(|config| config.limits.retention_ms = 5_000);
    site.start_all();
    let baseline = usage_once_started(&site);
    println!("at the start: {baseline:?}");
    let round = |round| {
        block_on(abandon(&site, coflows));
        let usage = settle(&site, &baseline);
        println!("after round {round}: {usage:?}");
        usage
    };
    let settled: Vec<_> = (1..=rounds).map(round).collect();
    // The allocator keeps what the first round touched, so later rounds are judged against that.
    for (first, last) in settled[0].iter().zip(&settled[rounds - 1]) {
        assert!(
            last.memory_kib < first.memory_kib + (8 << 10),
            "{first:?} grew to {last:?}"
        );
    }
}

#[derive(Debug)]
struct Usage {
    descriptors: usize,
    memory_kib: u64,
    disk_bytes: u64,
}

/// As the kernel sees it, not as the daemons count it.
fn usage(site: &Site) -> Vec<Usage> {
    let of = |host| {
        let process = format!("/proc/{}", site.pid(host));
        let status = fs::read_to_string(format!("{process}/status")).unwrap();
        let memory = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:"))
            .unwrap();
        let files = fs::read_dir(site.path(&format!("host-{host}/data")))
            .unwrap()
            .flatten();
        let segments = files.filter(|file| tagflow_store::is_segment(&file.file_name()));
        Usage {
            descriptors: fs::read_dir(format!("{process}/fd")).unwrap().count(),
            memory_kib: memory.trim_end_matches("kB").trim().parse().unwrap(),
            disk_bytes: segments
                .filter_map(|file| Some(file.metadata().ok()?.len()))
                .sum(),
        }
    };
    (0..HOSTS).map(of).collect()
}

/// A daemon listens before it has opened its last descriptor, the watch on its own socket.
fn usage_once_started(site: &Site) -> Vec<Usage> {
    let mut found = usage(site);
    until("all hosts rest with the same descriptors", || {
        let before = found[0].descriptors;
        std::thread::sleep(Duration::from_millis(200));
        found = usage(site);
        found.iter().all(|host| host.descriptors == before)
    });
    found
}

fn settle(site: &Site, baseline: &[Usage]) -> Vec<Usage> {
    for host in 0..HOSTS {
        until("every record is gone", || {
            let info = block_on(site.client(host).host()).unwrap();
            info.live_coflows + info.kept_coflows + info.calls_in_progress == 0
        });
    }
    until("descriptors and disks are back at their baseline", || {
        let mut hosts = usage(site).into_iter().zip(baseline);
        hosts.all(|(now, before)| {
            now.descriptors <= before.descriptors && now.disk_bytes <= before.disk_bytes
        })
    });
    usage(site)
}

async fn abandon(site: &Site, coflows: usize) {
    let (path, _) = site.source("pool", 20_000);
    let mut clients = JoinSet::new();
    for number in 0..coflows {
        if clients.len() == CLIENTS_AT_ONCE {
            clients.join_next().await.unwrap().unwrap();
        }
        let host = (number / STEPS) as HostId % HOSTS;
        let flow = Flow::file((host + 1) % HOSTS, host, &path);
        let client = site.client(host);
        clients.spawn(async move {
            match live_until(number % STEPS, client, flow).await {
                // On a slow machine, a lease this short can end between two steps.
                Err(error)
                    if matches!(
                        error.code(),
                        Some(Code::LeaseExpired | Code::Released | Code::Expired)
                    ) => {}
                outcome => outcome.unwrap(),
            }
        });
    }
    clients.join_all().await;
}

/// Takes a coflow as far as `step`, then drops the connection, mid-call where the step has one.
async fn live_until(step: usize, client: Client, mut flow: Flow) -> Result<(), Error> {
    let (id, first, instant) = (
        new_id(),
        FlowId { batch: 0, index: 0 },
        Duration::from_millis(1),
    );
    let open = Submission {
        lease_ms: Some(LEASE_MS),
        ..Submission::open(None)
    };
    if step == 0 {
        drop(timeout(instant, client.submit(id, &open)).await);
        return Ok(());
    }
    client.submit(id, &open).await?;
    if step == 1 {
        return Ok(());
    }
    if let 3 | 4 = step {
        flow.late = true;
        flow.path = flow.path.map(|path| path + ".never");
    }
    let batch = Batch {
        flows: vec![flow],
        ..Batch::default()
    };
    if step == 2 {
        drop(timeout(instant, client.add(id, 0, &batch)).await);
        return Ok(());
    }
    client.add(id, 0, &batch).await?;
    client.seal(id).await?;
    match step {
        3 => drop(timeout(instant, client.wait(id)).await),
        4 => drop(timeout(instant, client.read(id, first)).await),
        5 => drop(client.wait(id).await?),
        6 => drop(client.read(id, first).await?),
        _ => drop(timeout(instant, client.release(id)).await),
    }
    Ok(())
}

//! The chain's model. It runs the whole control plane through every way in which the first hosts of a grown
//! cluster can go back, while the later ones are out of reach.

use tagflow_protocol::control::membership::Change;
use tagflow_protocol::request::{Call, Code};
use tagflow_protocol::{HostId, SECOND};

use crate::behind::declare;
use crate::cluster::*;
use crate::membership::await_handovers;
use crate::moves::{admit, ask, isolate};

const HOSTS: HostId = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Intact,
    /// It was off during the growth, and has its own disk.
    Late,
    /// Its files were restored or its journal was cut short, and it has no `witness` file.
    Copy,
    /// Its disks were restored from snapshots, without the `witness` file.
    Snapshot,
    Empty,
    /// The others declare it so.
    Destroyed,
}

const FATES: [Fate; 6] = {
    use Fate::*;
    [Intact, Late, Copy, Snapshot, Empty, Destroyed]
};

fn check(fates: &[Fate]) {
    let (size, mut cluster) = (fates.len() as HostId, Cluster::new(1));
    let of = |fate| Vec::from_iter((0..size).filter(|&it| fates[it as usize] == fate));
    if of(Fate::Late).len() > usize::from(size > 2) {
        return;
    }
    let grow = |cluster: &mut Cluster, hosts| {
        for host in hosts {
            cluster.join(host, true);
            cluster.boot(host);
        }
        await_handovers(cluster);
    };
    grow(&mut cluster, 1..size);
    let (mut ids, backups) = (admit(&mut cluster, 0), cluster.disks.clone());
    for host in of(Fate::Late) {
        cluster.kill(host);
        cluster.propose(Change::SetStable {
            host,
            stable: false,
        });
    }
    grow(&mut cluster, size..HOSTS);
    ids.extend(admit(&mut cluster, size));
    let cancelled = ask(&mut cluster, size, &ids, Call::Cancel);
    let progress = cluster.hosts[&size].progress();
    isolate(&mut cluster, &Vec::from_iter(0..size));
    (0..size).for_each(|host| cluster.kill(host));
    cluster.copies = of(Fate::Copy);
    let left = Vec::from_iter((0..).zip(fates).filter(|it| *it.1 != Fate::Destroyed));
    for &(host, &fate) in &left {
        match fate {
            Fate::Copy | Fate::Snapshot => _ = cluster.disks.insert(host, backups[&host].clone()),
            Fate::Empty => _ = cluster.disks.remove(&host),
            _ => {}
        }
        cluster.boot(host);
        cluster.on(host, |it, _| {
            it.handle_witness(progress.filter(|_| fate == Fate::Snapshot))
        });
    }
    cluster.sleep(5 * SECOND);
    for (host, _) in left {
        declare(&mut cluster, host, &of(Fate::Destroyed));
        for (answer, verdict) in ask(&mut cluster, host, &ids, Call::Seal)
            .iter()
            .zip(&cancelled)
        {
            let is_right = answer == verdict || *answer == Err(Code::Unavailable);
            assert!(is_right, "{fates:?}: host {host} says {answer:?}");
        }
    }
}

fn check_all(size: u32) {
    for number in 0..FATES.len().pow(size) {
        let fate = |host| FATES[number / FATES.len().pow(host) % FATES.len()];
        check(&Vec::from_iter((0..size).map(fate)));
    }
}

#[test]
fn up_to_three_first_hosts_neither_deny_nor_decide_again() {
    (1..=3).for_each(check_all);
}

#[test]
fn empty_disks_beside_one_that_missed_the_growth_run_no_old_generation() {
    check(&[Fate::Empty, Fate::Empty, Fate::Late]);
}

#[test]
#[ignore = "takes minutes"]
fn four_first_hosts_neither_deny_nor_decide_again() {
    check_all(4);
}

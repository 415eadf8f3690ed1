//! A source's sum proves a flow whichever of the copies and sources have the right terms.

use tagflow_protocol::request::{Call, Code, Response};
use tagflow_protocol::*;

use crate::cluster::*;
use crate::content::{read, unvouched};
use crate::rivals::set_sources;

/// Stops the host. It keeps only its copy of that flow, as an unproven one of this version.
fn keep_only(cluster: &mut Cluster, host: HostId, index: u32, version: Option<u64>) {
    cluster.kill(host);
    let flows = &mut cluster.disks.get_mut(&host).unwrap().flows;
    flows.retain(|key, _| key.flow.index == index && version.is_some());
    for copy in flows.values_mut() {
        (copy.meta.stamp, copy.sums) = (Stamp::Doubted(7), version.map(sums_of));
    }
}

#[test]
fn a_wrong_copy_does_not_hide_that_its_source_has_the_right_bytes() {
    let (mut cluster, id) = unvouched();
    keep_only(&mut cluster, 2, 0, Some(9));
    set_sources(&mut cluster, [Some(0), None]);
    cluster.boot(2);
    assert_eq!(read(&mut cluster, id, 0), Ok(0));
}

/// Host 2 has an unproven right copy of flow 0, and both sources are gone. So are flows 2 and 3, and with them the
/// receivers' sums. The holders of flow 1 are down, and have these versions.
fn with_two_holders_of_the_sibling(versions: [u64; 2]) -> (Cluster, CoflowId, [HostId; 2]) {
    let mut cluster = Cluster::new(16);
    cluster.caller.spare_copies = 1;
    let id = cluster.submit(0, shuffle(&[1, 3], &[2, 4]));
    cluster.ok(0, id, Call::Wait);
    cluster.sleep(SECOND);
    let [own, other] = [(2, 0), (4, 1)].map(|(receiver, index)| {
        let has_it = |disk: &Disk| disk.flows.keys().any(|it| it.flow.index == index);
        let mut disks = cluster.disks.iter();
        *disks
            .find(|it| *it.0 != receiver && has_it(it.1))
            .unwrap()
            .0
    });
    assert!(own != other && own != 4 && other != 2);
    set_sources(&mut cluster, [None, None]);
    keep_only(&mut cluster, 2, 0, Some(0));
    keep_only(&mut cluster, own, 0, None);
    keep_only(&mut cluster, 4, 1, Some(versions[0]));
    keep_only(&mut cluster, other, 1, Some(versions[1]));
    cluster.boot(own);
    cluster.boot(2);
    (cluster, id, [4, other])
}

#[test]
fn a_holder_with_another_version_of_a_sibling_defeats_no_proof() {
    for versions in [[0, 9], [9, 0]] {
        let (mut cluster, id, holders) = with_two_holders_of_the_sibling(versions);
        holders.into_iter().for_each(|it| cluster.boot(it));
        assert_eq!(read(&mut cluster, id, 0), Ok(0), "{versions:?}");
    }
}

#[test]
fn nor_does_it_speak_for_a_holder_that_is_silent() {
    for (versions, wrong) in [([0, 9], 1), ([9, 0], 0)] {
        let (mut cluster, id, holders) = with_two_holders_of_the_sibling(versions);
        cluster.boot(holders[wrong]);
        assert_eq!(read(&mut cluster, id, 0), Err(Code::HostLost));
        cluster.boot(holders[1 - wrong]);
        cluster.sleep(5 * SECOND);
        assert_eq!(read(&mut cluster, id, 0), Ok(0), "{versions:?}");
    }
}

/// Half of an open coflow's lot has been moved when its receiver is destroyed. The sender had restarted.
#[test]
#[should_panic(expected = "a known issue")]
fn the_copy_of_an_unfinished_move_is_served_though_its_siblings_are_lost() {
    let mut cluster = Cluster::new(16);
    let (id, number, batch) = (cluster.id(), 0, shuffle(&[1, 3], &[2, 4]));
    cluster.ok(0, id, open());
    cluster.ok(0, id, Call::Add { number, batch });
    cluster.sleep(SECOND);
    cluster.boot(1);
    cluster.on(2, |it, now| {
        it.set_draining(true);
        it.set_moving(now, true);
    });
    cluster.sleep(20 * SECOND);
    let has_copy = |it: &(&HostId, &Disk)| ![2, 4].contains(it.0) && !it.1.flows.is_empty();
    let heir = *cluster.disks.iter().find(has_copy).unwrap().0;
    let mut halfway = cluster.disks[&heir].clone();
    halfway.flows.pop_last();
    cluster.ok(0, id, Call::Seal);
    cluster.ok(0, id, Call::Wait);
    cluster.kill(heir);
    cluster.disks.insert(heir, halfway);
    set_sources(&mut cluster, [None, None]);
    [2, 4].into_iter().for_each(|it| cluster.replace(it));
    cluster.boot(heir);
    cluster.sleep(10 * SECOND);
    let answer = cluster.call(heir, id, locate(0, 0));
    let is_unproved = matches!(&answer, Response::Error(it) if it.message.contains("rescue"));
    assert!(!is_unproved, "a known issue");
    assert!(matches!(answer, Response::Located(_)), "{answer:?}");
}

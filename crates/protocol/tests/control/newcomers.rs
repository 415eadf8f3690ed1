//! The pace at which a host with an empty disk turns to its peers.

use tagflow_protocol::{MILLISECOND, SECOND};

use crate::cluster::*;
use crate::restored::{is_prompt, issue};

#[test]
fn an_empty_disk_takes_new_ids_at_once_and_soon_has_its_records() {
    let mut cluster = Cluster::with_all_groups(120);
    cluster.sleep(5 * SECOND);
    cluster.replace(119);
    cluster.sleep(5 * MILLISECOND);
    let id = issue(&mut cluster, 119);
    cluster.sleep(HOP);
    assert!(is_prompt(&mut cluster, id));

    cluster.sleep(3 * SECOND);
    assert_eq!(cluster.total(|stats| stats.handovers_left), 0);
}

#[test]
fn it_does_not_call_on_hundreds_of_silent_hosts_at_once() {
    let mut cluster = Cluster::with_all_groups(300);
    (6..300).for_each(|host| cluster.kill(host));
    cluster.datagrams.clear();
    cluster.replace(299);
    cluster.sleep(5 * MILLISECOND);
    assert_eq!(cluster.hosts[&299].chain().active().len(), 300);
    assert!(cluster.datagrams.len() < 200, "{}", cluster.datagrams.len());
}

//! A file that several batches name is checked once after the last, and no verdict comes before that.

use tagflow_protocol::request::{Call, Code};
use tagflow_protocol::{CoflowId, MILLISECOND, SECOND};

use crate::cluster::*;
use crate::receipts::seal;

/// Host 1 sends a file that keeps its writer, in so many batches.
fn spill(batches: u32) -> (Cluster, CoflowId) {
    let mut cluster = Cluster::new(8);
    cluster.written.insert("data-1".into(), MILLISECOND);
    let id = cluster.id();
    cluster.ok(0, id, open());
    (0..batches).for_each(|number| add(&mut cluster, id, number));
    (cluster, id)
}

fn add(cluster: &mut Cluster, id: CoflowId, number: u32) {
    let batch = shuffle(&[1], &[2]);
    cluster.ok(0, id, Call::Add { number, batch });
    cluster.sleep(50 * MILLISECOND);
}

#[test]
fn the_seal_has_each_earlier_batch_read_once() {
    let (mut cluster, id) = spill(40);
    let (before, sealed_at) = (cluster.checks, cluster.now);
    assert_eq!(seal(&mut cluster, id), Ok(()));
    assert_eq!(cluster.checks - before, 39);
    assert!(cluster.now - sealed_at < 20 * MILLISECOND);
}

#[test]
fn a_file_that_is_shown_unchanged_is_not_read() {
    let (mut cluster, id) = spill(0);
    cluster.written.clear();
    (0..5).for_each(|number| add(&mut cluster, id, number));
    assert_eq!((seal(&mut cluster, id), cluster.checks), (Ok(()), 0));
}

#[test]
fn slow_batches_cause_few_rounds() {
    let (mut cluster, id) = spill(0);
    for number in 0..100 {
        add(&mut cluster, id, number);
        cluster.sleep(5 * SECOND);
    }
    assert_eq!(seal(&mut cluster, id), Ok(()));
    assert!(cluster.checks < 4 * 100, "{} readings", cluster.checks);
}

#[test]
fn a_rewrite_between_batches_fails_the_coflow_whoever_restarts() {
    for restarted in [None, Some(0), Some(1), Some(2)] {
        let (mut cluster, id) = spill(3);
        cluster.files.insert("data-1".into(), Some(1));
        add(&mut cluster, id, 3);
        restarted.inspect(|&host| cluster.boot(host));
        // The last word is that of a check which waits for the writer.
        cluster.written.clear();
        assert_eq!(seal(&mut cluster, id), Err(Code::SourceChanged));
    }
}

#[test]
fn a_sender_that_dies_fails_the_coflow_only_if_it_owes_a_check() {
    for (lull, end) in [(0, Err(Code::HostLost)), (3 * SECOND, Ok(()))] {
        for steward_dies in [false, true] {
            let (mut cluster, id) = spill(2);
            assert_eq!(cluster.ok(0, id, Call::Status).flows_saved, 2);
            cluster.sleep(lull);
            cluster.kill(1);
            if steward_dies {
                cluster.kill(0);
            }
            assert_eq!(seal(&mut cluster, id), end, "{lull}, {steward_dies}");
        }
    }
}

#[test]
fn no_flow_of_the_new_version_is_saved_before_the_register_has_the_debt() {
    for steps in 0.. {
        let (mut cluster, id) = spill(1);
        cluster.written.clear();
        cluster.files.insert("data-1".into(), Some(1));
        let (number, batch) = (1, shuffle(&[1], &[2]));
        cluster.start(0, id, Call::Add { number, batch });
        let until = cluster.now + 20 * MILLISECOND;
        let is_over = !(0..steps).all(|_| cluster.step(until));
        cluster.kill(0);
        cluster.kill(1);
        let has_both = cluster.stored_bytes(2) == 2 * FLOW_BYTES;
        assert!(!has_both || seal(&mut cluster, id).is_err(), "{steps}");
        if is_over {
            return assert!(has_both);
        }
    }
}

#[test]
fn a_sender_that_restarts_pays_its_debt() {
    let (mut cluster, id) = spill(3);
    cluster.boot(1);
    assert_eq!(seal(&mut cluster, id), Ok(()));
}

#[test]
fn a_source_whose_check_after_a_restart_has_not_ended_still_makes_a_debt() {
    let (mut cluster, id) = spill(1);
    cluster.files.insert("data-1".into(), Some(1));
    cluster.boot(1);
    cluster.sleep(10 * SECOND);
    add(&mut cluster, id, 1);
    assert_eq!(cluster.ok(0, id, Call::Status).flows_saved, 2);
    cluster.kill(1);
    assert_eq!(seal(&mut cluster, id), Err(Code::HostLost));
}

/// Host 1 has two flows of a late file and two of another, and restarts so often. Says whether a later batch is saved.
fn goes_on_beside_a_shared_late_file(restarts: usize) -> bool {
    let mut cluster = Cluster::new(8);
    cluster.caller.is_independent = true;
    cluster.files.insert("data-7".into(), None);
    let (id, mut batch) = (cluster.id(), shuffle(&[1, 1, 7, 7], &[2]));
    for sender in &mut batch.groups[0].senders[2..] {
        (sender.host, sender.late) = (1, true);
    }
    cluster.ok(0, id, open());
    cluster.kill(1);
    cluster.ok_unbound(0, id, Call::Add { number: 0, batch });
    for _ in 0..restarts {
        cluster.boot(1);
        while cluster.stored_bytes(2) == 0 {
            cluster.sleep(MILLISECOND);
        }
    }
    let (number, batch) = (1, shuffle(&[1], &[3]));
    cluster.ok(0, id, Call::Add { number, batch });
    cluster.sleep(20 * SECOND);
    crate::batches::events(&mut cluster, id) == [(1, None)]
}

#[test]
fn a_late_file_that_two_flows_name_holds_up_no_other_batch() {
    assert!(goes_on_beside_a_shared_late_file(1));
}

#[test]
#[should_panic(expected = "a known issue")]
fn nor_does_it_if_its_sender_restarts_in_debt() {
    assert!(goes_on_beside_a_shared_late_file(2), "a known issue");
}

//! Walks that only a search of four steps reaches.

use crate::promises::play;
use crate::world::Start::*;
use crate::world::Step::*;
use crate::world::Who::*;

#[test]
fn a_former_receiver_of_an_open_coflow_waits_for_its_disk() {
    let steps = [Reroute, Unmount(Receiver), Flip(Heir), Leave(Receiver)];
    assert_eq!(play(Open, &steps), Some(Ok(())));
}

#[test]
fn a_lot_that_a_reroute_has_emptied_is_not_handed_over() {
    let steps = [Leave(Receiver), Unmount(Heir), Leave(Heir), Reroute];
    assert_eq!(play(Open, &steps), Some(Ok(())));
}

#[test]
fn a_drain_ends_though_its_heir_left_with_a_missing_disk() {
    let steps = [
        Drain(Receiver),
        Unmount(Heir),
        Leave(Heir),
        Undrain(Receiver),
    ];
    assert_eq!(play(Failed, &steps), Some(Ok(())));
}

#[test]
fn a_host_with_a_short_copy_of_a_failed_coflow_takes_a_full_one() {
    let steps = [Drain(Receiver), Leave(Heir), Wipe(Heir), Cut(Receiver)];
    assert_eq!(play(Failed, &steps), Some(Ok(())));
}

#[test]
fn a_source_that_is_not_needed_hides_no_refusal() {
    let steps = [Reinstall(Receiver), Drain(Receiver), Wipe(Heir), Add];
    assert_eq!(play(Open, &steps), Some(Ok(())));
}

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
#[should_panic(expected = "the last copy")] // Expected to fail
fn a_former_copy_outlives_a_stand_in_whose_disk_was_away() {
    let steps = [Unmount(Receiver), Reroute, Unmount(Heir), Destroy(Heir)];
    assert_eq!(play(Complete, &steps), Some(Ok(())));
}

#[test]
#[should_panic(expected = "gives Cancelled")] // Expected to fail
fn a_failed_coflows_copy_on_a_missing_disk_is_not_denied() {
    let steps = [
        Drain(Receiver),
        Undrain(Receiver),
        Unmount(Heir),
        Wipe(Receiver),
    ];
    assert_eq!(play(Failed, &steps), Some(Ok(())));
}

#[test]
#[should_panic(expected = "gives SourceMissing")] // Expected to fail
fn a_flow_that_has_moved_twice_is_found_after_a_reroute() {
    let steps = [Reinstall(Receiver), Leave(Heir), Reroute, Wipe(Receiver)];
    assert_eq!(play(Open, &steps), Some(Ok(())));
}

#[test]
#[should_panic(expected = "a drain never ends")] // Expected to fail
fn a_drain_ends_though_its_heir_left_with_a_missing_disk() {
    let steps = [
        Drain(Receiver),
        Unmount(Heir),
        Leave(Heir),
        Undrain(Receiver),
    ];
    assert_eq!(play(Failed, &steps), Some(Ok(())));
}

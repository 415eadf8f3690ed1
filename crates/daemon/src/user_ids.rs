//! Which user IDs name one user.
//!
//! Inside a user namespace, the kernel shows every user that the namespace does not map as one
//! overflow ID. That ID may be the daemon's own, so it must never be taken for anybody.

use std::fs;
use std::sync::LazyLock;

use rustix::process::geteuid;

const DEFAULT_OVERFLOW_ID: u32 = 65_534;

/// A process's map is written once, so it is read once.
static SHARED_ID: LazyLock<Option<u32>> = LazyLock::new(|| {
    let map = fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
    let overflow = fs::read_to_string("/proc/sys/kernel/overflowuid").unwrap_or_default();
    (!maps_everyone(&map)).then(|| overflow.trim().parse().unwrap_or(DEFAULT_OVERFLOW_ID))
});

/// Each line of a map ends with the length of a range.
fn maps_everyone(map: &str) -> bool {
    let length = |line: &str| line.split_whitespace().last()?.parse::<u64>().ok();
    map.lines().filter_map(length).sum::<u64>() == u64::from(u32::MAX)
}

/// The user that an ID from the kernel stands for, unless it may be any of several.
pub fn identified(uid: u32) -> Option<u32> {
    Some(uid).filter(|&uid| Some(uid) != *SHARED_ID)
}

/// Whether the ID is surely root's or the daemon's own.
pub fn is_operator(uid: u32) -> bool {
    identified(uid).is_some_and(|uid| uid == 0 || uid == geteuid().as_raw())
}

#[cfg(test)]
#[test]
fn only_a_full_map_leaves_nobody_to_the_overflow_id() {
    assert!(maps_everyone("         0          0 4294967295\n"));
    assert!(maps_everyone("0 1 1\n1 0 1\n2 2 4294967293\n"));
    assert!(!maps_everyone("0 200000 65536\n"));
    assert!(!maps_everyone(""));
}

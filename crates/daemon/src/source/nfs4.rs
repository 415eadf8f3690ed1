//! Finds the denials in an NFSv4 access list that a file's mode does not show.
//!
//! Only the server knows whom an entry's name means, so a denial of anyone counts against all.

use std::os::fd::BorrowedFd;

use rustix::fs::getxattr;
use rustix::io::{Errno, Result};

use super::rights::proc_path;

/// From RFC 7530, section 6.2.1.
const DENY: u32 = 1;
const INHERIT_ONLY: u32 = 0x08;
const READ_DATA: u32 = 0x01;
const EXECUTE: u32 = 0x20;
const IN_MODE: [&[u8]; 3] = [b"OWNER@", b"GROUP@", b"EVERYONE@"];
const LIST_BYTES: usize = 16_384;

pub(super) fn may_deny(file: BorrowedFd, is_directory: bool) -> Result<bool> {
    let (mut list, wanted) = (
        [0; LIST_BYTES],
        if is_directory { EXECUTE } else { READ_DATA },
    );
    match getxattr(proc_path(file), "system.nfs4_acl", &mut list) {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(false),
        length => Ok(denies(&list[..length?], wanted).unwrap_or(true)),
    }
}

/// `None` if the list is malformed.
fn denies(mut list: &[u8], wanted: u32) -> Option<bool> {
    let word = |list: &mut &[u8]| Some(u32::from_be_bytes(*list.split_off(..4)?.first_chunk()?));
    for _ in 0..word(&mut list)? {
        let (kind, flags, mask) = (word(&mut list)?, word(&mut list)?, word(&mut list)?);
        let length = word(&mut list)? as usize;
        let who = &list.split_off(..length.next_multiple_of(4))?[..length];
        if kind == DENY
            && flags & INHERIT_ONLY == 0
            && mask & wanted != 0
            && !IN_MODE.contains(&who)
        {
            return Some(true);
        }
    }
    Some(false)
}

#[test]
fn only_a_named_denial_of_the_wanted_right_counts() {
    let entry = |kind: u32, flags, mask, who: &str| {
        let words = [kind, flags, mask, who.len() as u32].map(u32::to_be_bytes);
        let mut bytes = [words.as_flattened(), who.as_bytes()].concat();
        bytes.resize(bytes.len().next_multiple_of(4), 0);
        bytes
    };
    for (second, expected) in [
        (entry(DENY, 0, READ_DATA, "bob@example"), true),
        (entry(DENY, 0x40, READ_DATA | 2, "staff@example"), true),
        (entry(DENY, 0, 2, "bob@example"), false),
        (entry(DENY, INHERIT_ONLY, READ_DATA, "bob@example"), false),
        (entry(DENY, 0, READ_DATA, "GROUP@"), false),
        (entry(0, 0, READ_DATA, "bob@example"), false),
    ] {
        let list = [vec![0, 0, 0, 2], entry(0, 0, 7, "OWNER@"), second].concat();
        assert_eq!(denies(&list, READ_DATA), Some(expected));
        assert_eq!(denies(&list[..list.len() - 1], READ_DATA), None);
    }
}

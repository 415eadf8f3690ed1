//! Whether a caller could open a file by itself. The daemon may read more than its callers can, so
//! it asks this of every source. Having the kernel decide would take the right to become any user.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};

use nix::unistd::Gid;
use rustix::fs::{CWD, FileType, Mode, OFlags, Stat, fstat, getxattr, openat};
use rustix::io::{Errno, Result};

use super::users::groups_of;
use super::{Wait, nfs4};
use crate::user_ids;

const READ: u32 = 4;
const SEARCH: u32 = 1;

/// The tags of a POSIX access control list's entries, from `linux/posix_acl.h`.
const NAMED_USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const NAMED_GROUP: u16 = 0x08;
const ACL_BYTES: usize = 4_096;

/// Whose rights a source is opened with, inside the roots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rights {
    /// All that the daemon has.
    Daemon,
    User(u32),
    /// Those that every user has, from the root down.
    #[default]
    Anyone,
}

impl Rights {
    /// Whether the caller may read `file`, or look up names in it if it is a directory. `AGAIN` means
    /// that it cannot be told just now.
    pub(super) fn allow(self, root: &Path, file: BorrowedFd, wait: Wait) -> Result<bool> {
        self.allow_by(root, file, wait, groups_of)
    }

    fn allow_by(
        self,
        root: &Path,
        file: BorrowedFd,
        wait: Wait,
        groups_of: impl Fn(u32, &[Gid]) -> Result<Vec<Gid>>,
    ) -> Result<bool> {
        let (uid, start) = match self {
            Self::Daemon | Self::User(0) => return Ok(true),
            Self::User(uid) => (user_ids::identified(uid), Path::new("/")),
            Self::Anyone => (None, root),
        };
        let found = fstat(file)?;
        // Its directories do not count against an owner, who may see it through another mount.
        if uid == Some(found.st_uid) {
            return Ok(found.st_mode >> 6 & needed(&found) != 0);
        } else if wait == Wait::Never {
            return Err(Errno::AGAIN);
        }
        let real = rustix::fs::readlink(proc_path(file), [])?;
        let Some(below) = real.to_str().ok().map(Path::new) else {
            return Ok(false);
        };
        let Ok(below) = below.strip_prefix(start) else {
            return Ok(false);
        };
        // Walks by descriptors, and must end at the same file, so that no rename can mislead it.
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let (mut at, mut names) = (openat(CWD, start, flags, Mode::empty())?, below.iter());
        loop {
            let stat = fstat(&at)?;
            if uid != Some(stat.st_uid) && nfs4::may_deny(at.as_fd(), needed(&stat) == SEARCH)? {
                return Ok(false);
            }
            let acl = read_acl(at.as_fd())?;
            let mut failure = None;
            let ask = |wanted: &[Gid]| {
                groups_of(uid?, wanted)
                    .map_err(|it| failure = Some(it))
                    .ok()
            };
            if !permits(&stat, &acl, uid, ask) {
                return failure.map_or(Ok(false), Err);
            }
            match names.next() {
                Some(name) => at = openat(&at, name, flags, Mode::empty())?,
                None => return Ok((stat.st_dev, stat.st_ino) == (found.st_dev, found.st_ino)),
            }
        }
    }
}

pub(super) fn proc_path(file: BorrowedFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn needed(stat: &Stat) -> u32 {
    match FileType::from_raw_mode(stat.st_mode) {
        FileType::Directory => SEARCH,
        _ => READ,
    }
}

/// An entry's tag, permission bits, and user or group.
type Entry = (u16, u32, u32);

fn read_acl(file: BorrowedFd) -> Result<Vec<Entry>> {
    let mut bytes = [0; ACL_BYTES];
    let length = match getxattr(proc_path(file), "system.posix_acl_access", &mut bytes) {
        Err(Errno::NODATA | Errno::NOTSUP) => return Ok(Vec::new()),
        length => length?,
    };
    let (entries, _) = bytes.get(4..length).unwrap_or_default().as_chunks();
    let entry = |&[t0, t1, bits, _, id @ ..]: &[u8; 8]| {
        let tag = u16::from_le_bytes([t0, t1]);
        (tag, u32::from(bits), u32::from_le_bytes(id))
    };
    Ok(entries.iter().map(entry).collect())
}

/// The access check of `acl(5)`. A caller whose groups are unknown must pass whichever they are.
fn permits(
    stat: &Stat,
    acl: &[Entry],
    uid: Option<u32>,
    groups: impl FnOnce(&[Gid]) -> Option<Vec<Gid>>,
) -> bool {
    let (mode, wanted) = (stat.st_mode, needed(stat));
    if uid == Some(stat.st_uid) {
        return mode >> 6 & wanted != 0;
    }
    // With a list, the mode's group bits are its mask.
    let grants = |bits: u32| bits & mode >> 3 & wanted != 0;
    let mut classes = Vec::new();
    for &(tag, bits, id) in acl {
        match tag {
            NAMED_USER if uid == Some(id) => return grants(bits),
            NAMED_USER if uid.is_none() && !grants(bits) => return false,
            OWNING_GROUP => classes.push((stat.st_gid, grants(bits))),
            NAMED_GROUP => classes.push((id, grants(bits))),
            _ => {}
        }
    }
    if acl.is_empty() {
        classes.push((stat.st_gid, grants(!0)));
    }
    let others = mode & wanted != 0;
    // The user database may be remote, so it is asked only where a group makes a difference.
    if classes.iter().all(|&(_, granted)| granted == others) {
        return others;
    }
    let Some(groups) = groups(&Vec::from_iter(classes.iter().map(|it| it.0.into()))) else {
        return false;
    };
    classes.retain(|&(gid, _)| groups.contains(&gid.into()));
    match classes.is_empty() {
        true => others,
        false => classes.iter().any(|&(_, granted)| granted),
    }
}

#[cfg(test)]
mod tests {
    use super::super::users::UNKNOWN_USER;
    use super::*;

    #[test]
    fn an_outage_of_the_user_database_is_no_refusal() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        rustix::fs::fchmod(&file, Mode::from_raw_mode(0o640)).unwrap();
        let Stat { st_uid, st_gid, .. } = fstat(&file).unwrap();
        for (answer, expected) in [
            (Ok(vec![st_gid.into()]), Ok(true)),
            (Ok(vec![]), Ok(false)),
            (Err(Errno::AGAIN), Err(Errno::AGAIN)),
            (Err(UNKNOWN_USER), Err(UNKNOWN_USER)),
        ] {
            let (caller, wait) = (Rights::User(st_uid + 1), Wait::AsNeeded);
            let found = caller.allow_by("/".as_ref(), file.as_fd(), wait, |_, _| answer.clone());
            assert_eq!(found, expected);
        }
    }

    #[test]
    fn modes_groups_and_lists_count_as_they_do_for_the_kernel() {
        let mut stat = fstat(tempfile::tempfile().unwrap()).unwrap();
        (stat.st_uid, stat.st_gid) = (1, 10);
        let (member, outsider) = ([10.into()], [11.into()]);
        let (member, outsider) = (Some(&member[..]), Some(&outsider[..]));
        let shut = (OWNING_GROUP, 0, 0);
        for (mode, acl, uid, groups, expected) in [
            (0o600, &[][..], Some(1), None, true),
            (0o044, &[], Some(1), None, false),
            (0o600, &[], Some(2), member, false),
            (0o640, &[], Some(2), member, true),
            (0o640, &[], Some(2), outsider, false),
            (0o604, &[], Some(2), member, false),
            (0o604, &[], Some(2), outsider, true),
            (0o604, &[], None, None, false),
            (0o644, &[], None, None, true),
            (0o644, &[(NAMED_USER, 0, 2)], Some(2), member, false),
            (0o644, &[(NAMED_USER, 0, 2)], None, None, false),
            (0o640, &[shut, (NAMED_USER, 4, 2)], Some(2), None, true),
            (0o600, &[shut, (NAMED_USER, 4, 2)], Some(2), None, false),
            (0o640, &[shut, (NAMED_GROUP, 4, 11)], Some(2), member, false),
            (
                0o640,
                &[shut, (NAMED_GROUP, 4, 11)],
                Some(2),
                outsider,
                true,
            ),
        ] {
            stat.st_mode = FileType::RegularFile.as_raw_mode() | mode;
            let found = permits(&stat, acl, uid, |_| groups.map(Vec::from));
            assert_eq!(found, expected, "{mode:o} {acl:?} {uid:?} {groups:?}");
        }
    }
}

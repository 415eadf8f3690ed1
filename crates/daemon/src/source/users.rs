//! Asks the user database for a caller's groups.
//!
//! The C library hides an outage of a directory service: it gives a shorter list of groups, or the
//! next module's "no such user". So before an absence counts, the modules themselves are asked.

use std::ffi::{CString, c_char, c_int, c_void};
use std::mem::{MaybeUninit, transmute};
use std::sync::{Mutex, Once};

use nix::unistd::{Gid, User, getgrouplist};
use rustix::io::{Errno, Result};
use tagflow_protocol::Nanos;
use tagflow_protocol::transport::PATIENCE;

use crate::clock;

/// The answer depends on the caller's groups, and the user database has no such user.
pub(super) const UNKNOWN_USER: Errno = Errno::SRCH;
/// It depends on a directory service that does not answer.
pub(super) const NO_DIRECTORY: Errno = Errno::CHILD;

/// The modules that need no server.
const LOCAL: [&str; 6] = ["files", "compat", "db", "altfiles", "extrausers", "systemd"];
/// `NSS_STATUS_NOTFOUND`. The failures are below it.
const NOT_FOUND: c_int = 0;

/// A thread that asks has a place on its file's device. So few may hang here.
const MOST_HUNG: usize = 4;

/// When each question in progress began.
static ASKING: Mutex<Vec<Nanos>> = Mutex::new(Vec::new());

type Lookup = unsafe extern "C" fn(u32, *mut libc::passwd, *mut c_char, usize, *mut c_int) -> c_int;

/// Its groups. The list is known to be whole, unless it has one of `wanted`.
pub(super) fn groups_of(uid: u32, wanted: &[Gid]) -> Result<Vec<Gid>> {
    let (mut asking, now) = (ASKING.lock().unwrap(), clock::now());
    if asking.len() >= MOST_HUNG && asking[0] + PATIENCE <= now {
        return Err(Errno::AGAIN);
    }
    asking.push(now);
    drop(asking);
    let groups = ask(uid, wanted);
    let mut asking = ASKING.lock().unwrap();
    let own = asking.iter().position(|&began| began == now);
    asking.remove(own.expect("it was pushed"));
    groups
}

fn ask(uid: u32, wanted: &[Gid]) -> Result<Vec<Gid>> {
    match look_up(uid) {
        Ok(groups) if groups.iter().any(|gid| wanted.contains(gid)) => Ok(groups),
        // The service may have come back in between.
        _ if directories_answer(uid) => look_up(uid),
        _ => Err(NO_DIRECTORY),
    }
}

fn look_up(uid: u32) -> Result<Vec<Gid>> {
    static WARN: Once = Once::new();
    let outage = |error| {
        WARN.call_once(|| tracing::warn!(%error, "sources wait until the user database answers"));
        Errno::AGAIN
    };
    let user = User::from_uid(uid.into()).map_err(outage)?;
    let user = user.ok_or(UNKNOWN_USER)?;
    let name = CString::new(user.name).map_err(|_| UNKNOWN_USER)?;
    getgrouplist(&name, user.gid).map_err(outage)
}

fn directories_answer(uid: u32) -> bool {
    let text = std::fs::read_to_string("/etc/nsswitch.conf").unwrap_or_default();
    directories(&text).all(|module| answers(module, uid))
}

fn directories(nsswitch: &str) -> impl Iterator<Item = &str> {
    let lines = nsswitch
        .lines()
        .filter_map(|line| line.split('#').next()?.split_once(':'));
    let lists = lines.filter(|line| ["passwd", "group", "initgroups"].contains(&line.0.trim()));
    // The other words are actions, such as `[NOTFOUND=return]`.
    let is_directory = |word: &&str| !word.contains(['[', '=', ']']) && !LOCAL.contains(word);
    (lists.flat_map(|line| line.1.split_whitespace())).filter(is_directory)
}

/// A module that is not installed has no users to hide.
fn answers(module: &str, uid: u32) -> bool {
    let names = [
        format!("libnss_{module}.so.2"),
        format!("_nss_{module}_getpwuid_r"),
    ];
    let [Ok(library), Ok(symbol)] = names.map(CString::new) else {
        return true;
    };
    let (mut user, mut room, mut errno) = (MaybeUninit::uninit(), vec![0; 64 << 10], 0);
    // SAFETY: the C library loads the same module, never unloads it, and calls this symbol with
    // this signature. The buffers outlive the call.
    unsafe {
        let library = libc::dlopen(library.as_ptr(), libc::RTLD_LAZY);
        let found = (!library.is_null()).then(|| libc::dlsym(library, symbol.as_ptr()));
        found.filter(|found| !found.is_null()).is_none_or(|found| {
            let lookup = transmute::<*mut c_void, Lookup>(found);
            lookup(
                uid,
                user.as_mut_ptr(),
                room.as_mut_ptr(),
                room.len(),
                &mut errno,
            ) >= NOT_FOUND
        })
    }
}

#[cfg(test)]
#[test]
fn only_modules_that_have_a_server_are_asked() {
    let text = "passwd: files sss # ldap\r\n group :files [ SUCCESS=merge ] winbind\nhosts: dns";
    assert!(directories(text).eq(["sss", "winbind"]));
}

//! Replaces hosts' keys in the directory that `init` wrote, in steps that can each be rolled out
//! at any pace.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tagflow_protocol::HostId;

use crate::config::{self, HOSTS_FILE, HostList, PrivateKey, PrivateKeys, config_path};

/// The cluster takes a new key only from a host that shows the old one. So the last step leaves both in
/// this file, which is not installed, for a host that was down during the others.
pub const BOTH_KEYS_FILE: &str = "before-finish.key";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Gives each host a new key, after the listed one.
    Add,
    /// Lists the new keys.
    Switch,
    /// Drops the keys that are no longer listed.
    Finish,
}

/// Takes a step for these hosts, or with none for all, and returns how many it changed. A step
/// that is repeated changes nothing.
pub fn rekey(dir: &Path, hosts: &[HostId], step: Step) -> Result<usize> {
    let list = HostList::load(&dir.join(HOSTS_FILE))?;
    for host in hosts {
        ensure!(
            list.get(*host).is_some(),
            "the host list has no host {host}"
        );
    }
    let (mut entries, mut files) = (list.entries().to_vec(), Vec::new());
    let mut switched = 0;
    for entry in (entries.iter_mut()).filter(|e| hosts.is_empty() || hosts.contains(&e.host)) {
        let path = config_path(dir, entry.host).with_file_name("host.key");
        let keys = PrivateKeys::load(&path)?;
        let listed = keys.iter().find(|key| key.public() == entry.key);
        let listed = listed.with_context(|| format!("{} lacks the listed key", path.display()))?;
        let newest = keys.iter().last().map_or(entry.key, PrivateKey::public);
        match (step, newest != entry.key) {
            (Step::Add, false) => files.push((path, vec![listed.clone(), PrivateKey::generate()])),
            (Step::Switch, true) => (entry.key, switched) = (newest, switched + 1),
            (Step::Finish, false) if keys.iter().count() > 1 => {
                keys.replace_file(&path.with_file_name(BOTH_KEYS_FILE))?;
                files.push((path, vec![listed.clone()]))
            }
            (Step::Finish, true) => {
                anyhow::bail!(
                    "host {}'s new key is not listed yet: switch first",
                    entry.host
                )
            }
            _ => {}
        }
    }
    for (path, keys) in &files {
        PrivateKeys::new(keys.clone()).replace_file(path)?;
    }
    if switched > 0 {
        let list = HostList::from_iter(entries).with_racks(list.racks().clone());
        config::write_host_list(dir, &list.to_string())?;
    }
    Ok(files.len() + switched)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_can_be_repeated_but_not_skipped() {
        let dir = tempfile::tempdir().unwrap();
        let hosts = [0, 1].map(|host| (host, ([127, 0, 0, 1], 7_000 + host as u16).into()));
        config::provision(dir.path(), &hosts, |_| {}).unwrap();
        let take = |step| rekey(dir.path(), &[1], step).ok();
        let listed = || {
            let list = HostList::load(&dir.path().join(HOSTS_FILE)).unwrap();
            Vec::from_iter(list.entries().iter().map(|entry| entry.key))
        };
        let held = || {
            let keys = PrivateKeys::load(&dir.path().join("host-1/host.key")).unwrap();
            Vec::from_iter(keys.iter().map(PrivateKey::public))
        };
        let before = listed();

        assert_eq!(
            [Step::Switch, Step::Add, Step::Add].map(take),
            [0, 1, 0].map(Some)
        );
        let new = held()[1];
        assert_eq!((take(Step::Finish), listed()), (None, before.clone()));
        assert_eq!([Step::Switch, Step::Switch].map(take), [1, 0].map(Some));
        assert_eq!(
            (held(), listed()),
            (vec![before[1], new], vec![before[0], new])
        );
        assert_eq!([Step::Finish, Step::Finish].map(take), [1, 0].map(Some));
        assert_eq!(held(), [new]);
        rekey(dir.path(), &[2], Step::Add).unwrap_err();
    }
}

//! A host's long-lived X25519 key pair.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::agreement::{self, X25519};
use hex::FromHex;
use rustix::process::{getegid, geteuid, getgroups};
use tagflow_protocol::control::membership;

use super::files;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PublicKey(pub [u8; 32]);

impl From<membership::PublicKey> for PublicKey {
    fn from(key: membership::PublicKey) -> Self {
        Self(key.0)
    }
}

impl From<PublicKey> for membership::PublicKey {
    fn from(key: PublicKey) -> Self {
        Self(key.0)
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        decode(text).map(Self)
    }
}

fn decode(text: &str) -> Result<[u8; 32]> {
    <[u8; 32]>::from_hex(text).map_err(|_| anyhow!("a key is 64 hexadecimal digits"))
}

pub(crate) fn key_pair(secret: &[u8; 32]) -> (agreement::PrivateKey, [u8; 32]) {
    let pair = agreement::PrivateKey::from_private_key(&X25519, secret)
        .ok()
        .and_then(|private| {
            let public = private
                .compute_public_key()
                .ok()?
                .as_ref()
                .try_into()
                .ok()?;
            Some((private, public))
        });
    pair.expect("any 32 bytes are an X25519 key")
}

#[derive(Clone)]
pub struct PrivateKey(pub(crate) [u8; 32]);

impl From<[u8; 32]> for PrivateKey {
    fn from(secret: [u8; 32]) -> Self {
        Self(secret)
    }
}

impl PrivateKey {
    pub fn generate() -> Self {
        let mut key = [0; 32];
        aws_lc_rs::rand::fill(&mut key).expect("the system has a random source");
        Self(key)
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(key_pair(&self.0).1)
    }

    /// Writes a new key file. It never replaces one.
    pub fn save(&self, path: &Path) -> Result<()> {
        files::create(path, &self.line())
    }

    fn line(&self) -> String {
        format!("{}\n", hex::encode(self.0))
    }
}

/// A host's key, or two while one replaces the other.
#[derive(Clone)]
pub struct PrivateKeys {
    own: Vec<PrivateKey>,
}

/// The bits of mode that a key file of root's must not have.
const NOT_LENT: u32 = 0o037;

impl From<PrivateKey> for PrivateKeys {
    fn from(key: PrivateKey) -> Self {
        Self::new(vec![key])
    }
}

#[cfg(test)]
impl From<[PrivateKey; 2]> for PrivateKeys {
    fn from(keys: [PrivateKey; 2]) -> Self {
        Self::new(keys.into())
    }
}

impl PrivateKeys {
    pub(crate) fn new(own: Vec<PrivateKey>) -> Self {
        Self { own }
    }

    /// Reads a key file, which only its owner may be able to read. One of root's may also be read
    /// by a group of this process, since container platforms mount secrets so.
    pub fn load(path: &Path) -> Result<Self> {
        let (keys, name) = (Self::load_at_any_mode(path)?, path.display());
        let (meta, groups) = (path.metadata()?, getgroups()?);
        let mut own_groups = groups.into_iter().chain([getegid()]);
        let lent = meta.uid() == 0
            && (geteuid().is_root() || own_groups.any(|gid| gid.as_raw() == meta.gid()));
        ensure!(
            meta.mode() & if lent { NOT_LENT } else { 0o077 } == 0,
            "other users can open the key file {name}: set its mode to 600, or to 440 if root \
             owns it and its group is the daemon's"
        );
        Ok(keys)
    }

    pub(crate) fn load_at_any_mode(path: &Path) -> Result<Self> {
        let (text, name) = (super::read_text(path)?, path.display());
        let lines = (1..).zip(text.lines().map(str::trim));
        let mut keys = Self::new(Vec::new());
        // Key files of 0.4.0 may have `former` lines, which mean nothing now.
        for (at, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with("former "))
        {
            let key = decode(line).with_context(|| format!("{name}: line {at}"))?;
            keys.own.push(PrivateKey(key));
        }
        ensure!(
            matches!(keys.own.len(), 1 | 2),
            "{name} must hold one key, or two on a line each"
        );
        Ok(keys)
    }

    pub(crate) fn replace_file(&self, path: &Path) -> Result<()> {
        let lines = self.iter().map(PrivateKey::line);
        files::replace(path, &String::from_iter(lines), |old| {
            // The daemon may read root's file by its group.
            let lent = old.filter(|old| old.uid() == 0 && old.mode() & NOT_LENT == 0);
            lent.map_or(files::PRIVATE, |old| old.mode() & 0o777)
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = &PrivateKey> {
        self.own.iter()
    }

    /// The starts of the public keys, by which the host's directories are known.
    pub(crate) fn names(&self) -> Vec<String> {
        Vec::from_iter(self.iter().map(|key| hex::encode(&key.public().0[..8])))
    }

    pub fn has(&self, public: PublicKey) -> bool {
        self.iter().any(|key| key.public() == public)
    }

    pub(crate) fn put_first(&mut self, public: PublicKey) {
        self.own.sort_by_key(|key| key.public() != public);
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{Permissions, set_permissions};
    use std::os::unix::fs::{PermissionsExt, chown};

    use super::*;

    #[test]
    fn only_roots_key_may_be_read_by_a_group() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("host.key");
        PrivateKey::generate().save(&path).unwrap();
        let loads = |mode| {
            set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            PrivateKeys::load(&path).is_ok()
        };
        let modes = [0o600, 0o440, 0o660, 0o444];
        if geteuid().is_root() {
            assert_eq!(modes.map(loads), [true, true, false, false]);
            chown(&path, Some(54_399), None).unwrap();
        }
        assert_eq!(modes.map(loads), [true, false, false, false]);
    }
}

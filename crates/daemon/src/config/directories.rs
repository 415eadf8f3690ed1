//! `storage.dir`: one directory, or a list with one for each disk.

use std::ops::Deref;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Each disk has a few threads, and a copy of the journal.
const MOST_DIRECTORIES: usize = 32;

/// The service's, which systemd names. They remember where the disks are mounted.
pub fn state_directories() -> Vec<PathBuf> {
    let listed = std::env::var_os("STATE_DIRECTORY");
    listed.iter().flat_map(std::env::split_paths).collect()
}

/// Never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Directories(pub(super) Vec<PathBuf>);

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a path, or a list of paths")]
enum Written {
    One(PathBuf),
    Several(Vec<PathBuf>),
}

impl TryFrom<Written> for Directories {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        match written {
            Written::One(path) => vec![path].try_into(),
            Written::Several(paths) => paths.try_into(),
        }
    }
}

impl TryFrom<Vec<PathBuf>> for Directories {
    type Error = String;

    fn try_from(paths: Vec<PathBuf>) -> Result<Self, String> {
        if !(1..=MOST_DIRECTORIES).contains(&paths.len()) {
            return Err(format!("list 1 to {MOST_DIRECTORIES} directories"));
        }
        match (1..paths.len()).find(|&at| paths[..at].contains(&paths[at])) {
            Some(twice) => Err(format!("{} is listed twice", paths[twice].display())),
            None => Ok(Self(paths)),
        }
    }
}

impl From<Directories> for Written {
    fn from(directories: Directories) -> Self {
        match &directories[..] {
            [path] => Self::One(path.clone()),
            _ => Self::Several(directories.0),
        }
    }
}

impl<P: AsRef<std::ffi::OsStr> + ?Sized> From<&P> for Directories {
    fn from(path: &P) -> Self {
        Self(vec![path.into()])
    }
}

impl Deref for Directories {
    type Target = [PathBuf];

    fn deref(&self) -> &[PathBuf] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use crate::config::Storage;

    #[test]
    fn one_path_or_a_list_is_taken_and_written_back_as_it_was() {
        for (dir, count) in [(r#""a""#, 1), (r#"["a", "b"]"#, 2)] {
            let storage: Storage = toml::from_str(&format!("dir = {dir}")).unwrap();
            assert_eq!(storage.dir.len(), count);
            assert!(toml::to_string(&storage).unwrap().contains(dir));
        }
        for (dir, cause) in [("[]", "1 to"), (r#"["a", "a/"]"#, "twice"), ("7", "a path")] {
            let refusal = toml::from_str::<Storage>(&format!("dir = {dir}")).unwrap_err();
            assert!(refusal.to_string().contains(cause), "{refusal}");
        }
    }
}

//! A directory that is removed however this process ends.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// Waits for its input to close. It tries twice, since a dying daemon may still make a file.
const JANITOR: &str =
    r#"trap '' HUP INT TERM; read -r _; rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }"#;

pub struct Scratch {
    path: PathBuf,
    janitor: Child,
}

impl Scratch {
    pub fn under(parent: &Path) -> Result<Self> {
        let made = tempfile::TempDir::with_prefix_in("tagflow-testbed-", parent);
        let made = made.with_context(|| format!("cannot write in {}", parent.display()))?;
        let path = made.path().canonicalize()?;
        let janitor = Command::new("sh")
            .args(["-c", JANITOR, "sh"])
            .arg(&path)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot run `sh`")?;
        let _ = made.keep();
        Ok(Self { path, janitor })
    }

    /// For sockets, whose paths must fit in 107 bytes.
    pub fn short() -> Result<Self> {
        Self::under(Path::new("/tmp"))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting first closes its input.
        let _ = self.janitor.wait();
    }
}

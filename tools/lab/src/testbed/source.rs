//! The file that every flow of a testbed is cut from.

use std::path::{Path, PathBuf};

use anyhow::Result;

use super::{Scratch, machine};
use crate::pool::Pool;

pub struct Source {
    pub pool: Pool,
    dir: Scratch,
}

impl Source {
    /// Writes at least `bytes`, in a new directory under `parent`.
    pub fn write(parent: &Path, bytes: u64) -> Result<Self> {
        machine::ensure_room(parent, Pool::bytes(bytes))?;
        let seed = fastrand::u64(..);
        let source = Self {
            pool: Pool { seed },
            dir: Scratch::under(parent)?,
        };
        source.pool.write(&source.path(), bytes)?;
        Ok(source)
    }

    pub fn root(&self) -> &Path {
        self.dir.path()
    }

    pub fn path(&self) -> PathBuf {
        self.root().join("pool")
    }
}

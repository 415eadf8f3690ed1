//! Opens files under the configured roots, and nowhere else.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;
use tagflow_protocol::request::Code;

use super::{Fault, Wait, error, unusable};
use crate::config::Tenant;

/// What tells one state of a file from another. The status-change time is left out, because
/// renaming or linking a file changes that and not its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    pub inode: u64,
    pub length: u64,
    pub modified_ns: u64,
}

impl From<&Metadata> for Version {
    fn from(meta: &Metadata) -> Self {
        let seconds = meta.mtime().wrapping_mul(1_000_000_000);
        Self {
            inode: meta.ino(),
            length: meta.len(),
            modified_ns: seconds.wrapping_add(meta.mtime_nsec()) as u64,
        }
    }
}

struct Root {
    /// The directory as configured, and with its links resolved. A client may use either.
    written: PathBuf,
    real: PathBuf,
}

pub struct Roots {
    roots: Vec<Root>,
    /// The daemon's own files that lie under a root.
    private: Vec<PathBuf>,
}

/// The tenants that may send from only part of the host's roots.
pub struct Confined(FxHashMap<String, Arc<Roots>>);

impl Confined {
    pub fn new(host: &Roots, tenants: &[Tenant]) -> Result<Self> {
        let private: Vec<_> = host.private.iter().map(PathBuf::as_path).collect();
        let mut confined = FxHashMap::default();
        for Tenant { name, roots, .. } in tenants {
            let Some(roots) = roots else { continue };
            let own = Roots::new(roots, &private).with_context(|| format!("tenant {name:?}"))?;
            // Sources are opened under the tenant's roots, and later read under the host's.
            for Root { written, .. } in &own.roots {
                let under = |root: &Root| {
                    written.starts_with(&root.written) || written.starts_with(&root.real)
                };
                ensure!(
                    host.roots.iter().any(under),
                    "tenant {name:?} has the root {}, which is not under one of the host's",
                    written.display()
                );
            }
            confined.insert(name.clone(), Arc::new(own));
        }
        Ok(Self(confined))
    }

    pub fn get(&self, tenant: &str) -> Option<Arc<Roots>> {
        self.0.get(tenant).cloned()
    }
}

impl Roots {
    /// No source may be, or lie under, one of `private`.
    pub fn new(roots: &[PathBuf], private: &[&Path]) -> Result<Self> {
        let resolve = |written: &PathBuf| {
            let real = written.canonicalize();
            let real =
                real.with_context(|| format!("cannot use the root {}", written.display()))?;
            ensure!(real.is_dir(), "the root {} is a file", written.display());
            let written = written.clone();
            Ok(Root { written, real })
        };
        let mut roots = roots.iter().map(resolve).collect::<Result<Vec<_>>>()?;
        // Of nested roots the outer one comes first, and so allows links between them.
        roots.sort_by(|a, b| a.real.cmp(&b.real));
        let private = private.iter().filter_map(|path| real_path(path));
        let exposed = |path: &PathBuf| roots.iter().any(|root| path.starts_with(&root.real));
        let private = private.filter(exposed).collect();
        Ok(Self { roots, private })
    }

    /// Opens a regular file. The kernel keeps the walk inside the root, so no race can swap a link in.
    pub(super) fn open(&self, path: &str, wait: Wait) -> Result<(File, Version), Fault> {
        let forbidden = |cause| unusable(Code::SourceForbidden, path, cause);
        let inside = self.roots.iter().find_map(|root| {
            let under = |name| Path::new(path).strip_prefix(name).ok();
            Some((root, under(&root.written).or(under(&root.real))?))
        });
        let (root, relative) = inside.ok_or_else(|| forbidden("is not under a configured root"))?;
        if relative.as_os_str().is_empty() {
            return Err(forbidden("is not a regular file"));
        }
        let directory = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        // Without NONBLOCK, opening a pipe would wait for a writer.
        let reading = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let cached = match wait {
            Wait::AsNeeded => ResolveFlags::empty(),
            Wait::Never => ResolveFlags::CACHED,
        };
        let (direct, mode) = (cached | ResolveFlags::NO_SYMLINKS, Mode::empty());
        let beneath = cached | ResolveFlags::BENEATH | ResolveFlags::NO_MAGICLINKS;
        let file = openat2(CWD, &root.real, directory, mode, direct)
            .and_then(|root| openat2(root, relative, reading, mode, beneath))
            .map_err(|errno| match errno {
                // Kernels before 5.12 do not know `CACHED`.
                Errno::INVAL if wait == Wait::Never => Fault::Busy,
                Errno::XDEV => forbidden("leaves its root, through `..` or a link"),
                Errno::NOENT => Fault::Absent(error(Code::SourceMissing, path, "does not exist")),
                errno => io_fault(path, errno.into()),
            })?;
        let file = File::from(file);
        let meta = file.metadata().map_err(|cause| io_fault(path, cause))?;
        if !meta.is_file() {
            return Err(forbidden("is not a regular file"));
        }
        if !self.private.is_empty() {
            let real = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
            let real = real.map_err(|cause| io_fault(path, cause))?;
            if self.private.iter().any(|private| real.starts_with(private)) {
                return Err(forbidden("is one of the daemon's own files"));
            }
        }
        Ok((file, Version::from(&meta)))
    }
}

/// Resolves the links in a path whose end may not exist yet, as the store's does not at first.
fn real_path(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.ancestors().find_map(|start| {
        let mut real = start.canonicalize().ok()?;
        real.extend(path.strip_prefix(start).ok()?);
        Some(real)
    })
}

pub(super) fn io_fault(path: &str, cause: io::Error) -> Fault {
    let code = match Errno::from_io_error(&cause) {
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN) => return Fault::Busy,
        Some(Errno::ACCESS | Errno::PERM | Errno::LOOP) => Code::SourceForbidden,
        _ => Code::SourceMissing,
    };
    unusable(code, path, format_args!("cannot be read: {cause}"))
}

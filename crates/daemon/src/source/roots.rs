//! Opens files under the configured roots, and nowhere else.

use std::borrow::Cow;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::{Errno, retry_on_intr};
use tagflow_protocol::request::Code;

use super::hard_links::may_be_planted;
use super::late::Looks;
use super::links::{Resolved, is_operators, resolve, resolve_all};
use super::private::Private;
use super::rights::Rights;
use super::users::{NO_DIRECTORY, UNKNOWN_USER};
use super::{Fault, Wait, error, unusable};

const DIRECTORY: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);
/// Without NONBLOCK, opening a pipe would wait for a writer.
const READING: OFlags = OFlags::RDONLY.union(OFlags::NONBLOCK).union(OFlags::NOCTTY);
const REPOINTED: &str =
    "leads to another directory than when the daemon started: restart the daemon";

#[derive(Clone, Debug)]
struct Root {
    /// The directory as configured, and with the operator's links resolved. A client may use
    /// either. Any other link in the latter makes the root unusable, for as long as it is there.
    written: PathBuf,
    hosts: Resolved,
    /// The way from the host's root to a tenant's.
    descent: Option<PathBuf>,
}

impl Root {
    fn real(&self) -> Cow<'_, Path> {
        match &self.descent {
            Some(descent) => PathBuf::from_iter(self.hosts.path().iter().chain(descent)).into(),
            None => self.hosts.path().into(),
        }
    }

    fn below<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let under = |name: &Path| path.strip_prefix(name).ok();
        under(&self.written).or_else(|| under(&self.real()))
    }

    /// Whether `path` names the root by links that no longer lead to it. The same name below the
    /// root would then be another file than the caller's.
    fn is_misnamed_by(&self, path: &Path) -> bool {
        !path.starts_with(self.real()) && resolve(&self.written, |_, _| true) != self.real()
    }

    /// The kernel keeps the walk inside the root, so no race can swap a link in.
    fn open(&self, below: &Path, flags: OFlags, wait: Wait) -> rustix::io::Result<OwnedFd> {
        let cached = match wait {
            Wait::AsNeeded => ResolveFlags::empty(),
            Wait::Never => ResolveFlags::CACHED,
        };
        let beneath = cached | ResolveFlags::BENEATH | ResolveFlags::NO_MAGICLINKS;
        let below = Some(below).filter(|path| !path.as_os_str().is_empty());
        let (below, flags) = (below.unwrap_or(Path::new(".")), flags | OFlags::CLOEXEC);
        let direct = cached | ResolveFlags::NO_SYMLINKS;
        let real = self.real();
        let root = retry_on_intr(|| openat2(CWD, &*real, DIRECTORY, Mode::empty(), direct))?;
        retry_on_intr(|| openat2(&root, below, flags, Mode::empty(), beneath))
    }
}

/// The files that one caller may send. The default allows none.
#[derive(Clone, Debug, Default)]
pub struct Roots {
    /// Its host knows the tenant, which may have no roots there.
    is_listed: bool,
    roots: Vec<Root>,
    private: Arc<Private>,
    rights: Rights,
    /// The tenant's part in the watch for late sources.
    pub(super) looks: Arc<Looks>,
    /// Set by a reload that takes anything from the tenant.
    pub(super) revoked: Arc<AtomicBool>,
}

impl Roots {
    /// The host's roots, which need not exist yet.
    pub fn new(roots: &[PathBuf], mut private: Private) -> Result<Self> {
        let probe = openat2(CWD, "/", DIRECTORY, Mode::empty(), ResolveFlags::empty());
        probe.context("cannot confine sources without the openat2 call of Linux 5.6 or later")?;
        let paths = roots.iter().cloned().zip(resolve_all(roots, is_operators));
        let mut roots = Vec::from_iter(paths.map(|(written, hosts)| Root {
            written,
            hosts,
            descent: None,
        }));
        // Of nested roots the outer one comes first, and so allows links between them.
        roots.sort_by_key(|root| root.written.components().count());
        private.keep_near(|path| {
            let overlaps = |real: &Path| path.starts_with(real) || real.starts_with(path);
            roots
                .iter()
                .any(|root| root.hosts.whole().is_none_or(overlaps))
        });
        Ok(Self {
            is_listed: true,
            private: Arc::new(private),
            roots,
            rights: Rights::Daemon,
            looks: Arc::default(),
            revoked: Arc::default(),
        })
    }

    /// The same, without these files either.
    pub fn without(&self, more: &Private) -> Self {
        let mut roots = self.clone();
        Arc::make_mut(&mut roots.private).add(more);
        roots
    }

    pub(super) fn real_paths(&self) -> Vec<PathBuf> {
        Vec::from_iter(self.roots.iter().map(|it| it.real().into_owned()))
    }

    /// Whether its host knows the tenant. No kind of source is sent for any other.
    pub fn is_listed(&self) -> bool {
        self.is_listed
    }

    /// Only `directories`. A tenant may be able to replace its own, so no link to one is followed.
    pub fn narrowed(&self, directories: &[PathBuf]) -> Result<Self> {
        let narrow = |written: &PathBuf| {
            let descends = |below: &Path| !below.components().any(|c| c == Component::ParentDir);
            let found = self.find(written).filter(|(_, below)| descends(below));
            let (root, below) = found.with_context(|| {
                let root = written.display();
                format!("the root {root} is not under one of the host's")
            })?;
            Ok(Root {
                written: written.clone(),
                hosts: root.hosts.clone(),
                descent: Some(root.descent.iter().flatten().chain(below).collect()),
            })
        };
        let roots = directories.iter().map(narrow).collect::<Result<_>>()?;
        Ok(Self {
            roots,
            ..self.clone()
        })
    }

    pub(super) fn with_rights(&self, rights: Rights) -> Self {
        Self {
            rights,
            ..self.clone()
        }
    }

    /// The same roots, for a tenant of their own.
    pub(super) fn apart(self) -> Self {
        let (looks, revoked) = Default::default();
        Self {
            looks,
            revoked,
            ..self
        }
    }

    /// Whether these allow all that `others` do.
    pub(super) fn cover(&self, others: &Self) -> bool {
        let has = |other: &Root| {
            self.roots
                .iter()
                .any(|it| other.real().starts_with(it.real()))
        };
        [others.rights, Rights::Daemon].contains(&self.rights) && others.roots.iter().all(has)
    }

    /// Fails once they are out of force. What was opened with them must then be opened again.
    pub(super) fn check_in_force(&self, path: &str) -> Result<(), Fault> {
        let cause = "was opened before its tenant's roots changed";
        match self.revoked.load(Relaxed) {
            true => Err(Fault::Passing(error(Code::SourceChanged, path, cause))),
            false => Ok(()),
        }
    }

    /// The roots that cannot be entered just now, and why.
    pub fn unusable(&self) -> impl Iterator<Item = (&Path, String)> {
        self.roots.iter().filter_map(|root| {
            if root.is_misnamed_by(&root.written) {
                return Some((root.written.as_path(), format!("it {REPOINTED}")));
            }
            let cause = match root.open(Path::new(""), DIRECTORY, Wait::AsNeeded).err()? {
                Errno::LOOP => "its path has a link that may not be followed".into(),
                errno => errno.to_string(),
            };
            Some((root.written.as_path(), cause))
        })
    }

    fn find<'a>(&self, path: &'a Path) -> Option<(&Root, &'a Path)> {
        let mut roots = self.roots.iter();
        roots.find_map(|root| Some((root, root.below(path)?)))
    }

    /// Opens a regular file.
    pub(super) fn open(&self, path: &str, wait: Wait) -> Result<File, Fault> {
        let forbidden = |cause| unusable(Code::SourceForbidden, path, cause);
        let denied = || match self.rights {
            Rights::User(uid) => {
                let cause = format_args!("may not be read by user {uid}");
                unusable(Code::SourceForbidden, path, cause)
            }
            _ => forbidden("may not be read by every user, and the token has no roots of its own"),
        };
        let fault = |errno| match errno {
            // Kernels before 5.12 do not know `CACHED`.
            Errno::INVAL | Errno::XDEV if wait == Wait::Never => Fault::Busy,
            UNKNOWN_USER => forbidden(
                "is open only to some groups, and the user database does not know the caller",
            ),
            NO_DIRECTORY => {
                let cause = "is open only to some groups, and the user database does not answer";
                Fault::Passing(error(Code::HostLost, path, cause))
            }
            Errno::XDEV => forbidden("leaves its root, through `..` or a link"),
            Errno::LOOP => forbidden("has a loop of links, or a link in place of its root"),
            Errno::NOENT => Fault::Absent(error(Code::SourceMissing, path, "does not exist")),
            errno => io_fault(path, errno.into()),
        };
        if !self.is_listed {
            return Err(forbidden("is for a tenant that its host does not list"));
        }
        if path == tagflow_api::FILLER_PATH {
            return super::filler::open().map_err(|cause| io_fault(path, cause));
        }
        // Whoever may not wait has pinned the file, and will read no other.
        let check_name =
            |root: &Root, name: &Path| match wait == Wait::AsNeeded && root.is_misnamed_by(name) {
                true => Err(unusable(
                    Code::SourceForbidden,
                    path,
                    format_args!("is under a root that {REPOINTED}"),
                )),
                false => Ok(()),
            };
        let inside = self.find(Path::new(path));
        let (mut root, mut below) =
            inside.ok_or_else(|| forbidden("is not under a configured root"))?;
        check_name(root, Path::new(path))?;
        let mut opened = root.open(below, READING, wait);
        let resolved;
        // The kernel refuses every absolute link, even one that stays inside.
        if matches!(opened, Err(Errno::XDEV)) && wait == Wait::AsNeeded {
            let follow = |at: &Path, link: &Metadata| self.find(at).is_some() || is_operators(link);
            resolved = resolve(&root.real().join(below), follow);
            if let Some(inside) = self.find(&resolved) {
                (root, below) = inside;
                check_name(root, &resolved)?;
                opened = root.open(below, READING, wait);
            }
        }
        let allows = |file: &OwnedFd| {
            self.rights
                .allow(&root.real(), file.as_fd(), wait)
                .map_err(fault)
        };
        let file = match opened {
            Ok(file) if allows(&file)? => File::from(file),
            Ok(_) => return Err(denied()),
            Err(errno) if self.rights == Rights::Daemon => return Err(fault(errno)),
            // Even which names a directory lacks is told only to those who may look in it.
            Err(errno) => {
                let open = |above| root.open(above, DIRECTORY, wait).ok();
                return Err(match below.ancestors().skip(1).find_map(open) {
                    Some(directory) if !allows(&directory)? => denied(),
                    _ => fault(errno),
                });
            }
        };
        let meta = file.metadata().map_err(|cause| io_fault(path, cause))?;
        if !meta.is_file() {
            return Err(forbidden("is not a regular file"));
        }
        // Whoever may not wait has pinned the file, and will read no other.
        let is_private = || self.private.has(&file, &meta);
        if wait == Wait::AsNeeded && is_private().map_err(|cause| io_fault(path, cause))? {
            return Err(forbidden("is one of the daemon's own files"));
        }
        // Nothing but the name then says that the file is the tenant's.
        if wait == Wait::AsNeeded
            && self.rights == Rights::Daemon
            && root.descent.is_some()
            && may_be_planted(&file, &meta).map_err(|cause| io_fault(path, cause))?
        {
            return Err(forbidden(
                "may be a hard link that another user has made: let only its owner write its \
                 directory, or set fs.protected_hardlinks where the daemon can read that",
            ));
        }
        Ok(file)
    }
}

pub(super) fn io_fault(path: &str, cause: io::Error) -> Fault {
    let code = match Errno::from_io_error(&cause) {
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN | Errno::INTR) => {
            return Fault::Busy;
        }
        // Another host has given the name to a new file.
        Some(Errno::STALE) => {
            let cause = format_args!("cannot be read: {cause}");
            return Fault::Passing(error(Code::SourceChanged, path, cause));
        }
        Some(Errno::ACCESS | Errno::PERM | Errno::LOOP) => Code::SourceForbidden,
        Some(Errno::NOENT | Errno::NOTDIR | Errno::ISDIR | Errno::NAMETOOLONG) => {
            Code::SourceMissing
        }
        // The file may be whole, as on a mount that hangs.
        _ => Code::HostLost,
    };
    unusable(code, path, format_args!("cannot be read: {cause}"))
}

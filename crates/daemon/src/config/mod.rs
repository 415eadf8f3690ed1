//! A host's configuration: one TOML file, the host's private key, and a host list or a token.

mod certificate;
mod directories;
pub(crate) mod files;
pub mod founder;
mod hosts;
mod join;
mod keys;
mod provision;
mod range;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tagflow_protocol::control::{self, Quota};
use tagflow_protocol::transport::Policy;
use tagflow_protocol::{HostId, MILLISECOND};

pub use directories::{Directories, state_directories};
pub use files::copy_acl;
pub(crate) use hosts::split_rack;
pub use hosts::{HostEntry, HostList, Racks, is_plain_rack_name};
pub use join::{DEFAULT_PORT, Join, JoinToken, resolve_seeds, socket_towards};
pub(crate) use keys::key_pair;
pub use keys::{PrivateKey, PrivateKeys, PublicKey};
pub(crate) use provision::write_host_list;
pub use provision::{HOSTS_FILE, config_path, provision, provision_as};
use range::within;
pub use tagflow_protocol::control::DEFAULT_TENANT;

/// The smallest datagram size, which every IPv4 and IPv6 path carries.
pub const MIN_DATAGRAM_BYTES: u64 = 1_200;
const MAX_DATAGRAM_BYTES: u64 = 65_000;
const YEAR_MS: u64 = 365 * 86_400_000;

/// The configuration file. `docs/configuration.md` describes each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This host's number in the host list. A machine that has `join` has neither.
    pub host: Option<HostId>,
    pub hosts_file: Option<PathBuf>,
    /// Files that 0.4.0 wrote may have it. It means nothing now.
    #[serde(default, skip_serializing)]
    joins: bool,
    pub key_file: PathBuf,
    /// Sources may be read only from under these directories.
    pub roots: Vec<PathBuf>,
    pub join: Option<Join>,
    #[serde(default)]
    pub link: Link,
    #[serde(default)]
    pub storage: Storage,
    #[serde(default)]
    pub api: Api,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tenants: Vec<Tenant>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    pub policy: Policy,
    /// The link's rate in each direction, in 10^9 bits a second.
    #[serde(deserialize_with = "range::gbps")]
    pub gbps: f64,
    /// The largest UDP payload.
    #[serde(deserialize_with = "within::<_, _, MIN_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES>")]
    pub datagram_bytes: u32,
    /// Where to listen, if not at this host's address in the host list.
    pub bind: Option<SocketAddr>,
    /// A fabric relay that gets every datagram in place of the peer.
    pub relay: Option<SocketAddr>,
    /// Threads that read, seal and send data. 0 chooses by the link's rate.
    #[serde(deserialize_with = "within::<_, _, 0, 16>")]
    pub lanes: usize,
    /// Whether to hand the kernel many datagrams in one call (GSO).
    pub offload: bool,
    /// The class of service that every datagram asks of the network.
    #[serde(deserialize_with = "within::<_, _, 0, 63>")]
    pub dscp: u8,
    /// The socket buffer to ask for in each direction.
    #[serde(deserialize_with = "within::<_, _, 65_536, { 1 << 30 }>")]
    pub socket_buffer_bytes: usize,
    /// Whether the threads that move bytes ask for real-time priority.
    pub realtime: bool,
    /// For tests of upgrades: sends and stores what this release does not know, as the next may.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub as_next_version: bool,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            policy: Policy::default(),
            gbps: 25.0,
            datagram_bytes: 8_972,
            bind: None,
            relay: None,
            lanes: 0,
            offload: true,
            dscp: 0,
            socket_buffer_bytes: 16 << 20,
            realtime: true,
            as_next_version: false,
        }
    }
}

impl Link {
    pub fn bytes_per_s(&self) -> u64 {
        (self.gbps * 1e9 / 8.0).round() as u64
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Storage {
    pub dir: Directories,
    /// The most disk space to use in all. `None` is all but `keep_free_bytes`.
    pub max_bytes: Option<u64>,
    /// The space to leave to each file system's other users. `None` is about a tenth.
    pub keep_free_bytes: Option<u64>,
    /// Whether to bypass the page cache, where the file system allows it.
    pub direct_io: bool,
    /// How fast saved flows are read in the background, to find damage. 0 is not at all.
    pub scan_bytes_per_s: u64,
}

impl Default for Storage {
    fn default() -> Self {
        Self {
            dir: "data".into(),
            max_bytes: None,
            keep_free_bytes: None,
            direct_io: true,
            scan_bytes_per_s: 8_000_000,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Api {
    pub socket: PathBuf,
    /// A TCP listener, whose callers need a tenant's token.
    pub listen: Option<SocketAddr>,
    /// Its chain of certificates and its key, in PEM.
    pub tls_cert_file: Option<PathBuf>,
    pub tls_key_file: Option<PathBuf>,
    /// Whether it may go without them on an address other than loopback.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub plain: bool,
    /// Whether callers from outside the daemon's PID namespace need a token, whatever their user.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub contained: bool,
}

impl Default for Api {
    fn default() -> Self {
        Self {
            socket: "api.sock".into(),
            listen: None,
            tls_cert_file: None,
            tls_key_file: None,
            plain: false,
            contained: false,
        }
    }
}

/// The control plane's limits: see [`control::Config`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    #[serde(deserialize_with = "within::<_, _, 100, YEAR_MS>")]
    pub host_timeout_ms: u64,
    #[serde(deserialize_with = "within::<_, _, 1_000, YEAR_MS>")]
    pub evict_after_ms: u64,
    #[serde(deserialize_with = "within::<_, _, 100, YEAR_MS>")]
    pub call_timeout_ms: u64,
    #[serde(deserialize_with = "within::<_, _, 100, YEAR_MS>")]
    pub lease_ms: u64,
    #[serde(deserialize_with = "range::some_within::<_, 100, YEAR_MS>")]
    pub complete_lease_ms: Option<u64>,
    #[serde(deserialize_with = "within::<_, _, 100, YEAR_MS>")]
    pub max_lease_ms: u64,
    #[serde(deserialize_with = "within::<_, _, 1_000, YEAR_MS>")]
    pub retention_ms: u64,
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 30 }>")]
    pub max_coflows: usize,
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 30 }>")]
    pub max_records: usize,
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 32 }>")]
    pub max_host_flows: u64,
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 30 }>")]
    pub max_calls: usize,
    /// The quota of a tenant that sets none.
    pub tenant_bytes: Option<u64>,
    pub tenant_coflows: Option<u64>,
    /// The weight of a tenant that sets none. Without it those tenants count as one, of weight 1.
    /// Shares keep a team from gaining by splitting its stages, but they cost the mean
    /// (`journal/tenants.md`). So set it only where teams must be kept apart.
    pub tenant_weight: Option<NonZeroU16>,
    /// The highest priority of a tenant that sets none.
    #[serde(deserialize_with = "range::priority")]
    pub tenant_max_priority: i8,
}

impl Default for Limits {
    fn default() -> Self {
        let control = control::Config::default();
        Self {
            host_timeout_ms: control.host_timeout / MILLISECOND,
            evict_after_ms: control.evict_after / MILLISECOND,
            call_timeout_ms: control.call_timeout / MILLISECOND,
            lease_ms: control.lease / MILLISECOND,
            complete_lease_ms: control.complete_lease.map(|lease| lease / MILLISECOND),
            max_lease_ms: control.max_lease / MILLISECOND,
            retention_ms: control.retention / MILLISECOND,
            max_coflows: control.max_coflows,
            max_records: control.max_records,
            max_host_flows: control.max_host_flows,
            max_calls: control.max_calls,
            tenant_bytes: control.default_quota.bytes,
            tenant_coflows: control.default_quota.coflows,
            tenant_weight: None,
            tenant_max_priority: 0,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenant {
    pub name: String,
    /// The bearer token that stands for this tenant.
    #[serde(default, deserialize_with = "range::token")]
    pub token: Option<String>,
    /// The token that `token` replaces, accepted while callers change over.
    #[serde(default, deserialize_with = "range::token")]
    pub previous_token: Option<String>,
    /// The user IDs that stand for this tenant on the Unix socket.
    #[serde(default)]
    pub users: Vec<u32>,
    /// Narrows the host's roots for this tenant.
    pub roots: Option<Vec<PathBuf>>,
    /// An operator may use any coflow, and drain or reload the host.
    #[serde(default)]
    pub operator: bool,
    /// A monitor may see the fleet, and every tenant's metrics.
    #[serde(default)]
    pub monitor: bool,
    pub max_bytes: Option<u64>,
    pub max_coflows: Option<u64>,
    /// Its share of a contended link, relative to the other tenants'.
    pub weight: Option<NonZeroU16>,
    #[serde(default, deserialize_with = "range::some_priority")]
    pub max_priority: Option<i8>,
}

impl Tenant {
    pub fn tokens(&self) -> impl Iterator<Item = &String> {
        self.token.iter().chain(&self.previous_token)
    }
}

impl Config {
    /// The defaults, for a file that sits in the host's own directory beside the host list's.
    pub fn new(host: HostId) -> Self {
        Self {
            host: Some(host),
            hosts_file: Some(Path::new("..").join(HOSTS_FILE)),
            joins: false,
            join: None,
            key_file: "host.key".into(),
            roots: Vec::new(),
            link: Link::default(),
            storage: Storage::default(),
            api: Api::default(),
            limits: Limits::default(),
            tenants: Vec::new(),
        }
    }

    /// Reads and checks a file. Its relative paths start from the file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config = Self::load_as_written(path)?;
        let path = std::path::absolute(path)?;
        let base = path.parent().unwrap_or(&path);
        let of_join =
            (config.join.iter_mut()).flat_map(|it| [&mut it.token_file, &mut it.rack_file]);
        let of_api = [&mut config.api.tls_cert_file, &mut config.api.tls_key_file];
        let optional = (of_join.chain(of_api).chain([&mut config.hosts_file])).flatten();
        let fixed = optional.chain([&mut config.key_file, &mut config.api.socket]);
        let narrowed = config
            .tenants
            .iter_mut()
            .flat_map(|t| &mut t.roots)
            .flatten();
        let listed = config.roots.iter_mut().chain(&mut config.storage.dir.0);
        for path in fixed.chain(listed).chain(narrowed) {
            *path = base.join(&path);
        }
        Ok(config)
    }

    pub(crate) fn load_as_written(path: &Path) -> Result<Self> {
        Self::parse(&read_text(path)?).with_context(|| path.display().to_string())
    }

    fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text).map_err(|error| {
            // The library's own rendering quotes the line, which may hold a token.
            let start = error.span().map_or(0, |span| span.start);
            let line = text.bytes().take(start).filter(|&b| b == b'\n').count() + 1;
            anyhow!("line {line}: {}", error.message())
        })?;
        config.check()?;
        Ok(config)
    }

    /// This host's number and its host list, unless it joins with a token.
    pub fn listed(&self) -> Option<(HostId, &Path)> {
        self.host.zip(self.hosts_file.as_deref())
    }

    /// The checks that span several keys.
    fn check(&self) -> Result<()> {
        match (&self.join, self.host, &self.hosts_file) {
            (Some(join), None, None) => join.check()?,
            (None, Some(_), Some(_)) => {}
            _ => bail!("set either both of host and hosts_file, or [join]"),
        }
        ensure!(
            self.limits.lease_ms <= self.limits.max_lease_ms,
            "limits.lease_ms is more than limits.max_lease_ms"
        );
        let (mut names, mut tokens) = (BTreeSet::new(), BTreeSet::new());
        for tenant @ Tenant { name, .. } in &self.tenants {
            ensure!(names.insert(name), "tenant {name:?} is listed twice");
            // Every host knows this tenant, so one that did not list it would not confine it.
            ensure!(
                name != DEFAULT_TENANT || tenant.tokens().next().is_none(),
                "tenant {name:?} is root's own, and cannot have a token: choose another name"
            );
            if tenant.tokens().any(|token| !tokens.insert(token)) {
                bail!("tenant {name:?} has a token that is listed earlier");
            }
        }
        ensure!(
            self.api.listen.is_none() || !tokens.is_empty(),
            "api.listen is set, but no tenant has a token to call it with"
        );
        self.api.check()
    }

    /// The files with secrets that a reload reads again, and that may so be replaced.
    pub(crate) fn replaceable_secrets(&self) -> Vec<&Path> {
        let token_file = self.join.as_ref().and_then(|it| it.token_file.as_deref());
        Vec::from_iter(
            token_file
                .into_iter()
                .chain(self.api.tls_key_file.as_deref()),
        )
    }

    /// The control plane's part.
    pub fn control(&self) -> control::Config {
        let limits = &self.limits;
        let quota = |bytes: Option<u64>, coflows: Option<u64>| Quota {
            bytes: bytes.or(limits.tenant_bytes),
            coflows: coflows.or(limits.tenant_coflows),
        };
        let tenants = self.tenants.iter();
        #[allow(clippy::needless_update)] // Not every limit has to be a key of the file.
        control::Config {
            host_timeout: limits.host_timeout_ms * MILLISECOND,
            evict_after: limits.evict_after_ms * MILLISECOND,
            call_timeout: limits.call_timeout_ms * MILLISECOND,
            lease: limits.lease_ms * MILLISECOND,
            complete_lease: limits.complete_lease_ms.map(|ms| ms * MILLISECOND),
            max_lease: limits.max_lease_ms * MILLISECOND,
            retention: limits.retention_ms * MILLISECOND,
            max_coflows: limits.max_coflows,
            max_records: limits.max_records,
            max_host_flows: limits.max_host_flows,
            max_calls: limits.max_calls,
            default_quota: quota(None, None),
            quotas: tenants
                .map(|t| (t.name.clone(), quota(t.max_bytes, t.max_coflows)))
                .collect(),
            ..control::Config::default()
        }
    }
}

/// A UTF-8 file, without the byte-order mark that some editors add, and with Unix line ends.
pub(crate) fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read {} as UTF-8 text", path.display()))?;
    let text = text.trim_start_matches('\u{feff}');
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL: &str = "host = 1\nhosts_file = 'h'\nkey_file = 'k'\nroots = ['in']\n";

    fn refusal(rest: &str) -> String {
        let error = Config::parse(&format!("{MINIMAL}{rest}")).unwrap_err();
        error.to_string()
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (rest, expected) in [
            ("[link]\ngbps = 0", "line 6: the rate must be"),
            ("[link]\n\ndatagram_bytes = 9", "line 7: 9 is not between"),
            ("[link]\npolicy = 'lifo'", "line 6: unknown variant `lifo`"),
            ("[api]\nsockit = 'x'", "line 6: unknown field `sockit`"),
            ("[[tenants]]\nname='a'\ntoken='x'", "line 7: a token needs"),
            (
                "[[tenants]]\nname='default'\ntoken='0123456789abcdef'",
                "tenant \"default\" is root's",
            ),
            (
                "[[tenants]]\nname='a'\ntoken='0123456789abcdef'\n\
                 [[tenants]]\nname='b'\nprevious_token='0123456789abcdef'",
                "tenant \"b\" has a token that",
            ),
            ("[join]\nseeds = ['a']\ntoken = 'b'", "set either both of"),
            ("[api]\nlisten = '127.0.0.1:1'", "api.listen is set, but"),
            (
                "[api]\nlisten = '0.0.0.0:1'\n[[tenants]]\nname='a'\ntoken='0123456789abcdef'",
                "api.listen would carry tokens",
            ),
            ("[api]\ntls_key_file = 'k'", "set both of api.tls_cert_file"),
            (
                "[api]\ntls_key_file = 'k'\ntls_cert_file = 'c'\nplain = true",
                "api.plain is set beside",
            ),
        ] {
            let message = refusal(rest);
            assert!(message.starts_with(expected), "{message}");
        }
    }

    #[test]
    fn a_file_saved_on_windows_reads_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let (plain, windows) = (dir.path().join("a"), dir.path().join("b"));
        std::fs::write(&plain, MINIMAL).unwrap();
        let saved = format!("\u{feff}{}\r\n", MINIMAL.replace('\n', "\r\n"));
        std::fs::write(&windows, saved).unwrap();
        let config = Config::load(&plain).unwrap();
        assert_eq!(config, Config::load(&windows).unwrap());
        assert_eq!(config.roots, [dir.path().join("in")]);
        assert_eq!(config.control(), control::Config::default());
    }
}

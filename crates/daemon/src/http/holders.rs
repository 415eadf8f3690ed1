//! The processes that hold leases. Each hold is a file beside the socket, so it outlives the daemon
//! and asks nothing of a client that is busy. No file is synced: a power cut ends its process too.

use std::collections::HashMap;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use tagflow_api::CoflowId;
use tagflow_protocol::request::Caller;
use tokio::task::AbortHandle;

use super::lease::hold_for_good;
use super::process::Process;
use super::shares::Client;
use super::threads::{Threads, rationed};
use crate::Engine;
use crate::config::{DEFAULT_TENANT, Tenant};

const MOST_FOR_A_TENANT: usize = 4_096;
/// How often each holder's process is looked for.
const LOOK: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Holder {
    pub coflow: CoflowId,
    pub number: u64,
    pub process: Process,
    /// The caller, whose rights are checked at each renewal.
    pub tenant: String,
    pub key: [u8; 16],
    pub operator: bool,
    /// It is an operator only for as long as its tenant is.
    #[serde(default)]
    pub by_tenant: bool,
}

impl Holder {
    /// With its present rights. It has none while its tenant is not listed.
    fn caller(&self, tenants: &[Tenant]) -> Option<Caller> {
        let listed = tenants.iter().find(|it| it.name == self.tenant);
        (listed.is_some() || self.tenant == DEFAULT_TENANT).then(|| Caller {
            tenant: self.tenant.clone(),
            key: self.key,
            operator: self.operator && (!self.by_tenant || listed.is_some_and(|it| it.operator)),
            ..Caller::default()
        })
    }

    /// Holds the lease until its process has ended.
    async fn hold(&self, engine: &Engine) {
        let present = || self.caller(&engine.config().tenants);
        while !self.process.has_ended() {
            let caller = present();
            let changed = async {
                while !self.process.has_ended() && present() == caller {
                    tokio::time::sleep(LOOK).await;
                }
            };
            match &caller {
                Some(caller) => tokio::select! {
                    never = hold_for_good(engine, self.coflow, caller) => match never {},
                    () = changed => {}
                },
                None => changed.await,
            }
        }
    }
}

/// Every call blocks on the file system.
pub struct Holders {
    engine: Engine,
    threads: Arc<Threads>,
    runtime: tokio::runtime::Handle,
    directory: PathBuf,
    /// By their files, with their tenants.
    running: Mutex<HashMap<PathBuf, (String, AbortHandle)>>,
}

impl Holders {
    /// Takes up the holds that an earlier daemon left.
    pub fn start(engine: Engine, threads: Arc<Threads>) -> Arc<Self> {
        let this = Arc::new(Self {
            directory: engine.config().api.socket.with_added_extension("holds"),
            engine,
            threads,
            runtime: tokio::runtime::Handle::current(),
            running: Mutex::default(),
        });
        match this.restore() {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(directory = ?this.directory, %error, "cannot take up the holds on leases");
            }
            _ => {}
        }
        this
    }

    fn restore(self: &Arc<Self>) -> io::Result<()> {
        check_own(&self.directory)?;
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            match serde_json::from_slice(&fs::read(&path)?) {
                Ok(holder) => self.run(&mut self.running.lock().unwrap(), holder),
                // Its write was cut short, so its call was never answered.
                Err(_) => fs::remove_file(path)?,
            }
        }
        Ok(())
    }

    pub fn add(self: &Arc<Self>, holder: Holder) -> io::Result<()> {
        let path = self.path_of(holder.process.pid, holder.coflow, holder.number);
        let mut running = self.running.lock().unwrap();
        let alike = running.values().filter(|it| it.0 == holder.tenant);
        let (text, is_known) = (serde_json::to_vec(&holder)?, running.contains_key(&path));
        if is_known && fs::read(&path).is_ok_and(|it| it == text) {
            return Ok(());
        } else if !is_known && alike.count() >= MOST_FOR_A_TENANT {
            return Err(io::Error::other("its tenant has too many"));
        }
        (DirBuilder::new().recursive(true).mode(0o700)).create(&self.directory)?;
        check_own(&self.directory)?;
        fs::write(path, text)?;
        self.run(&mut running, holder);
        Ok(())
    }

    pub fn remove(&self, pid: i32, coflow: CoflowId, number: u64) {
        let (path, mut running) = (
            self.path_of(pid, coflow, number),
            self.running.lock().unwrap(),
        );
        if let Some((_, task)) = running.remove(&path) {
            // A file that stays only holds the lease for longer, after the next start.
            let _ = fs::remove_file(path);
            task.abort();
        }
    }

    fn path_of(&self, pid: i32, coflow: CoflowId, number: u64) -> PathBuf {
        self.directory.join(format!("{coflow}-{pid}-{number}"))
    }

    fn run(
        self: &Arc<Self>,
        running: &mut HashMap<PathBuf, (String, AbortHandle)>,
        holder: Holder,
    ) {
        let (pid, coflow, number) = (holder.process.pid, holder.coflow, holder.number);
        let (this, path) = (self.clone(), self.path_of(pid, coflow, number));
        let tenant = holder.tenant.clone();
        let task = self.runtime.spawn(rationed(async move {
            holder.hold(&this.engine).await;
            let (threads, group) = (this.threads.clone(), Client::group_of(&holder.tenant));
            let remove = move || this.remove(pid, coflow, number);
            let _ = threads.pool.run(group, remove).await;
        }));
        if let Some((_, replaced)) = running.insert(path, (tenant, task.abort_handle())) {
            replaced.abort();
        }
    }
}

/// The socket may lie where other users can make names.
fn check_own(directory: &Path) -> io::Result<()> {
    let found = directory.symlink_metadata()?;
    match found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o022 == 0 {
        true => Ok(()),
        false => Err(io::Error::other(
            "their directory is not the daemon's alone",
        )),
    }
}

//! Which files each tenant and user may send from this host.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;

use super::Roots;
use super::rights::Rights;
use crate::config::{DEFAULT_TENANT, Tenant};

const MAX_USERS: usize = 1_024;

pub struct Confined {
    tenants: FxHashMap<String, Confinement>,
    /// For a tenant that this host does not list. Another host may, and may confine it.
    nothing: Arc<Roots>,
}

struct Confinement {
    /// For sources that name no user.
    roots: Arc<Roots>,
    /// Kept so that one user's sources can share their open files.
    users: Mutex<FxHashMap<u32, Arc<Roots>>>,
}

impl Confined {
    pub fn new(host: &Roots, tenants: &[Tenant]) -> Result<Self> {
        let confinement = |roots: Roots| Confinement {
            roots: Arc::new(roots.apart()),
            users: Mutex::default(),
        };
        let mut all = FxHashMap::<String, _>::default();
        all.insert(DEFAULT_TENANT.into(), confinement(host.clone()));
        for Tenant { name, roots, .. } in tenants {
            let roots = match roots {
                Some(own) => host
                    .narrowed(own)
                    .with_context(|| format!("tenant {name:?}"))?,
                None if name == DEFAULT_TENANT => continue,
                None => host.with_rights(Rights::Anyone),
            };
            all.insert(name.clone(), confinement(roots));
        }
        let listed = Vec::from_iter(
            all.iter()
                .map(|(name, it)| (name.clone(), it.roots.clone())),
        );
        let warn = move || {
            for (tenant, roots) in listed {
                for (root, cause) in roots.unusable() {
                    tracing::warn!(tenant, ?root, cause, "nothing can be sent from a root yet");
                }
            }
        };
        // A root may be on a mount that hangs, and nothing waits for the warnings.
        let _ = thread::Builder::new().name("roots".into()).spawn(warn);
        Ok(Self {
            tenants: all,
            nothing: Arc::default(),
        })
    }

    /// Puts `new` in force, also for the sources that are open.
    pub fn replace(&mut self, mut new: Self) {
        for (tenant, Confinement { roots: old, .. }) in &self.tenants {
            match new.tenants.get_mut(tenant).filter(|it| it.roots.cover(old)) {
                Some(it) => Arc::make_mut(&mut it.roots).revoked = old.revoked.clone(),
                None => old.revoked.store(true, Relaxed),
            }
        }
        *self = new;
    }

    /// What to open a source with. `user` is who named it, if the caller was known by its user ID.
    pub fn get(&self, tenant: &str, user: Option<u32>) -> Arc<Roots> {
        let Some(Confinement { roots, users }) = self.tenants.get(tenant) else {
            return self.nothing.clone();
        };
        let Some(uid) = user else {
            return roots.clone();
        };
        let mut users = users.lock().unwrap();
        if users.len() > MAX_USERS {
            users.clear();
        }
        let for_user = || Arc::new(roots.with_rights(Rights::User(uid)));
        users.entry(uid).or_insert_with(for_user).clone()
    }
}

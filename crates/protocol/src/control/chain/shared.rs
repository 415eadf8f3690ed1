//! Lets the hosts of one process hold one copy of each epoch between them. With a copy each, a
//! simulation's memory and time would grow with the square of its hosts.
//!
//! A [`Tip`] names one chain, so no host can tell a shared copy from its own.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use super::{Chain, Entry, Tip};
use crate::codec;
use crate::control::packed::Packed;

/// Its clones share. Give them only to the hosts of one cluster.
#[derive(Clone, Debug, Default)]
pub struct SharedChains(Arc<Mutex<Held>>);

#[derive(Debug, Default)]
struct Held {
    chains: HashMap<Tip, Weak<Chain>>,
    /// The last snapshot that was needed. Many hosts that join at once get the same.
    packed: Option<(Weak<Chain>, Packed)>,
}

impl SharedChains {
    fn lock(&self) -> MutexGuard<'_, Held> {
        self.0.lock().expect("no host panicked")
    }

    /// The same chain, as another host holds it if any does. A first epoch's tip leaves out the
    /// addresses, so that is never exchanged.
    pub(in crate::control) fn share(&self, chain: Arc<Chain>) -> Arc<Chain> {
        let chains = &mut self.lock().chains;
        if let Some(held) = chains.get(&chain.tip()).and_then(Weak::upgrade) {
            return held;
        } else if chain.epoch() > 1 {
            chains.retain(|_, held| held.strong_count() > 0);
            chains.insert(chain.tip(), Arc::downgrade(&chain));
        }
        chain
    }

    pub(in crate::control) fn apply(&self, chain: &mut Arc<Chain>, entry: &Entry) {
        let held = self.lock().chains.get(&entry.tip()).and_then(Weak::upgrade);
        *chain = held.unwrap_or_else(|| {
            Arc::make_mut(chain).apply(entry);
            self.share(chain.clone())
        });
    }

    pub(in crate::control) fn pack(&self, chain: &Arc<Chain>) -> Packed {
        let last = &mut self.lock().packed;
        last.take_if(|(of, _)| of.as_ptr() != Arc::as_ptr(chain));
        let pack = || Packed::new(&codec::encode(&chain.snapshot()));
        let (_, packed) = last.get_or_insert_with(|| (Arc::downgrade(chain), pack()));
        packed.clone()
    }
}

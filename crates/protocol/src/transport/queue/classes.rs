//! Shares one link among classes of coflows, and finds the coflows that the order has cost too much.
//!
//! A higher priority always goes first. Within one, the rank decides until a tenant has had more than
//! its weighted share by a margin. Each call looks at every class, and there is one in all unless
//! the operator gives weights or allows priorities.

use std::collections::BTreeSet;

use super::Slot;
use crate::transport::config::Config;
use crate::transport::rank::Class;
use crate::{MILLISECOND, Nanos};

/// How much of the link a tenant may take beyond its share before the rank stops counting for it.
/// More spares short stages, and makes shares hold only over longer spans: `journal/tenants.md`.
const LEAD: Nanos = 50 * MILLISECOND;

/// The lead that is remembered beyond that. It must outlast the credit in flight, or a tenant would
/// lose its share whenever its flows were between grants: `journal/tenants.md`.
const EXCESS_QUANTA: u64 = 32;

/// A coflow's place within its class: its key, its tie-break and itself.
pub(super) type Entry = (u64, u32, Slot);

/// The coflows of one class that have unfinished flows on this link.
#[derive(Debug)]
pub(super) struct Lineup {
    class: Class,
    coflows: u64,
    /// Those with flows waiting.
    pub order: BTreeSet<Entry>,
    /// The bytes over its weight that it has had beyond the class of its priority that has had least.
    lead: f64,
    /// What each of its coflows would have had of its bytes so far, in equal shares, and the remainder.
    fair: (u64, u64),
    /// The fair share at which each coflow falls overdue.
    dues: BTreeSet<(u64, Slot)>,
}

pub(super) struct Classes {
    /// With those that have no coflow, but still a lead.
    all: Vec<Lineup>,
    free_lead: f64,
    excess: f64,
}

impl Classes {
    pub fn new(config: &Config) -> Self {
        Self {
            all: Vec::new(),
            free_lead: config.bytes_in(LEAD) as f64,
            excess: (EXCESS_QUANTA * config.quantum()) as f64,
        }
    }

    fn find(&self, class: Class) -> Option<usize> {
        self.all.iter().position(|held| held.class.is(class))
    }

    /// The class of a coflow that has joined.
    pub fn get(&mut self, class: Class) -> &mut Lineup {
        let at = self.find(class).expect("the coflow has joined");
        &mut self.all[at]
    }

    /// Counts a coflow as having unfinished flows. Its tenant takes on its weight.
    pub fn join(&mut self, class: Class) -> &mut Lineup {
        if self.find(class).is_none() {
            self.all.push(Lineup {
                class,
                coflows: 0,
                order: BTreeSet::new(),
                lead: 0.0,
                fair: (0, 0),
                dues: BTreeSet::new(),
            });
        }
        let lineup = self.get(class);
        lineup.class = class;
        lineup.coflows += 1;
        lineup
    }

    pub fn leave(&mut self, class: Class) {
        self.get(class).coflows -= 1;
        if self.all.iter().all(|lineup| lineup.coflows == 0) {
            self.all.clear();
        }
    }

    pub fn has_below(&self, priority: i8) -> bool {
        (self.all.iter()).any(|held| held.coflows > 0 && held.class.priority < priority)
    }

    /// Counts bytes that the link has carried for a class.
    pub fn count(&mut self, class: Class, bytes: u64) -> Option<&mut Lineup> {
        let at = self.find(class).filter(|&at| self.all[at].coflows > 0)?;
        let lineup = &mut self.all[at];
        let shared = lineup.fair.1 + bytes;
        lineup.fair = (
            lineup.fair.0 + shared / lineup.coflows,
            shared % lineup.coflows,
        );
        let weight = f64::from(lineup.class.weight);
        lineup.lead += bytes as f64 / weight;
        // What the others left unused is not owed to them for ever.
        let forgiven = lineup.lead - (self.free_lead + self.excess) / weight;
        let is_rival = |other: &Lineup| other.class.priority == class.priority;
        let rivals = self.all.iter().filter(|&r| is_rival(r) && r.coflows > 0);
        let least = rivals.map(|rival| rival.lead).fold(f64::MAX, f64::min);
        for rival in self.all.iter_mut().filter(|rival| is_rival(rival)) {
            rival.lead = (rival.lead - least.max(forgiven)).max(0.0);
        }
        (self.all).retain(|held| held.coflows > 0 || held.lead > 0.0);
        Some(self.get(class))
    }

    /// What goes above a coflow's key to compare it with other classes'.
    pub fn band(&self, class: Class) -> u64 {
        let lead = self.find(class).map_or(0.0, |at| self.all[at].bytes_led());
        self.band_at(class, lead)
    }

    fn band_at(&self, class: Class, lead: f64) -> u64 {
        class.band((lead - self.free_lead) / self.excess)
    }

    /// The coflows that have flows waiting, class by class.
    pub fn in_order(&self) -> impl Iterator<Item = impl Iterator<Item = Slot>> {
        let next = |after: Option<Entry>| {
            // This runs at every poll, and nearly always for one class.
            if let [only] = &self.all[..] {
                return after.is_none().then_some((Entry::default(), only));
            }
            let heads = self.all.iter().filter_map(|lineup| {
                let &(key, salt, slot) = lineup.order.first()?;
                let band = self.band_at(lineup.class, lineup.bytes_led());
                Some(((band | key, salt, slot), lineup))
            });
            let later = heads.filter(|(head, _)| Some(*head) > after);
            later.min_by_key(|(head, _)| *head)
        };
        let mut last = None;
        let lineups = std::iter::from_fn(move || {
            let (head, lineup) = next(last)?;
            last = Some(head);
            Some(lineup)
        });
        lineups.map(|lineup| lineup.order.iter().map(|entry| entry.2))
    }
}

impl Lineup {
    fn bytes_led(&self) -> f64 {
        self.lead * f64::from(self.class.weight)
    }

    /// The bytes that equal shares would have given a coflow that had been here from the start.
    pub fn fair_share(&self) -> u64 {
        self.fair.0
    }

    /// Moves the fair share at which a coflow falls overdue.
    pub fn set_due(&mut self, slot: Slot, old: Option<u64>, new: Option<u64>) {
        if old != new {
            old.inspect(|&old| _ = self.dues.remove(&(old, slot)));
            new.inspect(|&new| _ = self.dues.insert((new, slot)));
        }
    }

    pub fn pop_overdue(&mut self) -> Option<Slot> {
        self.dues.first().filter(|due| due.0 <= self.fair.0)?;
        self.dues.pop_first().map(|due| due.1)
    }
}

//! Weighted max-min fair rates, by progressive filling.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::network::{Link, Network};

/// A link with less than this many bytes a second to spare is full.
const FULL: f64 = 1e-3;

/// A flow that asks for a rate.
#[derive(Clone, Copy)]
pub struct Claim {
    pub from: u32,
    pub to: u32,
    pub weight: f64,
    /// Its stage and its place there.
    pub owner: (u32, u32),
}

/// What is left of each link, as one set of flows after another takes its share.
pub struct Filler<'a> {
    network: &'a Network,
    free: Vec<f64>,
    /// For each link, the claims that cross it, and the weight of those with no rate yet.
    crossing: Vec<Vec<u32>>,
    weights: Vec<f64>,
    used: Vec<Link>,
    /// `None` once it has its rate.
    claims: Vec<Option<Claim>>,
}

impl<'a> Filler<'a> {
    pub fn new(network: &'a Network) -> Self {
        let links = network.rates(0.0).len();
        Self {
            network,
            free: vec![0.0; links],
            crossing: vec![Vec::new(); links],
            weights: vec![0.0; links],
            used: Vec::new(),
            claims: Vec::new(),
        }
    }

    /// Makes every link wholly free.
    pub fn reset(&mut self, rates: &[f64]) {
        self.free.copy_from_slice(rates);
    }

    /// Adds a flow to the next set, unless a link of its path is already full.
    pub fn claim(&mut self, claim: Claim) {
        let path = || self.network.path(claim.from, claim.to);
        if path().any(|link| self.free[link as usize] < FULL) {
            return;
        }
        for link in path() {
            let crossing = &mut self.crossing[link as usize];
            if crossing.is_empty() {
                self.used.push(link);
            }
            crossing.push(self.claims.len() as u32);
            self.weights[link as usize] += claim.weight;
        }
        self.claims.push(Some(claim));
    }

    /// Raises the set's rates together, each until a link of its path is full, and tells `give`.
    pub fn fill(&mut self, mut give: impl FnMut((u32, u32), f64)) {
        let entry = |&link| Reverse((self.level(link).to_bits(), link));
        let mut fullest: BinaryHeap<_> = self.used.iter().map(entry).collect();
        while let Some(Reverse((queued, link))) = fullest.pop() {
            // A link's level only rises as flows stop short of it.
            let level = self.level(link);
            if level.to_bits() > queued {
                fullest.push(Reverse((level.to_bits(), link)));
                continue;
            }
            for &at in &self.crossing[link as usize] {
                let Some(claim) = self.claims[at as usize].take() else {
                    continue;
                };
                for link in self.network.path(claim.from, claim.to) {
                    self.free[link as usize] -= claim.weight * level;
                    self.weights[link as usize] -= claim.weight;
                }
                give(claim.owner, claim.weight * level);
            }
        }
        for link in self.used.drain(..) {
            self.crossing[link as usize].clear();
            self.weights[link as usize] = 0.0;
        }
        self.claims.clear();
    }

    /// The rate for each unit of weight that fills the link. It is never negative, so its bits
    /// sort as it does.
    fn level(&self, link: Link) -> f64 {
        let (free, weight) = (self.free[link as usize], self.weights[link as usize]);
        match free > 0.0 && weight > 0.0 {
            true => free / weight,
            false => 0.0,
        }
    }
}

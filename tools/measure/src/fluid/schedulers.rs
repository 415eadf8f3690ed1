//! Published schedulers, as rules for which flows fill the links first, and with what weights.

use std::collections::BTreeMap;
use std::fmt;

use super::fill::{Claim, Filler};
use super::network::{Link, Network};
use super::{Active, Flow};

/// Aalo's first queue holds a stage until it has sent this many seconds of one link, and each next
/// one until this many times more.
const AALO_FIRST_QUEUE: f64 = 0.08;
const AALO_GROWTH: f64 = 10.0;
/// Baraat calls a stage heavy once it has sent this many seconds of one link.
const BARAAT_HEAVY: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scheduler {
    /// Every flow has an equal claim, as under TCP
    Fair,
    /// Arrival order, with heavy stages sharing
    Baraat,
    /// Central, and knows no size
    Aalo,
    /// Central, and knows every size
    Sincronia,
}

impl fmt::Display for Scheduler {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("ideal-{self:?}").to_lowercase())
    }
}

impl Scheduler {
    /// Sets the rate of every ready flow that gets any. `stages` are in order of arrival.
    pub(super) fn allot(
        self,
        network: &Network,
        rates: &[f64],
        filler: &mut Filler,
        stages: &mut [Active],
    ) {
        filler.reset(rates);
        match self {
            Self::Fair => fill(filler, stages, 0..stages.len(), |_| 1.0),
            Self::Sincronia => {
                for stage in sincronia_order(network, rates, stages) {
                    fill(filler, stages, [stage], |flow| flow.left);
                }
            }
            Self::Aalo => {
                let mut order = Vec::from_iter(0..stages.len());
                order.sort_by_key(|&at| self.next_demotion(network, stages[at].sent).to_bits());
                for stage in order {
                    fill(filler, stages, [stage], |_| 1.0);
                }
            }
            Self::Baraat => {
                for class in baraat_classes(network, rates.len(), stages) {
                    class.into_iter().for_each(|claim| filler.claim(claim));
                    give_rates(filler, stages);
                }
            }
        }
    }

    /// The bytes at which a stage that has `sent` so many next loses its place.
    pub(super) fn next_demotion(self, network: &Network, sent: f64) -> f64 {
        let seconds = sent / network.link_rate;
        let next = match self {
            Self::Aalo => {
                let passed = (seconds / AALO_FIRST_QUEUE).log(AALO_GROWTH).floor() + 1.0;
                AALO_FIRST_QUEUE * AALO_GROWTH.powf(passed.max(0.0))
            }
            Self::Baraat if seconds < BARAAT_HEAVY => BARAAT_HEAVY,
            _ => f64::INFINITY,
        };
        next * network.link_rate
    }
}

fn claims<'a>(stages: &'a [Active], stage: usize) -> impl Iterator<Item = (Claim, &'a Flow)> {
    let ready = (0..).zip(&stages[stage].flows).filter(|(_, f)| f.ready);
    ready.map(move |(place, flow)| {
        let claim = Claim {
            from: flow.from,
            to: flow.to,
            weight: 1.0,
            owner: (stage as u32, place),
        };
        (claim, flow)
    })
}

fn fill(
    filler: &mut Filler,
    stages: &mut [Active],
    together: impl IntoIterator<Item = usize>,
    weight: impl Fn(&Flow) -> f64,
) {
    for stage in together {
        for (claim, flow) in claims(stages, stage) {
            let weight = weight(flow);
            filler.claim(Claim { weight, ..claim });
        }
    }
    give_rates(filler, stages);
}

fn give_rates(filler: &mut Filler, stages: &mut [Active]) {
    filler.fill(|(stage, place), rate| stages[stage as usize].flows[place as usize].rate = rate);
}

/// Bottleneck, select, scale, iterate: places stages from last to first.
fn sincronia_order(network: &Network, rates: &[f64], stages: &[Active]) -> Vec<usize> {
    // A load is in seconds of its link. A link that is down counts as very slow.
    let mut by_link: Vec<Vec<(usize, f64)>> = vec![Vec::new(); rates.len()];
    let mut by_stage: Vec<Vec<(Link, f64)>> = Vec::new();
    let (mut totals, mut bytes) = (vec![0.0; rates.len()], vec![0.0; rates.len()]);
    for (at, stage) in stages.iter().enumerate() {
        let mut loads = Vec::new();
        for flow in &stage.flows {
            for link in network.path(flow.from, flow.to) {
                if bytes[link as usize] == 0.0 {
                    loads.push((link, 0.0));
                }
                bytes[link as usize] += flow.left;
            }
        }
        for (link, load) in &mut loads {
            let link = *link as usize;
            *load = std::mem::take(&mut bytes[link]) / rates[link].max(network.link_rate * 1e-3);
            by_link[link].push((at, *load));
            totals[link] += *load;
        }
        by_stage.push(loads);
    }

    let mut weights = vec![1.0; stages.len()];
    let mut order = Vec::new();
    let mut loaded = Vec::from_iter(0..rates.len());
    loop {
        loaded.retain(|&link| !by_link[link].is_empty());
        let Some(&busiest) = (loaded.iter()).max_by(|&&a, &&b| totals[a].total_cmp(&totals[b]))
        else {
            break;
        };
        let ratios = (by_link[busiest].iter()).map(|&(at, load)| (weights[at] / load, at));
        let (ratio, last) = ratios
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .expect("it is loaded");
        for &(at, load) in &by_link[busiest] {
            weights[at] -= ratio * load;
        }
        for &(link, load) in &by_stage[last] {
            totals[link as usize] -= load;
            by_link[link as usize].retain(|&(at, _)| at != last);
        }
        order.push(last);
    }
    order.reverse();
    order
}

/// A flow's class is the most light stages that are ahead of it on any of its links. Within a
/// class, stages share a link equally.
fn baraat_classes(network: &Network, links: usize, stages: &[Active]) -> Vec<Vec<Claim>> {
    let mut classes = BTreeMap::<u32, Vec<Claim>>::new();
    let (mut light_ahead, mut own_flows) = (vec![0; links], vec![0u32; links]);
    for (at, stage) in stages.iter().enumerate() {
        let path = |claim: &Claim| network.path(claim.from, claim.to).map(|link| link as usize);
        let most = |claim: &Claim, of: &[u32]| path(claim).map(|link| of[link]).max().unwrap_or(0);
        let own_links = || claims(stages, at).flat_map(|(claim, _)| path(&claim));
        own_links().for_each(|link| own_flows[link] += 1);
        for (claim, _) in claims(stages, at) {
            let weight = 1.0 / f64::from(most(&claim, &own_flows));
            let class = classes.entry(most(&claim, &light_ahead)).or_default();
            class.push(Claim { weight, ..claim });
        }
        let light = stage.sent < BARAAT_HEAVY * network.link_rate;
        for link in own_links() {
            light_ahead[link] += u32::from(std::mem::take(&mut own_flows[link]) > 0 && light);
        }
    }
    classes.into_values().collect()
}

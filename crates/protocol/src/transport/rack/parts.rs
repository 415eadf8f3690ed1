//! Divides a link's rate: by priority, then among tenants by weight, then by rank, and last equally
//! among a coflow's hosts. Every host of the rack does so from the same reports.

use super::Rate;
use crate::transport::rank::Class;
pub(super) use crate::transport::wire::MOST_WANTS;

/// A want and its room are at most so many times its host's link. It is over 1 because the rack's limit
/// can be too high: `journal/tenants.md`.
const MOST_WITH_ROOM: f32 = 1.3;

/// What one coflow at one host could use of the link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Want {
    /// The coflow's rank, and a few bits of its ticket. Hosts may differ on the first for a moment.
    pub key: u64,
    pub name: u16,
    pub class: Class,
    pub rate: Rate,
}

/// What a host reports of its `wants`, which come best first. Each class's best has a place before
/// any class's second, and those left out count with the worst that is named of their class.
pub fn summary(wants: &[Want], link: Rate) -> [Option<Want>; MOST_WANTS] {
    let follows = |at: usize| wants[..at].iter().any(|w| w.class.is(wants[at].class));
    let mut order = Vec::from_iter(0..wants.len());
    order.sort_by_key(|&at| follows(at));
    let (named, others) = order.split_at_mut(wants.len().min(MOST_WANTS));
    named.sort_unstable();
    let mut report = std::array::from_fn(|nth| named.get(nth).map(|&at| wants[at]));
    for other in others.iter().map(|&at| wants[at]) {
        let is_kin = |entry: &Option<Want>| entry.is_some_and(|it| it.class.is(other.class));
        let nth = report.iter().rposition(is_kin).unwrap_or(MOST_WANTS - 1);
        if let Some(entry) = &mut report[nth] {
            entry.rate = (entry.rate + other.rate).min(link);
        }
    }
    report
}

/// The classes that want a link, each with the sum of its wants.
pub struct Demands(Vec<(Class, Rate)>);

impl Demands {
    pub fn of(wants: impl Iterator<Item = Want>) -> Self {
        let mut all: Vec<(Class, Rate)> = Vec::new();
        for want in wants {
            match all.iter_mut().find(|(class, _)| class.is(want.class)) {
                Some((_, rate)) => *rate += want.rate,
                None => all.push((want.class, want.rate)),
            }
        }
        Self(all)
    }

    fn rivals(&self, class: Class) -> impl Iterator<Item = (Rate, f32)> {
        let is_rival = move |it: &&(Class, _)| it.0.priority == class.priority && !it.0.is(class);
        (self.0.iter().filter(is_rival)).map(|&(rival, rate)| (rate, rival.weight.into()))
    }

    pub fn has_above(&self, class: Class) -> bool {
        self.0.iter().any(|it| it.0.priority > class.priority)
    }

    /// Whether any two tenants share a priority.
    pub fn has_rivals(&self) -> bool {
        (self.0.iter()).any(|&(class, _)| self.rivals(class).next().is_some())
    }

    /// The most that a class may have of `limit`.
    pub fn budget(&self, class: Class, limit: Rate) -> Rate {
        let higher = self.0.iter().filter(|it| it.0.priority > class.priority);
        let free = (limit - higher.map(|it| it.1).sum::<Rate>()).max(0.0);
        let mut rivals = Vec::from_iter(self.rivals(class));
        part_of(free, class.weight.into(), &mut rivals)
    }

    /// Its weight over that of all the classes of its priority.
    pub fn share(&self, class: Class) -> f32 {
        let weight = f32::from(class.weight);
        weight / (weight + self.rivals(class).map(|rival| rival.1).sum::<f32>())
    }
}

/// What a class leaves unused, so that each want of a higher priority could double. Otherwise its
/// own queue could slow that one, which would then want less.
pub fn room_above(class: Class, link: Rate, wants: impl Iterator<Item = Want>) -> Rate {
    let higher = wants.filter(|want| want.class.priority > class.priority);
    higher
        .map(|it| it.rate.min(MOST_WITH_ROOM * link - it.rate).max(0.0))
        .sum()
}

/// One taker's part of `free` by `weight`, if none of its `peers` takes more than it wants. Those
/// are each a want and a weight.
pub fn part_of(mut free: Rate, weight: f32, peers: &mut [(Rate, f32)]) -> Rate {
    peers.sort_unstable_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
    let mut weights = weight + peers.iter().map(|peer| peer.1).sum::<f32>();
    for &(wanted, its_weight) in peers.iter() {
        if wanted * weights > free * its_weight {
            break;
        }
        (free, weights) = (free - wanted, weights - its_weight);
    }
    free * weight / weights
}

#[cfg(test)]
mod tests {
    use super::*;

    fn want(priority: i8, tenant: u32, weight: u16, rate: Rate) -> Want {
        let class = Class {
            priority,
            weight,
            tenant,
        };
        let (key, name) = (0, 0);
        Want {
            key,
            name,
            class,
            rate,
        }
    }

    #[test]
    fn tenants_share_by_weight_what_higher_priorities_and_modest_rivals_leave() {
        let wants = [
            want(1, 1, 3, 10.0),
            want(0, 1, 3, 100.0),
            want(0, 2, 1, 50.0),
            want(0, 2, 1, 50.0),
            want(0, 3, 9, 10.0),
            want(-1, 2, 1, 100.0),
        ];
        let demands = Demands::of(wants.into_iter());
        let budget = |at: usize| demands.budget(wants[at].class, 100.0);
        assert_eq!([0, 1, 2, 5].map(budget), [100.0, 60.0, 20.0, 0.0]);
    }

    #[test]
    fn many_coflows_of_one_tenant_do_not_crowd_another_out_of_a_report() {
        let mut wants = vec![want(0, 1, 1, 1.0); 7];
        wants[5] = want(0, 2, 1, 9.0);
        let named = summary(&wants, 10.0).map(|it| it.map(|it| (it.class.tenant, it.rate)));
        assert_eq!(named, [(1, 1.0), (1, 1.0), (1, 4.0), (2, 9.0)].map(Some));
    }
}

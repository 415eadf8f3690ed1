//! Finds which of several possible terms of each flow make a sum.

use crate::{Digest, FlowId};

/// So many combinations are tried one by one. Any further flows all take their first term, or all
/// their second, and so on.
const MOST_COMBINATIONS: usize = 1_024;

/// One term for each flow, if some such choice adds up to `wanted`.
pub fn choice_that_makes(
    wanted: Digest,
    flows: &[(FlowId, Vec<Digest>)],
) -> Option<Vec<(FlowId, Digest)>> {
    if flows.iter().any(|it| it.1.is_empty()) {
        return None;
    }
    // Each flow takes its term by a digit of the combination's number. This is the digit's place.
    let (mut combinations, mut most_terms, mut places) = (1, 1, Vec::new());
    let (mut base, mut choices) = (Digest::default(), Vec::new());
    for (_, terms) in flows {
        let is_free = combinations * terms.len() <= MOST_COMBINATIONS;
        places.push(is_free.then_some(combinations));
        match terms.len() {
            1 => base = base.plus(terms[0]),
            count if is_free => {
                choices.push((terms, combinations));
                combinations *= count;
            }
            count => most_terms = most_terms.max(count),
        }
    }
    let pick = |terms: &[Digest], place: Option<usize>, (number, nth): (usize, usize)| match place {
        Some(place) => terms[number / place % terms.len()],
        None => terms[nth.min(terms.len() - 1)],
    };
    for nth in 0..most_terms {
        let bound = flows.iter().zip(&places).filter(|it| it.1.is_none());
        let base = bound.fold(base, |sum, (it, _)| sum.plus(pick(&it.1, None, (0, nth))));
        let makes_it = |&number: &usize| {
            let terms = (choices.iter()).map(|it| pick(it.0, Some(it.1), (number, nth)));
            terms.fold(base, Digest::plus) == wanted
        };
        if let Some(number) = (0..combinations).find(makes_it) {
            let chosen = flows.iter().zip(&places);
            let chosen = chosen.map(|(it, &place)| (it.0, pick(&it.1, place, (number, nth))));
            return Some(chosen.collect());
        }
    }
    None
}

#[test]
fn any_choice_among_a_few_flows_is_found_and_a_like_one_among_many() {
    let mut rng = fastrand::Rng::with_seed(1);
    for (count, is_alike) in [(0, false), (1, false), (6, false), (500, true)].repeat(50) {
        let nth = rng.usize(..3);
        let (mut flows, mut right) = (Vec::new(), Vec::new());
        for index in 0..count {
            let terms = Vec::from_iter((0..rng.usize(1..=3)).map(|_| Digest::from(rng.u128(..))));
            let at = if is_alike { nth } else { rng.usize(..3) };
            let flow = FlowId { batch: 0, index };
            right.push((flow, terms[at.min(terms.len() - 1)]));
            flows.push((flow, terms));
        }
        let sum = (right.iter()).fold(Digest::default(), |sum, it| sum.plus(it.1));
        assert_eq!(choice_that_makes(sum, &flows), Some(right));
        assert_eq!(choice_that_makes(sum.plus(1.into()), &flows), None);
    }
}

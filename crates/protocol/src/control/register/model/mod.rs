//! Runs the shipped acceptor and vote counters through every interleaving of a few terms and moves.
//!
//! A request that was sent can arrive at any time, any number of times, or never. A reply arrives
//! at once or never: a late one does no more than a term that is slow to act on it. No term hears
//! of a restart except from a vote, so it goes on counting votes that have been forgotten.

/// Each takes up to half an hour.
macro_rules! longer_races {
    ($($name:ident: $rules:expr,)*) => {
        $(#[test]
        #[ignore = "takes minutes"]
        fn $name() {
            assert!($rules.holds());
        })*
    };
}

mod moves;
mod terms;

use std::hash::{Hash, Hasher};

use rustc_hash::FxHashSet;

use super::*;

/// The writes so far, one in each four bits, with the latest lowest.
type History = u32;
const RELEASE: History = 0xf;

fn starts_with(mut long: History, short: History) -> bool {
    while long > short {
        long >>= 4;
    }
    long == short
}

/// What becomes of a request for a promise.
#[derive(Clone, Copy, PartialEq)]
enum Request {
    Unanswered,
    Old,
    New,
}

impl Request {
    /// The poll that its answer repeats.
    fn poll(self, latest: u32) -> u32 {
        latest.wrapping_sub((self == Self::Old).into())
    }
}

/// XXH3 of all the bytes at once, which is far quicker than a few at a time.
struct Gathered(Vec<u8>);

impl Hasher for Gathered {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0)
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut gathered = Gathered(Vec::with_capacity(512));
    value.hash(&mut gathered);
    gathered.finish()
}

/// Takes each change that a state allows.
type Steps<'a, S> = dyn FnMut(&dyn Fn(&mut S)) + 'a;

/// Returns whether no state that can be reached is broken.
fn search<S: Clone>(
    start: S,
    mut steps: impl FnMut(&S, &mut Steps<S>),
    fingerprint: impl Fn(&S) -> u64,
    is_broken: impl Fn(&S) -> bool,
) -> bool {
    let (mut seen, mut open, mut broken) = (FxHashSet::default(), vec![start], false);
    while let Some(state) = open.pop().filter(|_| !broken) {
        steps(&state, &mut |change| {
            let mut next = state.clone();
            change(&mut next);
            if seen.insert(fingerprint(&next)) {
                broken |= is_broken(&next);
                open.push(next);
            }
        });
    }
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    println!("{name}: {} states, broken: {broken}", seen.len());
    !broken
}

//! Plays every short sequence of an operator's, an owner's and nature's steps on the real control plane, and checks
//! that no saved flow is deleted or denied.
//!
//! `WALK_STEPS=4 cargo test --workspace --test walk -- --nocapture` goes one step further than the default.
//! `WALK_SHARE=3/8` plays only the third of eight shares of the walks, so that several machines can divide them.
//! `WALK='Open Leave(Receiver) Seal'` plays one walk.

#[allow(dead_code)]
#[path = "../control/cluster.rs"]
mod cluster;
mod four_steps;
mod known_issues;
mod leftovers;
#[allow(dead_code)]
#[path = "../control/network.rs"]
mod network;
mod promises;
mod refetches;
mod replays;
mod restored;
mod stories;
mod versions;
mod world;

use std::panic::RefUnwindSafe;
use std::sync::Mutex;
use std::thread;

use promises::play;
use world::{STARTS, STEPS, Start, Step};

type Walk = (Start, Vec<Step>);

/// Each walk that makes sense, with the promise that it breaks.
fn play_all<W: Ord + Send + RefUnwindSafe>(
    walks: Vec<W>,
    play: impl Fn(&W) -> Option<Result<(), String>> + Sync + RefUnwindSafe,
    name: impl Fn(&W) -> String + Sync,
) -> Vec<(W, Result<(), String>)> {
    let (walks, ends) = (Mutex::new(walks.into_iter()), Mutex::new(Vec::new()));
    let next = || walks.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while let Some(walk) = next() {
                    let end = std::panic::catch_unwind(|| play(&walk));
                    let end = end.unwrap_or(Some(Err("a panic".into())));
                    if let Some(Err(promise)) = &end {
                        println!("  '{}': {promise}", name(&walk));
                    }
                    ends.lock().unwrap().extend(end.map(|it| (walk, it)));
                }
            });
        }
    });
    let mut ends = ends.into_inner().unwrap();
    ends.sort();
    ends
}

fn name((start, steps): &Walk) -> String {
    let steps = Vec::from_iter(steps.iter().map(|it| format!("{it:?}")));
    format!("{start:?} {}", steps.join(" "))
}

fn depth() -> usize {
    std::env::var("WALK_STEPS").map_or(3, |it| it.parse().unwrap())
}

fn share() -> Option<(usize, usize)> {
    let text = std::env::var("WALK_SHARE").ok()?;
    let (share, shares) = text.split_once('/').unwrap();
    Some((share.parse().unwrap(), shares.parse().unwrap()))
}

#[test]
fn every_short_walk_keeps_the_promises() {
    if let Ok(named) = std::env::var("WALK") {
        let mut names = named.split(' ');
        let start = names
            .next()
            .and_then(|name| STARTS.into_iter().find(|it| format!("{it:?}") == name));
        let step = |name| {
            STEPS
                .into_iter()
                .find(|it| format!("{it:?}") == name)
                .unwrap()
        };
        return assert_eq!(
            play(start.unwrap(), &Vec::from_iter(names.map(step))),
            Some(Ok(()))
        );
    }
    let depth = depth();
    let mut walks: Vec<Walk> = STARTS.map(|it| (it, Vec::new())).into();
    let mut broken = 0;
    for length in 1..=depth {
        let longer = walks.drain(..).flat_map(|(start, steps)| {
            let next = STEPS.into_iter().filter(|it| it.may_follow(start, &steps));
            Vec::from_iter(next.map(|it| (start, [&steps[..], &[it]].concat())))
        });
        // The shares divide what the last two steps add, and are mixed.
        let mut longer = Vec::from_iter(longer);
        if let Some((share, shares)) = share().filter(|_| length + 1 == depth) {
            fastrand::Rng::with_seed(1).shuffle(&mut longer);
            longer = longer.into_iter().skip(share - 1).step_by(shares).collect();
        }
        let ends = play_all(longer, |it| play(it.0, &it.1), name);
        println!("{} walks of {length} steps", ends.len());
        broken += ends.iter().filter(|it| it.1.is_err()).count();
        walks.extend(ends.into_iter().filter(|it| it.1.is_ok()).map(|it| it.0));
    }
    assert_eq!(broken, 0);
}

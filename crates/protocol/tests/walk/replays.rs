//! Every short walk between a share's dealing and its sender's first word to the steward. Whatever boots have had the
//! share, only one opening of its source may pass for the first, and the coflow completes with one version.

use std::collections::BTreeSet;

use tagflow_protocol::control::membership::{Change, Groups};
use tagflow_protocol::request::{Call, Response, Verdict};
use tagflow_protocol::*;

use crate::cluster::*;
use crate::world::{R, S, STAND_IN as OTHER, STEWARD};
use Step::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// The sender hears the others for a while, and can send one of its two flows.
    Hear,
    /// Each of these three also finds the source rewritten.
    Restart,
    Wipe,
    /// On its disk from before the share.
    Revert,
    PassMs(u64),
}

const STEPS: [Step; 6] = [Hear, Restart, Wipe, Revert, PassMs(150), PassMs(2_000)];

fn play(steps: &[Step]) -> Result<(), String> {
    let mut c = Cluster::with_groups(STEWARD + 1, Groups::few(2));
    let stable = false;
    c.propose_all((S..=STEWARD).map(|host| Change::SetStable { host, stable }));
    c.sleep(5 * SECOND);
    let (id, backup, mut version) = (c.id(), c.disks[&S].clone(), 0);
    let mute = BTreeSet::from_iter((0..=STEWARD).filter(|&it| it != R).map(|it| (S, it)));
    let deaf = (0..=STEWARD).map(|it| (it, S));
    let deaf = BTreeSet::from_iter(mute.iter().copied().chain(deaf));
    c.network.cuts = deaf.clone();
    c.caller.allows_unbound = true;
    let request = c.start(STEWARD, id, whole(shuffle(&[S], &[R, OTHER])));
    c.sleep(MILLISECOND);
    // It would otherwise relay for the sender.
    c.network.deaf_to_control.insert(R);
    let mut firsts = Vec::new();
    let mut note_firsts = |c: &Cluster| {
        let flows = [R, OTHER].map(|it| c.disks[&it].flows.values());
        let stamps = flows.into_iter().flatten().map(|it| it.meta.stamp);
        firsts.extend(stamps.filter(|it| it.is_first()));
    };
    for &step in steps {
        match step {
            Hear => {
                c.network.cuts = mute.clone();
                c.sleep(1_500 * MILLISECOND);
                c.network.cuts = deaf.clone();
            }
            Restart | Wipe | Revert => {
                c.kill(S);
                version += 1;
                c.files.insert(format!("data-{S}"), Some(version));
                match step {
                    Wipe => _ = c.disks.remove(&S),
                    Revert => _ = c.disks.insert(S, backup.clone()),
                    _ => {}
                }
                c.boot(S);
            }
            PassMs(ms) => c.sleep(ms * MILLISECOND),
        }
        note_firsts(&c);
    }
    c.network.cuts.clear();
    c.network.deaf_to_control.clear();
    c.finish(request);
    let verdict = match c.call(0, id, Call::Wait) {
        Response::Status(status) => status.verdict,
        _ => None,
    };
    note_firsts(&c);
    firsts.dedup();
    let flows = [R, OTHER].map(|it| c.disks[&it].flows.values());
    let digests = flows.into_iter().flatten().filter_map(|it| it.sums?.digest);
    let versions = BTreeSet::from_iter(digests.map(u128::from));
    match verdict {
        _ if firsts.len() > 1 => Err("two openings have passed for the first".into()),
        Some(Verdict::Complete) if versions.len() > 1 => Err("it has two versions".into()),
        Some(Verdict::Complete) => Ok(()),
        _ if version == 0 => Err(format!("with no restart, it ends as {verdict:?}")),
        _ => Ok(()),
    }
}

#[test]
fn a_share_that_comes_again_has_one_first_opening() {
    let (mut walks, mut broken) = (vec![Vec::new()], 0);
    for _ in 0..=crate::depth() {
        let longer = |steps: &Vec<Step>| STEPS.map(|it| [&steps[..], &[it]].concat());
        let longer = Vec::from_iter(walks.iter().flat_map(longer));
        let ends = crate::play_all(longer, |it| Some(play(it)), |it| format!("{it:?}"));
        broken += ends.iter().filter(|it| it.1.is_err()).count();
        walks = Vec::from_iter(ends.into_iter().filter(|it| it.1.is_ok()).map(|it| it.0));
    }
    assert_eq!(broken, 0);
}

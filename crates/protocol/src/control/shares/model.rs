//! Checks the changes that [`Routed`] deals out, for every short sequence of reroutes of a small
//! shuffle, and with each host having heard any number of them.
//!
//! The register orders reroutes and the verdict, as its own model shows. A member acts on its changes
//! in that order, but may be any way behind, as a paused one is. The steward counts only the reports
//! of members that have heard them all.

use std::collections::{BTreeMap, BTreeSet};

use super::routes::{Plan, Routed};
use super::{Part, split};
use crate::control::shares::survey::Survey;
use crate::control::stored::golden::record;
use crate::manifest::{Batch, Group, Receiver, Sender, Source};
use crate::reroute::{Move, Reroute, SenderMove};
use crate::{FlowId, HostId};

const HOSTS: HostId = 4;
const FLOWS: u32 = 4;

/// What a member makes of its parts.
#[derive(Clone, Default)]
struct View {
    /// Each flow's target.
    sends: BTreeMap<u32, HostId>,
    receives: BTreeSet<u32>,
    barred: BTreeSet<(u32, HostId)>,
    reserved: u64,
}

impl View {
    fn after(&self, part: &Part) -> Self {
        let mut view = self.clone();
        let change = part.change.as_deref().cloned().unwrap_or_default();
        for index in change.leaving.iter().flat_map(|(run, _)| run.indexes()) {
            assert!(view.receives.remove(&index));
        }
        for index in change.closing.iter().flat_map(|&first| first..first + 2) {
            assert!(view.sends.remove(&index).is_some());
        }
        for retarget in &change.retargets {
            for (first, &(part, to)) in retarget
                .firsts
                .iter()
                .flat_map(|f| retarget.targets.iter().map(move |t| (f, t)))
            {
                assert!(view.sends.insert(first + part, to).is_some());
            }
        }
        for sends in &part.sends {
            for feed in &sends.feeds {
                view.sends
                    .extend((feed.first..).zip(sends.targets.hosts.iter().copied()));
            }
        }
        view.receives.extend(part.incoming());
        view.barred.extend(change.barred);
        view.reserved = view.reserved + part.reserve - change.unreserve;
        view
    }
}

/// Host 1 sends and receives.
fn shuffle() -> Batch {
    let sender = |host| Sender {
        host,
        source: Source::Extents {
            extents: Default::default(),
            crc32c: None,
        },
        late: false,
        bytes: None,
    };
    let receiver = |host| Receiver {
        host,
        bytes: Some(10),
    };
    let (senders, receivers) = ((0..2).map(sender).collect(), (1..3).map(receiver).collect());
    Batch {
        groups: vec![Group { senders, receivers }],
    }
}

/// Every move of a host or of one entry, on one side or on both.
fn reroutes() -> Vec<Reroute> {
    let pairs = (0..HOSTS).flat_map(|from| (0..HOSTS).map(move |to| (from, to)));
    let mut all = Vec::new();
    for (from, to) in pairs.filter(|(from, to)| from != to) {
        for (index, sides) in [(None, 1), (None, 2), (None, 3), (Some(0), 1), (Some(3), 2)] {
            let flow = index.map(|index| FlowId { batch: 0, index });
            let hosts = Move { from, to, flow };
            let (source, late) = (None, false);
            all.push(Reroute {
                senders: Vec::from_iter((sides & 1 > 0).then_some(SenderMove {
                    hosts,
                    source,
                    late,
                })),
                receivers: Vec::from_iter((sides & 2 > 0).then_some(hosts)),
                user: None,
            });
        }
    }
    all
}

/// Each host's views so far, the latest last. `None` if the last reroute is refused or does nothing.
fn views(sequence: &[&Reroute]) -> Option<(Batch, Vec<Vec<View>>)> {
    let mut views = vec![vec![View::default()]; HOSTS as usize];
    let mut hear = |parts: BTreeMap<HostId, Part>| {
        for (host, part) in &parts {
            let views = &mut views[*host as usize];
            views.push(views.last().unwrap().after(part));
        }
        (!parts.is_empty()).then_some(())
    };
    let mut survey = Survey::new(Some(&shuffle()), record().estimate).of(&record());
    hear(split(&mut survey, 0, shuffle(), |_| true));
    let mut routed = Routed::new(0, 0, shuffle());
    for (position, &reroute) in (1..).zip(sequence) {
        hear(
            routed
                .apply(&Plan::new(position, reroute.clone()), |_| true)
                .ok()?,
        )?;
    }
    Some((routed.batch, views))
}

fn check(batch: &Batch, views: &[Vec<View>]) {
    let latest = |host: HostId| views[host as usize].last().unwrap();
    let layout = super::layout::Layout::of(batch);
    for (index, (sender, receiver)) in (0..FLOWS).map_while(|it| Some((it, layout.ends(it)?))) {
        for host in 0..HOSTS {
            let target = (host == sender).then_some(&receiver);
            assert_eq!(
                latest(host).sends.get(&index),
                target,
                "one sender, and it aims well"
            );
            assert_eq!(
                latest(host).receives.contains(&index),
                host == receiver,
                "one receiver"
            );
            let aims = |view: &View| view.sends.get(&index) == Some(&receiver);
            let barred = latest(receiver).barred.contains(&(index, host));
            let may_interfere = host != sender && views[host as usize].iter().any(aims);
            assert!(
                barred || !may_interfere,
                "a former sender is fenced, however far behind"
            );
            assert!(!barred || host != sender, "the sender is not");
        }
    }
    for view in (0..HOSTS).map(latest) {
        assert_eq!(view.reserved, 5 * view.receives.len() as u64);
    }
}

fn search<'a>(all: &'a [Reroute], sequence: &mut Vec<&'a Reroute>, depth: usize) -> usize {
    let Some((batch, views)) = views(sequence) else {
        return 0;
    };
    check(&batch, &views);
    let mut count = 1;
    for reroute in all.iter().take_while(|_| depth > 0) {
        sequence.push(reroute);
        count += search(all, sequence, depth - 1);
        sequence.pop();
    }
    count
}

#[test]
fn every_flow_keeps_one_sender_and_one_receiver_and_former_senders_are_fenced() {
    let sequences = search(&reroutes(), &mut Vec::new(), 3);
    assert!(sequences > 5_000, "{sequences}");
}

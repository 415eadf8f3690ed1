//! The four hosts that this one passes words to, and listens for.
//!
//! They are the nearest each way on two rings, in the order of two hashes, that are not said to be silent. So the
//! rings close over the dead, a word reaches 10,000 hosts in about ten steps, and racks are mixed.

use smallvec::SmallVec;

use super::board::{Board, Serial};
use crate::HostId;
use crate::control::chain::Chain;
use crate::ids::hash_host;

const WAYS: usize = 4;
/// The most silent hosts that are asked, in turn, whether they are back.
const MOST_PASSED: usize = 16;
/// Once they have been the same for that many pulses, only one pulse in so many asks. A host that
/// restarts or was cut off alone speaks up by itself.
const PULSES_PER_QUESTION: usize = 4;

pub struct Neighbour {
    pub host: HostId,
    /// The boot in which it was last heard, which has had the words up to `told`.
    pub boot: Option<[u8; 4]>,
    pub told: Serial,
}

#[derive(Default)]
pub struct Ring {
    /// The next host on the first ring comes first.
    pub neighbours: SmallVec<[Neighbour; WAYS]>,
    /// How far away each way's is, if there is one.
    reach: Option<[u64; WAYS]>,
    /// Silent hosts before that first one.
    passed: Vec<HostId>,
    /// Pulses since those changed, and the questions that they have ever had.
    pulses: usize,
    questions: usize,
}

fn places(host: HostId) -> [u64; 2] {
    [0, 1].map(|ring| hash_host(host, ring))
}

fn distances(from: [u64; 2], host: HostId) -> [u64; WAYS] {
    let to = places(host);
    let ahead = [0, 1].map(|ring| to[ring].wrapping_sub(from[ring]));
    [ahead[0], !ahead[0], ahead[1], !ahead[1]]
}

impl Ring {
    pub fn get(&mut self, host: HostId) -> Option<&mut Neighbour> {
        self.neighbours.iter_mut().find(|it| it.host == host)
    }

    pub fn has(&self, host: HostId) -> bool {
        self.hosts().any(|it| it == host)
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.neighbours.iter().map(|it| it.host)
    }

    /// The silent host that this pulse asks whether it is back.
    pub fn next_passed(&mut self) -> Option<HostId> {
        self.pulses += 1;
        let is_eager = self.pulses <= MOST_PASSED || self.neighbours.is_empty();
        (is_eager || self.pulses.is_multiple_of(PULSES_PER_QUESTION)).then_some(())?;
        self.questions += 1;
        Some(self.passed[self.questions.checked_rem(self.passed.len())?])
    }

    /// Whether the host's coming or going could change the neighbours.
    pub fn depends_on(&self, own: HostId, host: HostId) -> bool {
        let distances = distances(places(own), host);
        (self.reach).is_none_or(|reach| (0..WAYS).any(|way| distances[way] <= reach[way]))
    }

    /// It looks at every host.
    pub fn rebuild(&mut self, own: HostId, chain: &Chain, board: &Board) {
        let (from, mut silent) = (places(own), Vec::new());
        let mut nearest = None::<[(u64, HostId); WAYS]>;
        let others = chain.active().iter().filter(|&&host| host != own);
        for &host in others {
            let ways = distances(from, host).map(|distance| (distance, host));
            if board.get(host).is_silent() {
                silent.push(ways[0]);
            } else {
                let best = nearest.unwrap_or(ways);
                nearest = Some(std::array::from_fn(|way| best[way].min(ways[way])));
            }
        }
        self.reach = nearest.map(|ways| ways.map(|it| it.0));
        silent.retain(|it| nearest.is_none_or(|ways| *it < ways[0]));
        silent.sort_unstable();
        let passed = Vec::from_iter(silent.iter().take(MOST_PASSED).map(|it| it.1));
        if passed != self.passed {
            (self.passed, self.pulses) = (passed, 0);
        }
        let mut before = std::mem::take(&mut self.neighbours);
        for (_, host) in nearest.into_iter().flatten() {
            if !self.has(host) {
                let known = before.iter().position(|it| it.host == host);
                let (boot, told) = (None, 0);
                let neighbour =
                    known.map_or(Neighbour { host, boot, told }, |at| before.remove(at));
                self.neighbours.push(neighbour);
            }
        }
    }
}

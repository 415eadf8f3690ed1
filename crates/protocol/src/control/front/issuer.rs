//! Issues IDs, from groups whose voters all answer if there are any. After a power cut, a group with
//! a voter down takes no new ID.
//!
//! The voters are told that the ID is new, which no date can show. Nobody else knows it yet, so a
//! boot that this host has heard of began before any vote on it.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::control::Control;
use crate::control::context::{Clients, Timer};
use crate::control::message::{Message, ToKeeper};
use crate::request::{Code, Error, RequestId, Response};
use crate::{CoflowId, HostId, Nanos};

/// With one voter of seven down, so many draws miss every group without it once in 20,000 times.
const DRAWS: usize = 64;
/// Until a disk has run so long, its peers may have yet to hear of its host. A request then waits for them.
const NEWCOMER_MS: u64 = 10_000;
/// The bytes of an ID between its variant and its mark.
const RANDOM_BYTES: std::ops::Range<usize> = 9..13;

const VERSION_BYTE: usize = 6;
const MARKED_VERSION: u8 = 8;

/// How many of a group's voters seem to be down, and how many more have yet to name their boots.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Prospect {
    absent: u8,
    unheard: u8,
}

impl CoflowId {
    /// The same ID with the mark of one that a daemon issues: its last three bytes are a hash of the rest.
    pub fn as_issued(self) -> Self {
        self.as_issued_after(None)
    }

    /// The same in a cluster that may have [given a quorum up](crate::control::chain::Chain::given_up). The ID is then
    /// of version 8, and its hash says in which cluster, so that the quorum refuses it.
    pub(in crate::control) fn as_issued_after(mut self, given_up: Option<u64>) -> Self {
        if given_up.is_some() {
            self.0[VERSION_BYTE] = MARKED_VERSION << 4 | self.0[VERSION_BYTE] & 0xf;
        }
        let (rest, mark) = self.0.split_at_mut(13);
        mark.copy_from_slice(&xxh3_64_with_seed(rest, given_up.unwrap_or(0)).to_le_bytes()[..3]);
        self
    }

    /// Whether it claims to be of such a cluster.
    pub(in crate::control) fn is_marked(self) -> bool {
        self.0[VERSION_BYTE] >> 4 == MARKED_VERSION
    }

    /// Whether some daemon seems to have issued it.
    pub fn is_issued(self) -> bool {
        self.is_marked() || self == self.as_issued()
    }
}

/// A request that waits to hear which boots its keepers are in, as just after this host starts.
pub struct Unissued {
    request: RequestId,
    id: CoflowId,
    until: Nanos,
}

impl Control {
    pub(in crate::control) fn issue(&mut self, request: RequestId, id: CoflowId) {
        let until = self.cx.now() + self.cx.link().patience();
        self.try_issue(Unissued { request, id, until });
    }

    pub(in crate::control) fn issue_waiting(&mut self) {
        for unissued in std::mem::take(&mut self.unissued) {
            self.try_issue(unissued);
        }
    }

    /// The ID, or another of its date whose voters are more likely to answer.
    fn draw(&mut self, mut id: CoflowId) -> (Prospect, CoflowId) {
        let mut best = (self.prospect(id), id);
        for _ in 0..DRAWS {
            if best.0 == Prospect::default() {
                break;
            }
            self.cx.rng().fill(&mut id.0[RANDOM_BYTES]);
            id = id.as_issued_after(self.cx.chain().given_up());
            best = std::cmp::min_by_key(best, (self.prospect(id), id), |it| it.0);
        }
        best
    }

    fn prospect(&self, id: CoflowId) -> Prospect {
        let (cx, mut prospect) = (&self.cx, Prospect::default());
        for &host in cx.keepers_of(id) {
            if cx.link().is_doubtful(host) || !cx.is_peer(host) {
                prospect.absent += 1;
            } else if !self.keeper.knows_boot_of(cx, host) {
                prospect.unheard += 1;
            }
        }
        prospect
    }

    fn try_issue(&mut self, mut unissued: Unissued) {
        if let given_up @ Some(_) = self.cx.chain().given_up() {
            unissued.id = unissued.id.as_issued_after(given_up);
        }
        // Asking about the ID as it came spreads this host's IDs over all groups in time.
        self.boots(unissued.id);
        let (prospect, id) = self.draw(unissued.id);
        let (boots, cx) = (self.boots(id), &mut self.cx);
        let is_late = unissued.until <= cx.now();
        // A voter that names its boot only afterwards cannot be told, and would count against the ID.
        if let Some(boots) = boots.filter(|_| prospect.unheard == 0 || is_late) {
            for (host, boot) in boots {
                // The submission is likely to follow, and to call on the same hosts.
                cx.send_soon(host, Message::Keeper(id, ToKeeper::Issued { boot }));
            }
            cx.reply(unissued.request, Response::Issued(id));
        } else if is_late && cx.running_ms() >= NEWCOMER_MS {
            let message = "too few hosts have answered to keep a new coflow";
            let error = Error::new(Code::Unavailable, message).retry_after(100);
            cx.reply(unissued.request, Response::Error(error));
        } else if cx.is_waiting(unissued.request) {
            let again_at = cx.now() + cx.link().doubt_time();
            let until = if is_late { again_at } else { unissued.until };
            cx.hasten_timer(Timer::Issue, again_at.min(until));
            self.unissued.push(Unissued { id, ..unissued });
        }
    }

    /// The boots of the ID's voters, if a quorum's are known. The others are asked.
    fn boots(&mut self, id: CoflowId) -> Option<Vec<(HostId, u32)>> {
        let keepers = self.cx.generation(self.cx.group_of(id))?.keepers();
        let boot = |&host| Some((host, self.keeper.boot_of(&mut self.cx, host)?));
        let boots = Vec::from_iter(keepers.hosts.iter().filter_map(boot));
        (boots.len() >= keepers.quorum()).then_some(boots)
    }
}

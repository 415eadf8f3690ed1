//! The states of a member. It is in one of each kind, and they change independently.

use crate::control::register::Ballot;
use crate::request::{Error, Verdict};
use crate::{HostId, Nanos};

/// Whose orders it takes. Any share leads to `Led`, as does the end of a silence, and nothing leads back to `Unbriefed`.
#[derive(Clone, Copy)]
pub enum Tie {
    /// It has had no share in this boot, and does nothing but ask for one.
    Unbriefed {
        ask_at: Nanos,
    },
    Led(Ballot),
    /// That term seems to be over. It works on, and asks for a steward unless one calls first.
    Adrift {
        term: Ballot,
        ask_at: Nanos,
        /// Its steward's silence is the only sign of that, and it has yet to ask.
        for_silence: bool,
    },
}

impl Tie {
    /// The term of its last share.
    pub fn term(self) -> Option<Ballot> {
        match self {
            Self::Unbriefed { .. } => None,
            Self::Led(term) | Self::Adrift { term, .. } => Some(term),
        }
    }

    /// The same, unless it seems to be over.
    pub fn leader(self) -> Option<Ballot> {
        self.term().filter(|_| !self.is_seeking())
    }

    pub fn ask_at(self) -> Option<Nanos> {
        match self {
            Self::Led(_) => None,
            Self::Unbriefed { ask_at } | Self::Adrift { ask_at, .. } => Some(ask_at),
        }
    }

    pub fn is_seeking(self) -> bool {
        self.ask_at().is_some()
    }

    pub fn loosen(&mut self, ask_at: Nanos, for_silence: bool) {
        match self {
            &mut Self::Led(term) => {
                *self = Self::Adrift {
                    term,
                    ask_at,
                    for_silence,
                }
            }
            Self::Adrift {
                for_silence: it, ..
            } => *it &= for_silence,
            Self::Unbriefed { .. } => {}
        }
    }

    /// A link loses nothing unannounced, so a silence that is over has changed nothing.
    pub fn tighten(&mut self, is_heard: impl Fn(HostId) -> bool) {
        if let Self::Adrift {
            term,
            for_silence: true,
            ..
        } = *self
            && is_heard(term.host)
        {
            *self = Self::Led(term);
        }
    }

    /// Asks for a share by then, unless one comes first.
    pub fn seek(&mut self, by: Nanos) {
        self.loosen(by, false);
        self.postpone(self.ask_at().map_or(by, |at| at.min(by)));
    }

    pub fn postpone(&mut self, until: Nanos) {
        if let Self::Unbriefed { ask_at } | Self::Adrift { ask_at, .. } = self {
            *ask_at = until;
            self.loosen(until, false);
        }
    }
}

/// What it has had of the steward's orders since its last share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Orders {
    Whole,
    /// Some may have been lost, and a reroute with them.
    Broken,
    /// A verdict has come after that. It may be about other flows, so all waits for a new share.
    Ignored,
}

/// Whether its ticket is known to be admitted. It serves readers only with the owner's key, and
/// once its disk says so, it deletes nothing without proof of release.
#[derive(Clone, Copy)]
pub enum Admission {
    Unheard,
    /// A steward has said so, and given the owner's key.
    Heard([u8; 16]),
    /// It has stored that too, as a host does that may save the coflow's bytes.
    Stored([u8; 16]),
    /// An earlier boot stored it, and no steward has given the key since.
    Restored,
}

impl Admission {
    pub fn key(self) -> Option<[u8; 16]> {
        match self {
            Self::Heard(key) | Self::Stored(key) => Some(key),
            Self::Unheard | Self::Restored => None,
        }
    }

    pub fn is_stored(self) -> bool {
        matches!(self, Self::Stored(_) | Self::Restored)
    }

    pub fn hear(&mut self, key: [u8; 16]) {
        *self = match self.is_stored() {
            true => Self::Stored(key),
            false => Self::Heard(key),
        };
    }
}

/// How the coflow ends, as far as this host knows. Only a reroute leads back to `Open`.
pub enum Outcome {
    Open,
    /// It cannot complete, for what a peer has sent or failed to answer.
    Blaming(Box<Error>),
    /// It cannot complete, for lack of room on this host.
    Doomed(Box<Error>),
    Complete,
    Failed(Box<Error>),
}

impl Outcome {
    pub fn is_decided(&self) -> bool {
        matches!(self, Self::Complete | Self::Failed(_))
    }

    /// Why the coflow cannot complete, while the verdict is awaited.
    pub fn fault(&self) -> Option<&Error> {
        match self {
            Self::Blaming(error) | Self::Doomed(error) => Some(error),
            Self::Open | Self::Complete | Self::Failed(_) => None,
        }
    }
}

impl From<Verdict> for Outcome {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Complete => Self::Complete,
            Verdict::Failed(error) => Self::Failed(error),
        }
    }
}

/// Whether an earlier boot may have acknowledged flows that this one lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Past {
    /// It has not, or they have been asked for.
    Settled,
    /// It may have, so they are asked for once a share is known not to be the first.
    Unsure,
    /// It may have had this share, and so also the batches that follow it.
    Replayed,
}

//! The datagrams that carry hints. Any may be lost, repeated or late.

use serde::{Deserialize, Serialize};

use super::board::{Ailment, Serial, Word};
use crate::HostId;
use crate::control::positional;
use crate::io::kind;

/// Stands where other datagrams have the wire version.
const MARK: u8 = 0xff;
/// The most that a word takes, and all else in a datagram.
pub const WORD_BYTES: u64 = 15;
pub const HEAD_BYTES: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    Direct,
    /// For a third host to pass on, and as it does.
    To(HostId),
    From(HostId),
}

/// What an answer repeats of its question.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    /// The asker's clock, in microseconds that wrap.
    pub stamp: [u8; 4],
    /// The question has the asker's words after the first serial, up to the second.
    pub serials: [Serial; 2],
    pub is_repeat: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// It may tell the host what the asker has found it to be.
    Question(Option<Ailment>),
    /// With the least time between two looks that the host can afford.
    Answer { pause_ms: u16 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub way: Way,
    pub echo: Echo,
    pub purpose: Purpose,
    pub boot: [u8; 4],
    pub words: Vec<(HostId, Word)>,
}

impl Note {
    pub fn is_in(datagram: &[u8]) -> bool {
        datagram.starts_with(&[kind::CONTROL, MARK])
    }

    pub fn encode(&self) -> Vec<u8> {
        positional::encode(&(kind::CONTROL, MARK, self))
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        positional::decode(datagram.strip_prefix(&[kind::CONTROL, MARK])?)
    }
}

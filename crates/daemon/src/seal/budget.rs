//! Bounds the work that datagrams cause before they are authentic.
//!
//! **Each cause has a budget of its own,** and a stranger can spend none that a first session needs.

use tagflow_protocol::{Nanos, SECOND};

#[derive(Clone, Copy)]
pub(super) enum Cause {
    /// The first message of a handshake, with the right [countersign](super::handshake).
    Greeting,
    /// A datagram under unknown keys, in the name of a host with no session. The handshake that it starts ends that.
    LostKeys,
    /// The same for a host that has one. That is rarely true, and anyone can say it again and again.
    OtherKeys,
    /// Anything that costs no work on the curve until it is authentic.
    Cheap,
}

impl Cause {
    fn most_per_second(self) -> u32 {
        match self {
            Self::OtherKeys => 200,
            Self::Greeting | Self::LostKeys | Self::Cheap => 4_000,
        }
    }
}

#[derive(Default)]
pub(super) struct Budget {
    second: u64,
    spent: [u32; 4],
}

impl Budget {
    /// Returns whether there was any left.
    pub fn spend(&mut self, now: Nanos, cause: Cause) -> bool {
        if self.second != now / SECOND {
            (self.second, self.spent) = (now / SECOND, [0; 4]);
        }
        let spent = &mut self.spent[cause as usize];
        *spent = spent.saturating_add(1);
        *spent <= cause.most_per_second()
    }
}

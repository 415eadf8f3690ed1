//! Spares most messages an acknowledgement of their own, which would wake two hosts.
//!
//! Each datagram says whether its sender *awaits* an acknowledgement. If not, that rides on a later datagram or
//! goes at leisure, and the sender repeats only after that time. Invariants:
//!
//! 1. **Haste decides when a loss is repaired, and never whether.**
//! 2. **A loss that anyone waits on is repaired within a timeout.** An answer is unawaited only while it is the sole
//!    acknowledgement of awaited bytes. If it is lost the peer repeats those, and is sent it again.
//!
//! `journal/quiet-stages.md` has the measurements.

use super::{Link, Peer};
use crate::Nanos;

/// So that no unawaited bytes are in flight at two ticks in a row, which would count as silence.
const LEISURES_PER_TICK: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    Prompt,
    /// The same, but it tends to follow a message from the peer.
    Answer,
    /// It leaves at once, but nobody waits for it.
    Unhurried,
}

impl Link {
    /// The longest that an acknowledgement waits if it is not awaited.
    pub(super) fn leisure(&self) -> Nanos {
        (self.tick / LEISURES_PER_TICK).max(self.pace.ack_delay())
    }

    /// When to acknowledge what has just come. Those that are not awaited share a wake-up.
    pub(super) fn ack_time(&self, now: Nanos, is_awaited: bool) -> Nanos {
        let (soon, leisure) = (now + self.pace.ack_delay(), self.leisure());
        match is_awaited {
            true => soon,
            false => soon.max((now / leisure + 1) * leisure),
        }
    }
}

impl Peer {
    /// Call it before each datagram, with the most that it could take. Returns whether that awaits an acknowledgement.
    pub(super) fn review_haste(&mut self, room: u64) -> bool {
        let out = &mut self.outbound;
        let is_sole_ack =
            std::mem::take(&mut self.is_ack_awaited) && !self.got_repeat && !out.in_flight();
        if out.is_repeating() || out.end() - out.offset() > room {
            out.await_all();
        } else if !is_sole_ack {
            out.await_answers();
        }
        out.is_awaited()
    }
}

#[cfg(test)]
mod tests {
    use super::super::Event;
    use super::super::clock::Clock;
    use super::*;
    use crate::{HostId, MILLISECOND as MS, SECOND};

    /// Host 1 answers each message that starts with `?`.
    #[derive(Default)]
    struct Talk {
        /// When each datagram left.
        sent: Vec<Nanos>,
        heard: Vec<(Nanos, Vec<u8>)>,
    }

    /// Host 0 says these things, and the datagrams with the `lost` numbers are lost.
    fn talk(script: &[(Nanos, &[u8], Haste)], lost: &[usize]) -> Talk {
        let mut links = [1, 2].map(|boot| Link::new(0, boot, 1 << 30, 1_200, 60 * SECOND));
        let mut talk = Talk::default();
        for now in (0..2_000).map(|ms| ms * MS) {
            for &(_, message, haste) in script.iter().filter(|it| it.0 == now) {
                links[0].send_with(now, 1, message, haste);
            }
            for from in [0, 1] {
                links[from].handle_timeout(now);
                while let Some((_, bytes)) = links[from].poll_transmit(now, &Clock::new(0, 0)) {
                    if !lost.contains(&talk.sent.len()) {
                        links[1 - from].receive(now, from as HostId, &bytes);
                    }
                    talk.sent.push(now);
                }
                while let Some(Event::Message { bytes, .. }) = links[1 - from].poll_event() {
                    if bytes[0] == b'?' {
                        links[1].send_with(now, 0, b"answer", Haste::Answer);
                    }
                    talk.heard.push((now, bytes));
                }
            }
            assert!(!lost.is_empty() || links.iter().all(|it| it.doubted().is_empty()));
        }
        assert!(links.iter().all(|it| it.backlog == 0));
        talk
    }

    fn time_of_last(talk: &Talk, message: &[u8]) -> Nanos {
        talk.heard.iter().rfind(|it| it.1 == message).unwrap().0
    }

    #[test]
    fn questions_and_unhurried_messages_within_a_leisure_share_one_acknowledgement() {
        let script = [
            (0, &b"?"[..], Haste::Prompt),
            (20 * MS, b"?", Haste::Prompt),
            (40 * MS, b"news", Haste::Unhurried),
            (60 * MS, b"news", Haste::Unhurried),
        ];
        let sent = talk(&script, &[]).sent;
        assert_eq!(sent, [0, 0, 20, 20, 40, 60, 100].map(|ms| ms * MS));
    }

    #[test]
    fn a_lost_answer_is_repaired_as_soon_as_a_lost_question() {
        let script = [(0, &b"?"[..], Haste::Prompt)];
        let [question, answer] = [0, 1].map(|it| time_of_last(&talk(&script, &[it]), b"answer"));
        assert!(question > 0 && question < 50 * MS && answer == question);
    }

    #[test]
    fn a_lost_answer_is_repaired_promptly_though_a_later_datagram_acknowledges_its_question() {
        for second in [&b"news"[..], b"?"] {
            let script = [(0, &b"?"[..], Haste::Prompt), (MS, second, Haste::Prompt)];
            assert!(time_of_last(&talk(&script, &[1]), b"answer") < 50 * MS);
        }
    }

    #[test]
    fn a_lost_unhurried_message_is_repeated_at_leisure_unless_a_prompt_one_is_behind_it() {
        let script = [
            (0, &b"news"[..], Haste::Unhurried),
            (MS, b"call", Haste::Prompt),
        ];
        let alone = time_of_last(&talk(&script[..1], &[0]), b"news");
        assert!((100 * MS..200 * MS).contains(&alone));
        assert!(time_of_last(&talk(&script, &[0]), b"call") < 50 * MS);
    }
}

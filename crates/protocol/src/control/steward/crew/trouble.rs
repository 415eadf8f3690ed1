//! Tells a client which members to go on without: the silent ones, and the far slower.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use super::stragglers::{Contestant, FAR_SLOWER};
use super::{Crew, Mark, MemberView};
use crate::control::context::{Context, Stewardship};
use crate::request::{Holdup, Trouble};
use crate::transport::Gait;
use crate::{HostId, MILLISECOND, Nanos};

/// How often members are polled for a client that watches. Shorter stages cost nothing.
/// See `journal/reroutes.md`.
const LOOK_EVERY: Nanos = 250 * MILLISECOND;

impl MemberView {
    /// A receiver that has all its flows holds their only copies.
    pub(super) fn is_needed(&self) -> bool {
        self.receives > 0 || !self.is_done()
    }
}

impl Crew {
    pub fn troubles<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (HostId, Trouble)> {
        let stragglers = self.stragglers.iter().flat_map(|it| it.slow());
        let stragglers = stragglers.filter_map(|&host| self.member(host));
        let odd = (self.members.doubted(cx)).chain(self.members.marked(Mark::Lagging));
        let odd = BTreeMap::from_iter(odd.chain(stragglers).map(|it| (it.host, it)));
        let needed = odd.into_values().filter(|member| member.is_needed());
        let needed = needed.filter(|member| !self.has_heir(cx, member.host));
        let usual = LazyCell::new(|| [0, 1].map(|way| self.members.usual_rate(way)));
        needed.filter_map(move |member| {
            // A link that fails is slow both ways as a rule, and a host is surer of its uplink.
            let left = [!member.is_done(), !member.is_saved()];
            let lags = |way: usize| match member.gaits[way] {
                Gait::Lags(rate) => left[way] && FAR_SLOWER * rate.bytes() < usual[way],
                _ => false,
            };
            let slow = (0..2).any(lags)
                || (self.stragglers.as_ref()).is_some_and(|all| all.is_slow(member.host));
            let silent = cx.link().is_silent(member.host).then(|| {
                match cx.link().is_behind(cx.now(), member.host) {
                    true => Trouble::Slow,
                    false => Trouble::Silent,
                }
            });
            let trouble = silent.or((slow && !member.is_done()).then_some(Trouble::Slow));
            Some((member.host, trouble?))
        })
    }

    /// Looks at the members from time to time, for as long as a client is `watching`.
    pub fn keep_lookout(&mut self, cx: &mut Context, watching: bool) {
        if !watching {
            return self.look_at = None;
        }
        let last = self.polled_at.unwrap_or(self.gathered_at);
        if *self.look_at.get_or_insert(last + LOOK_EVERY) <= cx.now() {
            self.poll(cx);
            let needed = self.members.iter().filter(|member| member.is_needed());
            let paid_at = cx.book_polls(needed.count());
            self.look_at = Some(paid_at.max(cx.now() + LOOK_EVERY));
        }
    }

    /// Judges by the answers to the last poll.
    pub(super) fn find_stragglers(&mut self, cx: &Context) {
        let standing = |member: &MemberView| Contestant {
            host: member.host,
            flows: [member.sends, member.receives],
            excused: cx.link().is_silent(member.host)
                || matches!(member.holdup, Some(Holdup::LateSource | Holdup::NoRoom)),
        };
        let busy = self.members.iter().filter(|member| !member.is_done());
        let busy: Vec<_> = busy.map(standing).collect();
        let stragglers = self.stragglers.get_or_insert_default();
        let most = self
            .members
            .iter()
            .map(|member| member.progress.bytes)
            .max();
        stragglers.on_progress(most.unwrap_or(0), cx.now() - self.gathered_at);
        let done = || self.members.iter().filter(|member| member.is_done());
        let finished = [
            done().any(|it| it.sends > 0),
            done().any(|it| it.receives > 0),
        ];
        stragglers.judge(cx.now(), &busy, finished);
    }

    /// Whether a member that has yet to answer seems to be silent, and has not proved to be.
    fn has_doubts(&self, cx: &Context, seems: impl Fn(HostId) -> bool) -> bool {
        let unchecked = self.members.doubted(cx).filter(|it| it.checked < it.shared);
        (unchecked.map(|it| it.host)).any(|host| seems(host) && !cx.link().is_silent(host))
    }

    /// When to see if it has.
    pub fn doubt_deadline(&self, cx: &Context) -> Option<Nanos> {
        let link = cx.link();
        let seems = |host| link.is_rumoured(host) || link.is_doubtful(host);
        (self.has_doubts(cx, seems)).then(|| cx.now() + link.pace().timeout())
    }

    /// Whether a call has waited long enough for the members. A dead one takes up to a tick more to
    /// prove silent, and the answer should say so.
    pub fn has_waited(&self, cx: &Context, until: Nanos) -> bool {
        until + cx.link().patience() <= cx.now() || (until <= cx.now() && self.is_beyond_doubt(cx))
    }

    /// Whether each member that has yet to answer either seems to be alive, or has proved silent.
    pub fn is_beyond_doubt(&self, cx: &Context) -> bool {
        !self.has_doubts(cx, |host| cx.link().is_doubtful(host))
    }
}

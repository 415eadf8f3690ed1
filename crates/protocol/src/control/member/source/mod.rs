//! One source on its sending host, and the flows that it feeds.

mod opening;
mod sheaf;
mod terms;

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};

use self::sheaf::Sheaf;
use self::terms::Terms;
use super::shared_files::Look;
use crate::control::context::{Context, Flows};
use crate::control::message::ToMember;
use crate::control::record::sums::{MOST_NARROW_FLOWS, content_term};
use crate::control::shares::{Feed, Naming, Targets};
use crate::io::{FileState, Footing, History, Output, SourceInfo, SourceRef, Writers};
use crate::manifest::Extent;
use crate::request::{Code, Error};
use crate::sparse::Sparse;
use crate::transport::{Outgoing, Port, bundle};
use crate::{Digest, FlowId, FlowKey, FlowMeta, HostId, Nanos, Stamp, manifest};

/// The driver's names for the sources that are open on this host.
#[derive(Default)]
pub struct Tokens {
    last: u64,
    open: BTreeMap<u64, FlowKey>,
}

impl Tokens {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// The first flow of the source that has this token.
    pub fn get(&self, token: u64) -> Option<FlowKey> {
        self.open.get(&token).copied()
    }
}

/// What a source was when it was last opened before the verdict. It is stored once it has
/// its sum, or all its flows are delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Fingerprint {
    /// Its sum, if the driver or all the receivers have said.
    #[n(0)]
    pub content: Option<Digest>,
}

/// Where a coflow stands when one of its sources is opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Undecided,
    Complete,
}

/// Which of [`Stamp`]'s variants an opening's flows have.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    First,
    Again,
    /// After the verdict, with the source's recorded sum.
    Proven,
    /// After the verdict, with another. It offers only the flows that have the terms asked for.
    Changed,
}

struct Opening {
    info: SourceInfo,
    kind: Kind,
    /// It is a later opening, and offers nothing until the log has its sum.
    awaits_note: bool,
    /// The parts whose digests have come with their acknowledgements, and the sum of those.
    heard: Vec<bool>,
    heard_sum: Digest,
}

impl Opening {
    fn meta(&self, part: usize) -> FlowMeta {
        let stamp = match (self.kind, self.info.digests.get(part).copied()) {
            (_, None) => Stamp::Quiet(self.info.opening),
            (Kind::First, Some(digest)) => Stamp::First(digest),
            (Kind::Again, Some(digest)) => Stamp::Again(digest),
            (Kind::Proven | Kind::Changed, Some(digest)) => Stamp::Proven(digest),
        };
        let length = self.info.lengths[part];
        FlowMeta { length, stamp }
    }

    fn precedes_verdict(&self) -> bool {
        matches!(self.kind, Kind::First | Kind::Again)
    }
}

/// An opening that counts only if its call's first second excuses [its doubt](SourceInfo::doubted_until).
pub struct Doubted {
    pub info: SourceInfo,
    /// It would vouch for the opening after a restart, so it is not stored yet.
    pub footing: Option<Footing>,
}

pub struct Source {
    /// Its flow to the first target. The others follow, unless it is a sheaf.
    first: FlowKey,
    sheaf: Option<Box<Sheaf>>,
    files: manifest::Source,
    pub late: bool,
    declared_bytes: u64,
    pub targets: Arc<Targets>,
    /// The length of the log that came before it.
    pub before: u32,
    /// Which targets still need their flows, and how many do.
    wanted: Vec<bool>,
    left: usize,
    /// Set while the driver has the source, or is looking for it.
    token: Option<u64>,
    opening: Option<Box<Opening>>,
    pub fingerprint: Option<Fingerprint>,
    /// The fingerprint has yet to be stored.
    pub is_unstored: bool,
    /// Its sum in the register of a complete coflow, once a receiver has asked for it again.
    pub recorded: Option<Digest>,
    /// Before the verdict, the sum that the steward knows it to have had.
    pub expected: Option<Digest>,
    /// Its fingerprint is from its first opening.
    is_first: bool,
    /// The driver was last asked for its digests too.
    checked: bool,
    writers: Writers,
    /// The driver has been asked for the digests of the present opening.
    is_summing: bool,
    pub doubted: Option<Box<Doubted>>,
    pub call: Naming,
    /// When this host heard of it.
    pub named_at: Nanos,
    pub history: History,
    /// The lengths of its extents' files, if some extent runs to the end of its file.
    ends: Box<[u64]>,
    /// Its last [`Look::at`].
    pub looked_at: Option<u64>,
    /// A receiver asked for it again, and must hear if it cannot have it.
    asked: bool,
    /// After the verdict, the terms that receivers know their parts to have had.
    asked_terms: Sparse<BTreeMap<usize, Digest>>,
    terms: Terms,
    /// An earlier opening may have sent some of it.
    pub again: bool,
}

impl Source {
    pub fn new(first: FlowKey, feed: Feed, targets: Arc<Targets>) -> Self {
        Self {
            first,
            sheaf: None,
            files: feed.source,
            late: feed.late,
            declared_bytes: feed.bytes.unwrap_or(0),
            wanted: vec![false; targets.hosts.len()],
            targets,
            before: 0,
            left: 0,
            token: None,
            opening: None,
            fingerprint: None,
            is_unstored: false,
            recorded: None,
            expected: None,
            is_first: false,
            checked: false,
            writers: Writers::Await,
            is_summing: false,
            doubted: None,
            call: Naming::default(),
            named_at: 0,
            history: History::default(),
            ends: Box::default(),
            looked_at: None,
            asked: false,
            asked_terms: Sparse::default(),
            terms: Terms::default(),
            again: false,
        }
    }

    pub fn parts(&self) -> usize {
        self.wanted.len()
    }

    pub fn first_flow(&self) -> FlowId {
        self.first.flow
    }

    /// Which of its parts a flow is, if any.
    pub fn part_of(&self, flow: FlowId) -> Option<usize> {
        let part = match &self.sheaf {
            Some(sheaf) => sheaf.indexes.binary_search(&flow.index).ok()?,
            None => flow.index.checked_sub(self.first.flow.index)? as usize,
        };
        (self.first.flow.batch == flow.batch && part < self.parts()).then_some(part)
    }

    /// The keys of its files.
    pub fn paths(&self) -> Vec<u64> {
        match self.files.unwrapped() {
            manifest::Source::Partitioned { path, index }
            | manifest::Source::Ranges { path, index, .. } => {
                vec![FileState::key(path), FileState::key(index)]
            }
            manifest::Source::Slices { prefix, files, .. } => {
                let names = files.iter().flat_map(|(data, index)| [data, index]);
                Vec::from_iter(names.map(|name| FileState::key(&(prefix.clone() + name))))
            }
            _ => Vec::from_iter(self.extents().iter().map(|it| FileState::key(&it.path))),
        }
    }

    /// Where the bytes that it takes from its `nth` file start, or 0 if an index says.
    pub fn start_in(&self, nth: usize) -> u64 {
        self.extents().get(nth).map_or(0, |it| it.offset)
    }

    fn extents(&self) -> &[Extent] {
        self.files.extents()
    }

    /// For an opening that has been accepted. With `is_free`, it had no sum to be compared with.
    pub fn look(&mut self, tokens: &mut Tokens, files: &[FileState], is_free: bool) -> Look {
        if self.extents().iter().any(|it| it.length.is_none()) && is_free {
            self.ends = files.iter().map(|file| file.length).collect();
        }
        // The flows of a free opening are read from now on, and a check was made after it was asked for.
        tokens.last += 1;
        let at = self.token.filter(|_| !is_free).unwrap_or(tokens.last);
        let own_call = if self.late {
            self.first.flow.index + 1
        } else {
            0
        };
        Look {
            first: self.first.flow,
            at,
            is_free,
            is_first: self.looked_at.replace(at).is_none(),
            call: u64::from(self.first.flow.batch) << 32 | u64::from(own_call),
        }
    }

    /// Has a source that is closed read again, to see that it still makes its sum. If it `may_grow`,
    /// its extents end where they did. No receiver hears of that, unless the sum is not known.
    pub fn verify(
        &mut self,
        cx: &mut Context,
        tokens: &mut Tokens,
        net: &mut Port,
        may_grow: bool,
    ) {
        if self.content().is_none() {
            return self.open(cx, tokens, net, Phase::Undecided);
        }
        let mut files = self.files.clone();
        let ends = self.ends.iter().filter(|_| may_grow);
        for (extent, end) in files.extents_mut().into_iter().flatten().zip(ends) {
            extent
                .length
                .get_or_insert(end.saturating_sub(extent.offset));
        }
        (self.writers, self.checked) = (Writers::Allow, true);
        self.ask_for(cx, tokens, files, Phase::Undecided);
    }

    /// Returns how many things it looked at.
    pub fn audit(&self) -> usize {
        assert_eq!(self.left, self.wanted_parts().count());
        self.parts()
    }

    /// Whether the driver has it, or is looking for it.
    pub fn is_open(&self) -> bool {
        self.token.is_some()
    }

    /// Whether the driver has been asked for it, and has yet to answer.
    pub fn is_opening(&self) -> bool {
        self.token.is_some() && self.opening.is_none()
    }

    /// Whether it was closed with no opening accepted.
    pub fn has_failed(&self) -> bool {
        self.fingerprint.is_none() && !self.is_open() && !self.is_wanted()
    }

    pub fn is_stalled(&self, net: &Port) -> bool {
        self.token.is_some_and(|token| net.is_stalled(token))
    }

    /// Whether it is open, and its flows are on average small enough to share bundles with other sources'.
    pub fn is_small(&self) -> bool {
        self.opening.as_deref().is_some_and(|Opening { info, .. }| {
            info.disk.is_some() && self.bytes() <= self.parts() as u64 * bundle::MOST_FLOW_BYTES
        })
    }

    /// What its flows come to, if it is open.
    pub fn bytes(&self) -> u64 {
        let lengths = self.opening.iter().flat_map(|it| &it.info.lengths);
        lengths.copied().fold(0, u64::saturating_add)
    }

    pub fn is_wanted(&self) -> bool {
        self.left > 0
    }

    pub fn wanted_parts(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.parts()).filter(|&part| self.wanted[part])
    }

    /// Receivers that have yet to acknowledge a flow on offer.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> + '_ {
        let offered = self.wanted_parts().filter(|_| self.is_on_offer());
        offered.map(|part| self.targets.hosts[part])
    }

    pub fn want_all(&mut self) {
        self.wanted.fill(true);
        self.left = self.parts();
    }

    pub fn want_again(&mut self, part: usize) {
        self.left += usize::from(!std::mem::replace(&mut self.wanted[part], true));
        self.asked = true;
    }

    pub fn ask_by_term(&mut self, part: usize, term: Digest) {
        self.asked_terms.edit(|all| all.insert(part, term));
    }

    /// The receiver no longer wants a flow that it asked for again.
    pub fn decline(&mut self, net: &mut Port, part: usize) {
        if self.wanted[part] {
            net.cancel(self.key(part));
        }
        self.forgo(part);
    }

    fn forgo(&mut self, part: usize) {
        self.left -= usize::from(std::mem::take(&mut self.wanted[part]));
        if let Some(opening) = &mut self.opening {
            // When it asks next, the source may have been put right.
            opening.heard[part] = true;
        }
    }

    /// Of these parts, forgoes those that it cannot vouch for, and tells their receivers what they are now.
    pub fn answer_with_terms(&mut self, cx: &mut Context, parts: Vec<usize>) {
        let mut by_receiver = BTreeMap::<HostId, Vec<_>>::new();
        for part in parts {
            let Some(Opening { info, .. }) =
                (self.opening.as_deref()).filter(|it| it.kind == Kind::Changed)
            else {
                return;
            };
            let flow = self.key(part).flow;
            let term = content_term(flow, info.lengths[part], info.digests[part]);
            if self.asked_terms.get(&part).or(self.saved_term(part)) != Some(&term) {
                let receiver = self.targets.hosts[part];
                by_receiver.entry(receiver).or_default().push((flow, term));
                self.forgo(part);
            }
        }
        for (receiver, terms) in by_receiver {
            cx.tell_member(receiver, self.first.ticket, ToMember::Terms(terms));
        }
    }

    pub fn offered_to(&self, receiver: HostId) -> impl Iterator<Item = FlowId> + '_ {
        let parts = self
            .wanted_parts()
            .filter(move |&part| self.targets.hosts[part] == receiver);
        parts.map(|part| self.key(part).flow)
    }

    pub fn on_delivered(&mut self, part: usize, digest: Option<Digest>) {
        let flow = self.key(part).flow;
        if let Some((opening, digest)) = self
            .opening
            .as_ref()
            .zip(digest.filter(|_| self.terms.are_kept()))
        {
            self.note_term(part, content_term(flow, opening.info.lengths[part], digest));
        }
        let Some(opening) = &mut self.opening else {
            return;
        };
        self.left -= usize::from(std::mem::take(&mut self.wanted[part]));
        if let Some(digest) = digest.filter(|_| !std::mem::replace(&mut opening.heard[part], true))
        {
            let term = content_term(flow, opening.info.lengths[part], digest);
            match &mut self.sheaf {
                Some(sheaf) => sheaf.terms[part] = Some(term),
                None => opening.heard_sum = opening.heard_sum.plus(term),
            }
        }
        let ended = self.left == 0 && opening.precedes_verdict() && self.sheaf.is_none();
        let unsummed = self.fingerprint.as_mut().filter(|it| it.content.is_none());
        if let Some(fingerprint) = unsummed.filter(|_| ended) {
            fingerprint.content = (!opening.heard.contains(&false)).then_some(opening.heard_sum);
            self.is_unstored = true;
        }
    }

    /// The sum of its first opening, if that is known and it is for this host to tell the steward.
    pub fn wide_sum(&self) -> Option<Digest> {
        let is_wide = self.parts() > MOST_NARROW_FLOWS;
        (self.fingerprint?.content).filter(|_| is_wide && self.is_first)
    }

    /// The sum that the log must have before it offers anything.
    pub fn unnoted_sum(&self) -> Option<Digest> {
        let awaits_note = self.opening.as_ref()?.awaits_note;
        self.fingerprint?.content.filter(|_| awaits_note)
    }

    /// The log has this sum. Returns whether it was waiting for that.
    pub fn on_noted(&mut self, sum: Digest) -> bool {
        let is_awaited = self.unnoted_sum() == Some(sum);
        if let Some(opening) = self.opening.as_mut().filter(|_| is_awaited) {
            opening.awaits_note = false;
        }
        is_awaited
    }

    fn is_on_offer(&self) -> bool {
        self.opening.as_ref().is_some_and(|it| !it.awaits_note)
    }

    /// The flows on offer to any of these hosts, which must be in order.
    pub fn offered_to_any(&self, hosts: &[HostId]) -> impl Iterator<Item = FlowId> {
        let is_to = |&part: &usize| hosts.binary_search(&self.targets.hosts[part]).is_ok();
        let parts = self.wanted_parts().filter(|_| self.is_on_offer());
        parts.filter(is_to).map(|part| self.key(part).flow)
    }

    /// Whether a flow can be offered as the source is open now.
    pub fn carries_on(&self, part: usize, phase: Phase) -> bool {
        // A flow that was delivered may have been wrong, and nothing guards a checked source.
        let is_fresh = |opening: &Opening| !opening.precedes_verdict() && !opening.heard[part];
        (self.opening.as_deref()).is_some_and(|it| phase == Phase::Undecided || is_fresh(it))
    }

    pub fn offer(&self, transport: &mut Port, part: usize) {
        if let Some((token, opening)) = self.token.zip(self.opening.as_ref())
            && !opening.awaits_note
            && self.wanted[part]
        {
            let flow = Outgoing {
                key: self.key(part),
                to: self.targets.hosts[part],
                meta: opening.meta(part),
                source: SourceRef {
                    token,
                    part: part as u32,
                },
                receiver_load: self.targets.loads.get(part).copied(),
            };
            transport.send_from(flow, opening.info.disk);
        }
    }

    /// Tells the receivers that asked for flows again that they cannot have them.
    pub fn refuse(&self, cx: &mut Context, error: &Error) {
        for part in self.wanted_parts().filter(|_| self.asked) {
            let lost = ToMember::Lost(vec![self.key(part).flow], error.clone());
            cx.tell_member(self.targets.hosts[part], self.first.ticket, lost);
        }
    }

    /// Takes its flows off offer, and gives it back to the driver. They are still wanted.
    pub fn withdraw(&mut self, cx: &mut Context, tokens: &mut Tokens, transport: &mut Port) {
        (self.is_summing, self.doubted) = (false, None);
        if self.opening.take().is_some_and(|it| !it.awaits_note) {
            self.wanted_parts()
                .for_each(|part| transport.cancel(self.key(part)));
        }
        if let Some(token) = self.token.take() {
            tokens.open.remove(&token);
            cx.output(Output::CloseSource { token });
        }
    }

    pub fn close(&mut self, cx: &mut Context, tokens: &mut Tokens, transport: &mut Port) {
        self.withdraw(cx, tokens, transport);
        self.wanted.fill(false);
        self.left = 0;
    }

    fn key(&self, part: usize) -> FlowKey {
        let mut key = self.first;
        key.flow.index = match &self.sheaf {
            Some(sheaf) => sheaf.indexes[part],
            None => key.flow.index.wrapping_add(part as u32),
        };
        key
    }
}

pub fn too_short(what: &str, bytes: u64, declared: u64) -> Error {
    let message = format!(
        "{what} has {bytes} bytes, and the manifest declares {declared}; a guess belongs in `estimate`"
    );
    Error::new(Code::SourceChanged, message)
}

pub fn source_changed(FlowId { batch, index }: FlowId, sender: Option<HostId>) -> Error {
    let place = sender.map_or(String::new(), |host| format!(" on host {host}"));
    let message =
        format!("the source of flow {index} in batch {batch} changed{place} after it was opened");
    Error {
        host: sender,
        ..Error::new(Code::SourceChanged, message)
    }
}

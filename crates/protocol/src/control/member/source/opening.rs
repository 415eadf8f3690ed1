//! Has the driver open a source, and judges what it finds.

use super::{Fingerprint, Kind, Opening, Phase, Source, Tokens, source_changed, too_short};
use crate::control::context::{Context, Flows};
use crate::control::record::sums::content_term;
use crate::io::{Output, SourceInfo, Writers};
use crate::request::{Code, Error};
use crate::transport::Port;
use crate::{Digest, FlowId, manifest};

impl Source {
    /// Asks the driver for the source afresh, unless it is being opened. Before the verdict every
    /// receiver must then compare what it has, so that they all have one version.
    pub fn open(&mut self, cx: &mut Context, tokens: &mut Tokens, net: &mut Port, phase: Phase) {
        if self.is_opening() {
            return;
        }
        self.ask_afresh(cx, tokens, net, phase);
    }

    /// The same, even if it is being opened.
    pub fn ask_afresh(
        &mut self,
        cx: &mut Context,
        tokens: &mut Tokens,
        net: &mut Port,
        phase: Phase,
    ) {
        // No call vouches for a late one, so only its writer's leaving shows that a version is whole.
        self.writers = match self.late && !self.is_known(phase) {
            true => Writers::Await,
            false => Writers::Allow,
        };
        self.ask_driver(cx, tokens, net, phase);
    }

    /// Whether something will show if it has other bytes than were submitted.
    fn is_known(&self, phase: Phase) -> bool {
        phase == Phase::Complete || self.content().is_some() || self.files.crc32c().is_some()
    }

    /// Whether only its sum in the log binds it.
    pub fn needs_sum(&self) -> bool {
        !self.files.is_self_bound()
    }

    /// Has a source that is on offer read a second time, unless that has been asked or it has a sum.
    pub fn ask_for_sum(&mut self, cx: &mut Context, rank: u64) {
        if let Some(token) = self
            .token
            .filter(|_| self.opening.is_some() && !self.has_sum())
            && !std::mem::replace(&mut self.is_summing, true)
        {
            let ticket = self.first.ticket;
            cx.output(Output::SumSource {
                token,
                ticket,
                rank,
            });
        }
    }

    /// The log's lack of a sum shows that a file is still its call's only if that call waited for it, and the log is whole.
    pub fn check_vouched_for(&self, info: &SourceInfo, has_gone_back: bool) -> Result<(), Error> {
        let cause = match (self.call.is_binding, has_gone_back) {
            _ if !self.needs_sum() || self.content().is_some() => return Ok(()),
            (true, false) if info.doubted_until > self.history.excused_until => {
                "its disk may have lost pages of it"
            }
            (true, false) => return Ok(()),
            (false, _) => "a release before 0.7.0 took its call",
            (_, true) => "most of its coflow's keepers were restored or lost",
        };
        let message = format!(
            "source {:?} has no recorded sum, and {cause}, so it may not have the bytes of its call; submit it under a new ID",
            self.files.name()
        );
        Err(Error::new(Code::SourceMissing, message))
    }

    /// For a check that has failed. A writer may be putting the same bytes back, or finishing a late source,
    /// so the last word is that of one which waits for it. Returns false if this was that one.
    pub fn check_closed(&mut self, cx: &mut Context, tokens: &mut Tokens, net: &mut Port) -> bool {
        let is_due = (self.checked || self.late) && self.writers != Writers::Await;
        if is_due {
            self.writers = Writers::Await;
            self.ask_driver(cx, tokens, net, Phase::Undecided);
        }
        is_due
    }

    fn ask_driver(&mut self, cx: &mut Context, tokens: &mut Tokens, net: &mut Port, phase: Phase) {
        self.withdraw(cx, tokens, net);
        self.checked = match phase {
            Phase::Undecided => {
                self.want_all();
                self.again
            }
            Phase::Complete => true,
        };
        self.ask_for(cx, tokens, self.files.clone(), phase);
    }

    pub(super) fn ask_for(
        &mut self,
        cx: &mut Context,
        tokens: &mut Tokens,
        source: manifest::Source,
        phase: Phase,
    ) {
        tokens.last += 1;
        tokens.open.insert(tokens.last, self.first);
        self.token = Some(tokens.last);
        cx.output(Output::OpenSource {
            token: tokens.last,
            ticket: self.first.ticket,
            source,
            parts: self.parts() as u32,
            is_sheaf: self.is_sheaf(),
            late: self.late && phase == Phase::Undecided && self.fingerprint.is_none(),
            check: self.checked,
            writers: self.writers,
            history: (!self.is_known(phase) && !self.files.is_final()).then_some(self.history),
        });
    }

    /// A sheaf is offered once, so one that has been opened for a check must be broken up.
    pub fn is_rechecked_sheaf(&self) -> bool {
        self.checked && self.is_sheaf()
    }

    pub fn content(&self) -> Option<Digest> {
        self.fingerprint.and_then(|it| it.content).or(self.expected)
    }

    /// What the digests of an opening sum to, if it has any.
    pub fn sum_of(&self, info: &SourceInfo) -> Option<Digest> {
        self.terms_of(info).reduce(Digest::plus)
    }

    pub(super) fn terms_of(&self, info: &SourceInfo) -> impl Iterator<Item = Digest> {
        let parts = info.lengths.iter().zip(&info.digests).enumerate();
        parts.map(|(part, (&length, &digest))| content_term(self.key(part).flow, length, digest))
    }

    /// Takes the digests of a second read. Returns what is to be stored of a sheaf's flows.
    pub fn take_digests(&mut self, info: &SourceInfo) -> Vec<(FlowId, Fingerprint)> {
        self.note_terms(info);
        let mut stamps = Vec::new();
        if self.is_sheaf() {
            for (part, term) in Vec::from_iter(self.terms_of(info).enumerate()) {
                if (self.sheaf.as_mut()).is_some_and(|it| it.terms[part].replace(term).is_none()) {
                    stamps.push((
                        self.key(part).flow,
                        Fingerprint {
                            content: Some(term),
                        },
                    ));
                }
            }
        } else if self.content().is_none() {
            let content = self.sum_of(info);
            (self.fingerprint, self.is_unstored) = (Some(Fingerprint { content }), true);
        }
        stamps
    }

    /// Takes what the driver found, unless that is known to be wrong.
    pub fn accept(
        &mut self,
        cx: &mut Context,
        info: SourceInfo,
        phase: Phase,
    ) -> Result<(), Error> {
        let host = cx.host();
        let changed = || source_changed(self.first.flow, Some(host));
        if info.lengths.len() != self.parts() {
            return Err(changed());
        }
        let content = self.sum_of(&info);
        let same = self.content().map(|before| Some(before) == content);
        // Only its sum can show that a later opening has the version of the earlier ones.
        let is_unproved = self.again && content.is_none();
        let kind = match phase {
            Phase::Complete if info.digests.len() != self.parts() => return Err(changed()),
            Phase::Complete if content == self.recorded => Kind::Proven,
            Phase::Complete => Kind::Changed,
            Phase::Undecided if same == Some(false) || is_unproved => return Err(changed()),
            // It was only verified.
            Phase::Undecided if same.is_some() && !self.is_wanted() => return Ok(()),
            Phase::Undecided if self.again => Kind::Again,
            Phase::Undecided => Kind::First,
        };
        let opening = Opening {
            heard: vec![false; self.parts()],
            heard_sum: Digest::default(),
            awaits_note: kind == Kind::Again,
            info,
            kind,
        };
        if opening.precedes_verdict() {
            self.want_all();
            self.check_declared(&opening.info)?;
            self.note_terms(&opening.info);
            let fingerprint = Fingerprint { content };
            if self.fingerprint.is_none_or(|it| it.content.is_none()) && content.is_some() {
                // After a restart, the sum is proof against a writer and against a power cut.
                self.is_unstored = true;
            }
            (self.fingerprint, self.again) = (Some(fingerprint), true);
            self.is_first = kind == Kind::First;
        }
        self.opening = Some(Box::new(opening));
        if kind == Kind::Changed {
            self.answer_with_terms(cx, self.wanted_parts().collect());
        }
        Ok(())
    }

    fn check_declared(&self, info: &SourceInfo) -> Result<(), Error> {
        let bytes = info.lengths.iter().copied().fold(0, u64::saturating_add);
        if bytes >= self.declared_bytes {
            return Ok(());
        }
        let (FlowId { batch, index }, name) = (self.first.flow, self.files.name());
        let whole = format!("source {name:?}, of flow {index} in batch {batch},");
        Err(too_short(&whole, bytes, self.declared_bytes))
    }
}

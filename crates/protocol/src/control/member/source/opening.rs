//! Has the driver open a source, and judges what it finds.

use super::{Fingerprint, Kind, Opening, Phase, Source, Tokens, source_changed, too_short};
use crate::control::context::{Context, Flows};
use crate::control::record::sums::content_term;
use crate::io::{Output, SourceInfo, Writers};
use crate::request::Error;
use crate::transport::Port;
use crate::{Digest, FlowId, Nanos, manifest};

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
        // With nothing to compare, only a writer's leaving shows that a version is whole.
        self.writers = match self.call {
            _ if self.is_known(phase) => Writers::Allow,
            Some(_) => Writers::Refuse,
            None => Writers::Await,
        };
        self.ask_driver(cx, tokens, net, phase);
    }

    /// Whether something will show if it has other bytes than were submitted.
    fn is_known(&self, phase: Phase) -> bool {
        phase == Phase::Complete || self.content().is_some() || self.declares_crc()
    }

    pub fn declares_crc(&self) -> bool {
        matches!(
            self.files.unwrapped(),
            manifest::Source::Extents {
                crc32c: Some(_),
                ..
            }
        )
    }

    /// Whether the driver was to give up if it found a writer.
    pub fn refuses_writers(&self) -> bool {
        self.writers == Writers::Refuse
    }

    /// Whether this call waits for the driver's first look at it.
    pub fn is_unseen_for(&self, call: u32) -> bool {
        self.call == Some(call) && self.refuses_writers()
    }

    /// When its own call has stopped waiting for it, unless it has yet to be seen during that call.
    pub fn awaited_until(&self, patience: Nanos) -> Option<Nanos> {
        let until = (self.named_at + patience).max(self.history.awaited_until.unwrap_or(0));
        self.call.is_none().then_some(until)
    }

    /// The source was not there when its call came, so the call no longer waits for it.
    pub fn forgo_call(&mut self) {
        (self.call, self.writers) = (None, Writers::Await);
    }

    /// It has found one. A digest will do, if that is taken before the call is answered.
    pub fn allow_writers(&mut self, cx: &mut Context, tokens: &mut Tokens, net: &mut Port) {
        self.writers = Writers::Allow;
        self.ask_driver(cx, tokens, net, Phase::Undecided);
    }

    /// The call whose answer its digests must precede, if it has been asked for such.
    pub fn races(&self) -> Option<u32> {
        (self.call).filter(|_| self.is_opening() && self.writers == Writers::Allow)
    }

    /// For a check that has failed. A writer may be putting the same bytes back, so the last word is
    /// that of one which waits for it. Returns false if this was that one.
    pub fn check_closed(&mut self, cx: &mut Context, tokens: &mut Tokens, net: &mut Port) -> bool {
        let is_due = self.checked && self.writers != Writers::Await;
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
        let is_first_look = self.refuses_writers() && !self.checked;
        assert!(is_first_look || !self.is_sheaf(), "a sheaf is opened once");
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
            urgent: self.call.is_some(),
            history: (!self.is_known(phase)).then_some(self.history),
        });
    }

    pub fn content(&self) -> Option<Digest> {
        self.fingerprint.and_then(|it| it.content).or(self.expected)
    }

    /// What the digests of an opening sum to, if it has any.
    pub fn sum_of(&self, info: &SourceInfo) -> Option<Digest> {
        self.terms_of(info).reduce(Digest::plus)
    }

    fn terms_of(&self, info: &SourceInfo) -> impl Iterator<Item = Digest> {
        let parts = info.lengths.iter().zip(&info.digests).enumerate();
        parts.map(|(part, (&length, &digest))| content_term(self.key(part).flow, length, digest))
    }

    /// Takes the digests that have followed its opening. Returns what is to be stored of a sheaf's flows.
    pub fn take_digests(&mut self, info: &SourceInfo) -> Vec<(FlowId, Fingerprint)> {
        self.holds_call = false;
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
        self.history.awaited_until = None;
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

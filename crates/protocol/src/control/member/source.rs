//! One source on its sending host, and the flows that it feeds.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::control::context::{Context, Flows, Records};
use crate::control::disk::Key;
use crate::control::message::ToMember;
use crate::control::shares::{Feed, Targets};
use crate::control::tally::Tally;
use crate::io::{Output, SourceInfo, SourceRef};
use crate::request::{Code, Error};
use crate::transport::{Outgoing, Port};
use crate::{FlowId, FlowKey, FlowMeta, HostId, Stamp, manifest};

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

/// What a source was when its host first opened it.
#[derive(Clone, Copy, Debug)]
pub struct Fingerprint {
    first: FlowId,
    tally: Tally,
}

impl Fingerprint {
    /// Of a source whose first flow is `first`.
    pub fn new(first: FlowId, info: &SourceInfo) -> Self {
        let of = |part: usize| {
            let index = first.index.wrapping_add(part as u32);
            Tally::of(FlowId { index, ..first }, meta(info, part))
        };
        let tally = (0..info.lengths.len()).map(of).sum();
        Self { first, tally }
    }

    pub fn matches(self, info: &SourceInfo) -> bool {
        Self::new(self.first, info).tally == self.tally
    }
}

pub struct Source {
    /// Its flow to the first target. The others follow.
    first: FlowKey,
    files: manifest::Source,
    pub late: bool,
    declared_bytes: u64,
    targets: Arc<Targets>,
    /// The length of the log that came before it.
    pub before: u32,
    /// Which targets still need their flows, and how many do.
    wanted: Vec<bool>,
    left: usize,
    /// Set while the driver has the source, or is looking for it.
    token: Option<u64>,
    info: Option<SourceInfo>,
    /// What the source was when it was first opened. Nothing else may be sent in its name.
    pub fingerprint: Option<Tally>,
    /// A receiver asked for it again, and must hear if it cannot have it.
    asked: bool,
    /// As it is open now, this host cannot show that it is what was sent before.
    pub in_doubt: bool,
}

impl Source {
    pub fn new(first: FlowKey, feed: Feed, targets: Arc<Targets>, before: u32) -> Self {
        Self {
            first,
            files: feed.source,
            late: feed.late,
            declared_bytes: feed.bytes.unwrap_or(0),
            wanted: vec![false; targets.hosts.len()],
            targets,
            before,
            left: 0,
            token: None,
            info: None,
            fingerprint: None,
            asked: false,
            in_doubt: false,
        }
    }

    pub fn parts(&self) -> usize {
        self.wanted.len()
    }

    pub fn earlier(&self) -> Option<Fingerprint> {
        let (first, tally) = (self.first.flow, self.fingerprint?);
        Some(Fingerprint { first, tally })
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
        self.token.is_some() && self.info.is_none()
    }

    pub fn is_stalled(&self, net: &Port) -> bool {
        self.token.is_some_and(|token| net.is_stalled(token))
    }

    pub fn is_wanted(&self) -> bool {
        self.left > 0
    }

    pub fn wanted_parts(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.parts()).filter(|&part| self.wanted[part])
    }

    /// Receivers that have yet to acknowledge a flow on offer.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> + '_ {
        let offered = self.wanted_parts().filter(|_| self.info.is_some());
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

    pub fn on_delivered(&mut self, part: usize) {
        if self.info.is_some() {
            self.left -= usize::from(std::mem::take(&mut self.wanted[part]));
        }
    }

    /// Asks the driver for the source. Returns false if that was already done.
    pub fn open(&mut self, cx: &mut Context, tokens: &mut Tokens, may_be_late: bool) -> bool {
        if self.token.is_some() {
            return false;
        }
        tokens.last += 1;
        tokens.open.insert(tokens.last, self.first);
        self.token = Some(tokens.last);
        cx.output(Output::OpenSource {
            token: tokens.last,
            ticket: self.first.ticket,
            source: self.files.clone(),
            parts: self.parts() as u32,
            late: may_be_late && self.late && self.fingerprint.is_none(),
        });
        true
    }

    /// Takes what the driver found, if it is what was found before or receivers can tell.
    pub fn verify(
        &mut self,
        cx: &mut Context,
        info: SourceInfo,
        provable: bool,
    ) -> Result<(), Error> {
        let found = Fingerprint::new(self.first.flow, &info).tally;
        let differs = self.fingerprint.is_some_and(|was| was != found);
        if info.lengths.len() != self.parts() || (differs && !provable) {
            return Err(source_changed(self.first.flow, cx.host()));
        }
        let (bytes, declared) = (info.lengths.iter().copied(), self.declared_bytes);
        let bytes = bytes.fold(0, u64::saturating_add);
        // One that was accepted before has been judged already.
        if bytes < declared && self.fingerprint != Some(found) {
            let FlowId { batch, index } = self.first.flow;
            let name = self.files.name();
            let whole = format!("source {name:?}, of flow {index} in batch {batch},");
            return Err(too_short(&whole, bytes, declared));
        }
        self.in_doubt |= differs;
        if self.fingerprint.is_none() && !self.in_doubt {
            self.fingerprint = Some(found);
            cx.store(Key::Stamp(self.first.ticket, self.first.flow), &found);
        }
        self.info = Some(info);
        Ok(())
    }

    pub fn offer(&self, transport: &mut Port, part: usize) {
        if let Some((token, info)) = self.token.zip(self.info.as_ref()) {
            let mut meta = meta(info, part);
            if self.in_doubt {
                meta.stamp = Stamp::Doubted(info.stamp);
            }
            let flow = Outgoing {
                key: self.key(part),
                to: self.targets.hosts[part],
                meta,
                source: SourceRef {
                    token,
                    part: part as u32,
                },
                receiver_load: self.targets.loads.get(part).copied(),
            };
            transport.send(flow);
        }
    }

    /// Tells the receivers that asked for flows again that they cannot have them.
    pub fn refuse(&self, cx: &mut Context, error: &Error) {
        for part in self.wanted_parts().filter(|_| self.asked) {
            let lost = ToMember::Lost(vec![self.key(part).flow], error.clone());
            cx.tell_member(self.targets.hosts[part], self.first.ticket, lost);
        }
    }

    /// Returns whether it was open.
    pub fn close(&mut self, cx: &mut Context, tokens: &mut Tokens, transport: &mut Port) -> bool {
        if self.info.take().is_some() {
            self.wanted_parts()
                .for_each(|part| transport.cancel(self.key(part)));
        }
        self.wanted.fill(false);
        (self.left, self.in_doubt) = (0, false);
        let Some(token) = self.token.take() else {
            return false;
        };
        tokens.open.remove(&token);
        cx.output(Output::CloseSource { token });
        true
    }

    fn key(&self, part: usize) -> FlowKey {
        let mut key = self.first;
        key.flow.index = key.flow.index.wrapping_add(part as u32);
        key
    }
}

fn meta(info: &SourceInfo, part: usize) -> FlowMeta {
    FlowMeta {
        length: info.lengths[part],
        stamp: Stamp::Quiet(info.stamp),
    }
}

pub fn too_short(what: &str, bytes: u64, declared: u64) -> Error {
    let message = format!(
        "{what} has {bytes} bytes, and the manifest declares {declared}; a guess belongs in `estimate`"
    );
    Error::new(Code::SourceChanged, message)
}

pub fn source_changed(FlowId { batch, index }: FlowId, host: HostId) -> Error {
    let message = format!(
        "the source of flow {index} in batch {batch} changed on host {host} after it was opened"
    );
    Error::new(Code::SourceChanged, message).at(host)
}

//! Counts flow bytes as they arrive, and as they are synced.

use super::Receiver;
use super::bundles::Kind;

use crate::transport::common::Common;
use crate::transport::config::Policy;
use crate::transport::outstanding::Cause;
use crate::transport::pieces::{FlowCopy, Fresh, Piece};
use crate::transport::side::Side;
use crate::transport::types::Event;
use crate::transport::wire::{DataHeader, Frame, News};
use crate::{Checksums, FlowKey, HostId, Nanos};

impl Receiver {
    pub fn handle_data(
        &mut self,
        now: Nanos,
        common: &mut Common,
        from: HostId,
        header: DataHeader,
        length: u32,
    ) -> Option<Fresh> {
        // Stale data would have to match a tail, and then fall on the few bytes that are awaited.
        let fits = |handle| {
            let flow = self.flows.get(&handle).filter(|flow| flow.is_from(from))?;
            let offset = header.offset_in(handle);
            let end = offset + u64::from(length);
            (end <= flow.furthest).then_some((handle, offset..end))
        };
        let (handle, arrived) = self.handles.ending_in(header.tail).find_map(fits)?;
        let (offset, news) = (arrived.start, header.news);
        let flow = self.flows.get_mut(&handle).expect("it was just found");
        let new = flow.received.first_gap(arrived).unwrap_or_default();
        let new_bytes = new.end - new.start;
        flow.received.insert(new.clone());
        flow.claimed.insert(new.clone());
        flow.bytes_left -= new_bytes;
        flow.named = true;

        let sighting = self.outstanding.arrived(now, handle, new.clone());
        if let Some(sighting) = sighting {
            if let Some(news) = news.filter(|_| new.start == offset) {
                let waited = Nanos::from(news.waited) * News::TICK;
                let took = now.saturating_sub(sighting.issue.at + waited);
                let times = [took, sighting.quiet];
                common.paths.timed(now, from, sighting.issue, times);
            }
        } else {
            common.paths.came_late(from, length.into());
            common.lose(now, Side::Receives, from, -i64::from(length));
            match flow.given_up.take() {
                None => {}
                Some(Cause::Overtaken) => self.outstanding.allow_more_reordering(),
                Some(Cause::Silence) => {
                    common.paths.back_off(now, from);
                    common.paths.silent(from).map(|silent| silent.lapsed.take());
                }
            }
        }
        let awaited = self.window.store(now, &common.paths, new_bytes);
        if from != common.host {
            common
                .paths
                .arrived(now, (from, common.route(from)), new_bytes);
            common.rank_by_real_rates();
        }
        common.counters.bytes_received += new_bytes;
        common.counters.bytes_duplicate += u64::from(length) - new_bytes;

        let coflows = &mut common.coflows;
        if let Some(news) = news {
            flow.demand.update(news.demand);
            coflows.hear(now, &mut flow.place, from, Side::Sends, news.report);
        }
        self.last_served = flow.place.slot;
        coflows.advance(&mut flow.place, Side::Receives, from, new_bytes);
        let is_turn = coflows.downlink.has_starved(now, flow.place.slot);
        coflows.served(now, Side::Receives, flow.place.slot, from, new_bytes);
        // Where coflows share the link, they share the disk too. A turn does not wait there again.
        let rank = match common.config.policy {
            Policy::FifoTiers if !is_turn => coflows.downlink.rank_of(flow.place.slot),
            _ => 0,
        };
        let piece = Piece {
            key: flow.stored_as(),
            meta: flow.meta,
            offset: new.start,
            length: new_bytes as u32,
            handle,
            rank,
            awaited,
        };
        let bundle = flow.kind.rows().cloned();
        self.settle(now, common, handle);
        (new_bytes > 0).then(|| Fresh {
            skip: (new.start - offset) as u32,
            piece,
            bundle,
        })
    }

    pub fn handle_whole(&mut self, common: &Common, key: FlowKey, sums: Checksums) {
        let coflow = common.coflows.get(key.ticket);
        let handle = coflow.and_then(|coflow| coflow.incoming.get(&key.with_copy(0).flow));
        let flow = handle.and_then(|handle| self.flows.get_mut(handle));
        let Some(flow) = flow else { return };
        if let Kind::Bundle(bundle) = &mut flow.kind {
            bundle.set_sums(key.flow, sums);
        } else if flow.stored_as() == key {
            flow.sums = Some(sums);
        }
    }

    pub fn handle_saved(&mut self, now: Nanos, common: &mut Common, piece: Piece) {
        self.window.unsynced.synced(now, piece.length.into());
        common.counters.bytes_saved += u64::from(piece.length);
        let handle = match piece.row() {
            Some(row) => self.save_bundled(common, piece, row),
            None => Some(piece.handle),
        };
        let Some((handle, flow)) = handle.and_then(|it| Some((it, self.flows.get_mut(&it)?)))
        else {
            return;
        };
        let before = flow.durable.prefix();
        flow.durable
            .insert(piece.offset..piece.offset + u64::from(piece.length));
        assert!(
            flow.durable.prefix() <= flow.received.prefix(),
            "only bytes that came can be saved"
        );
        let coflow = &mut common.coflows.all[flow.place.slot];
        coflow.saved_bytes += flow.durable.prefix() - before;
        let (key, length) = (flow.key, flow.meta.length);
        if flow.durable.prefix() < length {
            return;
        }
        let copy = FlowCopy {
            sender: flow.sender.map(|sender| sender.0),
            ..FlowCopy::new(piece.key, flow.meta, flow.sums)
        };
        coflow.saved.insert(key.flow, (length, copy.digest()));
        if let Some((to, sender)) = flow.sender {
            common.outbox.push(
                to,
                Frame::Saved {
                    sender,
                    digest: copy.digest(),
                    report: coflow
                        .progress
                        .report(Side::Receives)
                        .unless_told(&mut flow.told),
                },
            );
        }
        common.events.push_back(Event::Saved { key, copy });
        self.remove(common, handle);
    }
}

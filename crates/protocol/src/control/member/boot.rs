//! Rebuilds a host's coflows from its records and saved flows.

use super::Members;
use super::state::Admission;
use crate::control::context::{Context, Records, Timer};
use crate::control::disk::{self, Key, StoredCharge};
use crate::control::shares::footprint::Weights;
use crate::io::StoredFlow;

impl Members {
    pub fn boot(cx: &mut Context, records: &[(Key, Vec<u8>)], flows: Vec<StoredFlow>) -> Self {
        let mut this = Self::default();
        (this.all.booted_at, this.booted_draining) = (cx.now(), cx.is_draining());
        for (key, bytes) in records {
            if let Key::Member(ticket) | Key::Admitted(ticket) = *key
                && let Some(id) = disk::decode(bytes)
            {
                let member = this.enrol(cx, id, ticket);
                member.since_ms = cx.running.since_ms(*key);
                if *key == Key::Admitted(ticket) {
                    member.admission = Admission::Restored;
                }
                this.all.rejoining.insert(ticket);
                cx.set_timer(Timer::Member(ticket), cx.now());
            }
        }
        for (key, bytes) in records {
            if let Key::Stamp(ticket, first) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((member, fingerprint)) => {
                        member.sources.notes().restore_lone(first, fingerprint)
                    }
                    None => cx.erase(*key),
                }
            } else if let Key::Proofs(ticket, number) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((member, page)) => member.restore_proofs(number, page),
                    None => cx.erase(*key),
                }
            } else if let Key::Completed(ticket) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((member, completion)) => member.restore_completion(completion),
                    None => cx.erase(*key),
                }
            } else if let Key::Notes(ticket, number) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((member, page)) => member.sources.notes().restore_page(number, page),
                    None => cx.erase(*key),
                }
            } else if let Key::Charge(ticket) = *key {
                match this.members.get_mut(&ticket).zip(disk::decode(bytes)) {
                    Some((
                        member,
                        StoredCharge {
                            tenant,
                            promise,
                            is_weighed,
                        },
                    )) => {
                        (member.tenant, member.room.promise) = (tenant, Some(promise));
                        if !is_weighed {
                            member.room.charge.weights = Weights::NamesOnly;
                        }
                    }
                    None => cx.erase(*key),
                }
            }
        }
        for flow in flows {
            this.all
                .stored
                .entry(flow.key.ticket)
                .or_default()
                .push(flow);
        }
        this.restore_charges();
        this
    }
}

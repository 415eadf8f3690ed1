//! Turns a report into its fields on the wire, and back.

use std::num::NonZeroU16;

use super::capacity::Capacity;
use super::crossing::Usage;
use super::parts::Want;
use crate::transport::rank::Class;
use crate::transport::wire::{Rough, UsageFields, WantFields};

impl From<Usage> for UsageFields {
    fn from(usage: Usage) -> Self {
        let want = |Want {
                        key,
                        name,
                        class,
                        rate,
                    }| {
            let weight = NonZeroU16::new(class.weight).filter(|_| class != Class::USUAL);
            let class = weight.map(|weight| (class.priority, weight, class.tenant));
            (key, name.to_le_bytes(), Rough::of(rate), class)
        };
        Self {
            cuts: usage.capacity.cuts.to_le_bytes(),
            proven: Rough::of(usage.capacity.proven),
            top: Rough::of(usage.capacity.top),
            peak: Rough::of(usage.capacity.peak),
            rounds: usage.capacity.rounds,
            trust: usage.capacity.trust,
            moved: Rough::of(usage.moved),
            lost: Rough::of(usage.lost),
            blamed: Rough::of(usage.blamed),
            held_back: usage.held_back,
            wants: usage.wants.map(|each| each.map(want)),
        }
    }
}

impl From<UsageFields> for Usage {
    fn from(fields: UsageFields) -> Self {
        let want = |(key, name, rate, class): WantFields| Want {
            key,
            name: u16::from_le_bytes(name),
            class: class.map_or(Class::USUAL, |(priority, weight, tenant)| Class {
                priority,
                weight: weight.get(),
                tenant,
            }),
            rate: rate.finite(),
        };
        Self {
            capacity: Capacity {
                cuts: u16::from_le_bytes(fields.cuts),
                proven: fields.proven.get(),
                top: fields.top.get(),
                peak: fields.peak.finite(),
                rounds: fields.rounds,
                trust: fields.trust,
            },
            moved: fields.moved.finite(),
            lost: fields.lost.finite(),
            blamed: fields.blamed.finite(),
            held_back: fields.held_back,
            wants: fields.wants.map(|each| each.map(want)),
        }
    }
}

//! Time that tenants book ahead. Each has a line of its own, and pays for a turn as many times over as there are
//! tenants with turns booked. So they share the time evenly, and none waits for what another booked before.

use std::collections::BTreeMap;

use crate::Nanos;
use crate::control::record::payer::Payer;

/// When each tenant will have paid for its turns.
#[derive(Default)]
pub struct Bookings(BTreeMap<Payer, Nanos>);

#[derive(Clone, Copy)]
pub struct Booking {
    pub at: Nanos,
    payer: Payer,
    cost: Nanos,
    tenants: u64,
}

impl Bookings {
    /// When the tenant's next turn would be.
    pub fn next(&self, now: Nanos, payer: Payer) -> Nanos {
        self.0.get(&payer).map_or(now, |&at| at.max(now))
    }

    pub fn book(&mut self, now: Nanos, payer: Payer, cost: Nanos) -> Booking {
        let at = self.next(now, payer);
        self.0.retain(|&it, until| it != payer && *until > now);
        let tenants = self.0.len() as u64 + 1;
        self.0.insert(payer, at + cost * tenants);
        Booking {
            at,
            payer,
            cost,
            tenants,
        }
    }

    /// Charges what a turn has cost, in place of what was booked.
    pub fn settle(&mut self, booking: Booking, cost: Nanos) {
        let [booked, used] = [booking.cost, cost].map(|it| it * booking.tenants);
        let until = self.0.entry(booking.payer).or_insert(booking.at + booked);
        *until = (*until + used).saturating_sub(booked);
    }
}

#[cfg(test)]
#[test]
fn tenants_that_keep_booking_share_the_time_evenly_however_far_ahead_one_books() {
    let (mut bookings, mut turns) = (Bookings::default(), [0; 2]);
    for now in 0..10_000 {
        for (tenant, ahead) in [(0, 500), (1, 0)] {
            let payer = Payer::of(&tenant.to_string());
            while bookings.next(now, payer) <= now + ahead {
                turns[tenant] += u64::from(bookings.book(now, payer, 10).at < 10_000);
            }
        }
    }
    assert_eq!(turns, [526, 500]);
}

//! The transport's datagrams. `WIRE.md` describes them.

mod codec;
mod fields;
mod frames;
mod header;
mod outbox;
mod rows;
mod usage;

pub(super) use codec::frames;
pub(super) use fields::{Demand, FIELD_MASK, Handle, Report, Tail};
pub(super) use frames::{Frame, Grant, More, Offer, Reoffer, Return};
pub use header::{DataHeader, News};
pub(super) use outbox::Outbox;
pub use outbox::{DATA_OVERHEAD, ENVELOPE_BYTES};
pub(super) use rows::{Difference, MOST_ROW_BYTES};
pub(super) use usage::{MOST_WANTS, Rate, Rough, UsageFields, WantFields};

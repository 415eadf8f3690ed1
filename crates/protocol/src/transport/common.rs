//! What the sending and receiving sides both use.

use std::collections::VecDeque;

use super::coflows::Coflows;
use super::config::Config;
use super::silence::Silence;
use super::types::{Counters, Event};
use super::wire::Outbox;
use crate::HostId;

pub(super) struct Common {
    pub host: HostId,
    pub config: Config,
    pub coflows: Coflows,
    pub silence: Silence,
    pub outbox: Outbox,
    pub events: VecDeque<Event>,
    pub counters: Counters,
}

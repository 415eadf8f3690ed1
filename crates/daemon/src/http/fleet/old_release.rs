//! The vitals of 0.3.0 name no previous host list, so a draining host asks those hosts' keepers.

use std::collections::BTreeSet;
use std::pin::pin;

use futures_util::StreamExt;
use tagflow_api::{FleetHost, Vitals};
use tagflow_protocol::request::{Interview, Response};
use tokio::time::timeout;

use super::{PATIENCE, answers, paced};
use crate::http::App;

/// Stands for the digest of a host that has not told. Nobody spells it out, so no drain passes.
const UNKNOWN: &str = "unknown";

/// A host with another present list holds up a drain whatever came before, and is not asked.
pub async fn add_previous_lists(app: &App, fleet: &mut [FleetHost]) {
    let list = app.engine.hosts();
    let digest = answers::digest(&list);
    let is_old = |it: &Vitals| it.omits_lists() && it.host_list == digest;
    let old = (fleet.iter()).filter(|peer| peer.vitals.as_ref().is_some_and(is_old));
    let old = Vec::from_iter(old.map(|peer| peer.host));
    let asked = paced(app, &old).map(|host| async move {
        let asking = answers::request(app, Interview::PreviousList(host));
        (host, timeout(PATIENCE, asking).await)
    });
    let (mut replies, mut spelled) = (pin!(asked.buffer_unordered(usize::MAX)), BTreeSet::new());
    while let Some((host, reply)) = replies.next().await {
        let peer = fleet.iter_mut().find(|peer| peer.host == host);
        let Some(vitals) = peer.and_then(|peer| peer.vitals.as_mut()) else {
            continue;
        };
        let Ok(Response::PreviousList(previous)) = reply else {
            vitals.previous_list = Some(UNKNOWN.into());
            continue;
        };
        vitals.previous_list = previous.as_ref().map(answers::previous_digest);
        if previous.is_some() && spelled.insert(vitals.previous_list.clone()) {
            vitals.lists = answers::spell_out(&list, previous.as_ref());
        }
    }
}

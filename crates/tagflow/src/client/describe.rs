//! A coflow's status, in words.

use std::time::Duration;

use tagflow_api::{Cause, Holder, Holdup, Obstacle, Risk, State, Status, Trouble, TroubleKind};
use tagflow_measure::report::bytes;

use crate::output::plain;

pub fn status(status: &Status) -> String {
    let state = match (status.state, &status.failure) {
        (_, Some(failure)) => format!("failed ({}): {}", failure.code, plain(&failure.message)),
        (State::Open, _) => format!("open: {}", progress(status)),
        (State::Running, _) => format!("running: {}", progress(status)),
        (State::Complete, _) => format!("complete: {}", progress(status)),
        (State::Failed, _) => "failed".into(),
    };
    let released = if status.released { " (released)" } else { "" };
    let label = status.label.as_deref().map(plain);
    let label = label.map(|text| format!(" [{text}]")).unwrap_or_default();
    let time = status.duration_micros.map(Duration::from_micros);
    let time = time
        .map(|time| format!(", after {time:.1?}"))
        .unwrap_or_default();
    let copies = status.copies.map(|count| format!(", in {count} copies"));
    let copies = copies
        .filter(|_| status.failure.is_none())
        .unwrap_or_default();
    let risks = String::from_iter(
        status
            .at_risk
            .iter()
            .map(|it| format!("\n  at risk: {}", risk(it))),
    );
    format!("{state}{copies}{time}{released}{label}{risks}")
}

pub fn risk(risk: &Risk) -> String {
    let Risk {
        receiver, flows, ..
    } = risk;
    let obstacle = risk
        .obstacle
        .as_ref()
        .map(|it| format!("; {}", plain(&it.message)));
    let (holders, obstacle) = (holders(&risk.holders), obstacle.unwrap_or_default());
    format!("the {flows} flows of receiver {receiver} are on {holders}{obstacle}")
}

pub fn holders(holders: &[Holder]) -> String {
    Vec::from_iter(holders.iter().map(|holder| format!("host {holder}"))).join(" and ")
}

pub fn progress(status: &Status) -> String {
    let Status {
        flows, flows_saved, ..
    } = status;
    let total = status
        .bytes
        .map(|total| format!(" of {}", bytes(total)))
        .unwrap_or_default();
    format!(
        "{flows_saved} of {flows} flows saved, {}{total}",
        bytes(status.bytes_saved)
    )
}

pub fn trouble(&Trouble { host, kind }: &Trouble) -> String {
    match kind {
        TroubleKind::Silent => format!("host {host} is not answering"),
        TroubleKind::Slow => format!("host {host} is far slower than the rest"),
        TroubleKind::Other => format!("host {host} is in trouble"),
    }
}

/// What follows a host's name.
pub fn holdup(holdup: &Holdup) -> String {
    match (holdup.cause, holdup.coflow) {
        (Cause::Silent, _) => "not answering".into(),
        (Cause::LateSource, _) => "waiting for a late source file".into(),
        (Cause::NoRoom, _) => "waiting for disk space or quota".into(),
        (Cause::SlowDisk, _) => "held back by a slow disk".into(),
        (Cause::Behind, Some(other)) => format!("serving coflow {other} first"),
        (Cause::Behind, None) => "serving another coflow first".into(),
        (Cause::Transferring, _) => match holdup.obstacle {
            Some(Obstacle::BlockedSource) => {
                "waiting for a source file to open, be read or lose its writer".into()
            }
            Some(Obstacle::NoAnswer) => "slow to answer".into(),
            Some(Obstacle::LossyLink) => "held back by a link that loses its data".into(),
            Some(Obstacle::Other) | None => "transferring".into(),
        },
    }
}

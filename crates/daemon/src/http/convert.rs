//! Between the API's JSON types and the protocol's own. Only the shape of a manifest is checked
//! here: hosts, sizes and paths are the protocol's to judge.

use std::sync::Arc;

use tagflow_api as api;
use tagflow_protocol::control::MAX_FLOWS;
use tagflow_protocol::manifest::{Batch, Extent, Few, Group, Receiver, Sender, Source};
use tagflow_protocol::request::{self, Call, Estimate, Holdup, Trouble, Verdict};
use tagflow_protocol::{CoflowId, Run, Ticket};

use super::Refusal;
use super::kept::BYTES_PREFIX;
use super::listed::Manifest;
use super::problem::problem;

fn bad(message: impl Into<String>) -> Refusal {
    Refusal::new(api::Code::BadManifest, message)
}

/// Also gives the label.
pub fn submission(
    Manifest { listed, rest }: Manifest<api::Submission>,
) -> Result<(Call, String), Refusal> {
    let api::Submission {
        flows,
        shuffles,
        open,
        estimate,
        lease_ms,
        label,
        priority: _,
        await_senders: _,
        copies,
        independent,
    } = rest;
    if independent && !open {
        return Err(bad("independent needs open"));
    } else if independent && copies > Some(1) {
        return Err(bad("independent cannot go with two copies"));
    }
    let (label, most) = (label.unwrap_or_default(), api::limits::LABEL_BYTES);
    if label.len() > most || label.contains(char::is_control) {
        return Err(bad(format!(
            "a label is at most {most} bytes, with no control characters"
        )));
    }
    let whole = match (open, listed.count() + flows.len() + shuffles.len() == 0) {
        (true, true) => None,
        (true, false) => {
            return Err(bad(
                "an open coflow takes its flows in batches, after it is admitted",
            ));
        }
        (false, true) => {
            return Err(bad(
                "the manifest has no flows or shuffles, and is not open",
            ));
        }
        (false, false) => {
            let rest = api::Batch { flows, shuffles };
            Some(batch(Manifest { listed, rest })?)
        }
    };
    let estimate = estimate.map(|estimate| Estimate {
        total_bytes: estimate.total_bytes,
        bottleneck_bytes: estimate.bottleneck_bytes,
    });
    let call = Call::Submit {
        whole,
        estimate,
        lease_ms,
    };
    Ok((call, label))
}

pub fn batch(Manifest { mut listed, rest }: Manifest<api::Batch>) -> Result<Batch, Refusal> {
    rest.flows.into_iter().for_each(|flow| listed.push(flow));
    // Each sender is about to get a copy of its shuffle's partitions.
    let pairs = |it: &api::Shuffle| it.senders.len() * it.receivers.len();
    let count = listed.count() + rest.shuffles.iter().map(pairs).sum::<usize>();
    if count as u64 > MAX_FLOWS {
        let message = format!("the batch has {count} flows, and the limit is {MAX_FLOWS}");
        return Err(Refusal::new(api::Code::TooLarge, message));
    }
    let mut groups = listed.into_groups().map_err(bad)?;
    for (at, one) in rest.shuffles.into_iter().enumerate() {
        groups.push(shuffle(one).map_err(|cause| bad(format!("shuffles[{at}].{cause}")))?);
    }
    Ok(Batch { groups })
}

/// Lets extents that follow each other in a manifest share their path.
#[derive(Default)]
pub struct Paths(Arc<str>);

impl Paths {
    fn share(&mut self, path: &str) -> Arc<str> {
        if *self.0 != *path {
            self.0 = path.into();
        }
        self.0.clone()
    }
}

/// Limits files to what `user` may read, and saved flows to what `key` may.
pub fn limit(batch: &mut Batch, key: [u8; 16], user: Option<u32>) {
    for sender in batch.groups.iter_mut().flat_map(|it| &mut it.senders) {
        limit_flows(&mut sender.source, key);
    }
    if let Some(user) = user {
        batch.limit_to(user);
    }
}

pub fn limit_flows(source: &mut Source, key: [u8; 16]) {
    let name = match source.extents().first() {
        Some(extent) => &*extent.path,
        None => &source.name(),
    };
    if name.starts_with(api::FLOW_PREFIX) || name.starts_with(BYTES_PREFIX) {
        *source = Source::AsReader {
            key,
            source: source.unwrapped().clone().into(),
        };
    }
}

pub fn flow(flow: api::Flow, paths: &mut Paths) -> Result<Group, &'static str> {
    let source = match (flow.slices, &flow.path, &flow.extents, flow.crc32c) {
        (None, ..) => extents(flow.path, flow.extents, flow.crc32c, paths)?,
        (
            Some(api::Slices {
                prefix,
                files,
                first,
                end,
            }),
            None,
            None,
            None,
        ) => Source::Slices {
            prefix,
            files,
            first,
            end,
        },
        _ => return Err("slices cannot go with path, extents or crc32c"),
    };
    let bytes = flow.bytes.or_else(|| known_length(&source));
    Ok(Group {
        senders: [Sender {
            host: flow.from,
            source: source.marked_final(flow.is_final),
            late: flow.late,
            bytes,
        }]
        .into(),
        receivers: [Receiver {
            host: flow.to,
            bytes,
        }]
        .into(),
    })
}

fn shuffle(shuffle: api::Shuffle) -> Result<Group, String> {
    let expects = |receiver: &api::Receiver| receiver.bytes.is_some_and(|bytes| bytes > 0);
    if shuffle.senders.is_empty()
        && let Some(at) = shuffle.receivers.iter().position(expects)
    {
        return Err(format!(
            "receivers[{at}]: it declares bytes, and there is no sender"
        ));
    }
    if let Some(bounds) = &shuffle.partitions {
        check_bounds(bounds, &shuffle).map_err(|cause| format!("partitions: {cause}"))?;
    }
    let senders = shuffle.senders.into_iter().enumerate();
    let ranged = |one| {
        let mut sender = sender(one)?;
        if let Some(bounds) = &shuffle.partitions {
            sender.source = sender
                .source
                .with_bounds(bounds)
                .ok_or("partitions need path and index")?;
        }
        Ok(sender)
    };
    let senders = senders
        .map(|(at, one)| ranged(one).map_err(|cause: &str| format!("senders[{at}]: {cause}")));
    let receivers = shuffle.receivers.into_iter();
    Ok(Group {
        senders: senders.collect::<Result<_, _>>()?,
        receivers: receivers
            .map(|api::Receiver { host, bytes }| Receiver { host, bytes })
            .collect(),
    })
}

fn check_bounds(bounds: &[u32], shuffle: &api::Shuffle) -> Result<(), String> {
    let most = api::limits::RECEIVER_PARTITIONS;
    let fits = |pair: &[u32]| {
        pair[1]
            .checked_sub(pair[0])
            .is_some_and(|count| count <= most)
    };
    if bounds.len() != shuffle.receivers.len() + 1 {
        Err("give one more than there are receivers".into())
    } else if !bounds.windows(2).all(fits) {
        Err(format!(
            "each must be at least the one before, and at most {most} more"
        ))
    } else {
        Ok(())
    }
}

fn sender(sender: api::Sender) -> Result<Sender, &'static str> {
    let source = match (sender.index, sender.path, sender.extents, sender.crc32c) {
        (None, path, parts, crc32c) => extents(path, parts, crc32c, &mut Paths::default())?,
        (Some(index), Some(path), None, None) => Source::Partitioned { path, index },
        _ => return Err("index needs path, and cannot go with extents or crc32c"),
    };
    Ok(Sender {
        host: sender.host,
        source: source.marked_final(sender.is_final),
        late: sender.late,
        bytes: sender.bytes,
    })
}

/// A source as a flow or a shuffle's sender would give it, and its declared size.
pub fn source(source: api::Source) -> Result<(Source, Option<u64>), &'static str> {
    let api::Source {
        path,
        index,
        extents,
        slices,
        bytes,
        crc32c,
        is_final,
    } = source;
    let (host, late) = (0, false);
    let sender = match (slices, index) {
        (None, index @ Some(_)) => sender(api::Sender {
            host,
            path,
            index,
            extents,
            bytes,
            late,
            crc32c,
            is_final,
        })?,
        (slices, None) => {
            let (from, to) = (host, host);
            flow(
                api::Flow {
                    from,
                    to,
                    path,
                    extents,
                    slices,
                    bytes,
                    late,
                    crc32c,
                    is_final,
                },
                &mut Paths::default(),
            )?
            .senders
            .remove(0)
        }
        (Some(_), Some(_)) => return Err("slices cannot go with index"),
    };
    Ok((sender.source, sender.bytes))
}

fn extents(
    path: Option<String>,
    parts: Option<Vec<api::Extent>>,
    crc32c: Option<u32>,
    paths: &mut Paths,
) -> Result<Source, &'static str> {
    let mut extent = |path: &str, offset, length| Extent {
        path: paths.share(path),
        offset,
        length,
    };
    let extents = match (path, parts) {
        (Some(path), None) => [extent(&path, 0, None)].into(),
        (None, Some(parts)) => {
            let mut extents = Few::with_capacity(parts.len());
            extents.extend(
                parts
                    .iter()
                    .map(|it| extent(&it.path, it.offset, it.length)),
            );
            extents
        }
        (None, None) => return Err("there is no source: give path or extents"),
        (Some(_), Some(_)) => return Err("give path or extents, not both"),
    };
    Ok(Source::Extents { extents, crc32c })
}

fn known_length(source: &Source) -> Option<u64> {
    let Source::Extents { extents, .. } = source else {
        return None;
    };
    extents
        .iter()
        .try_fold(0u64, |sum, extent| sum.checked_add(extent.length?))
}

pub fn coflow_id(id: CoflowId) -> api::CoflowId {
    api::CoflowId::from_bytes(id.0)
}

pub fn label(text: String) -> Option<String> {
    (!text.is_empty()).then_some(text)
}

pub fn ticket(Ticket { micros, host, .. }: Ticket) -> api::Ticket {
    api::Ticket { micros, host }
}

pub fn status(id: api::CoflowId, status: request::Status) -> api::Status {
    let (state, failure) = match status.verdict {
        Some(Verdict::Complete) => (api::State::Complete, None),
        Some(Verdict::Failed(error)) => (api::State::Failed, Some(problem(*error))),
        None if status.sealed => (api::State::Running, None),
        None => (api::State::Open, None),
    };
    let holdup = |(host, holdup)| {
        let (cause, coflow) = match holdup {
            Holdup::Silent => (api::Cause::Silent, None),
            Holdup::LateSource => (api::Cause::LateSource, None),
            Holdup::NoRoom => (api::Cause::NoRoom, None),
            Holdup::SlowDisk => (api::Cause::SlowDisk, None),
            Holdup::Behind(other) => (api::Cause::Behind, Some(coflow_id(other))),
            Holdup::Transferring | Holdup::BlockedSource | Holdup::NoAnswer | Holdup::LossyLink => {
                (api::Cause::Transferring, None)
            }
        };
        let obstacle = match holdup {
            Holdup::BlockedSource => Some(api::Obstacle::BlockedSource),
            Holdup::NoAnswer => Some(api::Obstacle::NoAnswer),
            Holdup::LossyLink => Some(api::Obstacle::LossyLink),
            _ => None,
        };
        api::Holdup {
            host,
            cause,
            coflow,
            obstacle,
        }
    };
    let trouble = |(host, trouble)| api::Trouble {
        host,
        kind: match trouble {
            Trouble::Silent => api::TroubleKind::Silent,
            Trouble::Slow => api::TroubleKind::Slow,
        },
    };
    api::Status {
        id,
        label: label(status.label),
        state,
        failure,
        released: status.released,
        ticket: ticket(status.ticket),
        flows: status.flows,
        flows_saved: status.flows_saved,
        bytes: status.bytes,
        bytes_saved: status.bytes_saved,
        duration_micros: status.duration_micros.map(u64::from),
        holdups: status.holdups.into_iter().map(holdup).collect(),
        troubles: status.troubles.into_iter().map(trouble).collect(),
        copies: Some(status.copies).filter(|&copies| copies > 1),
        at_risk: status.risks.into_iter().map(risk).collect(),
        unbound: Vec::new(),
    }
}

pub fn spare_copies(copies: Option<u8>) -> Result<u8, Refusal> {
    match copies.unwrap_or(1) {
        copies @ 1..=2 => Ok(copies - 1),
        _ => Err(bad("copies must be 1 or 2")),
    }
}

fn risk(risk: request::Risk) -> api::Risk {
    api::Risk {
        receiver: risk.receiver,
        flows: risk.flows,
        holders: risk.holders.into_iter().map(holder).collect(),
        obstacle: risk.obstacle.map(problem),
    }
}

fn holder(request::Holding { host, state }: request::Holding) -> api::Holder {
    let state = match state {
        request::HolderState::Whole => api::HolderState::Whole,
        request::HolderState::Leaving => api::HolderState::Leaving,
        request::HolderState::Copying => api::HolderState::Copying,
        request::HolderState::Blocked => api::HolderState::Blocked,
        request::HolderState::Silent => api::HolderState::Silent,
    };
    api::Holder { host, state }
}

pub fn range(run: &Run) -> api::FlowRange {
    api::FlowRange {
        batch: run.first.batch,
        index: run.first.index,
        count: run.count,
        stride: run.stride,
    }
}

pub fn inventory(receivers: Vec<request::Inventory>) -> api::Inventory {
    let stock = |request::Inventory {
                     host,
                     flows,
                     stock,
                     holders,
                 }| api::Stock {
        holders: holders.into_iter().map(holder).collect(),
        host,
        flows: flows.into(),
        lots: Vec::new(),
        answered: stock.is_some(),
        saved: stock.iter().flat_map(|it| &it.saved).map(range).collect(),
        missing: stock.iter().flat_map(|it| &it.missing).map(range).collect(),
    };
    let mut receivers = Vec::from_iter(receivers.into_iter().map(stock));
    receivers.dedup_by(|next, first| {
        let is_same_host = next.host == first.host;
        if is_same_host {
            join_stocks(first, next);
        }
        is_same_host
    });
    api::Inventory { receivers }
}

/// A host that has taken over another's flows is still listed once.
fn join_stocks(first: &mut api::Stock, next: &mut api::Stock) {
    if first.lots.is_empty() {
        first.lots = vec![first.clone()];
    }
    first.lots.push(next.clone());
    first.flows += next.flows;
    first.answered &= next.answered;
    first.saved.append(&mut next.saved);
    first.missing.append(&mut next.missing);
    if !first.answered {
        (first.saved, first.missing) = Default::default();
    }
    first.holders.retain_mut(|holder| {
        let other = next.holders.iter().find(|it| it.host == holder.host);
        if let Some(other) = other.filter(|_| holder.state == api::HolderState::Whole) {
            holder.clone_from(other);
        }
        other.is_some()
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_with_two_lots_is_listed_once() {
        let lot = |host| request::Inventory {
            host,
            flows: 2,
            stock: None,
            holders: Vec::new(),
        };
        let listed = inventory([1, 1, 2].map(lot).into()).receivers;
        assert!(listed.iter().map(|it| it.lots.len()).eq([2, 0]));
        assert!(
            listed
                .iter()
                .map(|it| (it.host, it.flows))
                .eq([(1, 4), (2, 2)])
        );
    }

    fn convert(json: &str) -> Result<Call, String> {
        let call = submission(api::parse_json(json.as_bytes())?).map(|(call, _)| call);
        call.map_err(|refusal| refusal.0.message)
    }

    #[test]
    fn extents_with_lengths_declare_their_size() {
        let json = r#"{"flows": [{"from": 0, "to": 1, "extents": [
            {"path": "/a", "length": 3}, {"path": "/b", "offset": 9, "length": 4}]}]}"#;
        let Ok(Call::Submit {
            whole: Some(batch), ..
        }) = convert(json)
        else {
            panic!("refused");
        };
        assert_eq!(batch.groups[0].receivers[0].bytes, Some(7));
    }

    #[test]
    fn a_refusal_names_the_entry() {
        for (json, start) in [
            (
                r#"{"flows": [{"from": 0, "to": 1}]}"#,
                "flows[0]: there is no source",
            ),
            (
                r#"{"shuffles": [{"senders": [{"host": 0, "index": "/i"}], "receivers": []}]}"#,
                "shuffles[0].senders[0]: index needs path",
            ),
            (
                r#"{"shuffles": [{"senders": [], "receivers": [{"host": 0, "bytes": 500}]}]}"#,
                "shuffles[0].receivers[0]: it declares bytes",
            ),
            ("{}", "the manifest has no flows"),
        ] {
            let message = convert(json).unwrap_err();
            assert!(message.starts_with(start), "{message}");
        }
    }
}

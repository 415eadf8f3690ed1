//! Measures the sources whose sizes a manifest leaves out, where they are on this machine. A coflow
//! of known size is ranked by it from the start.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use tagflow_api::{Client, Endpoint, Estimate, Extent, HostId, Sender, Shuffle, Submission};

/// A command that is repeated, at another host or once its sources have gone, must send the same flows.
/// So their sizes only make an estimate.
pub async fn add_estimate(client: &Client, manifest: &mut Submission) -> Result<()> {
    let is_wanted = manifest.estimate.is_none() && !manifest.open;
    if is_wanted && matches!(client.endpoint(), Endpoint::Unix(_)) {
        let mut measured = manifest.clone();
        declare_for(&hosts_here(client).await?, &mut measured);
        manifest.estimate = estimate(&measured);
    }
    Ok(())
}

/// `None` unless every size is known.
fn estimate(manifest: &Submission) -> Option<Estimate> {
    let (mut sent, mut received) = (BTreeMap::new(), BTreeMap::new());
    let add = |totals: &mut BTreeMap<HostId, u64>, host, bytes: Option<u64>| {
        let total = totals.entry(host).or_default();
        *total = total.checked_add(bytes?)?;
        Some(())
    };
    for flow in &manifest.flows {
        add(&mut sent, flow.from, flow.bytes)?;
        add(&mut received, flow.to, flow.bytes)?;
    }
    for Shuffle {
        senders, receivers, ..
    } in &manifest.shuffles
    {
        for sender in senders {
            add(&mut sent, sender.host, sender.bytes)?;
        }
        for receiver in receivers {
            add(&mut received, receiver.host, receiver.bytes)?;
        }
    }
    Some(Estimate {
        total_bytes: sent.values().copied().try_fold(0, u64::checked_add)?,
        bottleneck_bytes: *sent.values().chain(received.values()).max()?,
    })
}

/// On any other host, the same path may be another file.
async fn hosts_here(client: &Client) -> Result<BTreeSet<HostId>> {
    let (own, peers) = (client.host().await?.host, client.hosts().await?);
    let ip = |address: &str| {
        address
            .parse::<SocketAddr>()
            .ok()
            .map(|address| address.ip())
    };
    let own_ip = peers
        .iter()
        .find(|peer| peer.host == own)
        .and_then(|peer| ip(&peer.address));
    let here = peers
        .iter()
        .filter(|peer| ip(&peer.address).is_some_and(|ip| ip.is_loopback() || Some(ip) == own_ip));
    Ok(here.map(|peer| peer.host).collect())
}

fn declare_for(here: &BTreeSet<HostId>, manifest: &mut Submission) {
    for flow in &mut manifest.flows {
        if flow.bytes.is_none() && !flow.late && here.contains(&flow.from) {
            flow.bytes = length(flow.path.as_deref(), flow.extents.as_deref());
        }
    }
    for shuffle in &mut manifest.shuffles {
        declare_shuffle(here, shuffle);
    }
}

fn declare_shuffle(
    here: &BTreeSet<HostId>,
    Shuffle {
        senders,
        receivers,
        partitions,
    }: &mut Shuffle,
) {
    let mut received = Some(vec![0u64; receivers.len()]);
    for sender in senders {
        let visible = !sender.late && here.contains(&sender.host);
        let measure = || match partitions {
            Some(bounds) => ranges(sender, bounds),
            None => parts(sender, receivers.len()),
        };
        let Some(parts) = visible.then(measure).flatten() else {
            received = None;
            continue;
        };
        sender
            .bytes
            .get_or_insert(parts.iter().fold(0, |sum, part| part.saturating_add(sum)));
        for (total, part) in received.iter_mut().flatten().zip(parts) {
            *total = total.saturating_add(part);
        }
    }
    for (receiver, total) in receivers.iter_mut().zip(received.into_iter().flatten()) {
        receiver.bytes.get_or_insert(total);
    }
}

/// The bytes for each receiver. A source that makes no sense is left for its daemon to refuse.
fn parts(sender: &Sender, receivers: usize) -> Option<Vec<u64>> {
    let Some(index) = &sender.index else {
        return Some(vec![
            length(
                sender.path.as_deref(),
                sender.extents.as_deref()
            )?;
            receivers
        ]);
    };
    let fits = file_length(index)? == 8 * (receivers as u64 + 1);
    let index = fits.then(|| fs::read(index))?.ok()?;
    let offsets: Vec<u64> = index
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(u64::from_be_bytes)
        .collect();
    offsets
        .windows(2)
        .map(|pair| pair[1].checked_sub(pair[0]))
        .collect()
}

/// The same where each receiver gets a range of partitions, after their index entries.
fn ranges(sender: &Sender, bounds: &[u32]) -> Option<Vec<u64>> {
    let path = sender
        .index
        .as_ref()
        .filter(|it| file_length(it).is_some())?;
    let index = fs::File::open(path).ok()?;
    let entry = |number: u32| {
        let mut bytes = [0; 8];
        index
            .read_exact_at(&mut bytes, 8 * u64::from(number))
            .ok()?;
        Some(u64::from_be_bytes(bytes))
    };
    let length = |pair: &[u32]| {
        let entries = u64::from(pair[1].checked_sub(pair[0])?) + 1;
        entry(pair[1])?
            .checked_sub(entry(pair[0])?)?
            .checked_add(8 * entries)
    };
    bounds.windows(2).map(length).collect()
}

fn length(path: Option<&str>, extents: Option<&[Extent]>) -> Option<u64> {
    let Some(extents) = extents else {
        return file_length(path?);
    };
    extents.iter().try_fold(0u64, |sum, extent| {
        let to_end = || file_length(&extent.path)?.checked_sub(extent.offset);
        sum.checked_add(extent.length.or_else(to_end)?)
    })
}

fn file_length(path: &str) -> Option<u64> {
    fs::metadata(path)
        .ok()
        .filter(fs::Metadata::is_file)
        .map(|file| file.len())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_files_on_this_machine_are_measured() {
        let dir = tempfile::tempdir().unwrap();
        let (data, index) = (dir.path().join("data"), dir.path().join("index"));
        fs::write(&data, [0; 10]).unwrap();
        fs::write(&index, [0u64, 3, 10].map(u64::to_be_bytes).concat()).unwrap();
        let sender = json!({"host": 0, "path": data, "index": index});
        let mut manifest: Submission = serde_json::from_value(json!({
            "flows": [
                {"from": 0, "to": 1, "extents": [{"path": data, "offset": 4}]},
                {"from": 1, "to": 0, "path": data},
            ],
            "shuffles": [{"senders": [sender, sender], "receivers": [{"host": 1}, {"host": 2}]}],
        }))
        .unwrap();
        declare_for(&[0].into(), &mut manifest);
        let Shuffle {
            senders, receivers, ..
        } = &manifest.shuffles[0];
        assert_eq!(
            [manifest.flows[0].bytes, manifest.flows[1].bytes],
            [Some(6), None]
        );
        assert_eq!(
            [senders[1].bytes, receivers[0].bytes, receivers[1].bytes],
            [Some(10), Some(6), Some(14)]
        );
        assert_eq!(estimate(&manifest), None);
        manifest.flows[1].bytes = Some(1);
        let found = estimate(&manifest).unwrap();
        assert_eq!([found.total_bytes, found.bottleneck_bytes], [27, 26]);
    }
}

//! Rebuilds the catalog from the journal and the unindexed ends of segments.

use std::collections::BTreeMap;

use tagflow_protocol::io::StoredFlow;

use crate::buffer::Pool;
use crate::catalog::{Catalog, Change};
use crate::disk::Disk;
use crate::error::{Context, Error};
use crate::index::SegmentId;
use crate::journal::Journal;
use crate::segment;
use crate::storage::Ledger;

/// What was found on disk. All of it is synced.
#[derive(Debug, Default)]
pub struct Recovered {
    /// In key order.
    pub records: Vec<(Vec<u8>, Vec<u8>)>,
    pub flows: Vec<StoredFlow>,
    /// What was lost to corruption, for the log.
    pub damage: Vec<String>,
}

/// Needs no free space, so a host with a full disk can start and delete.
pub fn recover(disk: &dyn Disk, pool: &Pool) -> Result<(Journal, Ledger, Recovered), Error> {
    let mut damage = Vec::new();
    let (journal, catalog) = Journal::recover(disk, pool, &mut damage)?;
    disk.sync().to("sync", "the data directory")?;
    let mut ledger = Ledger::new(catalog);
    let sizes = index_tails(disk, pool, &mut ledger)?;
    let catalog = &mut ledger.catalog;
    catalog.skip_lost_pieces();
    drop_missing(catalog, &sizes, &mut damage);
    for &id in sizes.keys() {
        catalog.extend_segment(id, 0);
        catalog.space.close(id);
    }

    let records = catalog
        .records
        .iter()
        .map(|(key, value)| (key.to_vec(), value.to_vec()));
    let flows = catalog.index.flows().map(|(key, flow)| StoredFlow {
        key,
        meta: flow.meta,
        durable: flow.durable(),
    });
    let recovered = Recovered {
        records: records.collect(),
        flows: flows.collect(),
        damage,
    };
    Ok((journal, ledger, recovered))
}

/// Adds the frames that were written after the journal's last sync. Returns each segment's size.
fn index_tails(
    disk: &dyn Disk,
    pool: &Pool,
    ledger: &mut Ledger,
) -> Result<BTreeMap<SegmentId, u64>, Error> {
    let mut sizes = BTreeMap::new();
    let mut frames = Vec::new();
    for name in disk.list().to("list", "the data directory")? {
        let Some(id) = segment::parse_name(&name) else {
            continue;
        };
        let file = disk.open(&name, false).to("open", &name)?;
        let size = file.size().to("measure", &name)?;
        sizes.insert(id, size);
        let indexed = ledger.catalog.space.end(id);
        if size > indexed.into() {
            // What is read next will be reported as durable, and may never have been synced.
            file.sync().to("sync", &name)?;
            let next_piece = ledger.catalog.next_piece;
            frames.extend(segment::scan(&*file, pool, id, indexed, next_piece).to("read", &name)?);
        }
    }
    frames.sort_by_key(|frame| frame.first_piece);
    for frame in frames {
        ledger.record(Change::Frame(frame));
    }
    Ok(sizes)
}

/// Forgets the bytes of segments that are gone or cut short, so that their flows resume earlier.
fn drop_missing(catalog: &mut Catalog, sizes: &BTreeMap<SegmentId, u64>, damage: &mut Vec<String>) {
    let mut lost = BTreeMap::<SegmentId, u64>::new();
    catalog.index.retain(|extent| {
        let present = sizes
            .get(&extent.segment)
            .is_some_and(|s| *s >= extent.place().end.into());
        if !present {
            *lost.entry(extent.segment).or_default() += u64::from(extent.length);
            catalog.space.vacate(extent);
        }
        present
    });
    damage.extend(lost.into_iter().map(|(id, bytes)| {
        format!(
            "{} is missing or short, so {bytes} saved bytes are lost",
            segment::name(id)
        )
    }));
    let known = catalog.space.ends().map(|(id, _)| id);
    for id in known
        .filter(|id| !sizes.contains_key(id))
        .collect::<Vec<_>>()
    {
        catalog.space.forget(id);
    }
}

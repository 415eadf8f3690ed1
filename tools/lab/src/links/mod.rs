//! How much of a link one transfer gets when the link is long, lossy, shared, split, or not what
//! the hosts were told. Plain TCP can be put through the same cases.

mod cases;
mod greedy;
mod transfer;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tagflow_api::HostId;
use tagflow_fabric::model::Racks;

use crate::testbed::{
    self, Conditions, Contender, Links, Network, Queue, Seen, Site, Source, Subject, System,
    machine,
};
use cases::{Case, SHORT_ROUND_TRIP};
use greedy::Greedy;
use transfer::{Moment, Progress, Transfer};

/// The greedy flow has filled the queue by then.
const HEAD_START: Duration = Duration::from_millis(500);
/// Ethernet's usual MTU, and the least that IPv6 allows.
const NARROW_MTUS: [u32; 2] = [1_500, 1_280];
const RACKS: Racks = Racks {
    hosts_per_rack: 4,
    oversubscription: 4.0,
};
/// What the switch's port holds, and marks from.
const PORT_BYTES: u64 = 384 << 10;
const MARKED_BYTES: u64 = 128 << 10;
/// Expedited forwarding.
const DSCP: usize = 46;

#[derive(Clone, Debug, Serialize)]
pub struct Options {
    /// Names of cases, or their first parts. None means all.
    pub cases: Vec<String>,
    pub subject: Subject,
    pub systems: Vec<Contender>,
    pub link_gbps: f64,
    pub mtu: u32,
    /// How long a transfer takes at its due share of the link.
    pub seconds: f64,
    pub data_root: PathBuf,
}

/// One system in one case. A share counts flow bytes only, over the real rate of the link.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Row {
    pub case: String,
    pub system: String,
    pub share: f64,
    pub seconds: f64,
    /// The time ran out, and the figures are of what was saved until then.
    pub cut_short: bool,
    /// Packets that found a queue full, the greedy flow's included.
    pub queue_drops: u64,
    pub share_after_change: Option<f64>,
    /// The time with loss over the time without.
    pub slowdown: Option<f64>,
    pub recovery_s: Option<f64>,
    pub greedy_share: Option<f64>,
    pub marked_packets: Option<u64>,
    /// The share of UDP packets that had the DSCP which the hosts were given.
    pub dscp_share: Option<f64>,
}

/// Runs the cases in turn, each on a new network with new hosts, and shows `progress` each row.
pub fn run(options: &Options, mut progress: impl FnMut(&Row)) -> Result<Vec<Row>> {
    let cases = cases::pick(&options.cases)?;
    ensure!(
        options.link_gbps >= 0.01 && (0.1..=600.0).contains(&options.seconds),
        "the link must have at least 0.01 Gbps, and a transfer must last from 0.1 to 600 s"
    );
    testbed::check_machine()?;
    let source = Source::write(&options.data_root, options.bytes(1.0))?;
    let mut rows = Vec::new();
    for (name, case) in cases {
        for &system in &options.systems {
            let trial = Trial {
                options,
                source: &source,
                system,
            };
            let row = trial.run(case);
            let row = Row {
                case: name.clone(),
                system: system.to_string(),
                ..row.with_context(|| format!("{system} in case {name}"))?
            };
            progress(&row);
            rows.push(row);
        }
    }
    Ok(rows)
}

impl Options {
    fn links(&self) -> Links {
        Links {
            gbps: self.link_gbps,
            mtu: self.mtu,
            queue_ms: testbed::STANDARD_QUEUE_MS,
        }
    }

    /// What `share` of the link carries in the transfer's time.
    fn bytes(&self, share: f64) -> u64 {
        (self.links().bytes_per_s() * self.seconds * share) as u64
    }

    fn transfer(&self, share: f64) -> Transfer {
        Transfer {
            bytes: self.bytes(share),
            flows: vec![(0, 1)],
            limit: Duration::from_secs_f64(self.seconds * 2.5),
        }
    }
}

struct Trial<'a> {
    options: &'a Options,
    source: &'a Source,
    system: Contender,
}

impl Trial<'_> {
    fn run(&self, case: Case) -> Result<Row> {
        let (options, links) = (self.options, self.options.links());
        let (whole, half) = (options.transfer(1.0), options.transfer(0.5));
        let slow = Links {
            gbps: links.gbps / 2.0,
            ..links
        };
        match case {
            Case::RoundTrip(time) => Ok(self.on_wire(&whole, delay(time), None)?.0),
            Case::RoundTripChanges(before, after) => {
                Ok(self.on_wire(&whole, delay(before), Some(delay(after)))?.0)
            }
            Case::Loss(loss) => self.with_loss(loss),
            Case::MtuShrinks => self.with_shrinking_mtu(),
            Case::Beside { greedy, queue_ms } => {
                let network = Network::switched(3, Links { queue_ms, ..links })?;
                self.beside(&network, &half, greedy, links)
            }
            Case::BesideInCore { width, queue_ms } => {
                let size = RACKS.hosts_per_rack;
                let network =
                    Network::in_racks(2 * size, Links { queue_ms, ..links }, Some(RACKS))?;
                let flows = (0..width * width).map(|at| (at / width, size + at % width));
                let flows = flows.collect();
                let greedy = (size - 1, 2 * size - 1);
                self.beside(&network, &Transfer { flows, ..half }, greedy, links)
            }
            Case::Switch { marks, greedy } => self.through_switch(slow, marks, greedy),
            Case::Dscp => self.with_dscp(),
            Case::TwoPaths { flows } => {
                let flows = vec![(0, 1); flows];
                let transfer = Transfer { flows, ..whole };
                self.on(&Network::two_paths(links)?, &transfer, links)
            }
            Case::HalfLink => self.on(&Network::switched(2, slow)?, &half, slow),
            Case::HalfDownlink => {
                let network = Network::switched(2, links)?;
                network.set_downlink(1, slow.gbps)?;
                self.on(&network, &half, slow)
            }
        }
    }

    fn start(&self, network: &Network) -> Result<Box<dyn System>> {
        let options = self.options;
        machine::warm(&options.data_root, options.bytes(1.0))?;
        let site = Site {
            network,
            hosts: network.racks.map_or(2, |racks| 2 * racks.hosts_per_rack),
            told_gbps: options.link_gbps,
            source: self.source,
            data_root: &options.data_root,
            disk_bytes_per_s: None,
        };
        self.system.start(&options.subject, site)
    }

    fn on(&self, network: &Network, transfer: &Transfer, real: Links) -> Result<Row> {
        let progress = transfer.run(&*self.start(network)?, |_| ())?;
        Row::of(&progress, network, real)
    }

    /// The hosts meet over `first`'s round trip, but before any loss begins.
    fn on_wire(
        &self,
        transfer: &Transfer,
        first: Conditions,
        midway: Option<Conditions>,
    ) -> Result<(Row, Progress)> {
        let links = self.options.links();
        let (network, wire) = Network::wired(links)?;
        wire.set(delay(first.round_trip));
        let system = self.start(&network)?;
        wire.set(first);
        let progress = transfer.run(&*system, |moment| match moment {
            Moment::Midway => wire.set(midway.unwrap_or(first)),
            Moment::End => wire.set(Conditions::default()),
        })?;
        let after = midway.and(progress.bytes_per_s_after_midway());
        let row = Row {
            share_after_change: after.map(|rate| rate / links.bytes_per_s()),
            ..Row::of(&progress, &network, links)?
        };
        Ok((row, progress))
    }

    /// A shorter transfer, so that one several times slower still ends, and its tail is counted.
    fn with_loss(&self, loss: f64) -> Result<Row> {
        let (transfer, clean) = (self.options.transfer(1.0 / 3.0), delay(SHORT_ROUND_TRIP));
        let (without, _) = self.on_wire(&transfer, clean, None)?;
        let (with, _) = self.on_wire(&transfer, Conditions { loss, ..clean }, None)?;
        Ok(Row {
            slowdown: Some(without.share / with.share),
            ..with
        })
    }

    fn with_shrinking_mtu(&self) -> Result<Row> {
        let (transfer, wide) = (self.options.transfer(1.0), delay(SHORT_ROUND_TRIP));
        let mtu = NARROW_MTUS.into_iter().find(|&mtu| mtu < self.options.mtu);
        let (row, progress) = self.on_wire(&transfer, wide, Some(Conditions { mtu, ..wide }))?;
        let link = self.options.links().bytes_per_s();
        Ok(Row {
            recovery_s: progress.recovery_seconds(transfer.bytes / 10, link),
            ..row
        })
    }

    fn through_switch(&self, port: Links, marks: bool, greedy: bool) -> Result<Row> {
        let (network, wire) = Network::wired(self.options.links())?;
        wire.set(Conditions {
            queue: Some(Queue {
                gbps: port.gbps,
                bytes: PORT_BYTES,
                marks_from: marks.then_some(MARKED_BYTES),
            }),
            ..delay(SHORT_ROUND_TRIP)
        });
        let row = match greedy {
            true => self.beside(&network, &self.options.transfer(0.25), (0, 1), port)?,
            false => self.on(&network, &self.options.transfer(0.5), port)?,
        };
        let Seen {
            dropped, marked, ..
        } = wire.seen();
        Ok(Row {
            queue_drops: row.queue_drops + dropped,
            marked_packets: Some(marked),
            ..row
        })
    }

    fn with_dscp(&self) -> Result<Row> {
        let mut options = self.options.clone();
        options.subject.settings.push(format!("link.dscp = {DSCP}"));
        let (options, links) = (&options, options.links());
        let (network, wire) = Network::wired(links)?;
        let row = Trial { options, ..*self }.on(&network, &options.transfer(1.0), links)?;
        let counts = wire.seen().udp_by_dscp;
        let all: u64 = counts.iter().sum();
        Ok(Row {
            dscp_share: (all > 0).then(|| counts[DSCP] as f64 / all as f64),
            ..row
        })
    }

    /// The greedy flow runs between the two hosts. Shares are of the `shared` link.
    fn beside(
        &self,
        network: &Network,
        transfer: &Transfer,
        (from, to): (HostId, HostId),
        shared: Links,
    ) -> Result<Row> {
        let system = self.start(network)?;
        let greedy = Greedy::start(network, from, to)?;
        std::thread::sleep(HEAD_START);
        let (before, mut taken) = (greedy.received_bytes(), 0);
        let progress = transfer.run(&*system, |moment| {
            if moment == Moment::End {
                taken = greedy.received_bytes() - before;
                greedy.stop();
            }
        })?;
        let capacity = shared.bytes_per_s() * progress.end().seconds;
        Ok(Row {
            greedy_share: Some(taken as f64 / capacity),
            ..Row::of(&progress, network, shared)?
        })
    }
}

fn delay(round_trip: Duration) -> Conditions {
    Conditions {
        round_trip,
        ..Conditions::default()
    }
}

impl Row {
    pub const HEADING: &str = "case            system    share  seconds   drops";

    fn of(progress: &Progress, network: &Network, real: Links) -> Result<Self> {
        Ok(Self {
            share: progress.bytes_per_s() / real.bytes_per_s(),
            seconds: progress.end().seconds,
            cut_short: progress.cut_short,
            queue_drops: network.drops()?,
            ..Self::default()
        })
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let percent = |share: f64| format!("{:.1}%", share * 100.0);
        let notes = [
            (self.share_after_change).map(|share| format!("{} after the change", percent(share))),
            (self.slowdown).map(|times| format!("{times:.2} times as long as without loss")),
            (self.recovery_s).map(|seconds| format!("recovers in {seconds:.2} s")),
            (self.greedy_share).map(|share| format!("the greedy flow gets {}", percent(share))),
            (self.marked_packets).map(|packets| format!("{packets} packets marked")),
            (self.dscp_share)
                .map(|share| format!("{} of the packets have the DSCP", percent(share))),
            self.cut_short.then(|| "cut short".into()),
        ];
        let line = format!(
            "{:<16}{:<8}{:>7}{:>9.2}{:>8}  {}",
            self.case,
            self.system,
            percent(self.share),
            self.seconds,
            self.queue_drops,
            Vec::from_iter(notes.into_iter().flatten()).join(", ")
        );
        f.write_str(line.trim_end())
    }
}

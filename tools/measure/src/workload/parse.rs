//! The two workload formats: JSON Lines, and the coflow-benchmark trace.

use std::collections::HashMap;
use std::io::{self, Write};
use std::str::{FromStr, SplitWhitespace};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{BYTES_PER_GBIT, Receiver, Sender, Stage, Workload};

const MAX_HOSTS: usize = 1 << 16;
/// Keeps every sum of a stage's bytes exact, as an integer and as a float.
pub(super) const MAX_STAGE_BYTES: u64 = 1 << 53;
/// About three years, which still fits a count of nanoseconds.
pub(super) const MAX_TIME_MS: f64 = 1e11;
/// The trace format has no link rate. Its authors use 2^30 bit/s, and megabytes of 2^20 bytes.
const TRACE_LINK_GBPS: f64 = (1u64 << 30) as f64 / 1e9;
const TRACE_MEGABYTE: f64 = (1u64 << 20) as f64;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct ParseError {
    pub line: usize,
    pub cause: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    hosts: usize,
    link_gbps: f64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    id: String,
    arrival_ms: f64,
    #[serde(default = "declared_by_default")]
    declared: bool,
    senders: Vec<(usize, u64, f64)>,
    receivers: Vec<(usize, u64)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    percents: Option<Vec<u32>>,
}

fn declared_by_default() -> bool {
    true
}

pub(super) fn parse(text: &str) -> Result<Workload, ParseError> {
    let at = |line| move |cause| ParseError { line, cause };
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let mut lines = (1..).zip(lines).filter(|(_, text)| !text.is_empty());
    let (first, header) = lines
        .next()
        .ok_or_else(|| at(1)("the file is empty".into()))?;
    let is_json = header.starts_with('{');
    let (header, promised) = match is_json {
        true => (json_line(header).map_err(at(first))?, None),
        false => trace_header(header).map_err(at(first))?,
    };
    check_header(&header).map_err(at(first))?;

    let mut stages = Vec::new();
    let mut line_of_id = HashMap::new();
    for (line, text) in lines {
        let row = if is_json {
            json_line(text)
        } else {
            trace_row(text)
        };
        let stage = row
            .and_then(|row| check_row(row, header.hosts))
            .map_err(at(line))?;
        if let Some(earlier) = line_of_id.insert(stage.id.clone(), line) {
            return Err(at(line)(format!(
                "the id {:?} is also on line {earlier}",
                stage.id
            )));
        }
        stages.push(stage);
    }
    if let Some(promised) = promised.filter(|&promised| promised != stages.len()) {
        let cause = format!(
            "the header says {promised} stages, but {} follow",
            stages.len()
        );
        return Err(at(first)(cause));
    }
    if stages.is_empty() {
        return Err(at(first)("no stage follows the header".into()));
    }
    stages.sort_by(|a, b| a.arrival_ms.total_cmp(&b.arrival_ms));
    Ok(Workload {
        hosts: header.hosts,
        link_gbps: header.link_gbps,
        stages,
    })
}

pub(super) fn write(workload: &Workload, out: &mut impl Write) -> io::Result<()> {
    let header = Header {
        hosts: workload.hosts,
        link_gbps: workload.link_gbps,
    };
    writeln!(out, "{}", serde_json::to_string(&header)?)?;
    for stage in &workload.stages {
        let row = Row {
            id: stage.id.clone(),
            arrival_ms: stage.arrival_ms,
            declared: stage.declared,
            senders: stage
                .senders
                .iter()
                .map(|s| (s.host as usize, s.weight, s.ready_ms))
                .collect(),
            receivers: stage
                .receivers
                .iter()
                .map(|r| (r.host as usize, r.bytes))
                .collect(),
            percents: (!stage.percents.is_empty()).then(|| stage.percents.clone()),
        };
        writeln!(out, "{}", serde_json::to_string(&row)?)?;
    }
    Ok(())
}

fn json_line<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    // The parser sees one line at a time, so its own line number would mislead.
    serde_json::from_str(text)
        .map_err(|error| error.to_string().replace(" line 1 column ", " column "))
}

/// The blank-separated fields of a trace line.
struct Fields<'a>(SplitWhitespace<'a>);

impl Fields<'_> {
    fn next<T: FromStr>(&mut self, what: &str) -> Result<T, String> {
        let field = self
            .0
            .next()
            .ok_or_else(|| format!("the line ends before {what}"))?;
        value(field, what)
    }

    fn end(mut self, after: &str) -> Result<(), String> {
        self.0.next().map_or(Ok(()), |extra| {
            Err(format!("unexpected {extra:?} after {after}"))
        })
    }
}

fn value<T: FromStr>(field: &str, what: &str) -> Result<T, String> {
    field
        .parse()
        .map_err(|_| format!("expected {what}, found {field:?}"))
}

fn trace_header(text: &str) -> Result<(Header, Option<usize>), String> {
    let mut fields = Fields(text.split_whitespace());
    let hosts = fields.next("a JSON header or a trace's number of hosts")?;
    let stages = fields.next("the number of stages")?;
    fields.end("the numbers of hosts and stages")?;
    Ok((
        Header {
            hosts,
            link_gbps: TRACE_LINK_GBPS,
        },
        Some(stages),
    ))
}

fn trace_row(text: &str) -> Result<Row, String> {
    let mut fields = Fields(text.split_whitespace());
    let id = fields.next("the id")?;
    let arrival_ms = fields.next("the arrival in milliseconds")?;
    let mappers: usize = fields.next("the number of mappers")?;
    let senders = (0..mappers).map(|_| Ok((fields.next("a mapper's host")?, 1, 0.0)));
    let senders = senders.collect::<Result<_, String>>()?;
    let reducers: usize = fields.next("the number of reducers")?;
    let receivers = (0..reducers).map(|_| reducer(&fields.next::<String>("a reducer")?));
    let receivers = receivers.collect::<Result<_, _>>()?;
    fields.end("the last reducer")?;
    Ok(Row {
        id,
        arrival_ms,
        declared: true,
        senders,
        receivers,
        percents: None,
    })
}

fn reducer(field: &str) -> Result<(usize, u64), String> {
    let malformed = || format!("expected a reducer as HOST:MEGABYTES, found {field:?}");
    let (host, megabytes) = field.split_once(':').ok_or_else(malformed)?;
    let megabytes: f64 = value(megabytes, "a reducer's megabytes")?;
    if !(megabytes >= 0.0 && megabytes.is_finite()) {
        return Err(malformed());
    }
    Ok((
        value(host, "a reducer's host")?,
        (megabytes * TRACE_MEGABYTE) as u64,
    ))
}

fn check_header(header: &Header) -> Result<(), String> {
    if !(1..=MAX_HOSTS).contains(&header.hosts) {
        return Err(format!(
            "hosts is {}, and must be from 1 to {MAX_HOSTS}",
            header.hosts
        ));
    }
    if !(1.0..1e15).contains(&(header.link_gbps * BYTES_PER_GBIT)) {
        return Err(format!(
            "link_gbps is {}, which no link has",
            header.link_gbps
        ));
    }
    Ok(())
}

fn check_row(row: Row, hosts: usize) -> Result<Stage, String> {
    let host = |host: usize| match host < hosts {
        true => Ok(host as u32),
        false => Err(format!(
            "there is no host {host}: they run from 0 to {}",
            hosts - 1
        )),
    };
    let time = |name: &str, ms: f64| match (0.0..=MAX_TIME_MS).contains(&ms) {
        true => Ok(ms),
        false => Err(format!(
            "{name} is {ms}, and must be from 0 to {MAX_TIME_MS}"
        )),
    };
    let senders = row.senders.iter().map(|&(number, weight, ready_ms)| {
        Ok(Sender {
            host: host(number)?,
            weight,
            ready_ms: time("ready_ms", ready_ms)?,
        })
    });
    let receivers = row.receivers.iter().map(|&(number, bytes)| {
        Ok(Receiver {
            host: host(number)?,
            bytes,
        })
    });
    let mut stage = Stage {
        id: row.id,
        arrival_ms: time("arrival_ms", row.arrival_ms)?,
        declared: row.declared,
        senders: senders.collect::<Result<_, String>>()?,
        receivers: receivers.collect::<Result<_, String>>()?,
        percents: Vec::new(),
        open_batches: None,
    };
    if stage.flows() == 0 {
        return Err("a stage needs at least one sender and one receiver".into());
    }
    if stage.weights() == 0 {
        return Err("every sender's weight is 0".into());
    }
    let mut most_bytes = stage.nominal_bytes();
    if let Some(percents) = row.percents {
        let (given, pairs) = (percents.len() as u64, stage.flows());
        if given != pairs {
            return Err(format!(
                "there are {given} percents for {pairs} pairs of a sender and a receiver"
            ));
        }
        let Some(&most) = percents.iter().max().filter(|&&most| most > 0) else {
            return Err("every percent is 0, which leaves no flow".into());
        };
        most_bytes = most_bytes.saturating_mul(most.div_ceil(100).into());
        stage.percents = percents;
    }
    if most_bytes > MAX_STAGE_BYTES {
        return Err(format!("a stage may have at most {MAX_STAGE_BYTES} bytes"));
    }
    Ok(stage)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACE: &str = "4 2\n1 0 2 0 1 1 3:1.5\n2 250 1 2 2 0:1 2:0\n";
    const HEADER: &str = "{\"hosts\": 4, \"link_gbps\": 1}\n";

    #[test]
    fn a_trace_survives_conversion_to_json_lines() {
        let workload = parse(TRACE).unwrap();
        assert_eq!(workload.link_bytes_per_s(), 1 << 27);
        assert_eq!(workload.stages[0].totals().senders, [3 << 18, 3 << 18]);
        let mut text = Vec::new();
        workload.write(&mut text).unwrap();
        assert_eq!(parse(str::from_utf8(&text).unwrap()).unwrap(), workload);
    }

    #[test]
    fn a_file_saved_on_windows_reads_the_same() {
        let saved = format!("\u{feff}{}", TRACE.replace('\n', " \r\n\r\n"));
        assert_eq!(parse(&saved), parse(TRACE));
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        let row =
            |fields: &str| format!("{HEADER}\n{{\"id\": \"a\", \"arrival_ms\": 0, {fields}}}");
        let cases = [
            (String::new(), "line 1: the file is empty"),
            (HEADER.into(), "line 1: no stage follows"),
            (
                "4 3\n1 0 1 0 1 3:1\n".into(),
                "line 1: the header says 3 stages, but 1",
            ),
            (
                "4 1\n1 0 1 0 2 3:1\n".into(),
                "line 2: the line ends before a reducer",
            ),
            (
                "4 1\n1 0 1 0 1 3:1,5\n".into(),
                "line 2: expected a reducer's megabytes",
            ),
            (
                "4 2\n1 0 1 0 1 3:1\n1 0 1 0 1 3:1".into(),
                "line 3: the id \"1\" is also on line 2",
            ),
            (
                row("\"senders\": [[4, 1, 0]], \"receivers\": [[0, 1]]"),
                "line 3: there is no host 4",
            ),
            (
                row("\"senders\": [[1, 0, 0]], \"receivers\": [[0, 1]]"),
                "line 3: every sender's weight",
            ),
            (
                row("\"senders\": [[1, 1, -1]], \"receivers\": [[0, 1]]"),
                "line 3: ready_ms is -1",
            ),
            (
                row("\"senders\": [[1, 1, 0]], \"receivers\": [[0, 1]], \"percents\": [1, 2]"),
                "line 3: there are 2 percents for 1 pairs",
            ),
            (
                row("\"senders\": [[1, 1, 0]], \"receivers\": [[0, 1]], \"percents\": [0]"),
                "line 3: every percent is 0",
            ),
            (
                row("\"Declared\": false"),
                "line 3: unknown field `Declared`",
            ),
        ];
        for (text, expected) in cases {
            let message = parse(&text).unwrap_err().to_string();
            assert!(message.starts_with(expected), "{message:?} for {text:?}");
        }
    }
}

//! The samples are a real sort's events, as Spark's own codecs wrote them.

use std::fs;
use std::path::Path;

use tagflow_estimate::Forecast;

use super::estimate;

const CODECS: [&str; 4] = ["zstd", "lz4", "lzf", "snappy"];

fn sample(codec: &str) -> Vec<u8> {
    let logs = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/logs");
    fs::read(logs.join(format!("sort.{codec}"))).unwrap()
}

fn plain() -> String {
    String::from_utf8(zstd::decode_all(&sample("zstd")[..]).unwrap()).unwrap()
}

fn of_files(files: &[(&str, &[u8])]) -> Result<Forecast, String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    let prefix = format!("{}/", folder.path().display());
    estimate(&[folder.path()], 0).map_err(|error| error.replace(&prefix, ""))
}

#[track_caller]
fn assert_whole(forecast: Result<Forecast, String>) {
    let forecast = forecast.unwrap();
    let stages = (forecast.stages.iter()).map(|it| (it.times.logged_ms, it.bytes));
    let wanted = [(436.0, 0), (1000.0, 0), (1155.0, 61_561_221)];
    assert_eq!(Vec::from_iter(stages), wanted);
    let sums = (forecast.hosts, forecast.wait_ms, forecast.task_ms);
    assert_eq!(sums, (3, 35.0, 7182.0));
}

#[test]
fn every_codec_gives_the_same_stages() {
    assert_whole(of_files(&[("app", plain().as_bytes())]));
    for codec in CODECS {
        assert_whole(of_files(&[(&format!("app.{codec}"), &sample(codec))]));
    }
    let saved_on_windows = format!("\u{feff}{}\r\n", plain().replace('\n', "\r\n"));
    assert_whole(of_files(&[("app.json", saved_on_windows.as_bytes())]));
}

#[test]
fn a_rolled_log_is_read_in_order_and_must_have_every_file() {
    let text = plain();
    let names = Vec::from_iter((1..=35).map(|n| format!("events_{n}_app-1_2")));
    let lines = text.split_inclusive('\n').map(str::as_bytes);
    let mut files = Vec::from_iter(names.iter().map(String::as_str).zip(lines));
    files.extend([("appstatus_app-1_2", &b""[..]), (".events.crc", b"crc")]);
    assert_whole(of_files(&files));
    files.remove(9);
    let error = of_files(&files).unwrap_err();
    assert_eq!(error, "events_11_app-1_2: this log has no file events_10");
}

#[test]
fn a_compacted_file_stands_for_those_before_it() {
    let text = plain();
    let (early, late) = text.split_at(text.trim_end().rfind('\n').unwrap());
    let early = zstd::encode_all(early.as_bytes(), 1).unwrap();
    let forecast = of_files(&[
        ("events_3_a.zstd", b"superseded"),
        ("events_4_a.zstd", b"superseded"),
        ("events_4_a.zstd.compact", &early),
        ("events_5_a", late.as_bytes()),
    ]);
    assert_eq!(forecast.as_ref().unwrap().compacted_logs, 1);
    assert_whole(forecast);
}

#[test]
fn only_an_unfinished_log_may_be_cut() {
    let compressed = CODECS.map(|codec| (codec, sample(codec)));
    for (codec, bytes) in [&compressed[..], &[("json", plain().into_bytes())]].concat() {
        for length in (bytes.len() * 3 / 4..bytes.len() - 30).step_by(bytes.len() / 50) {
            let cut = &bytes[..length];
            let rolled = format!("events_1_a.{codec}");
            for files in [
                &[(&*format!("a.{codec}.inprogress"), cut)][..],
                &[(&rolled, cut), ("appstatus_a.inprogress", b"")],
            ] {
                let forecast = of_files(files).unwrap();
                assert_eq!(forecast.unfinished_logs, 1);
                assert_eq!(forecast.stages[0].times.logged_ms, 436.0);
            }
            let error = of_files(&[(&rolled, cut), ("appstatus_a", b"")]).unwrap_err();
            assert!(error.starts_with(&format!("{rolled}, line ")), "{error}");
            assert!(error.contains("cut short"), "{error}");
        }
    }
}

#[test]
fn a_line_that_cannot_be_read_is_named() {
    let with_line = |line: &str| {
        let mut lines = Vec::from_iter(plain().lines().map(String::from));
        lines[4] = line.into();
        of_files(&[("a.inprogress", lines.join("\n").as_bytes())]).unwrap_err()
    };
    for (line, cause) in [
        ("hello", "expected value at column 1"),
        (r#"{"Event":"SparkListenerJobSt"#, "EOF while parsing"),
        (r#"{"level":"INFO"}"#, "missing field `Event`"),
        (
            r#"{"Event":"SparkListenerTaskEnd"}"#,
            "missing field `Stage",
        ),
        ("PK\x03\x04", "unpack it first"),
    ] {
        let error = with_line(line);
        assert!(error.starts_with("a.inprogress, line 5: "), "{error}");
        assert!(error.contains(cause), "{error}");
    }
    assert_eq!(of_files(&[("a", b"")]).unwrap_err(), "a: it has no events");
    let error = of_files(&[("a.lz4", &sample("lzf"))]).unwrap_err();
    assert!(error.contains("is not lz4 as Spark writes it"), "{error}");
}

#[test]
fn a_damaged_byte_is_named_or_harmless_to_the_program() {
    let mut random = fastrand::Rng::with_seed(1);
    for codec in CODECS {
        let (name, mut refused) = (format!("a.{codec}"), 0);
        for _ in 0..100 {
            let mut bytes = sample(codec);
            *random.choice(&mut bytes).unwrap() ^= random.u8(1..);
            match of_files(&[(&name, &bytes)]) {
                Err(error) => {
                    assert!(error.starts_with(&format!("{name}, line ")), "{error}");
                    refused += 1;
                }
                // Only this codec has a checksum.
                whole if codec == "lz4" => assert_whole(whole),
                Ok(forecast) => assert!(!forecast.page().contains("NaN")),
            }
        }
        assert!(refused > 50, "{codec}: {refused}");
    }
}

#[test]
fn an_application_counts_once() {
    let error = of_files(&[("a.lz4", &sample("lz4")), ("a.lzf", &sample("lzf"))]).unwrap_err();
    assert!(error.starts_with("a.lz4 and a.lzf are logs of one application"));
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("a");
    fs::write(&file, plain()).unwrap();
    assert_whole(estimate(&[folder.path(), &file], 0));
}

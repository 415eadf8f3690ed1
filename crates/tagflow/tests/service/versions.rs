//! A read gives one version of a flow, whatever happens to its copy and its source meanwhile.

use std::fs;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Stdio;

use rustix::process::Signal;
use tagflow_api::*;

use crate::site::{Site, block_on, until};

const FIRST: FlowId = FlowId { batch: 0, index: 0 };
/// More than the daemon reads ahead of a client.
const LARGE: usize = 24 << 20;

/// An open coflow in which host 1 has sent itself a large file.
fn unsealed(site: &Site) -> (CoflowId, String) {
    let (path, _) = site.source("a", LARGE);
    (send_unsealed(site, &path), path)
}

fn send_unsealed(site: &Site, path: &str) -> CoflowId {
    let (id, flows) = (new_id(), vec![Flow::file(1, 1, path)]);
    let batch = Batch {
        flows,
        ..Batch::default()
    };
    block_on(site.client(0).submit(id, &Submission::open(None))).unwrap();
    block_on(site.client(0).add(id, 0, &batch)).unwrap();
    id
}

fn lose_disk(site: &mut Site, host: HostId, meanwhile: impl FnOnce()) {
    site.stop(host, Signal::KILL);
    fs::remove_dir_all(site.path(&format!("host-{host}/data"))).unwrap();
    meanwhile();
    site.start(host);
}

fn segments(site: &Site, host: HostId) -> impl Iterator<Item = PathBuf> {
    let files = fs::read_dir(site.path(&format!("host-{host}/data"))).unwrap();
    let is_segment = |file: &fs::DirEntry| tagflow_store::is_segment(&file.file_name());
    files.flatten().filter(is_segment).map(|file| file.path())
}

fn cut_segments(site: &Site, host: HostId, most: u64) {
    for path in segments(site, host) {
        let file = match fs::File::options().write(true).open(path) {
            // The daemon has just removed one that held nothing.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
            opened => opened.unwrap(),
        };
        file.set_len(most.min(file.metadata().unwrap().len() / 2))
            .unwrap();
    }
}

fn lose_segments(site: &Site, host: HostId) {
    cut_segments(site, host, 0);
}

fn complete(site: &Site, flows: Vec<Flow>) -> CoflowId {
    let (id, client) = (new_id(), site.client(0));
    let submission = Submission {
        flows,
        ..Submission::default()
    };
    block_on(async {
        client.submit(id, &submission).await.unwrap();
        assert_eq!(client.wait(id).await.unwrap().state, State::Complete);
    });
    id
}

#[test]
fn the_command_line_does_not_resume_into_another_version() {
    let mut site = Site::running(4, 10.0);
    let (id, path) = unsealed(&site);
    let mut read = site.command(1, &format!("read {id} 0"));
    let read = read.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut read = read.spawn().unwrap();
    let stdout = read.stdout.as_mut().unwrap();
    stdout.read_exact(&mut [0; 1_000]).unwrap();

    lose_disk(&mut site, 1, || fs::write(&path, vec![7; LARGE]).unwrap());
    let output = read.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("source_changed"), "{said}");
    assert!(!output.status.success());
}

#[test]
fn every_read_names_its_version() {
    let site = Site::running(2, 10.0);
    let path = site.path("in/a");
    fs::write(&path, "123456789").unwrap();
    let id = complete(&site, vec![Flow::file(0, 1, path.to_str().unwrap())]);
    let client = site.client(1);
    block_on(async {
        let (offset, crc32c) = (4, 0xe306_9283);
        let reader = client.read_from(id, FIRST, offset).await.unwrap();
        let digest = Digest(tagflow_store::digest::of(b"123456789").0);
        let position = Position {
            offset,
            crc32c_so_far: crc_fast::crc32_iscsi(b"1234"),
            crc32c,
            digest,
        };
        assert_eq!(reader.position(), position);
        let mut many = client
            .read_many(id, &[FlowRange::single(FIRST)])
            .await
            .unwrap();
        many.next_flow().await.unwrap();
        assert_eq!(
            many.position(),
            Position {
                offset: 0,
                crc32c_so_far: 0,
                ..position
            }
        );

        let rest = client.resume(id, FIRST, reader.position()).await.unwrap();
        assert_eq!(rest.bytes().await.unwrap(), b"56789");
        for offset in [4, 9, 10] {
            let other = client
                .resume(
                    id,
                    FIRST,
                    Position {
                        offset,
                        digest: Digest::default(),
                        ..position
                    },
                )
                .await;
            assert_eq!(other.err().unwrap().code(), Some(Code::SourceChanged));
        }
    });
}

#[test]
fn an_offset_alone_is_refused_only_where_the_flow_was_sent_again() {
    let mut site = Site::running(4, 10.0);
    let (read, path) = unsealed(&site);
    let unread = send_unsealed(&site, &path);
    let from_the_middle = |site: &Site, id| {
        let client = site.client(1);
        block_on(async { client.read_from(id, FIRST, 4).await?.bytes().await })
    };
    assert!(from_the_middle(&site, read).unwrap() == fs::read(&path).unwrap()[4..]);
    lose_disk(&mut site, 1, || ());
    let error = from_the_middle(&site, unread).unwrap_err().to_string();
    assert!(error.contains("could join two versions"), "{error}");
    lose_disk(&mut site, 1, || fs::write(&path, vec![7; LARGE]).unwrap());
    for id in [read, unread] {
        let error = from_the_middle(&site, id).unwrap_err();
        assert_eq!(error.code(), Some(Code::SourceChanged));
    }
}

#[test]
fn one_answer_does_not_go_on_with_another_version() {
    let mut site = Site::running(4, 10.0);
    let (id, (path, _)) = (new_id(), site.source("a", LARGE));
    let batch = Batch {
        flows: vec![Flow::file(2, 1, &path)],
        ..Batch::default()
    };
    let (front, receiver) = (site.client(0), site.client(1));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let reader = runtime.block_on(async {
        front.submit(id, &Submission::open(None)).await.unwrap();
        front.add(id, 0, &batch).await.unwrap();
        receiver.read(id, FIRST).await.unwrap()
    });
    // The sender forgets what it sent while the file is as it was, and finds another later.
    site.stop(2, Signal::KILL);
    fs::remove_dir_all(site.path("host-2/data")).unwrap();
    fs::write(&path, vec![7; LARGE]).unwrap();
    lose_segments(&site, 1);
    site.start(2);
    let error = site.run(1, &format!("read {id} 0 -o copy")).unwrap_err();
    assert!(error.contains("source_changed"), "{error}");
    assert!(runtime.block_on(reader.bytes()).is_err());
}

#[test]
fn one_read_repairs_all_the_flows_of_a_lost_segment() {
    const FLOWS: u32 = 200;
    let site = Site::running(2, 10.0);
    let (path, bytes) = site.source("a", 500);
    let id = complete(&site, vec![Flow::file(0, 1, path); FLOWS as usize]);
    lose_segments(&site, 1);
    let all = FlowRange {
        count: FLOWS,
        ..FlowRange::single(FIRST)
    };
    block_on(async {
        let mut reader = site.client(1).read_many(id, &[all]).await.unwrap();
        for _ in 0..FLOWS {
            reader.next_flow().await.unwrap().unwrap();
            assert_eq!(reader.bytes().await.unwrap(), bytes);
        }
    });
}

fn read(site: &Site, id: CoflowId, index: u32) -> Result<Vec<u8>, Error> {
    let flow = FlowId { batch: 0, index };
    block_on(async { site.client(1).read(id, flow).await?.bytes().await })
}

/// A complete coflow of two flows from host 2 to host 1, and the first one's path and bytes.
fn two_flows(site: &Site) -> (CoflowId, String, Vec<u8>) {
    let ((path, bytes), other) = (site.source("a", 3_000_000), site.source("b", 1_000).0);
    let flows = vec![Flow::file(2, 1, &path), Flow::file(2, 1, other)];
    (complete(site, flows), path, bytes)
}

#[test]
fn a_source_that_was_written_again_with_the_same_bytes_is_sent_again() {
    let mut site = Site::running(6, 10.0);
    let (id, path, bytes) = two_flows(&site);
    let rewrite = || {
        fs::remove_file(&path).unwrap();
        fs::write(&path, &bytes).unwrap();
    };
    let losses: [&dyn Fn(&mut Site); 4] = [
        &|site| lose_segments(site, 1),
        &|site| lose_disk(site, 1, || ()),
        &|site| {
            // What is left of the flow is from the time before.
            site.stop(1, Signal::TERM);
            cut_segments(site, 1, 2_500_000);
            site.start(1);
        },
        &|site| {
            lose_disk(site, 2, || ());
            lose_segments(site, 1);
        },
    ];
    for lose in losses {
        rewrite();
        lose(&mut site);
        assert!(read(&site, id, 0).unwrap() == bytes);
        assert_eq!(read(&site, id, 1).unwrap().len(), 1_000);
    }
}

#[test]
fn a_source_with_other_bytes_is_never_served_and_can_be_put_right() {
    let mut site = Site::running(6, 10.0);
    let (id, path, bytes) = two_flows(&site);
    let mut other = bytes.clone();
    other[2_000_000] ^= 1;
    lose_disk(&mut site, 1, || fs::write(&path, other).unwrap());
    for _ in 0..2 {
        assert_eq!(
            read(&site, id, 0).err().unwrap().code(),
            Some(Code::DataLost)
        );
        assert_eq!(read(&site, id, 1).unwrap().len(), 1_000);
        // The wrong copy is on the disk, and must still be known for one after a restart.
        site.stop(1, Signal::KILL);
        site.start(1);
    }
    fs::write(&path, &bytes).unwrap();
    until("the source is fetched again", || read(&site, id, 0).is_ok());
    assert!(read(&site, id, 0).unwrap() == bytes);
}

#[test]
fn one_read_outlasts_the_deletion_of_a_segment_that_is_being_written() {
    let site = Site::running(3, 10.0);
    let (id, _, bytes) = two_flows(&site);
    segments(&site, 1).for_each(|path| fs::remove_file(path).unwrap());
    assert!(read(&site, id, 0).unwrap() == bytes);
}

/// 4 KiB pages that each end in their own CRC-32C. Any two such files of one length share theirs.
fn pages(letter: u8, count: usize) -> Vec<u8> {
    let payload = [letter; 4_092];
    let page = [&payload[..], &crc_fast::crc32_iscsi(&payload).to_le_bytes()];
    page.concat().repeat(count)
}

/// Sends a file from host 2 to host 1, and disturbs it in mid-flow. Returns what a read then gives.
fn disturbed(
    site: &mut Site,
    path: &str,
    disturb: impl FnOnce(&mut Site),
) -> Result<Vec<u8>, Error> {
    let (id, front) = (new_id(), site.client(0));
    let submission = Submission {
        flows: vec![Flow::file(2, 1, path)],
        ..Submission::default()
    };
    block_on(front.submit(id, &submission)).unwrap();
    until("some of it is saved", || {
        block_on(site.client(0).status(id)).unwrap().bytes_saved > 0
    });
    disturb(site);
    let bytes = read(site, id, 0);
    let state = block_on(site.client(0).wait(id)).unwrap().state;
    assert_eq!(state == State::Complete, bytes.is_ok());
    bytes
}

#[test]
fn the_bytes_decide_whether_a_source_changed_in_mid_flow() {
    let mut site = Site::running(4, 0.1);
    let (old, new) = (pages(b'A', 1_500), pages(b'B', 1_500));
    let path = site.path("in/a").to_str().unwrap().to_owned();
    let open = || fs::File::options().write(true).open(&path).unwrap();
    let write = |bytes: &[u8]| open().write_all_at(bytes, 0).unwrap();
    let restarts: [fn(&mut Site); 3] = [
        |_| {},
        |site| {
            site.stop(2, Signal::KILL);
            site.start(2);
        },
        |site| {
            site.stop(1, Signal::KILL);
            site.start(1);
        },
    ];
    for restart in restarts {
        fs::write(&path, &old).unwrap();
        let same = disturbed(&mut site, &path, |site| {
            write(&old);
            restart(site);
        });
        assert!(same.unwrap() == old);
        match disturbed(&mut site, &path, |site| {
            write(&new);
            restart(site);
        }) {
            Ok(bytes) => assert!(bytes == old || bytes == new),
            Err(error) => assert_eq!(error.code(), Some(Code::SourceChanged)),
        }
    }
    // With a writer from the start, it has its digest before any of it is sent.
    fs::write(&path, &old).unwrap();
    let _writer = open();
    let read = disturbed(&mut site, &path, |_| write(&new));
    assert!(read.is_err() || read.unwrap() == old);
}

#[test]
fn a_source_that_always_had_a_writer_resumes_after_its_sender_restarts() {
    let mut site = Site::running(4, 0.1);
    let (path, bytes) = site.source("a", 6_000_000);
    let _writer = fs::File::options().write(true).open(&path).unwrap();
    let read = disturbed(&mut site, &path, |site| {
        site.stop(2, Signal::TERM);
        site.start(2);
    });
    assert!(read.unwrap() == bytes);
}

#[test]
fn a_batch_that_goes_back_in_a_grown_file_has_the_earlier_ones_checked() {
    let site = Site::running(3, 10.0);
    let (client, path) = (site.client(1), site.source("a", 0).0);
    for (grown, state) in [("oldmore", State::Complete), ("newmore", State::Failed)] {
        let id = new_id();
        block_on(client.submit(id, &Submission::open(None))).unwrap();
        for (batch, offset) in [(0, 0), (1, 3), (2, 1)] {
            if batch < 2 {
                fs::write(&path, ["old", grown][batch as usize]).unwrap();
            }
            let extent = serde_json::json!({"path": path, "offset": offset, "length": 2});
            let flows = serde_json::json!({"flows": [{"from": 0, "to": 1, "extents": [extent]}]});
            let flows: Batch = serde_json::from_value(flows).unwrap();
            let sent = block_on(async {
                client.add(id, batch, &flows).await?;
                client
                    .read(id, FlowId { batch, index: 0 })
                    .await?
                    .bytes()
                    .await
            });
            assert!(sent.is_ok() || batch == 2);
        }
        let _ = block_on(client.seal(id));
        assert_eq!(block_on(client.wait(id)).unwrap().state, state);
    }
}

#[test]
fn a_source_with_the_same_crc_is_not_taken_for_the_verdicts() {
    let mut site = Site::running(4, 10.0);
    let path = site.path("in/a");
    fs::write(&path, pages(b'A', 1)).unwrap();
    let id = complete(&site, vec![Flow::file(2, 1, path.to_str().unwrap())]);
    fs::write(&path, pages(b'B', 1)).unwrap();
    lose_segments(&site, 1);
    assert_eq!(read(&site, id, 0).unwrap_err().code(), Some(Code::DataLost));
    lose_disk(&mut site, 1, || ());
    assert_eq!(read(&site, id, 0).unwrap_err().code(), Some(Code::DataLost));
}

#[test]
fn an_offset_alone_is_refused_once_the_flow_could_have_another_version() {
    let mut site = Site::running(4, 10.0);
    let (id, _) = unsealed(&site);
    let from = |site: &Site| {
        block_on(async { Ok::<_, Error>(site.client(1).read_from(id, FIRST, 5).await?.position()) })
    };
    let position = from(&site).unwrap();
    site.stop(1, Signal::KILL);
    site.start(1);
    assert_eq!(from(&site).unwrap(), position);
    lose_disk(&mut site, 1, || ());
    assert_eq!(from(&site).unwrap_err().code(), Some(Code::SourceChanged));
    let resumed = block_on(async {
        site.client(1)
            .resume(id, FIRST, position)
            .await?
            .bytes()
            .await
    });
    assert_eq!(resumed.unwrap().len(), LARGE - 5);
}

#[test]
fn a_copy_outlasts_a_read_error_though_its_source_is_gone() {
    let mut site = Site::running(4, 10.0);
    let (id, path, bytes) = two_flows(&site);
    site.stop(1, Signal::TERM);
    site.start(1);
    fs::remove_file(path).unwrap();
    let away = |path: &PathBuf| site.path("in").join(path.file_name().unwrap());
    let segments: Vec<_> = segments(&site, 1).collect();
    segments
        .iter()
        .for_each(|path| fs::rename(path, away(path)).unwrap());
    assert_eq!(read(&site, id, 0).unwrap_err().code(), Some(Code::DataLost));
    segments
        .iter()
        .for_each(|path| fs::rename(away(path), path).unwrap());
    assert!(read(&site, id, 0).unwrap() == bytes);
}

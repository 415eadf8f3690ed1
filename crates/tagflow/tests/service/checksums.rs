//! No form of read passes on an answer that was changed on its way.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread;

use tagflow_api::{
    Client, CoflowId, Error, Flow, FlowId, FlowRange, ReadRequest, Submission, new_id,
};

use crate::site::{Site, block_on};

const FIRST: FlowId = FlowId { batch: 0, index: 0 };

/// Flips a bit of the next connection's first answer, at the place in its body that it was given.
struct Relay {
    socket: PathBuf,
    place: Arc<Mutex<Option<usize>>>,
}

impl Relay {
    fn start(site: &Site) -> Self {
        let (socket, daemon) = (site.path("relay.sock"), site.socket(0));
        let (listener, place) = (
            UnixListener::bind(&socket).unwrap(),
            Arc::new(Mutex::new(None)),
        );
        let next = place.clone();
        thread::spawn(move || {
            for near in listener.incoming() {
                let (near, far) = (near.unwrap(), UnixStream::connect(&daemon).unwrap());
                let mut ends = (near.try_clone().unwrap(), far.try_clone().unwrap());
                thread::spawn(move || {
                    let _ = io::copy(&mut ends.0, &mut ends.1);
                    ends.1.shutdown(Shutdown::Both)
                });
                let place = next.lock().unwrap().take();
                thread::spawn(move || pass_on(far, near, place));
            }
        });
        Self { socket, place }
    }

    fn client(&self, place: Option<usize>) -> Client {
        *self.place.lock().unwrap() = place;
        Client::unix(&self.socket)
    }
}

fn pass_on(mut far: UnixStream, mut near: UnixStream, place: Option<usize>) -> io::Result<()> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        far.read_exact(&mut byte)?;
        head.extend(byte);
    }
    near.write_all(&head)?;
    if let Some(place) = place {
        let mut start = vec![0; place + 1];
        far.read_exact(&mut start)?;
        start[place] ^= 1;
        near.write_all(&start)?;
    }
    io::copy(&mut far, &mut near).map(drop)
}

fn saved(site: &Site, flows: usize, size: usize) -> (CoflowId, Vec<u8>) {
    let ((path, bytes), id) = (site.source("a", size), new_id());
    let submission = Submission {
        flows: vec![Flow::file(0, 0, path); flows],
        ..Submission::default()
    };
    block_on(site.client(0).submit_and_wait(id, &submission)).unwrap();
    (id, bytes)
}

fn is_damaged<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Garbled(message)) if message.contains("damaged"))
}

#[test]
fn one_flow_is_checked_from_any_offset_and_across_a_resume() {
    let site = Site::running(1, 10.0);
    let ((id, bytes), relay) = (saved(&site, 1, 3_000_000), Relay::start(&site));
    block_on(async {
        for offset in [0, 1, 1 << 20, 2_345_678, 2_999_999] {
            let read = async |place| {
                let reader = relay.client(place).read_from(id, FIRST, offset).await?;
                reader.bytes().await
            };
            assert!(read(None).await.unwrap() == bytes[offset as usize..]);
            assert!(is_damaged(read(Some(0)).await));
        }
        for (first, second) in [(None, None), (Some(0), None), (None, Some(0))] {
            let mut reader = relay.client(first).read(id, FIRST).await.unwrap();
            let start = reader.chunk().await.unwrap().unwrap();
            let client = relay.client(second);
            let rest = client.resume(id, FIRST, reader.position()).await.unwrap();
            match first.or(second) {
                None => assert!([&start[..], &rest.bytes().await.unwrap()].concat() == bytes),
                Some(_) => assert!(is_damaged(rest.bytes().await)),
            }
        }
        let mut reader = relay.client(Some(5)).read(id, FIRST).await.unwrap();
        while let Ok(chunk) = reader.chunk().await {
            assert!(chunk.is_some() && reader.remaining() > 0);
        }
        assert!(is_damaged(reader.chunk().await));
    });
}

#[test]
fn many_flows_are_checked_with_their_names() {
    // Past the line that gives the HTTP chunk's length: the first flow's index, checksum and bytes.
    const PLACES: [usize; 3] = [4 + 7, 4 + 16, 4 + 36];
    let site = Site::running(1, 10.0);
    let ((id, bytes), relay) = (saved(&site, 2, 10), Relay::start(&site));
    let read = async |any_order, place| {
        let request = ReadRequest {
            flows: vec![FlowRange {
                count: 2,
                ..FlowRange::single(FIRST)
            }],
            any_order,
            ..ReadRequest::default()
        };
        let mut reader = relay.client(place).read_request(id, &request).await?;
        let mut all = Vec::new();
        while reader.next_flow().await?.is_some() {
            all.extend(reader.bytes().await?);
        }
        Ok(all)
    };
    for any_order in [false, true] {
        assert_eq!(block_on(read(any_order, None)).unwrap(), bytes.repeat(2));
        for place in PLACES {
            assert!(
                is_damaged(block_on(read(any_order, Some(place)))),
                "{place}"
            );
        }
    }
}

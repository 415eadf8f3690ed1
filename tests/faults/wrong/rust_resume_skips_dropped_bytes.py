#!/usr/bin/env python3
"""A read never gives short data, also across a resume. `Client::resume` goes on from a reader's `Position`.

A program on `tagflow-api` reads a flow with `FlowsReader::bytes`, and if that breaks, resumes from `position()`. Its daemon is restarted
in mid-read. `--control` reads with `chunk`. It builds the program first, which takes about a minute."""

import os
import shutil
import subprocess
import sys

from rig import MIB, Cluster, finish

PROGRAM = """
use tagflow_api::*;
fn main() {
    let args: Vec<String> = std::env::args().collect();
    let client = Client::unix(&args[1]).with_patience(std::time::Duration::from_secs(30));
    let id = args[2].parse().unwrap();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut reader = client.read_many(id, &[FlowRange::single(FlowId { batch: 0, index: 0 })]).await.unwrap();
        let (flow, _) = reader.next_flow().await.unwrap().unwrap();
        println!("begun");
        std::io::stdin().read_line(&mut String::new()).unwrap();
        let mut bytes = Vec::new();
        if args[3] == "chunk" {
            while let Ok(Some(chunk)) = reader.chunk().await {
                bytes.extend(chunk);
            }
        } else if let Ok(all) = reader.bytes().await {
            return println!("{}", all.len());
        }
        bytes.extend(client.resume(id, flow, reader.position()).await.unwrap().bytes().await.unwrap());
        println!("{}", bytes.len());
    });
}
"""
SIZE = 32 * MIB
with Cluster(4) as c:
    c.file("../reader/src/main.rs", PROGRAM.encode())
    manifest = c.file(
        "../reader/Cargo.toml",
        (
            '[package]\nname = "reader"\nedition = "2024"\n[dependencies]\n'
            'tagflow-api = { path = "%s" }\ntokio = { version = "1", features = ["rt"] }\n'
            % os.path.abspath("crates/api")
        ).encode(),
    )
    shutil.copy("Cargo.lock", c.dir + "/reader")
    subprocess.run(
        [
            "cargo",
            "build",
            "--quiet",
            "--jobs",
            "4",
            "--manifest-path",
            os.path.realpath(manifest),
            "--target-dir",
            c.dir + "/target",
        ],
        check=True,
    )
    c.boot()
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", os.urandom(SIZE))}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    way = "chunk" if "--control" in sys.argv else "bytes"
    reader = subprocess.Popen(
        [
            c.dir + "/target/debug/reader",
            c.home(1) + "/api.sock",
            url.split("/")[-1],
            way,
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    reader.stdout.readline()
    c.kill(1)
    c.start(1)
    got = int(reader.communicate("\n")[0])
finish(got == SIZE, "with no error left, the program has %d of %d bytes" % (got, SIZE))

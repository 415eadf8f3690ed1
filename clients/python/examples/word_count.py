"""Counts the words of text files with a real shuffle.

Each host maps some of the files into one partition for every host, Tagflow moves the
partitions, and each host adds up the counts that it receives. To keep it short, one
process plays all the hosts of a local cluster.
"""

import argparse
import itertools
import json
import os
import struct
import tempfile
import zlib
from collections import Counter
from pathlib import Path

from tagflow import Client, Receiver, Sender, Shuffle


def write_final(path: Path, content: bytes) -> None:
    """A source may be called final if it is synced, and its name will never have other bytes."""
    with path.open("xb") as file:
        file.write(content)
        file.flush()
        os.fsync(file)


def map_file(text: Path, data: Path, index: Path, partitions: int) -> list[int]:
    """Writes a file's word counts as partitions with an index. Returns their sizes."""
    counts = [Counter[str]() for _ in range(partitions)]
    for word in text.read_text(encoding="utf-8-sig").lower().split():
        counts[zlib.crc32(word.encode()) % partitions][word] += 1
    parts = [json.dumps(part).encode() for part in counts]
    sizes = [len(part) for part in parts]
    write_final(data, b"".join(parts))
    offsets = itertools.accumulate(sizes, initial=0)
    write_final(index, struct.pack(f">{partitions + 1}Q", *offsets))
    return sizes


def count_words(clients: list[Client], files: list[Path], spool: Path) -> Counter[str]:
    hosts = [client.host()["host"] for client in clients]
    senders, sizes = [], []
    for number, (text, host) in enumerate(zip(files, itertools.cycle(hosts))):
        data, index = spool / f"{number}.data", spool / f"{number}.index"
        sizes.append(map_file(text, data, index, len(hosts)))
        senders.append(
            Sender(host, data, index=index, bytes=sum(sizes[-1]), final=True)
        )
    totals = map(sum, zip(*sizes, strict=True))
    shuffle = Shuffle(senders, list(map(Receiver, hosts, totals)))

    coflow = clients[0].new_id()
    clients[0].submit(coflow, shuffles=[shuffle])
    try:
        clients[0].wait(coflow)
        total = Counter[str]()
        for partition, client in enumerate(clients):
            for part in client.read_many(coflow, shuffle.flows_to(partition)):
                total.update(json.loads(part))
        return total
    finally:
        clients[0].release(coflow)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--socket", action="append", required=True, help="one per host")
    args = parser.parse_args()
    clients = [Client(socket) for socket in args.socket]
    with tempfile.TemporaryDirectory(dir=clients[0].host()["roots"][0]) as spool:
        total = count_words(clients, args.files, Path(spool))
    for word, count in sorted(total.items(), key=lambda item: (-item[1], item[0]))[:10]:
        print(f"{count:7} {word}")


if __name__ == "__main__":
    main()

"""Counts words as `word_count.py` does, and goes on without any host that is lost.

Give the sockets of hosts 0, 1 and so on. The first drives the job, and the last is a
spare, which takes over a lost host's partition and maps that host's files again.
"""

import argparse
import itertools
import json
import tempfile
from collections import Counter
from pathlib import Path

from tagflow import (
    Client,
    Move,
    Receiver,
    RefusedError,
    Sender,
    Shuffle,
    Source,
    Trouble,
)
from word_count import map_file


def count_words(clients: list[Client], files: list[Path], spool: Path) -> Counter[str]:
    *workers, spare = range(len(clients))
    mappers = [host for _, host in zip(files, itertools.cycle(workers))]
    reducers = list(workers)

    def run_map(number: int) -> Source:
        data = spool / f"{number}-on-{mappers[number]}.data"
        index = data.with_suffix(".index")
        map_file(files[number], data, index, len(reducers))
        return Source(data, index=index, final=True)

    outputs = zip(mappers, map(run_map, range(len(files))), strict=True)
    senders = [
        Sender(host, out.path, index=out.index, final=True) for host, out in outputs
    ]
    shuffle = Shuffle(senders, [Receiver(host) for host in reducers])

    driver, coflow = clients[0], clients[0].new_id()

    def await_troubles() -> list[Trouble]:
        """Nothing stands in for the spare, so the job waits for it."""
        known = [Trouble(spare, "silent"), Trouble(spare, "slow")]
        troubles = driver.watch(coflow, known=known).troubles
        return [trouble for trouble in troubles if trouble not in known]

    driver.submit(coflow, shuffles=[shuffle])
    try:
        while troubles := await_troubles():
            lost, reruns = troubles[0].host, []
            print(f"host {lost} is {troubles[0].kind}, so host {spare} stands in")
            for number in [n for n, host in enumerate(mappers) if host == lost]:
                mappers[number], flow = spare, number * len(reducers)
                reruns.append(Move(lost, spare, flow=flow, source=run_map(number)))
            try:
                driver.reroute(coflow, senders=reruns, receivers=[Move(lost, spare)])
            except RefusedError as error:
                if error.problem.code != "decided":
                    raise
                # The host came back and finished its part, so nothing has moved.
                break
            reducers = [spare if host == lost else host for host in reducers]

        total = Counter[str]()
        for partition, host in enumerate(reducers):
            for part in clients[host].read_many(coflow, shuffle.flows_to(partition)):
                total.update(json.loads(part))
        return total
    finally:
        driver.release(coflow)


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

"""The hosts of a test bed: loopback addresses, network namespaces with capped links, or machines."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass


@dataclass(frozen=True)
class Host:
    address: str
    namespace: str | None = None
    # Otherwise another machine runs it.
    here: bool = True

    @property
    def enter(self) -> list[str]:
        """Goes before a command to run it on this host."""
        return ["ip", "netns", "exec", self.namespace] if self.namespace else []


def loopback(count: int) -> list[Host]:
    # Spark tells hosts apart by address. Each run has its own, so that two can go at once.
    third, second = divmod(os.getpid() % 65536, 256)
    return [Host(f"127.{second}.{third}.{n + 2}") for n in range(count)]


def machines(addresses: list[str], own: int) -> list[Host]:
    return [Host(address, here=n == own) for n, address in enumerate(addresses)]


@contextmanager
def capped(count: int, gbps: float, mtu: int) -> Iterator[list[Host]]:
    """Hosts on one switch, with the same cap and drop-tail queue on each link, each way."""

    def run(command: str) -> None:
        subprocess.run(command.split(), check=True)

    rate = int(gbps * 1e9)
    # The fabric's queue: 1.3 ms of the link, and at least 256 KiB. The bucket holds 1 ms.
    queue, burst = max(256 << 10, int(rate / 8 * 0.0013)), max(32 << 10, rate // 8000)
    cap = f"root tbf rate {rate}bit burst {burst} limit {queue + burst}"
    switch = f"tagflow-{os.getpid()}"
    hosts = [Host(f"10.99.0.{n + 1}", f"{switch}-{n}") for n in range(count)]
    with ExitStack() as cleanup:
        for name in [switch, *(host.namespace for host in hosts)]:
            run(f"ip netns add {name}")
            cleanup.callback(run, f"ip netns delete {name}")
        run(f"ip -n {switch} link add name switch up mtu {mtu} type bridge")
        for n, host in enumerate(hosts):
            inside = host.namespace
            peer = f"peer name eth0 mtu {mtu} netns {inside}"
            run(
                f"ip -n {switch} link add name port{n} up mtu {mtu} master switch type veth {peer}"
            )
            run(f"ip -n {inside} address add {host.address}/24 dev eth0")
            run(f"ip -n {inside} link set lo up")
            run(f"ip -n {inside} link set eth0 up")
            run(f"tc -n {inside} qdisc add dev eth0 {cap}")
            run(f"tc -n {switch} qdisc add dev port{n} {cap}")
        yield hosts


def drop_datagrams(at: Host, match: str = "") -> None:
    chain = "type filter hook input priority 0"
    table = (
        f"table ip cut {{ chain in {{ {chain}; {match} meta l4proto udp drop; }}; }}"
    )
    subprocess.run([*at.enter, "nft", table], check=True)

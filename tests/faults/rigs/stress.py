"""Floods of calls, and what they cost a daemon."""

import asyncio
import json
import os
import re
import sys
from collections import Counter

CONTROL = "--control" in sys.argv


def mib(cluster, host, field="VmRSS"):
    """A daemon's memory, or with `VmHWM` its peak."""
    status = open(f"/proc/{cluster.daemons[host].pid}/status").read()
    return int(status.split(field + ":")[1].split()[0]) // 1024


def cpu_seconds(cluster, host):
    fields = (
        open(f"/proc/{cluster.daemons[host].pid}/stat").read().rsplit(")", 1)[1].split()
    )
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def deaths(cluster):
    """A line for each daemon that has ended by itself."""
    lines = []
    for host, daemon in cluster.daemons.items():
        if daemon.poll() is not None:
            log = open(cluster.home(host) + "/log").read()
            why = " ".join(log[max(log.rfind("panicked"), 0) :][:200].split())
            lines.append(f"host {host} ended with {daemon.returncode}: {why}")
    return lines


def settings(**values):
    """An `edit` for `Cluster.boot` that sets keys which `init` has written."""

    def edit(_, text):
        for key, value in values.items():
            text, count = re.subn(
                rf"(?m)^(# )?{key} = .*", f"{key} = {value}", text, count=1
            )
            assert count, key
        return text

    return edit


def flood(cluster, calls, connections=64, token=None):
    """Makes these calls, each `(host, method, path, body)`, on kept connections, and counts their codes.

    A call that is refused with a hint to repeat it is repeated."""
    calls, codes = iter(calls), Counter()
    extra = f"Authorization: Bearer {token}\r\n" if token else ""

    async def work():
        links = {}
        for host, method, path, body in calls:
            if host not in links:
                links[host] = await asyncio.open_unix_connection(
                    cluster.home(host) + "/api.sock"
                )
            (reader, writer), body = (
                links[host],
                "" if body is None else json.dumps(body),
            )
            for _ in range(100):
                writer.write(
                    f"{method} {path} HTTP/1.1\r\nHost: x\r\n{extra}Content-Length: {len(body)}\r\n\r\n{body}".encode()
                )
                head = await reader.readuntil(b"\r\n\r\n")
                answer = json.loads(
                    await reader.readexactly(
                        int(head.split(b"content-length:")[1].split()[0])
                    )
                )
                if answer.get("code") != "overloaded" or "retry_after_ms" not in answer:
                    break
                await asyncio.sleep(0.2)
            codes[
                (answer.get("failure") or answer).get("code") or answer.get("state")
            ] += 1
        for _, writer in links.values():
            writer.close()

    async def main():
        await asyncio.gather(*(work() for _ in range(connections)))

    asyncio.run(main())
    return codes

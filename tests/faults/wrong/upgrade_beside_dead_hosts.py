#!/usr/bin/env python3
# Takes minutes
# Upgrades from b0b15fdf
"""docs/upgrades.md: the upgrade loses no verdict and admits no ID twice, beside dead hosts and through kills.

Twelve hosts in four racks are killed under 0.4.0, while clients admit and cancel coflows. Host 10 returns late, and
host 11 is declared destroyed. Hosts are killed as they start and as their groups move, while clients repeat every submission."""

import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from pool import Pool, limits, until

LATE, DEAD, DATA = 10, 11, os.urandom(3_000)
NEW, OPEN = rig.BINARY, {"open": True}
rng = random.Random(int(sys.argv[1]) if sys.argv[1:] else 1)
coflows, cut_short, wrong, stop = {}, set(), [], threading.Event()


def make(number):
    """Notes a coflow's ticket, its receiver, and the states that it may be found in."""
    host, kind = number % LATE, ["complete", "failed", "open", "released"][number % 4]
    url, status, answer = c.submit((host + 3) % LATE, OPEN)
    if status not in (200, 201):
        return
    note = coflows[url] = {"ticket": answer["ticket"], "host": host, "kind": None}
    flows = [{"from": (host + 1) % LATE, "to": host, "path": source}]
    calls = [("PUT", "/batches/0", {"flows": flows})]
    calls += [("POST", "/cancel", None)] * (kind == "failed")
    ending = [("POST", "/seal", None), ("GET", "?wait_ms=20000", None)]
    calls += ending * (kind in ("complete", "released"))
    calls += [("DELETE", "", None)] * (kind == "released")
    if all(200 <= c.call(0, verb, url + end, it)[0] < 300 for verb, end, it in calls):
        note["kind"] = kind


def was_cut_short(note, answer):
    """The upgrade fails a source of 0.4.0 that was unfinished, as one can be that was named just before the kill."""
    is_recent = note["ticket"]["micros"] / 1e6 > killed_at - 0.25
    said = answer.get("failure", {}).get("message", "")
    return is_recent and note["kind"] == "open" and "before 0.7.0 took its call" in said


def repeat(url, host=0):
    """Submits it again. Returns the error's message if the call has to wait."""
    had_failed = url in cut_short
    status, answer = c.call(host, "PUT", url, OPEN)
    if status in (0, 503):
        return answer.get("message", "no answer")
    kind = "released" if answer.get("released") else answer.get("state")
    note = coflows[url]
    if was_cut_short(note, answer):
        cut_short.add(url)
        kind = "open"
    elif had_failed:
        kind = "no longer failed"
    if answer.get("ticket") != note["ticket"] or note["kind"] not in (None, kind):
        wrong.append((url, note, status, answer))


def until_stopped(action):
    def loop():
        while not stop.is_set():
            action()
            time.sleep(0.02)

    stop.clear()
    threads = [threading.Thread(target=loop) for _ in range(6)]
    for thread in threads:
        thread.start()
    return threads


def end(threads):
    stop.set()
    for thread in threads:
        thread.join()


def repeat_all():
    with ThreadPoolExecutor(64) as pool:
        return [message for message in pool.map(repeat, coflows) if message]


def crash(rounds):
    for _ in range(rounds):
        hosts = rng.sample(sorted(c.daemons), rng.choice([1, 3, len(c.daemons)]))
        left = c.membership(0).get("groups_to_move")
        print(f"killing {len(hosts)} hosts with {left} groups to move")
        for host in hosts:
            c.kill(host)
        with ThreadPoolExecutor(len(hosts)) as pool:
            list(pool.map(c.start, hosts))
        time.sleep(rng.uniform(0, 0.5))


def has_ended():
    hosts = [c.call(host, "GET", "/v1/host")[1] for host in c.daemons]
    return all(host["handovers_left"] == 0 for host in hosts)


with Pool(12) as c:
    rig.BINARY, source = os.environ["TAGFLOW_OLD"], c.file("data", DATA)
    c.boot(limits(call_timeout_ms=4000), lambda host: f" rack=r{host % 4}")
    assert until(has_ended, 30)
    clients = until_stopped(lambda: make(random.randrange(1_000)))
    assert until(lambda: len(coflows) > 120, 60)
    killed_at = time.time()
    for host in range(c.count):
        c.kill(host)
    end(clients)

    rig.BINARY = NEW
    clients = until_stopped(
        lambda: repeat(random.choice(list(coflows)), random.randrange(LATE))
    )
    for host in range(LATE):
        c.start(host)
    crash(3)
    waiting, shown = repeat_all(), c.command(0, "hosts")
    print(f"{len(waiting)} of {len(coflows)} wait:", waiting[0], shown, sep="\n")
    advice = [*waiting, shown]
    kept = {
        "hosts are named": all("10" in it or "11" in it for it in advice),
        "the command is named": all("tagflow hosts destroyed" in it for it in advice),
    }
    fresh = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    c.call(0, "PUT", fresh, {"flows": [{"from": 1, "to": 2, "path": source}]})
    kept["new coflows run"] = c.outcome(0, fresh, 10) == "complete"

    c.start(LATE)
    assert until(lambda: c.command(0, "hosts", "destroyed", DEAD), 30)
    crash(4)
    began = time.time()
    kept["it ends"] = until(has_ended, 120) and not c.membership(0)["groups_to_move"]
    print(f"it ended {time.time() - began:.1f} s after the last kill")
    end(clients)
    kept["none waits"] = not repeat_all()
    saved = [url for url in coflows if coflows[url]["kind"] in ("complete", "open")]
    for url in saved:
        c.call(0, "POST", url + "/seal")
    ends = {url: c.outcome(0, url, 20) for url in saved}
    lost = {it for it in saved if was_cut_short(coflows[it], c.call(0, "GET", it)[1])}
    saved = [url for url in saved if url not in lost]
    kept["they complete"] = all(ends[url] == "complete" for url in saved)
    kept["few were cut short, and for good"] = len(lost) <= 6 and cut_short <= lost
    kept["flows"] = all(c.check(coflows[it]["host"], it, DATA) == "ok" for it in saved)
broken = [name for name in kept if not kept[name]]
rig.finish(
    not broken and not wrong,
    f"of {len(coflows)} coflows, {len(wrong)} were wrong {wrong[:2]}; broken: {broken}",
)

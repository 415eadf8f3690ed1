"""Checks a record against the promises. It sees nothing but the record."""

import argparse
import multiprocessing
import os
import sys
from collections import Counter
from collections.abc import Callable
from itertools import chain
from pathlib import Path

from . import progress, rules
from .coflow import NEVER, NOTICE_S, Coflow, Finding, Findings
from .record import (
    QUOTA_BYTES,
    RATIONED,
    RATIONED_UNDER_LOAD,
    SMALL_LIMITS,
    TROUBLE_S,
    Call,
    Json,
    Record,
    read_record,
)

# Bytes that were in flight or unsynced at a crash may be sent again: 4 MiB at 100 Mbps.
RESENT_SHARE = 1 / 8
LONGEST_WAIT_S = 1.0
# For a round trip, a sync and a busy machine.
SLACK_S = 0.5
# How long after the host timeout a silent host's coflows may still run.
GRACE_S = 6.0


def resumes(record: Record) -> Findings:
    probes: dict[tuple[int, int], dict[str, Call]] = {}
    for call in record.calls:
        if call.tag.startswith("resume") and call.http == 200:
            _, victim, size, moment = call.tag.split()
            probes.setdefault((int(victim), int(size)), {})[moment] = call
    for (restarted, total), calls in probes.items():
        start, kill, end = (
            calls[moment].answer["counters"] for moment in ("start", "kill", "end")
        )
        left = total - (kill["bytes_saved"] - start["bytes_saved"])
        # A restart of the receiver (host 1) sets its counters to zero.
        came = end["wire_bytes_received"] - (
            0 if restarted == 1 else kill["wire_bytes_received"]
        )
        if came > left + RESENT_SHARE * total:
            yield (
                calls["end"],
                f"{came} bytes came after a restart, with {left} left to save",
            )
        stored = (
            calls["end"].answer["stored_bytes"] - calls["start"].answer["stored_bytes"]
        )
        if stored > total + RESENT_SHARE * total:
            yield calls["end"], f"{stored} bytes stored for a flow of {total}"


def nobody_starves(record: Record) -> Findings:
    since: dict[tuple[str, int], float] = {}
    looks = [call for call in record.calls if call.tag in ("crowd", "flood")]
    limits = {
        "crowd": LONGEST_WAIT_S,
        "flood": progress.turn_bound(record, looks) + SLACK_S,
    }
    for call in looks:
        queue: list[Json] = call.answer.get("downlink", [])
        for entry in queue:
            waited = call.start - since.setdefault(
                (str(entry["ticket"]), entry["bytes_left"]), call.end
            )
            if waited > limits[call.tag]:
                yield call, f"{entry['coflow']} did not move for {waited:.1f} s"
                return


def tenants_keep_their_portions(record: Record) -> Findings:
    """By docs/limits.md, one tenant alone can hold 82% of a limit, and the others their parts."""
    for name, limit in SMALL_LIMITS.items():
        calls = [call for call in record.calls if call.tag == f"limit {name} greedy"]
        refused = [call for call in calls if call.code == "overloaded"]
        held = sum(len(c.request.get("flows", [0])) for c in calls if c.http == 200)
        if name == "max_records":
            # The coflows of the earlier probes have left theirs.
            admitted = [c for c in record.calls if c.op == "submit" and c.http == 200]
            held = sum(call.tag.endswith(" greedy") for call in admitted)
        if calls and not (refused and limit / 2 < held <= 0.9 * limit):
            yield calls[-1], f"one tenant held {held} of a {name} of {limit}"
        for call in refused:
            if not call.answer.get("retry_after_ms"):
                yield call, "a refusal under overload has no retry hint"
        for call in record.calls:
            if call.tag == f"limit {name} modest" and call.http != 200:
                yield (
                    call,
                    f"another tenant has the {name}, and this one got {call.answer}",
                )


def dead_hosts_are_given_up(record: Record) -> Findings:
    calls = [c for c in record.calls if c.tag in ("trouble", "dead receiver")]
    if calls:
        took, failure = (
            calls[-1].end - calls[0].start,
            calls[-1].answer.get("failure", {}),
        )
        named = failure.get("code") == "host_lost" and failure.get("host") == 1
        if not named or took > record.host_timeout + GRACE_S:
            yield (
                calls[-1],
                f"{took:.1f} s after its receiver stopped: {calls[-1].answer}",
            )


def trouble_is_told(record: Record) -> Findings:
    calls = [call for call in record.calls if call.tag == "trouble"]
    if calls:
        took, told = calls[-1].end - calls[0].start, calls[-1].answer.get("troubles")
        if told != [{"host": 1, "kind": "silent"}] or took > TROUBLE_S:
            yield calls[-1], f"{took:.1f} s after its receiver stopped: {told}"


def issued_ids_work(record: Record) -> Findings:
    seen: set[str] = set()
    for call in record.calls:
        if call.op == "issue" and call.http == 200:
            if call.answer["id"] in seen:
                yield call, f"{call.answer['id']} was issued twice"
            seen.add(call.answer["id"])
        if call.tag == "after a power cut":
            done = call.op == "issue" or call.answer.get("state") == "complete"
            if call.http != 200 or not done or call.end - call.start > NOTICE_S:
                took = call.end - call.start
                yield call, f"{took:.1f} s, with a quorum up: {call.answer}"
        is_told = call.code == "unavailable" or call.answer.get("state") == "complete"
        if call.tag == "a keeper short" and not is_told:
            yield call, f"it neither completed nor said to wait: {call.answer}"


def copies_stay_sound(record: Record) -> Findings:
    """A refetch gives the reader the right bytes, so only the log shows a bad copy."""
    for host, line in record.damage:
        causes = {"corrupt disk"}
        # A disk that was away or gave errors has kept its bytes.
        if not any(words in line for words in ("checksum", "corrupt", "short")):
            causes |= {"one empty disk", "failed disk", "unplugged disk"}
        if not any(f.how in causes and host in f.hosts for f in record.faults):
            yield None, f"nobody damaged the disk of host {host}: {line}"


def readers_are_served(record: Record) -> Findings:
    for call in record.calls:
        if call.tag in ("slow reader", "lone receiver"):
            if call.op == "read" and not call.got:
                yield call, f"the {call.tag} did not get its bytes: {call.answer}"
            if call.answer.get("released"):
                yield call, "the lease ended under a reader"


def quotas_hold(record: Record) -> Findings:
    """The probe releases nothing until all its coflows have ended."""
    calls = [call for call in record.calls if call.answer.get("label") == RATIONED]
    held = {
        call.id: call.answer["bytes_saved"]
        for call in calls
        if call.answer["state"] == "complete"
    }
    if calls and not QUOTA_BYTES / 2 < sum(held.values()) <= QUOTA_BYTES:
        yield calls[-1], f"{sum(held.values())} bytes held of a quota of {QUOTA_BYTES}"


def quotas_hold_under_faults(record: Record, coflows: list[Coflow]) -> Findings:
    """They all go to host 0. One whose flows that host has lost no longer counts."""
    complete = [
        coflow
        for coflow in coflows
        if coflow.completed_at < NEVER
        if coflow.verdicts[0].answer.get("label") == RATIONED_UNDER_LOAD
    ]
    for call in (coflow.verdicts[0] for coflow in complete):
        held = sum(
            coflow.verdicts[0].answer["bytes_saved"]
            for coflow in complete
            if coflow.completed_at <= call.end and not coflow.may_be_released(call.end)
            if not coflow.suffered(0, call.end, "disk", "machine", "unreadable")
        )
        if held > QUOTA_BYTES:
            yield call, f"{held} bytes held of a quota of {QUOTA_BYTES}"


def hosts_end_clean(record: Record) -> Findings:
    for line in record.exits:
        yield None, f"a daemon exited unasked: {line}"
    last = {call.host: call for call in record.calls if call.tag == "end"}
    if not last:
        yield None, "the run did not reach its end"
    for call in last.values():
        left = [call.answer.get(name) for name in ("live_coflows", "stored_bytes")]
        if left != [0, 0]:
            yield call, f"coflows and bytes left after the last release: {left}"


COFLOW_RULES: list[Callable[[Coflow], Findings]] = [
    rules.right_bytes,
    rules.right_checksums,
    rules.offsets_are_served,
    rules.each_flow_once,
    rules.one_verdict,
    rules.complete_is_whole,
    rules.saved_stays_readable,
    rules.everything_ends,
    progress.nothing_stalls,
    rules.clear_refusals,
    rules.one_admission,
    rules.never_forgotten,
    rules.failures_have_causes,
    rules.release_is_final,
    rules.reroutes_hold,
    rules.keys_keep_out,
]
RECORD_RULES: list[Callable[[Record], Findings]] = [
    resumes,
    nobody_starves,
    dead_hosts_are_given_up,
    trouble_is_told,
    issued_ids_work,
    copies_stay_sound,
    readers_are_served,
    quotas_hold,
    tenants_keep_their_portions,
    hosts_end_clean,
]
JOINT_RULES: list[Callable[[Record, list[Coflow]], Findings]] = [
    progress.queues_move,
    quotas_hold_under_faults,
]


def coflows_of(record: Record) -> list[Coflow]:
    calls: dict[str, list[Call]] = {}
    for call in record.calls:
        if call.id and not call.tag.startswith("limit"):
            calls.setdefault(call.id, []).append(call)
    return [Coflow(group, record) for group in calls.values()]


def judge_coflows(record: Record, part: int, parts: int) -> list[tuple[str, Finding]]:
    return [
        (rule.__name__, finding)
        for coflow in coflows_of(record)[part::parts]
        for rule in COFLOW_RULES
        if (finding := next(rule(coflow), None))
    ]


def judge(record: Record) -> dict[str, list[Finding]]:
    """Each broken rule's findings, at most one for a coflow."""
    found = {rule.__name__: list(rule(record)) for rule in RECORD_RULES}
    coflows = coflows_of(record)
    found |= {rule.__name__: list(rule(record, coflows)) for rule in JOINT_RULES}
    parts = min(len(os.sched_getaffinity(0)), 4, 1 + len(coflows) // 300)
    with multiprocessing.Pool(parts) as pool:
        jobs = [(record, part, parts) for part in range(parts)]
        for name, finding in chain(*pool.starmap(judge_coflows, jobs)):
            found.setdefault(name, []).append(finding)
    return {name: findings for name, findings in found.items() if findings}


def report(record: Record) -> int:
    """Prints what ran and what broke, and returns the exit code."""
    coflows = coflows_of(record)
    verdicts = [coflow.verdicts[0].answer for coflow in coflows if coflow.verdicts]
    lengths = [entry[2] for call in record.calls for entry in call.got]
    print(f"{len(coflows)} coflows, {len(record.calls)} calls,", end=" ")
    print(f"{len(lengths)} flows read, {sum(lengths)} bytes read")
    print(
        "verdicts:",
        dict(Counter(v.get("failure", {}).get("code", "complete") for v in verdicts)),
    )
    print(
        "errors:",
        dict(
            Counter(c.code or "no answer" for c in record.calls if c.code or c.broken)
        ),
    )
    print(
        "faults:",
        dict(Counter(fault.how for fault in record.faults for _ in fault.hosts)),
    )
    return print_findings(judge(record))


def print_findings(found: dict[str, list[Finding]]) -> int:
    for name, findings in found.items():
        print(f"BROKEN {name}: {len(findings)}")
        for call, text in findings[:3]:
            where = (
                f"{call.id} {call.op} at host {call.host}, {call.end:.3f}: "
                if call
                else ""
            )
            print(f"  {where}{text}")
    if not found:
        print("No promise broken.")
    return int(bool(found))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="the files of one run")
    sys.exit(report(read_record(parser.parse_args().records)))


if __name__ == "__main__":
    main()

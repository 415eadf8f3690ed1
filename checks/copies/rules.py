"""Judges a record against docs/copies.md and docs/batches.md. It sees nothing but the record."""

import argparse
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from ..coflow import Finding, Findings
from ..judge import hosts_end_clean, print_findings
from ..record import Call, Fault, Json, Record, read_record

RACKS = 3
# The states that a batch may go through.
PATHS = [
    ["saved"],
    ["saved", "lost"],
    ["saved", "withdrawn"],
    ["saved", "lost", "withdrawn"],
    ["failed"],
    ["superseded"],
    ["withdrawn"],
]
KEPT = "saved", "lost"


class History:
    """What the record has of one coflow."""

    def __init__(self, calls: list[Call], record: Record) -> None:
        self.calls, self.record = calls, record
        self.manifest = next((call.request for call in self.of("submit")), {})
        self.copies = self.manifest.get("copies", 1)
        self.flows: dict[tuple[int, int], Json] = {
            (call.batch, index): flow
            for call in self.of("write")
            for index, flow in enumerate(call.request["flows"])
        }
        self.reads = self.of("read", "read_many")
        self.verdicts = [
            (call, status)
            for call in calls
            if (status := call.answer.get("status", call.answer)).get("state")
            in ("complete", "failed")
        ]
        self.released = min((c.start for c in self.of("release")), default=float("inf"))
        self.follows = [call for call in self.of("follow") if call.http == 200]
        # The owner follows from each answer's `next`, so these are all the events that it has had.
        self.events: list[Json] = []
        place = 0
        for call in self.follows:
            if call.query["after"] == place:
                self.events += call.answer["events"]
                place = call.answer["next"]
        self.paths: dict[int, list[str]] = {}
        for event in self.events:
            self.paths.setdefault(event["batch"], []).append(event["state"])
        if not self.manifest.get("independent"):
            self.paths = {0: ["saved"]}
        self.kept = {batch for batch, path in self.paths.items() if path[-1] in KEPT}

    def of(self, *ops: str) -> list[Call]:
        return [call for call in self.calls if call.op in ops]

    def did(self, op: str, batch: int, before: float) -> bool:
        return any(call.batch == batch and call.start < before for call in self.of(op))

    def faults(self, since: float, until: float) -> list[Fault]:
        return [f for f in self.record.faults if f.end > since and f.start < until]

    def may_be_lost(self, flow: tuple[int, int], by: float) -> bool:
        """Whether its source has gone, and a disk that may have had its only copy."""
        faults = self.faults(self.calls[0].start, by)
        receiver = self.flows[flow]["to"]
        moves = [f.start for f in faults if f.how == "move" and receiver in f.hosts]
        return (
            self.copies == 1
            and self.did("spoil", flow[0], by)
            and any(
                receiver in fault.hosts or min(moves, default=by) < fault.start
                for fault in faults
                if fault.kind == "disk"
            )
        )

    def explains(self, cause: Json, flows: list[tuple[int, int]], by: float) -> bool:
        """Whether something has happened that can give these flows this error."""
        faults = self.faults(self.calls[0].start - self.record.host_timeout, by)
        match cause["code"]:
            case "data_lost":
                return any(self.may_be_lost(flow, by) for flow in flows)
            case "source_missing":
                return any(self.did("omit", batch, by) for batch, _ in flows)
            case "withdrawn":
                return any(self.did("withdraw", batch, by) for batch, _ in flows)
            case "superseded":
                return any(self.paths.get(b) == ["superseded"] for b, _ in flows)
            case "draining":
                faults = [fault for fault in faults if fault.how == "move"]
            case "host_lost":
                least = self.record.host_timeout / 4
                faults = [fault for fault in faults if fault.end - fault.start > least]
            case _:
                return False
        return any(cause.get("host") in fault.hosts for fault in faults)


def right_bytes(history: History) -> Findings:
    for call in history.reads:
        for batch, index, *content in call.got:
            if content != history.flows.get((batch, index), {}).get("content"):
                yield call, f"flow {batch}/{index} is not what its owner wrote"


def each_flow_once(history: History) -> Findings:
    for call in history.reads:
        got = [entry[:2] for entry in call.got]
        got = sorted(got) if call.request.get("any_order") else got
        if call.settled and not call.code and got != call.asked:
            yield call, f"it asked for {call.asked}, and got {got}"


def one_verdict(history: History) -> Findings:
    for call, status in history.verdicts:
        if status["state"] != history.verdicts[0][1]["state"]:
            yield call, "it is both complete and failed"


def complete_is_whole(history: History) -> Findings:
    sizes = [
        flow["content"][0]
        for (batch, _), flow in history.flows.items()
        if batch in history.kept
    ]
    added = {call.batch for call in history.of("add") if call.http == 200}
    for call, status in history.verdicts:
        if status["state"] != "complete" or call.end > history.released:
            continue
        if fateless := added - history.paths.keys():
            yield call, f"batches {sorted(fateless)} have no fate"
        if (status["flows"], status["bytes_saved"]) != (len(sizes), sum(sizes)):
            yield call, f"it keeps {len(sizes)} flows of {sum(sizes)} bytes: {status}"


def is_its_hosts_doing(history: History, read: Call) -> bool:
    """Whether the reading host has moved the flow away, or was itself out of its holders' reach."""
    faults = history.faults(history.calls[0].start, read.end)
    own = [fault for fault in faults if read.host in fault.hosts]
    if read.code == "wrong_host" and read.op == "read" and not read.query:
        return any(fault.how == "move" for fault in own)
    return read.code == "host_lost" and any(fault.end > read.start for fault in own)


def saved_stays_readable(history: History) -> Findings:
    for call in history.reads:
        if not (call.settled and call.code) or call.end > history.released:
            continue
        asked = [call.answer["flow"]] if "flow" in call.answer else call.asked
        flows = [(batch, index) for batch, index in asked if batch in history.kept]
        if is_its_hosts_doing(history, call):
            continue
        excusable = history.copies == 1 and call.code in ("data_lost", "host_lost")
        if flows and not (excusable and history.explains(call.answer, flows, call.end)):
            yield call, f"copies={history.copies}, and a read gave {call.answer}"


def copies_are_apart(history: History) -> Findings:
    for call in history.of("flows"):
        for first in call.answer.get("receivers", []):
            for lot in first.get("lots", [first]):
                racks = {holder["host"] % RACKS for holder in lot["holders"]}
                if len(racks) < history.copies:
                    yield call, f"a lot has only the holders {lot['holders']}"


def same_events(history: History) -> Findings:
    for call in history.follows:
        events = call.answer["events"]
        known = history.events if call.answer["over"] else history.events[: len(events)]
        if call.query["after"] == 0 and events != known:
            yield call, f"it gave {events}, and other calls {history.events}"


def fates_are_final(history: History) -> Findings:
    for batch, path in history.paths.items():
        if path not in PATHS:
            yield history.follows[-1], f"batch {batch} went through {path}"
    if any(call.answer["over"] for call in history.follows):
        for call in history.of("withdraw"):
            if call.http == 200 and call.batch in history.kept:
                yield call, f"batch {call.batch} is kept, though it was withdrawn"


def one_attempt_is_kept(history: History) -> Findings:
    tasks = {call.batch: call.query["task"] for call in history.of("add")}
    winners: set[int] = set()
    for event in history.events:
        batch, state = event["batch"], event["state"]
        rivals = [it for it in winners - {batch} if tasks.get(it) == tasks.get(batch)]
        if state == ("saved" if rivals else "superseded"):
            yield history.follows[-1], f"batch {batch} is {state}, beside {rivals}"
        winners = winners | {batch} if state in KEPT else winners - {batch}


def dropped_is_not_read(history: History) -> Findings:
    """A receiver may serve a withdrawn batch until it hears, which only a fault delays."""
    for call in history.reads:
        for batch in {entry[0] for entry in call.got} - history.kept:
            if history.paths.get(batch, ["saved"])[0] != "saved":
                yield call, f"batch {batch} was read, and never saved"
            for it in history.of("withdraw"):
                since = it.start - history.record.host_timeout
                is_past = (it.batch, it.http) == (batch, 200) and it.end < call.start
                if is_past and not history.faults(since, call.end):
                    yield call, f"batch {batch} was read after its withdrawal"


def failures_have_causes(history: History) -> Findings:
    everything = list(history.flows)
    for call in history.follows:
        for event in call.answer["events"]:
            batch, cause = event["batch"], event.get("cause")
            flows = [flow for flow in everything if flow[0] == batch] or [(batch, 0)]
            if cause and not history.explains(cause, flows, call.end):
                yield call, f"nothing explains {event}"
    failures = [(call, it.get("failure")) for call, it in history.verdicts]
    failures += [(c, c.answer) for c in history.of("submit") if c.settled and c.code]
    for call, cause in failures:
        is_owners = call.end > history.released
        if cause and not (is_owners or history.explains(cause, everything, call.end)):
            yield call, f"nothing explains {cause}"


def everything_ends(history: History) -> Findings:
    is_admitted = any(call.http == 200 for call in history.of("submit"))
    if is_admitted and all(c.end > history.released for c, _ in history.verdicts):
        yield history.calls[-1], "its owner got no verdict"
    for call in {(c.host, c.tag): c for c in history.reads if c.tag}.values():
        if not call.settled:
            yield call, f"a read was never answered: {call.answer}"


def copies_are_made_again(history: History) -> Findings:
    for call in [call for call in history.calls if call.tag == "repaired"][-1:]:
        if not call.settled or call.answer.get("at_risk"):
            yield call, f"it stays at risk: {call.answer}"


def hosts_settle(record: Record) -> Findings:
    for tag, count in ("moved", "unmoved_coflows"), ("caught up", "handovers_left"):
        for call in {c.host: c for c in record.calls if c.tag == tag}.values():
            if call.answer.get(count) != 0:
                yield call, f"{count} stays at {call.answer.get(count)}"


COFLOW_RULES: list[Callable[[History], Findings]] = [
    right_bytes,
    each_flow_once,
    one_verdict,
    complete_is_whole,
    saved_stays_readable,
    copies_are_apart,
    copies_are_made_again,
    same_events,
    fates_are_final,
    one_attempt_is_kept,
    dropped_is_not_read,
    failures_have_causes,
    everything_ends,
]
RECORD_RULES: list[Callable[[Record], Findings]] = [hosts_settle, hosts_end_clean]


def histories_of(record: Record) -> list[History]:
    calls: dict[str, list[Call]] = {}
    for call in record.calls:
        if call.id:
            calls.setdefault(call.id, []).append(call)
    return [History(group, record) for group in calls.values()]


def judge(record: Record) -> dict[str, list[Finding]]:
    """Each broken rule's findings, at most one for a coflow."""
    found = {rule.__name__: list(rule(record)) for rule in RECORD_RULES}
    for history in histories_of(record):
        for rule in COFLOW_RULES:
            if finding := next(rule(history), None):
                found.setdefault(rule.__name__, []).append(finding)
    return {name: findings for name, findings in found.items() if findings}


def report(record: Record) -> int:
    """Prints what ran and what broke, and returns the exit code."""
    histories = histories_of(record)
    flows = sum(len(call.got) for call in record.calls)
    print(f"{len(histories)} coflows, {len(record.calls)} calls, {flows} flows read")
    for name, words in {
        "verdicts": (it.verdicts[0][1]["state"] for it in histories if it.verdicts),
        "batches": (event["state"] for it in histories for event in it.events),
        "errors": (call.code for call in record.calls if call.code),
        "faults": (fault.how for fault in record.faults),
    }.items():
        print(f"{name}:", dict(Counter(words)))
    return print_findings(judge(record))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    sys.exit(report(read_record([parser.parse_args().record])))

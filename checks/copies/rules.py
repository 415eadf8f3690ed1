"""Judges a record against docs/copies.md and docs/batches.md. It sees nothing but the record."""

import argparse
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from ..coflow import Finding, Findings
from ..judge import hosts_end_clean, print_findings
from ..record import Call, Json, Record, read_record
from .history import KEPT, MOVES, RACKS, History, histories_of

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
# The calls that change a coflow.
CHANGES = "submit", "add", "keep_files", "keep_bytes", "withdraw", "reroute", "seal"


def right_bytes(history: History) -> Findings:
    for call in history.of("read", "read_many"):
        for batch, index, *content in call.got:
            if content != history.flows.get((batch, index), {}).get("content"):
                yield call, f"flow {batch}/{index} is not what its owner wrote"


def right_partitions(history: History) -> Findings:
    for call in history.of("partitions"):
        asked, due = call.request, []
        for (batch, index), flow in sorted(history.flows.items()):
            first, end = flow.get("partitions", (0, 0))
            first, end = max(first, asked["first"]), min(end, asked["end"])
            if first < end and batch in asked.get("batches", history.kept):
                due.append([batch, index, *flow["ranges"][f"{first}-{end}"]])
        due = due[asked.get("skip", 0) :]
        is_whole = call.settled and not call.code
        if call.got != (due if is_whole else due[: len(call.got)]):
            yield call, f"{asked} gave {call.got}, and not {due}"


def each_flow_once(history: History) -> Findings:
    for call in history.of("read", "read_many"):
        got = [entry[:2] for entry in call.got]
        got = sorted(got) if call.request.get("any_order") else got
        if call.settled and not call.code and got != call.asked:
            yield call, f"it asked for {call.asked}, and got {got}"


def one_verdict(history: History) -> Findings:
    for call, status in history.verdicts:
        if status["state"] != history.verdicts[0][1]["state"]:
            yield call, "it is both complete and failed"


def never_forgotten(history: History) -> Findings:
    admitted = [call.end for call in history.of("submit") if call.http == 200]
    for call in history.of("status", "wait", "follow", "flows"):
        is_denied = call.settled and (call.code or call.answer.get("released"))
        if (
            admitted
            and admitted[0] < call.start < call.end < history.released
            and is_denied
        ):
            yield call, f"it is admitted and unreleased, and a call gave {call.answer}"


def complete_is_whole(history: History) -> Findings:
    sizes = [
        flow["content"][0]
        for (batch, _), flow in history.flows.items()
        if batch in history.kept
    ]
    for call, status in history.verdicts:
        if status["state"] != "complete" or call.end > history.released:
            continue
        if history.manifest.get("open") and not history.did("seal", 0, call.end):
            yield call, "it is complete, and was not sealed"
        if fateless := history.added - history.paths.keys():
            yield call, f"batches {sorted(fateless)} have no fate"
        if (status["flows"], status["bytes_saved"]) != (len(sizes), sum(sizes)):
            yield call, f"it keeps {len(sizes)} flows of {sum(sizes)} bytes: {status}"


def is_its_hosts_doing(history: History, read: Call) -> bool:
    """Whether the reading host has moved the flow away, refused a reroute of it, or was itself out of its holders' reach."""
    if read.code == "draining" and read.op == "read" and not read.query:
        flow = read.batch, read.request["index"]
        losses = (
            (it["batch"], it["cause"]["code"], it["cause"].get("host"))
            for it in history.events
            if it["state"] == "lost"
        )
        return (
            (read.batch, "draining", read.host) in losses
            and read.answer.get("host") == read.host != history.flows[flow]["to"]
            and read.host in history.hosts(flow, "receivers")
            and history.explains(read.answer, [flow], history.calls[0].start, read.end)
        )
    if read.code == "wrong_host" and read.op == "read" and not read.query:
        faults = history.faults(history.calls[0].start, read.end)
        has_moved = any(it.how in MOVES and read.host in it.hosts for it in faults)
        return has_moved and read.answer.get("host") != read.host
    return read.code == "host_lost" and history.was_silent(
        read.host, read.start, read.end
    )


def losses_are_final(history: History) -> Findings:
    """No source is put right here, and no destroyed disk returns."""
    for call in history.reads:
        flows = [call.answer["flow"]] if "flow" in call.answer else call.asked
        if call.code == "data_lost" and len(flows) == 1:
            later = (
                it for it in history.of("read", "read_many") if it.start > call.end
            )
            if any(got[:2] == flows[0] for it in later for got in it.got):
                yield call, f"flow {flows[0]} was called lost, and then read"


def saved_stays_readable(history: History) -> Findings:
    failures = [it["failure"]["code"] for _, it in history.verdicts if "failure" in it]
    for call in history.reads:
        if not (call.settled and call.code) or call.end > history.released:
            continue
        # Flows that are fetched together can share one error, which may name another's sender.
        is_shared = call.code == "host_lost" or "flow" not in call.answer
        asked = call.asked if is_shared else [call.answer["flow"]]
        flows = [(b, index) for b, index in asked or history.flows if b in history.kept]
        if not flows or is_its_hosts_doing(history, call):
            continue
        if failures and not history.manifest.get("independent"):
            # Nothing says that the flow was saved. `failed_keeps_its_flows` judges those that were.
            continue
        if call.code in failures and any(
            history.may_lack_copy(it, call.end) for it in flows
        ):
            continue
        excusable = history.copies == 1 and call.code in ("data_lost", "host_lost")
        if not (
            excusable and history.explains(call.answer, flows, call.start, call.end)
        ):
            yield call, f"copies={history.copies}, and a read gave {call.answer}"


def failed_keeps_its_flows(history: History) -> Findings:
    for search in history.of("search"):
        flow = search.batch, search.request["index"]
        reads = [
            it
            for it in history.reads
            if it.start >= search.start and it.asked == [[*flow]]
        ]
        if any(read.got or read.end > history.released for read in reads):
            continue
        if not history.may_lack_copy(flow, search.start):
            yield search, f"flow {flow} was read before the failure, and no host has it"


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
    tasks = {call.batch: call.query.get("task") for call in history.of("add")}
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
    everything, since = list(history.flows), history.calls[0].start
    for call in history.follows:
        for event in call.answer["events"]:
            batch, cause = event["batch"], event.get("cause")
            flows = [flow for flow in everything if flow[0] == batch] or [(batch, 0)]
            if cause and not history.explains(cause, flows, since, call.end):
                yield call, f"nothing explains {event}"
    failures = [(call, it.get("failure")) for call, it in history.verdicts]
    failures += [(c, c.answer) for c in history.of(*CHANGES) if c.settled and c.code]
    for call, cause in failures:
        is_owners = call.end > history.released
        if cause and not (
            is_owners or history.explains(cause, everything, since, call.end)
        ):
            yield call, f"nothing explains {cause}"


def everything_ends(history: History) -> Findings:
    is_admitted = any(call.http == 200 for call in history.of("submit"))
    is_sealed = history.of("seal") or not history.manifest.get("open")
    if (
        is_admitted
        and is_sealed
        and all(c.end > history.given_up for c, _ in history.verdicts)
    ):
        yield history.calls[-1], "its owner got no verdict"
    for call in {(c.host, c.tag): c for c in history.reads if c.tag}.values():
        if not call.settled:
            yield call, f"a read was never answered: {call.answer}"


def copies_are_made_again(history: History) -> Findings:
    for call in [call for call in history.calls if call.tag == "repaired"][-1:]:
        if not call.settled or call.answer.get("at_risk"):
            yield call, f"it stays at risk: {call.answer}"


def hosts_settle(record: Record) -> Findings:
    for tag, count in {
        "moved": "unmoved_coflows",
        "caught up": "handovers_left",
        "regrouped": "groups_to_move",
    }.items():
        for call in {c.host: c for c in record.calls if c.tag == tag}.values():
            if call.answer.get(count) != 0:
                yield call, f"{count} stays at {call.answer.get(count)}"


def hosts_come_and_go(record: Record) -> Findings:
    looks = [call for call in record.calls if call.tag == "standing"]
    for call in {str(call.request): call for call in looks}.values():
        if not has_standing(call.answer, **call.request):
            yield call, f"the cluster never listed {call.request}"
    for call in record.calls:
        if call.op == "leave" and call.answer["exit"] != 0:
            yield call, f"`tagflow leave` failed or never ended: {call.answer}"


def has_standing(membership: Json, host: int, standing: str) -> bool:
    hosts = membership.get("hosts", [])
    return any((it["host"], it["standing"]) == (host, standing) for it in hosts)


def copies_stay_sound(record: Record) -> Findings:
    """No fault here damages a byte, and a repair would hide the damage from readers."""
    for host, line in record.damage:
        # A read that crosses a move or a release finds its copy gone.
        if "the saved copy is gone" not in line:
            yield None, f"host {host} logged: {line}"


COFLOW_RULES: list[Callable[[History], Findings]] = [
    right_bytes,
    right_partitions,
    each_flow_once,
    never_forgotten,
    one_verdict,
    complete_is_whole,
    saved_stays_readable,
    losses_are_final,
    failed_keeps_its_flows,
    copies_are_apart,
    copies_are_made_again,
    same_events,
    fates_are_final,
    one_attempt_is_kept,
    dropped_is_not_read,
    failures_have_causes,
    everything_ends,
]
RECORD_RULES: list[Callable[[Record], Findings]] = [
    hosts_settle,
    hosts_come_and_go,
    copies_stay_sound,
    hosts_end_clean,
]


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

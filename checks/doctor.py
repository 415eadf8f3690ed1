"""Tests the judge: it falsifies a clean record in one way at a time, and each must be caught."""

import argparse
import copy
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from .coflow import NEVER, Coflow
from .judge import COFLOW_RULES, JOINT_RULES, RECORD_RULES, coflows_of, judge
from .record import (
    NEVER_BOUND,
    QUOTA_BYTES,
    RATIONED,
    RATIONED_UNDER_LOAD,
    UNWATCHED,
    UPGRADE,
    Call,
    Fault,
    Record,
    read_record,
)
from .rules import NEVER_FITS
from .sources import content, digest, flows_of

Forgery = Callable[[Record], object]


def plain(record: Record, opened: bool = False) -> Coflow:
    """A complete coflow with lasting sources, whose flows were read."""
    for coflow in coflows_of(record):
        if (
            coflow.completed_at < NEVER
            and bool(coflow.accepted[0].request.get("open")) == opened
            and not coflow.source_may_be_gone(NEVER)
            and not coflow.tries("cancel", "reroute")
            and not coflow.rationed()
            and "lease_ms" in coflow.accepted[0].request
            and not coflow.tried(coflow.completed_at, "release")
            and all(call.http == 200 for call in coflow.tries("submit"))
            and any(len(c.got) > 1 and not c.request["any_order"] for c in coflow.reads)
        ):
            return coflow
    raise LookupError("the record is too short")


def full_read(record: Record) -> Call:
    return next(
        c for c in plain(record).reads if len(c.got) > 1 and not c.request["any_order"]
    )


def last_status(record: Record) -> Call:
    return plain(record).statuses[-1]


def tagged(record: Record, start: str) -> list[Call]:
    return [
        call for call in record.calls if call.tag.startswith(start) and call.http == 200
    ]


def wrong_byte(record: Record) -> None:
    full_read(record).got[0][3] = "0" * 16


def reused(record: Record) -> Coflow:
    """A coflow whose source was rewritten after the 200 and then read."""
    return next(
        coflow
        for coflow in coflows_of(record)
        if "/reused-" in coflow.flows.get((0, 0), {}).get("path", "")
        and any(got[:2] == [0, 0] for call in coflow.reads for got in call.got)
    )


def later_bytes(record: Record) -> None:
    coflow = reused(record)
    flow = coflow.flows[0, 0]
    later = content(flow["from"], flow["path"].rpartition("/")[2], 1)
    for call in coflow.reads:
        for got in call.got:
            got[3] = digest(later) if got[:2] == [0, 0] else got[3]


def failed_before_the_rewrite(record: Record) -> None:
    record.faults = []
    answer = next(c for c in reused(record).accepted if "flows" in c.request).answer
    answer |= {"state": "failed", "failure": {"code": "source_changed"}}


def short_flow(record: Record) -> None:
    full_read(record).got[0][2] -= 1


def wrong_checksum(record: Record) -> None:
    call = full_read(record)
    call.crcs = [1] * len(call.got)


def versions_joined(record: Record) -> None:
    call = next(call for call in record.calls if call.tag == "other version")
    call.got = [[*call.asked[0], 1, "0" * 16]]


def flow_twice(record: Record) -> None:
    call = full_read(record)
    call.got.insert(0, call.got[0])


def second_verdict(record: Record) -> None:
    last_status(record).answer |= {"state": "failed", "failure": {"code": "cancelled"}}


def verdict_undone(record: Record) -> None:
    last_status(record).answer["state"] = "running"


def complete_with_a_flow_unsaved(record: Record) -> None:
    plain(record).verdicts[0].answer["flows_saved"] -= 1


def complete_before_the_seal(record: Record) -> None:
    plain(record, opened=True).statuses[0].answer["state"] = "complete"


def complete_though_short(record: Record) -> None:
    flow = {"from": 0, "to": 0, "path": "/small", "bytes": 1 << 20}
    coflow = plain(record)
    record.calls.append(
        replace(coflow.accepted[0], http=0, answer={}, request={"flows": [flow]})
    )


def saved_flow_lost(record: Record) -> None:
    call = full_read(record)
    call.got, call.answer = [], {"code": "data_lost"}


def flow_restarted_from_zero(record: Record) -> None:
    call = tagged(record, "resume 1")[-1]
    call.answer["counters"]["wire_bytes_received"] += int(call.tag.split()[2]) // 2


def flow_stored_twice(record: Record) -> None:
    call = tagged(record, "resume 0")[-1]
    call.answer["stored_bytes"] += int(call.tag.split()[2]) // 2


def coflow_starved(record: Record) -> None:
    calls = tagged(record, "crowd")
    for call in calls:
        call.answer["downlink"] = calls[0].answer["downlink"]


def low_priority_starved(record: Record) -> None:
    calls = tagged(record, "flood")
    for call in calls:
        call.answer["downlink"] = calls[0].answer["downlink"][:1]


def starved_while_another_host_is_down(record: Record) -> None:
    record.faults = [Fault("down", [99], 0, NEVER)]
    entry = tagged(record, "crowd")[0].answer["downlink"][0]
    for call in tagged(record, "queues"):
        call.answer["downlink"] = [entry | {"coflow": last_status(record).id}]


def coflow_stalled(record: Record) -> None:
    record.faults = []
    wait = replace(last_status(record), op="wait", http=0, answer={})
    record.calls.append(replace(wait, start=wait.end, end=wait.end + 14))


def quota_passed_under_faults(record: Record) -> None:
    record.faults = []
    first = plain(record).verdicts[0]
    first.answer |= {"label": RATIONED_UNDER_LOAD, "bytes_saved": QUOTA_BYTES + 1}


def offset_refused_for_another_hosts_fault(record: Record) -> None:
    record.faults = [Fault("down", [99], 0, NEVER)]
    request, answer = {"index": 0, "offset": 1}, {"code": "source_changed"}
    read = replace(full_read(record), op="read", request=request, answer=answer, got=[])
    record.calls.append(read)


def lost_for_another_flows_source(record: Record) -> None:
    coflow, call = plain(record), full_read(record)
    sender = coflow.flows[call.asked[0][0], call.asked[0][1]]["from"]
    gone = {"flows": [{"from": sender, "to": 0, "path": "/brief-0"}]}
    record.calls.append(replace(coflow.accepted[0], http=0, answer={}, request=gone))
    record.faults = [Fault("disk", [call.host], 0, NEVER)]
    call.got, call.answer = [], {"code": "data_lost", "flow": call.asked[0]}


def tenant_locked_out(record: Record) -> None:
    tagged(record, "limit max_calls modest")[0].http = 429


def tenant_takes_all(record: Record) -> None:
    record.calls += tagged(record, "limit max_coflows greedy")[:9]


def coflow_never_ends(record: Record) -> None:
    for call in plain(record).verdicts:
        call.answer["state"] = "running"


def call_never_answered(record: Record) -> None:
    for call in plain(record).tries("release"):
        call.http, call.answer = 0, {}


def hopeless_refusal(record: Record) -> Call:
    """Adds a fair refusal of a flow that can never fit, since a record need not have one."""
    call = copy.deepcopy(plain(record).tries("submit")[0])
    call.id, call.http = "f" * len(call.id), 429
    call.request = {"flows": [{"from": 0, "to": 1, "path": "/", "bytes": NEVER_FITS}]}
    call.answer = {"code": "no_space", "host": -1, "message": "no room"}
    record.calls.append(call)
    assert "clear_refusals" not in judge(record)
    return call


def refusal_without_a_hint(record: Record) -> None:
    hopeless_refusal(record).answer["code"] = "overloaded"


def hint_that_cannot_help(record: Record) -> None:
    hopeless_refusal(record).answer["retry_after_ms"] = 1000


def refused_yet_admitted(record: Record) -> None:
    for call in plain(record).tries("submit"):
        call.http, call.answer = 409, {"code": "source_missing"}


def second_ticket(record: Record) -> None:
    last_status(record).answer["ticket"]["micros"] += 1


def both_manifests_accepted(record: Record) -> None:
    call = plain(record).accepted[0]
    record.calls.append(copy.deepcopy(call))
    call.request["lease_ms"] += 1


def label_changed(record: Record) -> None:
    last_status(record).answer["label"] = "another"


def coflow_forgotten(record: Record) -> None:
    call = last_status(record)
    call.http, call.answer = 404, {"code": "not_found"}


def live_host_blamed(record: Record) -> None:
    record.faults = []
    for call in plain(record).verdicts:
        call.answer |= {"state": "failed", "failure": {"code": "host_lost", "host": 0}}


def busy_host_blamed(record: Record) -> None:
    live_host_blamed(record)
    record.faults = [Fault("nuisance", list(range(99)), 0, NEVER)]


def disk_given_up_too_soon(record: Record) -> None:
    coflow = plain(record)
    starts = [coflow.born - n * record.host_timeout / 5 for n in (3, 2, 1, 0)]
    record.faults = [Fault("down", [0], at, at, "failed sync") for at in starts]
    failure = {"code": "no_space", "host": 0, "message": "cannot write its disk"}
    for call in coflow.verdicts:
        call.answer |= {"state": "failed", "failure": failure}


def older_release_blamed_for_a_later_batch(record: Record) -> None:
    coflow = plain(record, opened=True)
    stop = (coflow.born + min(call.start for call in coflow.tries("add"))) / 2
    record.faults = [Fault("down", [99], stop, stop, UPGRADE)]
    failure = {"code": "source_missing", "message": NEVER_BOUND}
    for call in coflow.verdicts:
        call.answer |= {"state": "failed", "failure": failure}


def upgrade_blamed_for_a_bound_source(record: Record) -> None:
    coflow = plain(record)
    for call in coflow.tries("submit"):
        call.request = {k: v for k, v in call.request.items() if k != "shuffles"} | {
            "flows": [it | {"late": False} for it in flows_of(call.request)]
        }
    stop = max(call.end for call in coflow.verdicts) + 1
    for call in coflow.accepted:
        call.answer.pop("failure", None)
        call.answer["state"] = "running"
    record.faults = [Fault("down", [99], stop, stop, UPGRADE)]
    failure = {"code": "source_changed", "message": UNWATCHED}
    for call in coflow.verdicts:
        if call.op != "submit":
            call.end = stop + 1
            call.answer |= {"state": "failed", "failure": failure}


def dead_host_awaited(record: Record) -> None:
    answer = {"failure": {"code": "host_lost", "host": 1}}
    end = record.host_timeout + 7
    record.calls = [Call("wait", 0, tag="dead receiver", end=end, answer=answer)]


def bad_copy_hidden(record: Record) -> None:
    record.faults.append(Fault("unreadable", [99], 0, 0, "failed disk"))
    record.damage.append((99, "the saved copy fails its checksum"))


def bystander_blamed(record: Record) -> None:
    record.faults = [Fault("down", [99], 0, NEVER)]
    for call in plain(record).verdicts:
        call.answer |= {"state": "failed", "failure": {"code": "host_lost", "host": 99}}


def complete_coflow_expired(record: Record) -> None:
    coflow, record.lease = plain(record), 0
    for call in coflow.tries("submit"):
        del call.request["lease_ms"]
    coflow.verdicts[0].answer["released"] = True


def lease_ended_under_a_reader(record: Record) -> None:
    tagged(record, "slow reader")[-1].answer["released"] = True


def read_needed_a_quorum(record: Record) -> None:
    tagged(record, "lone receiver")[0].got = []


def quota_passed(record: Record) -> None:
    for call in record.calls:
        if call.answer.get("label") == RATIONED:
            call.answer |= {"state": "complete", "bytes_saved": 600_000}


def release_undone(record: Record) -> None:
    record.faults = []
    call = last_status(record)
    call.start, call.end = call.start + 60, call.end + 60
    call.answer["released"] = False


def released_early(record: Record) -> None:
    plain(record).statuses[0].answer["released"] = True


def stranger_let_in(record: Record) -> None:
    next(call for call in record.calls if call.stranger).answer = {"state": "open"}


def bytes_left_behind(record: Record) -> None:
    tagged(record, "end")[-1].answer["stored_bytes"] = 1


def rerouted(record: Record) -> Coflow:
    """A complete coflow that was read after it was given another sender."""
    return next(
        coflow
        for coflow in coflows_of(record)
        if coflow.completed_at < NEVER and coflow.strays
        if any(c.request["senders"] for c in coflow.reroutes.values())
        if not coflow.tries("cancel") and any(c.got for c in coflow.reads)
    )


def reroute_ignored(record: Record) -> None:
    for call in rerouted(record).tries("reroute"):
        call.request["senders"] = []


def former_receiver_serves(record: Record) -> None:
    record.faults.clear()
    stray = rerouted(record).strays[0]
    stray.start, stray.got = stray.start + 10, [[0, 0, 0, ""]]


def chosen_reroute_too_late(record: Record) -> None:
    call = next(iter(rerouted(record).reroutes.values()))
    record.calls.append(replace(call, http=409, answer={"code": "decided"}))


def trouble_told_late(record: Record) -> None:
    answer = {"troubles": [{"host": 1, "kind": "silent"}]}
    record.calls = [Call("watch", 0, tag="trouble", end=3, answer=answer)]


def id_issued_twice(record: Record) -> None:
    record.calls.append(next(c for c in record.calls if "id" in c.answer and not c.id))


def new_coflow_waited(record: Record) -> None:
    call = plain(record).verdicts[0]
    call.tag, call.end = "after a power cut", call.end + 6


def new_coflow_refused(record: Record) -> None:
    answer = {"code": "conflict"}
    call = Call("submit", 0, tag="a keeper short", http=409, answer=answer)
    record.calls.append(call)


def admitted_though_given_up(record: Record) -> None:
    release = plain(record).tries("release")[0]
    record.calls.append(replace(release, http=404, answer={"code": "not_found"}))


def expired_unreleased(record: Record) -> None:
    record.retention = 0
    call = plain(record).verdicts[1]
    call.http, call.answer = 410, {"code": "expired"}


def full_disk_elsewhere_blamed(record: Record) -> None:
    record.faults = [Fault("full", [99], 0, NEVER)]
    failure = {"code": "no_space", "host": 0, "message": "no room"}
    for call in plain(record).verdicts:
        call.answer |= {"state": "failed", "failure": failure}


FORGERIES: dict[str, list[Forgery]] = {
    "right_bytes": [wrong_byte, later_bytes, reroute_ignored, short_flow],
    "right_checksums": [wrong_checksum, versions_joined],
    "readers_are_served": [lease_ended_under_a_reader, read_needed_a_quorum],
    "each_flow_once": [flow_twice],
    "one_verdict": [second_verdict, verdict_undone],
    "complete_is_whole": [
        complete_with_a_flow_unsaved,
        complete_before_the_seal,
        complete_though_short,
    ],
    "saved_stays_readable": [saved_flow_lost, lost_for_another_flows_source],
    "offsets_are_served": [offset_refused_for_another_hosts_fault],
    "tenants_keep_their_portions": [tenant_locked_out, tenant_takes_all],
    "resumes": [flow_restarted_from_zero, flow_stored_twice],
    "nobody_starves": [coflow_starved, low_priority_starved],
    "everything_ends": [coflow_never_ends, call_never_answered],
    "clear_refusals": [
        refusal_without_a_hint,
        hint_that_cannot_help,
        refused_yet_admitted,
    ],
    "one_admission": [second_ticket, both_manifests_accepted, label_changed],
    "never_forgotten": [coflow_forgotten, expired_unreleased],
    "trouble_is_told": [trouble_told_late],
    "issued_ids_work": [id_issued_twice, new_coflow_waited, new_coflow_refused],
    "failures_have_causes": [
        live_host_blamed,
        busy_host_blamed,
        bystander_blamed,
        disk_given_up_too_soon,
        full_disk_elsewhere_blamed,
        failed_before_the_rewrite,
        older_release_blamed_for_a_later_batch,
        upgrade_blamed_for_a_bound_source,
    ],
    "dead_hosts_are_given_up": [dead_host_awaited],
    "copies_stay_sound": [bad_copy_hidden],
    "release_is_final": [
        release_undone,
        released_early,
        complete_coflow_expired,
        admitted_though_given_up,
    ],
    "quotas_hold": [quota_passed],
    "quotas_hold_under_faults": [quota_passed_under_faults],
    "queues_move": [starved_while_another_host_is_down],
    "nothing_stalls": [coflow_stalled],
    "reroutes_hold": [former_receiver_serves, chosen_reroute_too_late],
    "keys_keep_out": [stranger_let_in],
    "hosts_end_clean": [bytes_left_behind],
}


def sample(record: Record) -> Record:
    """The few coflows that the forgeries touch, so that judging each copy is quick."""
    ids = {"", plain(record).calls[0].id, plain(record, opened=True).calls[0].id}
    ids |= {rerouted(record).calls[0].id, reused(record).calls[0].id}
    ids.add(next(call.id for call in record.calls if call.stranger))
    ids |= {call.id for call in record.calls if call.request.get("label") == RATIONED}
    for tag in ("other version", "slow reader", "lone receiver"):
        ids.add(next(call.id for call in record.calls if call.tag == tag))
    ids |= {call.id for call in record.calls if call.tag.startswith("limit")}
    calls = [c for c in record.calls if c.id in ids and c.tag != "queues"]
    looks = [c for c in tagged(record, "queues") if c.host == 0]
    return replace(record, calls=calls + looks[:20])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "record", type=Path, help="of a run of checks.local at 100 Mbps"
    )
    clean = sample(read_record([parser.parse_args().record]))
    if judge(clean):
        sys.exit("The record already breaks a rule.")
    rules = *COFLOW_RULES, *RECORD_RULES, *JOINT_RULES
    assert set(FORGERIES) == {rule.__name__ for rule in rules}
    missed = 0
    for rule, forgeries in FORGERIES.items():
        for forge in forgeries:
            record = copy.deepcopy(clean)
            forge(record)
            caught = rule in judge(record)
            missed += not caught
            print(f"{'caught' if caught else 'MISSED'}  {forge.__name__}  ({rule})")
    sys.exit(missed)


if __name__ == "__main__":
    main()

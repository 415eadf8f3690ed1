"""Falsifies a clean record in ways that the rules must catch, at least one for each rule."""

import argparse
import copy
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from ..record import Call, Fault, Json, Record, read_record
from .history import RACKS, History, histories_of
from .rules import COFLOW_RULES, RECORD_RULES, judge

# Further forgeries for a rule, each with what it plants.
VARIANTS = [
    "saved_stays_readable: a lone copy is lost in a move",
    "saved_stays_readable: a lone copy goes with a host that has left",
    "saved_stays_readable: a lone copy is lost in a power cut",
    "saved_stays_readable: a host is blamed long after its return",
    "saved_stays_readable: a held lease lapses",
    "saved_stays_readable: a host is blamed after half the host timeout",
    "right_partitions: other bytes",
    "failures_have_causes: a batch is refused",
]


def last_read(history: History, op: str = "read_many") -> Call:
    return [call for call in history.of(op) if call.got and call.settled][-1]


def lose(history: History, kind: str, how: str, code: str) -> None:
    """Has a read fail a minute after the run's only fault, which was on its flow's receiver."""
    read = last_read(history)
    batch, index = read.asked[0]
    flow = history.flows[batch, index]
    fault = Fault(kind, [flow["to"]], read.start - 70, read.start - 60, how)
    history.calls[0].start = fault.start
    history.record.faults[:] = [fault]
    history.record.calls[:] = [
        it for it in history.calls if it is read or it not in history.reads
    ]
    read.got = []
    read.answer = {"code": code, "host": flow["to"], "flow": [batch, index]}


def forge(name: str, record: Record) -> None:
    copied, batched, shuffled, cancelled = histories_of(record)
    read, (_, verdict) = last_read(copied), copied.verdicts[0]
    loser = next(it for it in batched.events if it["state"] == "superseded")
    looks: dict[str, Json] = {call.tag: call.answer for call in record.calls}
    match name.split(": ")[-1]:
        case "right_bytes":
            read.got[0][3] = "another hash"
        case "right_partitions":
            last_read(shuffled, "partitions").got.pop()
        case "other bytes":
            last_read(shuffled, "partitions").got[0][3] = "another hash"
        case "each_flow_once":
            read.got.append(read.got[0])
        case "never_forgotten":
            copied.of("flows")[-1].answer = {"code": "not_found"}
        case "one_verdict":
            verdict["state"] = "failed"
        case "complete_is_whole":
            batched.verdicts[0][1]["flows"] += 1
        case "saved_stays_readable":
            read.got, read.answer = [], {"code": "data_lost"}
        case "a lone copy is lost in a move":
            lose(batched, "down", "move", "data_lost")
        case "a lone copy goes with a host that has left":
            lose(batched, "down", "leave", "host_lost")
        case "a lone copy is lost in a power cut":
            lose(batched, "down", "power cut", "data_lost")
        case "a host is blamed long after its return":
            lose(batched, "cut", "cut host", "host_lost")
        case "a held lease lapses":
            record.faults.clear()
            copied.manifest["lease_ms"] = 2000
            began = copied.of("submit")[0].start
            hold = Call("hold", 0, read.id, start=began, end=began)
            record.calls.insert(0, replace(hold, answer={"held": True}))
            record.calls[:] = [
                it for it in record.calls if it.id == read.id and not it.code
            ]
            read.got, read.answer = [], {"code": "released"}
        case "losses_are_final":
            lost = {"code": "data_lost", "flow": read.got[0][:2]}
            record.calls.append(replace(read, got=[], answer=lost, end=read.start - 1))
        case "a host is blamed after half the host timeout":
            lose(batched, "cut", "cut host", "host_lost")
            blamed = next(it for it in record.calls if it.code == "host_lost")
            record.faults[0].start = blamed.end - record.host_timeout / 2
            record.faults[0].end = blamed.end + record.host_timeout
        case "failed_keeps_its_flows":
            record.faults.clear()
            for call in cancelled.reads:
                call.got = []
        case "copies_are_apart":
            lot = {"holders": [{"host": 0}, {"host": RACKS}]}
            copied.of("flows")[-1].answer["receivers"] = [lot]
        case "copies_are_made_again":
            looks["repaired"]["at_risk"] = [{"receiver": 0}]
        case "same_events":
            batched.follows[-1].answer["events"].reverse()
        case "fates_are_final":
            batched.follows[0].answer["events"].append(loser | {"state": "saved"})
        case "one_attempt_is_kept":
            loser["state"] = "saved"
        case "dropped_is_not_read":
            content = batched.flows[loser["batch"], 0]["content"]
            last_read(batched).got.append([loser["batch"], 0, *content])
        case "failures_have_causes":
            loser |= {"state": "failed", "cause": {"code": "source_changed"}}
        case "a batch is refused":
            batched.of("add")[-1].answer = {"code": "conflict"}
        case "everything_ends":
            read.broken = True
        case "hosts_settle":
            looks["caught up"]["handovers_left"] = 1
        case "hosts_come_and_go":
            record.calls.append(Call("leave", 0, answer={"exit": 1}))
        case "copies_stay_sound":
            record.damage.append((0, "cannot read saved flows"))
        case "hosts_end_clean":
            looks["end"]["stored_bytes"] = 1


def sample(record: Record) -> Record:
    """Four coflows, of the kinds that `forge` needs."""
    histories = histories_of(record)

    def take(fits: Callable[[History], object]) -> list[Call]:
        histories.remove(history := next(filter(fits, histories)))
        return history.calls

    def lasts(it: History, op: str) -> bool:
        return any(call.end < it.released for call in it.of(op))

    calls = take(lambda it: lasts(it, "flows") and it.copies == 2)
    calls += take(
        lambda it: (
            lasts(it, "flows") and it.kept and ["superseded"] in it.paths.values()
        )
    )
    calls += take(
        lambda it: (
            any(c.got and c.settled for c in it.of("partitions"))
            and not any(c.code for c in it.reads)
        )
    )
    calls += take(lambda it: it.of("search") and it.reads[-1].end < it.released)
    return replace(record, calls=calls + [it for it in record.calls if it.op == "host"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="of a run of checks.copies")
    clean = sample(read_record([parser.parse_args().record]))
    if judge(clean):
        sys.exit("The record already breaks a rule.")
    missed = 0
    for name in [rule.__name__ for rule in (*COFLOW_RULES, *RECORD_RULES)] + VARIANTS:
        forge(name, record := copy.deepcopy(clean))
        caught = name.split(":")[0] in judge(record)
        missed += not caught
        print(f"{'caught' if caught else 'MISSED'}  {name}")
    sys.exit(missed)


if __name__ == "__main__":
    main()

"""Falsifies a clean record once for each rule, which must catch that."""

import argparse
import copy
import sys
from dataclasses import replace
from pathlib import Path

from ..record import Call, Record, read_record
from .rules import COFLOW_RULES, RACKS, RECORD_RULES, History, histories_of, judge


def last_read(history: History) -> Call:
    return [call for call in history.of("read_many") if call.got][-1]


def forge(rule: str, record: Record) -> None:
    copied, batched = histories_of(record)
    read, (_, verdict) = last_read(copied), copied.verdicts[0]
    loser = next(it for it in batched.events if it["state"] == "superseded")
    looks = {call.tag: call.answer for call in record.calls}
    match rule:
        case "right_bytes":
            read.got[0][3] = "another hash"
        case "each_flow_once":
            read.got.append(read.got[0])
        case "one_verdict":
            verdict["state"] = "failed"
        case "complete_is_whole":
            batched.verdicts[0][1]["flows"] += 1
        case "saved_stays_readable":
            read.got, read.answer = [], {"code": "data_lost"}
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
        case "everything_ends":
            read.broken = True
        case "hosts_settle":
            looks["moved"]["unmoved_coflows"] = 1
        case "hosts_end_clean":
            looks["end"]["stored_bytes"] = 1


def sample(record: Record) -> Record:
    """A coflow with two copies and an independent one, which were both read at the end."""
    kept = [it for it in histories_of(record) if it.of("flows")]
    kept = [it for it in kept if it.released > it.of("flows")[0].end]
    copied = next(it for it in kept if it.copies == 2)
    batched = next(it for it in kept if ["superseded"] in it.paths.values())
    others = [call for call in record.calls if call.op == "host"]
    return replace(record, calls=copied.calls + batched.calls + others)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="of a run of checks.copies")
    clean = sample(read_record([parser.parse_args().record]))
    if judge(clean):
        sys.exit("The record already breaks a rule.")
    missed = 0
    for rule in [rule.__name__ for rule in (*COFLOW_RULES, *RECORD_RULES)]:
        forge(rule, record := copy.deepcopy(clean))
        caught = rule in judge(record)
        missed += not caught
        print(f"{'caught' if caught else 'MISSED'}  {rule}")
    sys.exit(missed)


if __name__ == "__main__":
    main()

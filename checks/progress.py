"""P4 under load: what no fault hinders must keep moving."""

from .coflow import NOTICE_S, Coflow, Findings
from .record import Call, Record

# From docs/protocol.md: a coflow's wait for a turn at each of its two links.
PATIENCE_S, TURN_BYTES, TURN_SHARE = 0.25, 8192, 0.03
# For a lost turn, which is repeated within a second, a sync, and a busy machine.
LOADED_SLACK_S = 2.5
# From docs/testing.md: the longest that a coflow stands still with every fault mended, if it waits for room.
STALL_S = 13


def turn_bound(record: Record, looks: list[Call]) -> float:
    """The wait that docs/protocol.md allows behind the longest queue that was seen."""
    queues = [c.answer.get(link, []) for c in looks for link in ("uplink", "downlink")]
    backlog = max(map(len, queues), default=0)
    turns = backlog * TURN_BYTES / (TURN_SHARE * record.link_gbps * 1e9 / 8)
    return 2 * (PATIENCE_S + turns)


def queues_move(record: Record, coflows: list[Coflow]) -> Findings:
    """Faults of other hosts excuse nothing, so a dead sender's coflows may hold up no others."""
    looks = [c for c in record.calls if c.tag == "queues" and c.http == 200]
    limit = turn_bound(record, looks) + LOADED_SLACK_S
    by_id = {coflow.calls[0].id: coflow for coflow in coflows if coflow.calls}
    since: dict[int, dict[str, float]] = {}
    for call in looks:
        before, since[call.host] = since.get(call.host, {}), {}
        for entry in call.answer["downlink"]:
            state = str(
                [entry[name] for name in ("ticket", "bytes_left", "bytes_moved")]
            )
            still = since[call.host][state] = before.get(state, call.end)
            coflow, start = by_id.get(entry.get("coflow")), call.start - limit
            # A coflow may wait 10 s for its quota, which `nothing_stalls` judges.
            if (
                coflow
                and still < start
                and entry["bytes_left"]
                and not coflow.rationed()
            ):
                hosts = coflow.members() | {entry["ticket"]["host"]}
                if not record.hindered(start - NOTICE_S, call.end, hosts):
                    del by_id[entry["coflow"]]
                    waited = call.start - still
                    yield call, f"{entry['coflow']} did not move for {waited:.1f} s"


def nothing_stalls(coflow: Coflow) -> Findings:
    """While its owner waits for it, a coflow's calls are answered and its status changes."""
    seen, since, last = None, coflow.born, coflow.born
    for call in coflow.calls:
        if call.op not in ("submit", "add", "seal", "wait"):
            continue
        # The owner did something else meanwhile.
        if call.start > last + 1:
            since = call.start
        last = call.end
        now = [call.answer.get(n) for n in ("state", "flows_saved", "bytes_saved")]
        if call.settled and (now != seen or now[0] != "running"):
            seen, since = now, call.end
        elif call.end - since > STALL_S and not coflow.record.hindered(
            call.end - STALL_S, call.end
        ):
            yield call, f"no progress for {call.end - since:.1f} s: {call.answer}"

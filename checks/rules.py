"""The rules about one coflow. README.md says which sentence of the documents each one checks."""

import json

from .coflow import NEVER, Coflow, Findings
from .crc import crc32c
from .record import Call
from .sources import VERSIONS, digest, expected, flows_of

SOURCE_CODES = ("source_missing", "source_changed")
# The time for a release to reach every host that is up.
SPREAD_S = 10
# The same for a reroute, when nothing is in its way.
FENCE_S = 2
# The judge works out the checksums of flows up to this size. Longer ones must agree with each other.
SUMMED_BYTES = 4 << 20
# No disk of the check holds this much.
NEVER_FITS = 1 << 44


def right_bytes(coflow: Coflow) -> Findings:
    known: dict[tuple[int, int, int], list[list[object]]] = {}
    first: dict[tuple[int, int, int], str] = {}
    for call in coflow.reads:
        for batch, index, length, hashed in call.got:
            flow, key = (
                coflow.flows.get((batch, index)),
                (batch, index, call.request.get("offset", 0)),
            )
            if flow is None:
                yield call, f"flow {batch}/{index} was never admitted"
                continue
            if key not in known:
                count = VERSIONS if flow.get("path", "").endswith("/changing") else 1
                versions = [
                    expected(flow, version)[key[2] :] for version in range(count)
                ]
                known[key] = [[len(data), digest(data)] for data in versions]
            if [length, hashed] not in known[key]:
                yield (
                    call,
                    f"flow {batch}/{index} gave {length} bytes that are not its source's",
                )
            if (
                call.start > coflow.completed_at
                and first.setdefault(key, hashed) != hashed
            ):
                yield call, f"flow {batch}/{index} changed after the verdict"


def right_checksums(coflow: Coflow) -> Findings:
    known: dict[tuple[int, int, int], int] = {}
    digests: dict[tuple[int, int, int], str] = {}
    for call in coflow.reads:
        for (batch, index, _, hashed), crc in zip(call.got, call.crcs):
            flow, version = coflow.flows.get((batch, index)), 0
            if flow is None:
                continue
            named = call.request.get("digest", "any") in ("any", call.version)
            if call.request.get("crc32c", crc) != crc or not named:
                yield call, "a resumed read went on with another version"
            if flow.get("path", "").endswith("/changing"):
                offset = call.request.get("offset", 0)
                tails = [digest(expected(flow, v)[offset:]) for v in range(VERSIONS)]
                if tails.count(hashed) != 1:
                    continue
                version = tails.index(hashed)
            key = batch, index, version
            if call.version and digests.setdefault(key, call.version) != call.version:
                yield call, f"one version of flow {batch}/{index} had two digests"
            if key not in known:
                data = expected(flow, version)
                known[key] = crc32c(data) if len(data) <= SUMMED_BYTES else crc
            if crc != known[key]:
                yield (
                    call,
                    f"flow {batch}/{index} came with checksum {crc}, not {known[key]}",
                )
    for call in coflow.misreads:
        if call.got:
            yield call, "a resume with another version's checksum got bytes"


def offsets_are_served(coflow: Coflow) -> Findings:
    for call in coflow.unnamed:
        # A failed coflow's read gives its failure.
        failed = any(c.answer.get("failure") == call.answer for c in coflow.verdicts)
        if not failed and not coflow.may_have_two_versions(call):
            yield call, "an offset was refused, though the flow has had one version"


def each_flow_once(coflow: Coflow) -> Findings:
    for call in coflow.reads:
        got, asked = [entry[:2] for entry in call.got], call.asked
        if call.request.get("any_order"):
            places = set(map(tuple, got))
            if len(places) < len(got) or places - set(map(tuple, asked)):
                yield call, "a flow came twice, or unasked"
        elif got != asked[: len(got)]:
            yield call, "flows came twice, unasked or out of order"


def one_verdict(coflow: Coflow) -> Findings:
    def verdict(call: Call) -> tuple[str, str]:
        return call.answer["state"], call.answer.get("failure", {}).get("code", "")

    if coflow.verdicts:
        first = coflow.verdicts[0]
        for call in coflow.statuses:
            if (call.start > first.end or call in coflow.verdicts) and verdict(
                call
            ) != verdict(first):
                yield (
                    call,
                    f"{verdict(call)}, but host {first.host} said {verdict(first)}",
                )


def complete_is_whole(coflow: Coflow) -> Findings:
    if coflow.completed_at == NEVER or not coflow.accepted:
        return
    opened = coflow.accepted[0].request.get("open")
    if opened and not coflow.tried(coflow.completed_at, "seal"):
        yield coflow.verdicts[0], "complete before any seal"
    if coflow.overstated():
        yield coflow.verdicts[0], "complete, with fewer bytes than were declared"
    flows, size = (
        len(coflow.flows),
        sum(len(expected(flow)) for flow in coflow.flows.values()),
    )
    for call in coflow.verdicts:
        seen = [
            call.answer.get(name) for name in ("flows", "flows_saved", "bytes_saved")
        ]
        if call.answer["state"] == "complete" and seen != [flows, flows, size]:
            yield (
                call,
                f"flows, flows saved and bytes saved are {seen}, not {flows} and {size}",
            )


def saved_stays_readable(coflow: Coflow) -> Findings:
    read_at: dict[tuple[int, int], float] = {}
    for call in coflow.reads:
        for batch, index, _, _ in call.got:
            read_at.setdefault((batch, index), call.end)
        if not call.code or not call.settled or coflow.may_be_released(call.end):
            continue
        places = [call.answer["flow"]] if "flow" in call.answer else call.asked
        lost = coflow.suffered(call.host, call.end, "disk", "machine")
        lost |= coflow.was_unreadable(call.host, call)
        flows = [coflow.flows[batch, index] for batch, index in places]
        if lost and coflow.source_may_be_gone(call.end, flows):
            continue
        if lost and call.code == "host_lost":
            # The reader waits for the flow's own sender, and must then get its bytes.
            again = [
                c for c in coflow.reads if c.start > call.end and c.asked == call.asked
            ]
            own = any(flow["from"] == call.answer["host"] for flow in flows)
            if again and own and coflow.out_of_reach(call.answer["host"], call.end):
                continue
        was_read = all(
            read_at.get((batch, index), NEVER) < call.start for batch, index in places
        )
        # A failed coflow's senders have stopped, so only the saved copy counts.
        if coflow.completed_at < NEVER or was_read and not lost:
            yield call, f"a saved flow cannot be read: {call.answer}"


def everything_ends(coflow: Coflow) -> Findings:
    # `never_forgotten` judges whether its record could expire.
    expired = any(call.code == "expired" for call in coflow.tries("status"))
    if coflow.statuses and not coflow.verdicts and not expired:
        yield coflow.calls[-1], "admitted, and never given a verdict"
    last = {
        json.dumps([c.op, c.batch, sorted(c.asked)]): c
        for c in coflow.calls
        if c.op != "ready" and not c.tag.startswith("given up")
    }
    for call in last.values():
        # Of two racing calls, the one that ends last may be an abandoned try.
        others = [c for c in coflow.tries(call.op) if c.settled and c.end > call.start]
        if not call.settled and not others:
            yield call, "no answer, however often it was repeated"


def clear_refusals(coflow: Coflow) -> Findings:
    submits = coflow.tries("submit")
    for call in submits:
        if call.http != 429:
            continue
        hopeless = call.code == "no_space" and any(
            flow.get("bytes") == NEVER_FITS for flow in flows_of(call.request)
        )
        if not call.answer["message"]:
            yield call, "a refusal without a reason"
        # A host that takes no bytes at all does not look at the size.
        if hopeless and coflow.disk_may_be_given_up(call.answer, call.end):
            continue
        if hopeless and coflow.suffered(call.answer["host"], call.end, "full"):
            continue
        # Nor does one know how much a disk holds that is away.
        if hopeless and coflow.was_unreadable(call.answer["host"], call):
            continue
        if bool(call.answer.get("retry_after_ms")) == hopeless:
            yield call, "a retry hint must come exactly when a retry can succeed"
    for call in coflow.verdicts:
        if "retry_after_ms" in call.answer.get("failure", {}):
            yield call, "a failed coflow has a retry hint"
    for call in coflow.statuses:
        earlier = [submit for submit in submits if submit.start < call.end]
        if all(submit.settled and submit.http != 200 for submit in earlier):
            yield call, "every submission was refused, yet the coflow exists"


def one_admission(coflow: Coflow) -> Findings:
    for call in coflow.statuses:
        if call.answer.get("ticket") != coflow.statuses[0].answer.get("ticket"):
            yield call, "a second ticket"
    first: dict[tuple[str, int], Call] = {}
    for call in coflow.accepted:
        if first.setdefault((call.op, call.batch), call).request != call.request:
            yield call, "two different manifests were both accepted"
    if submitted := first.get(("submit", 0)):
        for call in coflow.statuses:
            if call.answer.get("label") != submitted.request.get("label"):
                yield call, "not the label that was submitted"
    for call in coflow.tries("submit", "add"):
        winner = first.get((call.op, call.batch))
        if (
            winner
            and winner.request == call.request
            and call.code in ("conflict", "sealed")
        ):
            yield call, f"{call.code} for the manifest that was accepted"
    sealed = min((c.end for c in coflow.statuses if c.op == "seal"), default=NEVER)
    for call in coflow.accepted:
        if all(
            c.start > sealed for c in coflow.tries(call.op) if c.batch == call.batch
        ):
            yield call, "a batch was accepted after the seal"


def never_forgotten(coflow: Coflow) -> Findings:
    for call in coflow.calls:
        if (
            call.start < coflow.admitted_at
            or call.op == "ready"
            or call in coflow.strays
        ):
            continue
        if call.code == "expired" and coflow.may_have_expired(call.end):
            continue
        if call.code in (
            "not_found",
            "expired",
            "forbidden",
            "unauthorized",
            "wrong_host",
        ):
            yield call, f"an admitted coflow gave {call.answer}"


def failures_have_causes(coflow: Coflow) -> Findings:
    failures = [
        (c, c.answer["failure"]) for c in coflow.verdicts[:1] if "failure" in c.answer
    ]
    refusals = [
        (c, c.answer) for c in coflow.tries("submit") if c.settled and c.http != 200
    ]
    for call, failure in failures + refusals:
        code, at = failure["code"], call.end
        if code in ("cancelled", "released"):
            fair = coflow.tried(at, "cancel", "release")
        elif code == "lease_expired":
            fair = coflow.lease_may_be_over(at)
        elif code == "host_lost":
            fair = failure.get("host") in coflow.members() and coflow.out_of_reach(
                failure["host"], at
            )
        elif code == "conflict":
            fair = any(
                other.request != call.request for other in coflow.tries("submit")
            )
        elif code == "no_space":
            fair = coflow.impossible() or coflow.disk_may_be_given_up(failure, at)
            fair |= coflow.suffered(failure.get("host", -1), at, "full")
        elif code == "expired":
            fair = coflow.may_be_too_old(at)
        elif code == "over_quota":
            fair = coflow.rationed()
        elif code in SOURCE_CODES:
            short = code == "source_changed" and coflow.overstated()
            short |= code == "source_changed" and coflow.stand_in_may_clash(at)
            fair = short or coflow.impossible() or coflow.source_may_be_gone(at)
            fair |= coflow.record.upgrade_explains(failure, coflow.unsummed(), at)
        else:
            fair = code == "source_forbidden" and coflow.impossible()
        if not fair:
            yield call, f"nothing that happened explains {failure}"


def release_is_final(coflow: Coflow) -> Findings:
    released = min(
        (c.end for c in coflow.statuses if c.answer["released"]), default=NEVER
    )
    if any(call.code == "not_found" for call in coflow.tries("release")):
        for call in coflow.accepted:
            yield call, "admitted, though a release found nothing"
    for call in coflow.statuses:
        if call.answer["released"] and not coflow.may_be_released(call.end):
            yield call, "released unasked, before the lease was over"
        # A host that is cut off still gives the outcome that it holds, so the flag may lag.
        faults = [f for f in coflow.record.faults if f.start < call.end]
        lagging = any(fault.end + SPREAD_S > call.start for fault in faults)
        stale = call.start > released + SPREAD_S and not lagging
        if not call.answer["released"] and (stale or call.op == "release"):
            yield call, "not released, after a release"


def reroutes_hold(coflow: Coflow) -> Findings:
    for call in coflow.tries("reroute"):
        chosen = call.batch in coflow.reroutes
        if call.code == "decided" and (chosen or coflow.completed_at == NEVER):
            yield call, "refused as too late, though it was chosen or nothing completed"
        if call.code in ("conflict", "bad_manifest"):
            yield call, f"a sound reroute gave {call.answer}"
    for call in coflow.strays:
        told_at = max(c.end for c in coflow.reroutes.values()) + FENCE_S
        hindered = any(
            fault.start < call.end and fault.end + SPREAD_S > told_at - FENCE_S
            for fault in coflow.record.faults
            if fault.kind in ("cut", "nuisance") or call.host in fault.hosts
        )
        if any(c.answer["state"] == "failed" for c in coflow.verdicts):
            for _, index, length, hashed in call.got:
                versions = (
                    expected(flows[index], version)
                    for flows in [coflow.routed(-1), *coflow.routes]
                    for version in range(VERSIONS)
                )
                if not any(
                    (len(it), digest(it)) == (length, hashed) for it in versions
                ):
                    yield call, "a former receiver serves bytes that no sender had"
        elif call.got and call.start > told_at and not hindered:
            yield call, "a former receiver still serves the flow"
    for call in coflow.tries("flows"):
        for stock in call.answer.get("receivers", []):
            listed = [
                (run["batch"], run["index"] + n * run["stride"])
                for run in stock["saved"] + stock["missing"]
                for n in range(run["count"])
            ]
            own = [
                at for at, flow in coflow.flows.items() if flow["to"] == stock["host"]
            ]
            if (
                stock["flows"] != len(own)
                or sorted(listed) != sorted(own) * stock["answered"]
            ):
                yield call, f"not the flows of host {stock['host']}: {stock}"


def keys_keep_out(coflow: Coflow) -> Findings:
    for call in coflow.strangers:
        if call.got or "state" in call.answer:
            yield call, "another application's key was let in"

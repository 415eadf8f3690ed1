"""One coflow's calls, and the facts that the rules draw from them."""

from collections.abc import Iterator

from .record import (
    RATIONED,
    RATIONED_UNDER_LOAD,
    Call,
    Fault,
    Json,
    Naming,
    Record,
    naming,
)
from .reroutes import rerouted
from .sources import BRIEF_S, SMALL_BYTES, flows_of

NEVER = float("inf")
# Between the clocks of the clients' machine and the senders'.
SKEW_S = 0.5
# For the trial write that ends a disk's rest, and the recovery after it.
TRIAL_S = 5
# For a steward to notice a restart, or a keeper to take over.
NOTICE_S = 5
# The furthest that a fault moves a clock.
WORST_CLOCK_S = 600
STATUS_OPS = (
    "submit",
    "add",
    "reroute",
    "seal",
    "status",
    "wait",
    "watch",
    "cancel",
    "release",
)
Finding = tuple[Call | None, str]
Findings = Iterator[Finding]


def needs_digest(read: Call) -> bool:
    """Whether a read was refused for giving an offset with no digest."""
    unnamed = bool(read.request.get("offset")) and "digest" not in read.request
    return unnamed and read.code == "source_changed"


class Coflow:
    def __init__(self, calls: list[Call], record: Record) -> None:
        self.record = record
        self.strangers = [call for call in calls if call.stranger]
        self.calls = sorted(
            (call for call in calls if not call.stranger), key=lambda c: c.end
        )
        self.statuses = [c for c in self.calls if c.http == 200 and c.op in STATUS_OPS]
        self.verdicts = [
            c for c in self.statuses if c.answer["state"] in ("complete", "failed")
        ]
        reads = [c for c in self.calls if c.op in ("read", "read_many")]
        self.strays = [c for c in reads if c.tag == "former receiver"]
        reads = [c for c in reads if c.tag != "former receiver"]
        # These resume a version that never existed, and must be refused.
        self.misreads = [c for c in reads if c.tag == "other version"]
        self.reads = [
            c for c in reads if c.tag != "other version" and not needs_digest(c)
        ]
        self.unnamed = [
            c for c in reads if c.tag != "other version" and needs_digest(c)
        ]
        self.accepted = [c for c in self.statuses if c.op in ("submit", "add")]
        self.flows: dict[tuple[int, int], Json] = {}
        for call in self.accepted:
            for index, flow in enumerate(flows_of(call.request)):
                self.flows.setdefault((call.batch, index), flow)
        # Stories reroute only batch 0, and in order of number.
        self.reroutes = {
            c.batch: c for c in reversed(self.statuses) if c.op == "reroute"
        }
        self.routes = [
            self.routed(n) for n in sorted({c.batch for c in self.tries("reroute")})
        ]
        if self.reroutes:
            latest = self.routed(max(self.reroutes))
            self.flows |= {(0, index): flow for index, flow in enumerate(latest)}
        self.admitted_at = self.statuses[0].end if self.statuses else NEVER
        self.completed_at = min(
            (c.end for c in self.verdicts if c.answer["state"] == "complete"),
            default=NEVER,
        )
        self.born = min(call.start for call in calls)

    def routed(self, last: int) -> list[Json]:
        """The flows of batch 0 after the reroutes up to this number."""
        manifest = next(c.request for c in self.accepted if flows_of(c.request))
        flows, requests = (
            flows_of(manifest),
            {c.batch: c.request for c in self.tries("reroute")},
        )
        for number in sorted(n for n in requests if n <= last):
            flows = rerouted(manifest, flows, requests[number])
        return flows

    def tries(self, *ops: str) -> list[Call]:
        return [call for call in self.calls if call.op in ops]

    def tried(self, before: float, *ops: str) -> bool:
        return any(call.start < before for call in self.tries(*ops))

    def suffered(self, host: int, before: float, *kinds: str) -> bool:
        """Whether the host had such a fault in this coflow's life. Damage waits on a disk."""
        return any(
            fault.kind in kinds
            and host in fault.hosts
            and fault.start < before
            and fault.end > self.born
            for fault in self.record.faults
        )

    def out_of_reach(self, host: int, at: float) -> bool:
        # A partition makes both sides silent to each other, and outages that touch add up.
        patience = self.record.host_timeout
        spans = [
            min(fault.end, at) - fault.start
            for fault in self.record.faults
            if fault.start < at and fault.end > self.born - patience
            if fault.kind not in ("nuisance", "unreadable", "full")
            if fault.kind == "cut" or host in fault.hosts
        ]
        return sum(spans) >= 0.9 * patience

    def disk_may_be_given_up(self, error: Json, at: float) -> bool:
        """Whether the error names a host whose syncs lately failed as often as storage.md allows."""
        timeout = self.record.host_timeout
        streak: list[Fault] = []
        for fault in self.record.faults:
            if fault.how != "failed sync" or error.get("host") not in fault.hosts:
                continue
            if streak and fault.start - streak[-1].end > timeout / 4:
                streak = []
            streak.append(fault)
            broken = len(streak) >= 5 and fault.end - streak[0].start >= timeout / 2
            lasts = fault.start < at and self.born < fault.end + timeout / 2 + TRIAL_S
            if broken and lasts and "cannot write its disk" in error["message"]:
                return True
        return False

    def was_unreadable(self, host: int, call: Call) -> bool:
        return any(
            fault.kind == "unreadable" and host in fault.hosts
            for fault in self.record.faults
            if fault.start < call.end and fault.end > call.start
        )

    def may_have_two_versions(self, read: Call) -> bool:
        """By docs/api.md: a source was opened twice before the verdict, and a receiver has restarted or joined late.
        Or the coflow may have failed by then, and one has restarted."""
        if self.tried(read.end, "reroute"):
            return True
        verdict, start = min(read.end, self.completed_at), self.born - NOTICE_S
        stewards = {call.host for call in self.tries("submit")}
        receivers = {flow["to"] for flow in self.named()}
        twice = self.record.hindered(start, verdict, self.members() | stewards)
        # A host that has lately started takes a repeated message for one that it had before.
        starts = [
            fault.end
            for fault in self.record.faults
            if fault.kind in ("down", "machine") and fault.start < self.born
            if self.members() & {*fault.hosts}
        ]
        booted = max([self.record.calls[0].start, *starts])
        twice |= self.born < booted + 2 * self.record.host_timeout
        late = self.record.hindered(start, verdict, receivers | stewards)
        restarted = any(
            self.suffered(host, read.end, "down", "disk", "machine")
            for host in receivers
        )
        failed = any(call.answer["state"] == "failed" for call in self.statuses)
        failed &= not any(
            call.start > read.end and call not in self.verdicts
            for call in self.statuses
        )
        return (twice and (late or restarted)) or (failed and restarted)

    def members(self) -> set[int]:
        return {flow[end] for flow in self.named() for end in ("from", "to")}

    def source_may_be_gone(self, at: float, flows: list[Json] | None = None) -> bool:
        for flow in flows or self.named():
            if self.suffered(flow["from"], at, "machine"):
                return True
            for extent in flow.get("extents", [flow]):
                kind, _, second = (
                    extent.get("path", "").rpartition("/")[2].partition("-")
                )
                if (
                    kind == "changing"
                    or kind == "brief"
                    and at > int(second) + BRIEF_S - SKEW_S
                ):
                    return True
                answers = (c.end for c in self.accepted if flows_of(c.request))
                if kind == "reused" and at > min(answers, default=NEVER):
                    return True
        return False

    def stand_in_may_clash(self, at: float) -> bool:
        """Whether a receiver that has restarted was offered other bytes by a stand-in."""
        moved = any(call.request["senders"] for call in self.tries("reroute"))
        receivers = {flow["to"] for flow in self.named()}
        return moved and any(
            self.suffered(host, at, "down", "disk", "machine") for host in receivers
        )

    def impossible(self) -> bool:
        paths = [
            f.get("path", "") for c in self.tries("submit") for f in flows_of(c.request)
        ]
        return any(path.endswith(("/impossible", ".outside")) for path in paths)

    def named(self) -> list[Json]:
        """The flows of every manifest that was sent, accepted or not."""
        sent = [flows_of(call.request) for call in self.tries("submit", "add")]
        return [flow for flows in sent + self.routes for flow in flows]

    def unsummed(self) -> list[Naming]:
        """The calls that have named a flow with no `crc32c`."""
        named = [(call, flows_of(call.request)) for call in self.tries("submit", "add")]
        named += [(call, self.routed(call.batch)) for call in self.tries("reroute")]
        return [
            naming([c for c in self.tries(call.op) if c.batch == call.batch], is_late)
            for call, flows in named
            for is_late in {f.get("late", False) for f in flows if "crc32c" not in f}
        ]

    def rationed(self) -> bool:
        labels = {call.request.get("label") for call in self.tries("submit")}
        return bool(labels & {RATIONED, RATIONED_UNDER_LOAD})

    def overstated(self) -> bool:
        return any(
            f.get("path", "").endswith("/small") and f.get("bytes", 0) > SMALL_BYTES
            for f in self.named()
        )

    def lease_may_be_over(self, at: float) -> bool:
        """Whether a whole lease fits between two calls that surely renewed it."""
        requests = [call.request for call in self.accepted if call.op == "submit"]
        requests = requests or [call.request for call in self.tries("submit")]
        if self.completed_at < NEVER and not any("lease_ms" in r for r in requests):
            return False
        default = 1000 * self.record.lease
        lease = min(float(r.get("lease_ms", default)) for r in requests) / 1000
        renewed = self.born
        for call in self.statuses:
            if call.end >= at or call.answer["released"]:
                break
            if call.end - renewed >= lease:
                return True
            renewed = max(renewed, call.start)
        return at - renewed >= lease

    def may_be_released(self, at: float) -> bool:
        """A lease that nobody chose releases only a coflow with no flows."""
        chosen = any("lease_ms" in call.request for call in self.tries("submit"))
        empty = not any(call.answer["flows"] for call in self.statuses)
        lapsed = (chosen or empty) and self.lease_may_be_over(at)
        return self.tried(at, "release") or lapsed

    def may_have_expired(self, at: float) -> bool:
        return self.may_be_released(at - self.record.retention)

    def may_be_too_old(self, at: float) -> bool:
        """Whether its ID can look older than the retention time."""
        jumped = any(f.how == "clock jump" and f.start < at for f in self.record.faults)
        error = WORST_CLOCK_S if jumped else SKEW_S
        made = int(self.calls[0].id.replace("-", "")[:12], 16) / 1000
        return at + error - made > self.record.retention

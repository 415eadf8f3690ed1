"""What a record has of one coflow, and which errors its faults explain."""

from math import inf

from ..record import Call, Fault, Json, Naming, Record, naming

RACKS = 3
KEPT = "saved", "lost"
# The operator's steps that drain a host and move its flows.
MOVES = "move", "leave"
# How long hosts may take to notice that a peer is back.
NOTICE_S = 2

Flow = tuple[int, int]


class History:
    def __init__(self, calls: list[Call], record: Record) -> None:
        self.calls, self.record = calls, record
        self.patience = record.host_timeout * 3 / 4
        self.manifest = next((call.request for call in self.of("submit")), {})
        self.copies = self.manifest.get("copies", 1)
        self.flows: dict[Flow, Json] = {
            (call.batch, index): flow
            for call in self.of("write")
            for index, flow in enumerate(call.request["flows"])
        }
        self.reads = self.of("read", "read_many", "partitions")
        self.verdicts = [
            (call, status)
            for call in calls
            if (status := call.answer.get("status", call.answer)).get("state")
            in ("complete", "failed")
        ]
        self.given_up = min((call.start for call in self.of("release")), default=inf)
        self.released = min(self.given_up, self.first_lapse())
        self.follows = [call for call in self.of("follow") if call.http == 200]
        # The owner follows from each answer's `next`, so these are all the events that it has had.
        self.events: list[Json] = []
        place = 0
        for call in self.follows:
            if call.query["after"] == place:
                self.events += call.answer["events"]
                place = call.answer["next"]
        additions = self.of("add", "keep_files", "keep_bytes")
        self.added = {call.batch for call in additions if call.http == 200}
        self.paths: dict[int, list[str]] = {}
        for event in self.events:
            self.paths.setdefault(event["batch"], []).append(event["state"])
        if not self.manifest.get("independent"):
            self.paths = {batch: ["saved"] for batch in self.added or {0}}
        self.kept = {batch for batch, path in self.paths.items() if path[-1] in KEPT}

    def of(self, *ops: str) -> list[Call]:
        return [call for call in self.calls if call.op in ops]

    def did(self, op: str, batch: int, before: float) -> bool:
        return any(call.batch == batch and call.start < before for call in self.of(op))

    def naming(self, flow: Flow) -> Naming:
        calls = self.of("add", "keep_files", "keep_bytes")
        if not self.manifest.get("open"):
            calls += self.of("submit")
        return naming([it for it in calls if it.batch == flow[0]])

    def faults(self, since: float, until: float) -> list[Fault]:
        return [f for f in self.record.faults if f.end > since and f.start < until]

    def first_lapse(self) -> float:
        """When the owner's lease may have run out: before its hold began, or once the hold's host is lost."""
        if "lease_ms" not in self.manifest:
            return inf
        lease: float = self.manifest["lease_ms"] / 1000
        unheld = self.of("submit")[0].start + lease
        holds = [call for call in self.of("hold") if call.answer.get("held")]
        if not holds or holds[0].end > unheld:
            return unheld
        ends = [
            fault.start if fault.how == "leave" else fault.start + self.patience
            for fault in self.faults(holds[0].start, inf)
            if holds[0].host in fault.hosts
            if fault.how == "leave" or fault.end - fault.start > self.patience
        ]
        return max(unheld, min(ends, default=inf))

    def leavers(self, by: float) -> set[int]:
        return {it.hosts[0] for it in self.faults(0, by) if it.how == "leave"}

    def hosts(self, flow: Flow, side: str) -> set[int]:
        """The flow's sender or receiver, and any stand-ins for that."""
        hosts = {self.flows[flow]["from" if side == "senders" else "to"]}
        for call in self.of("reroute"):
            moves = call.request.get(side, [])
            hosts |= {move["to"] for move in moves if move["from"] in hosts}
        return hosts

    def may_lack_copy(self, flow: Flow, by: float) -> bool:
        """Whether a disk that may have had its only copy is destroyed. A move can put it on any."""
        faults = self.faults(self.calls[0].start, by)
        receivers = self.hosts(flow, "receivers")
        moves = [f.start for f in faults if f.how in MOVES and receivers & {*f.hosts}]
        return self.copies == 1 and any(
            receivers & {*fault.hosts} or min(moves, default=by) < fault.start
            for fault in faults
            if fault.kind == "disk"
        )

    def may_lack_source(self, flow: Flow, by: float) -> bool:
        if origin := self.flows.get(flow, {}).get("origin"):
            batch, index = origin
            is_withdrawn = self.did("withdraw", batch, by)
            return is_withdrawn or self.may_lack_copy((batch, index), by)
        is_in_call = self.did("keep_bytes", flow[0], by)
        return is_in_call or self.did("spoil", flow[0], by)

    def was_silent(self, host: int | None, since: float, by: float) -> bool:
        """Whether a fault had kept the host away for most of the host timeout. A cut has two sides to blame."""
        return any(
            host in it.hosts and min(it.end + NOTICE_S, by) - it.start > self.patience
            for it in self.faults(since - NOTICE_S, by)
        )

    def may_miss_source(self, flow: Flow, by: float) -> bool:
        """Whether its sender could have nothing to send the first time."""
        faults = self.faults(self.calls[0].start, by)
        if self.did("keep_bytes", flow[0], by):
            tries = self.of("keep_bytes")
            return bool(faults) or any(not call.settled for call in tries)
        if origin := self.flows.get(flow, {}).get("origin"):
            holder = self.flows[origin[0], origin[1]]["to"]
            is_away = self.was_silent(holder, self.calls[0].start, by)
            return is_away or self.may_lack_source(flow, by)
        return self.did("omit", flow[0], by)

    def explains(self, cause: Json, flows: list[Flow], since: float, by: float) -> bool:
        """Whether something can give these flows this error. A passing fault counts only `since` then."""
        host, known = cause.get("host"), [it for it in flows if it in self.flows]
        match cause["code"]:
            case "data_lost":
                return any(
                    self.may_lack_copy(it, by) and self.may_lack_source(it, by)
                    for it in known
                )
            case "source_missing":
                named = [self.naming(it) for it in flows]
                return self.record.upgrade_explains(cause, named, by) or any(
                    self.may_miss_source(flow, by) for flow in flows
                )
            case "source_changed":
                named = [self.naming(it) for it in flows]
                return self.record.upgrade_explains(cause, named, by)
            case "withdrawn":
                return any(self.did("withdraw", batch, by) for batch, _ in flows)
            case "superseded":
                return any(self.paths.get(b) == ["superseded"] for b, _ in flows)
            case "cancelled":
                return self.did("cancel", 0, by)
            case "draining":
                faults = self.faults(since - self.record.host_timeout, by)
                return any(it.how in MOVES and host in it.hosts for it in faults)
            case "bad_manifest":
                names = (f"host {it} has left" for it in self.leavers(by))
                return any(name in cause["message"] for name in names)
            case "host_lost":
                return self.was_silent(host, since, by) or any(
                    host in self.leavers(by) & self.provers(it, by)
                    and self.may_need_sender(it, by)
                    for it in known
                )
        return False

    def provers(self, flow: Flow, by: float) -> set[int]:
        """The senders that a repair can wait for. A changed source is judged by its receiver's whole sum."""
        lot = [flow]
        if self.may_lack_source(flow, by):
            receivers = self.hosts(flow, "receivers")
            lot = [it for it in self.flows if receivers & self.hosts(it, "receivers")]
        return {host for it in lot for host in self.hosts(it, "senders")}

    def may_need_sender(self, flow: Flow, by: float) -> bool:
        """Whether a saved flow may have to be sent again."""
        is_failed = any(status["state"] == "failed" for _, status in self.verdicts)
        is_rerouted = len(self.hosts(flow, "receivers")) > 1
        return (is_failed and is_rerouted) or self.may_lack_copy(flow, by)


def histories_of(record: Record) -> list[History]:
    calls: dict[str, list[Call]] = {}
    for call in record.calls:
        if call.id:
            calls.setdefault(call.id, []).append(call)
    return [History(group, record) for group in calls.values()]

"""Reroutes: how a story draws one, and what the documents say it does."""

import random

from .record import Json

SOURCE_FIELDS = ("path", "index", "extents", "slices", "bytes", "final", "late")


def entries(manifest: Json) -> dict[str, list[range]]:
    """The flows of each sender entry, and of each receiver entry."""
    lone = [range(n, n + 1) for n in range(len(manifest.get("flows", [])))]
    found, first = {"senders": list(lone), "receivers": list(lone)}, len(lone)
    for shuffle in manifest.get("shuffles", []):
        width = len(shuffle["receivers"])
        end = first + width * len(shuffle["senders"])
        found["senders"] += [range(n, n + width) for n in range(first, end, width)]
        found["receivers"] += [range(first + n, end, width) for n in range(width)]
        first = end
    return found


def rerouted(manifest: Json, flows: list[Json], reroute: Json) -> list[Json]:
    """A batch's flows after a reroute of some entries' senders, and of whole receivers."""
    after = list(flows)
    for move in reroute["senders"]:
        for n in next(e for e in entries(manifest)["senders"] if move["flow"] in e):
            kept = {k: v for k, v in flows[n].items() if k not in SOURCE_FIELDS}
            after[n] = (
                kept | move["source"] | {"from": move["to"], "late": move["late"]}
            )
    stand_ins = {move["from"]: move["to"] for move in reroute["receivers"]}
    return [flow | {"to": stand_ins.get(flow["to"], flow["to"])} for flow in after]


def draw(
    manifest: Json, flows: list[Json], lost: int, stand_in: int, rng: random.Random
) -> Json:
    """A reroute round `lost`. The stand-in's files have the same names, and other bytes."""

    def renamed(value: object) -> object:
        if isinstance(value, str):
            return value.replace(f"/h{lost}/", f"/h{stand_in}/")
        if isinstance(value, dict):
            return {name: renamed(item) for name, item in value.items()}
        return [renamed(item) for item in value] if isinstance(value, list) else value

    hosts, senders = {"from": lost, "to": stand_in}, []
    for entry in entries(manifest)["senders"]:
        flow = flows[entry[0]]
        if flow["from"] == lost:
            source = {k: renamed(flow[k]) for k in SOURCE_FIELDS[:-1] if k in flow}
            late = {"late": flow.get("late", False)}
            senders.append(hosts | late | {"flow": rng.choice(entry), "source": source})
    receives = not senders or rng.random() < 0.8
    return {"senders": senders, "receivers": [hosts] * receives}

#!/usr/bin/env python3
# Mechanism: the store's files
"""A host that has passed an open coflow's flows on, and has then had its disk replaced, cannot leave before the verdict.

Promise (copies.md): a host may leave an undecided coflow with one copy once its part is done, and waits up to a quarter
of the host timeout more for a verdict.

Steps: a flow of an open coflow is saved on host 4, which leaves. Its heir is drained with `--move --wait`, so a third
host has the flow. The heir gets an empty disk, and catches up. It then runs `tagflow leave`.
Expected: it leaves, since it holds nothing. Came: "1 coflows still need it", until the owner seals.
With --control the heir keeps its disk, and its drain is cancelled.
"""

from addressed import Site
from pool import until
from rig import finish
from rigs.open_coflows import CONTROL, found, holders, open_with_flow, read

with Site(4) as c:
    found(c, [4, 5], timeout_ms=8_000)
    url, data, _ = open_with_flow(c, 5, 5, 4)
    assert c.command(4, "leave")
    c.stop(4)
    assert until(lambda: "whole" in holders(c, 5, url).values(), 10)
    (heir,) = (it for it, state in holders(c, 5, url).items() if state == "whole")
    assert c.command(heir, "drain", "--move", "--wait")
    c.stop(heir)
    if not CONTROL:
        c.wipe(heir)
    c.start(heir)
    assert c.settled()
    assert c.command(heir, "drain", "--cancel")
    assert c.settled()
    assert until(lambda: c.info(heir)["live_coflows"], 30)
    said = c.command(heir, "leave", seconds=40)
    states = holders(c, 5, url)
    c.call(5, "POST", url + "/seal")
    verdict = c.outcome(5, url, 30)
    answer = read(c, 5, url, data, "?anywhere=true")
finish(
    bool(said) and (verdict, answer) == ("complete", "ok"),
    f"host {heir} has left: {bool(said)}; holders {states}; then {verdict}, and a read gives {answer}",
)

"""What must still hold when every host has restarted, or all but one keeper has forgotten."""

import time
from dataclasses import replace
from functools import partial

from .faults import Faults
from .record import Call, Json
from .stories import LONG_LEASE, Story, together


def keepers_among(hosts: int) -> int:
    return 6 if hosts >= 6 else min(hosts, 4)


def small_flow(story: Story, sender: int, receiver: int) -> Json:
    flow = {"from": sender, "to": receiver, "path": story.make.path(sender, "small")}
    return {"flows": [flow], **LONG_LEASE}


def power_cut(root: str, faults: Faults, hosts: list[int]) -> None:
    """Every host dies, and as many as may be down stay so. A coflow with an issued ID must not wait for them.

    Where every host keeps every coflow, docs/guarantees.md lets it wait, but only until they are back.
    """
    client, start = faults.client, time.time()
    down = hosts[: (keepers_among(len(client.hosts)) - 1) // 2]
    up = [host for host in client.hosts if host not in down]
    faults.cluster("kill", *client.hosts)
    faults.cluster("restart", *up)
    faults.note("down", up, start, "power cut")
    story, front = Story(client, root, "probe"), faults.rng.choice(up)
    issued = client.once(Call("issue", front, tag="after a power cut"))
    story.id = issued.answer.get("id", story.id)
    manifest = small_flow(story, up[0], up[-1])
    submit = Call("submit", front, story.id, request=manifest, wait_ms=20_000)
    may_wait = bool(down) and keepers_among(len(client.hosts)) == len(client.hosts)
    client.once(replace(submit, tag="a keeper short" if may_wait else issued.tag))
    faults.outage()
    if down:
        faults.cluster("restart", *down)
    faults.note("down", down, start, "power cut")
    if may_wait:
        client.once(replace(submit, tag=issued.tag))
    client.settle(submit)
    client.ask("release", story.id)


def last_witness(faults: Faults, root: str) -> None:
    """Completes coflows, and restores every host but one keeper, which stays down, to before that.

    Their owners then try for another admission and another verdict. The cluster must hold no other coflow.
    """
    client = faults.client
    forgetful = client.hosts[: keepers_among(len(client.hosts)) - 1]
    witnesses = client.hosts[len(forgetful) :]
    stories = [Story(client, root, "probe") for _ in range(4)]
    start = time.time()
    faults.cluster("kill", *forgetful)
    faults.back_up(forgetful)
    faults.cluster("restart", *forgetful)
    faults.note("down", forgetful, start, "kill")
    for story in stories[::2]:
        story.id = client.issue()
    for story in stories:
        story.submit(small_flow(story, 0, 1))
        story.wait()
    # For the keepers outside the quorum.
    time.sleep(1)
    start = time.time()
    faults.cluster("kill", *witnesses)
    faults.replace_disks(forgetful, forgetful, "old")

    def try_again() -> None:
        tries = [
            Call(op, 0, story.id, request=request, tag="given up")
            for story in stories
            for op, request in [("submit", small_flow(story, 1, 0)), ("cancel", {})]
        ]
        together(*[partial(client.once, call, 2.0) for call in tries])

    try_again()
    faults.cluster("restart", *witnesses)
    try_again()
    # One witness could have missed the cluster's growth, so a restored quorum needs the operator's word.
    faults.accept_restore(forgetful[0])
    faults.note("down", witnesses, start, "kill")
    for story in stories:
        story.ask_around(len(client.hosts))
        story.finish()
    for host in client.hosts:
        faults.await_repair(host)

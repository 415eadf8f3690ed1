#!/usr/bin/env python3
"""An `Exchange` that leaves out a draining host takes more room than it needs, so another job is refused.

Steps: the hosts have 100 MiB each. Hosts 1 to 4 are to get 40 MiB, and host 4 drains, so the others need 54 MiB each.
Whenever the shuffle has had a submission admitted, another job asks each of them for 30 MiB.
"""

from tagflow import Client, Exchange, Flow, NoSpaceError

from rig import MIB, Cluster, finish

submit, answers = Client.submit, []


def submit_with_other_job(client, *args, **options):
    status = submit(client, *args, **options)
    for host in 1, 2, 3:
        try:
            # The job keeps what it has got.
            flow = Flow(host, host, c.root + "/never", bytes=30 * MIB, late=True)
            if host not in admitted:
                submit(client, client.new_id(), [flow])
                admitted.add(host)
        except NoSpaceError as error:
            answers.append(str(error))
    return status


with Cluster(5) as c:
    c.boot(
        lambda _, text: text.replace("[storage]", f"[storage]\nmax_bytes = {100 * MIB}")
    )
    assert c.call(4, "PUT", "/v1/host/drain")[0] < 300
    Client.submit, admitted = submit_with_other_job, set()
    owner = Client(c.home(0) + "/api.sock")
    shuffle = Exchange(32, 12, hosts=[1, 2, 3, 4], client=owner)
    shuffle.write(0, [bytes(40 * MIB // 32 // 3)] * 12, timeout=60)
finish(admitted == {1, 2, 3} and not answers, f"admitted on {admitted}: {answers}")

# Defaults that were questioned and stay

A reading of the manual listed each warning that stood for a default. These concern access and the chart, and were not changed.

| Default | Why it stays |
|---|---|
| The chart's tokens never expire | New nodes join at any time. No disk has their secrets now, and the stable one is mounted only in stable pods |
| One copy of each flow | A shuffle's sources outlive its verdict, and a second copy doubles its traffic |
| The TCP listener is plain HTTP | It is off, and needs a token when it is on |
| Coflows have no key | The tenant is the unit of trust. A key that the daemon chose would lock out a job's other processes |
| `cluster/` has every host's private key | It is private to its owner, and is what replaces a host that has lost its disk. Machines that join with a token make their own keys |
| No quota, and no lease on complete coflows | Any number would refuse or delete some sound job's data. A full disk refuses new work and loses nothing |
| `api.contained` is off outside the chart | A daemon on the host sees every container's processes, so it would change nothing there. With a daemon in a container, it would lock out the host's own root |

## Nonces after a memory snapshot

This is not fixed. A machine that resumes from a snapshot of its memory sends under its old keys and counters, and its clocks may go on as if nothing had happened. Only the hypervisor's generation ID tells, and a check of it before each batch still leaves the batch that was being sealed.
A sound fix draws part of each nonce from the kernel, which reseeds on that ID. That changes the envelope, and so the wire version.

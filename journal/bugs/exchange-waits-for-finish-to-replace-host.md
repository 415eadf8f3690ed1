# An `Exchange` did nothing about a lost host until `finish`

**Found by** a tester of the clients.

**How it showed.** An engine with its own scheduler was still writing maps when a host died. If that came back without its files, the shuffle failed with `source_missing`. If it stayed away for the host timeout, it failed with `host_lost`.

**Cause.** Only `run` and `finish` worked round a host, and `finish` cannot be called before every map is written.

**Fix.** The object that has issued the shuffle's ID looks each second, in a thread. Once a host has been silent for 3 s and neither call has looked, it takes the same steps. `finish` then names the parked maps.

| Option | Outcome |
|---|---|
| Declare every map's files `late`, so that missing ones only hold the shuffle up | Built, and it passed the first test. But a late source is a holdup until it is open, so in a calm shuffle a second attempt could replace the first, and a slow disk would pass for a lost map. It does nothing for the host timeout |
| **A thread of the owner** | Chosen. It changes nothing until a host is silent |

**Cost.** A host that is away for over about 5 s now costs its maps under any engine, as it does under `run`. Before, one that was back by `finish` cost none.

**What remains.** A host that is back without its files within about 10 s. A shuffle whose every process names its `coflow` has no such thread.

**Tests.** `exchange_fails_if_lost_host_returns_empty` and `exchange_fails_if_maps_outlast_host_timeout`.

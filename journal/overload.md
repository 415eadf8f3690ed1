# Refusing work under overload

**Kept: each front limits a tenant's coflows in transit, once a transit has taken half a second.**
[Later](overload-of-many-hosts.md), the limit came to hold only where the transits queue.

A cluster that was short of CPU took every submission. All its stages then shared the cores, so few ended while the load lasted, and callers waited half a minute.

Each run below has all daemons on one core, and a client on another that offers stages at a fixed rate for 4 to 10 s. A stage has two flows of 16 kB, and is waited for, read, checked and released.
*Useful* is the stages a second that ended in the last three quarters of that time. These are single runs on a busy machine, whose speed varied by half between them.

| Build | Hosts | Real-time priority | Offered | Useful | Median stage | Slowest refusal |
|---|---|---|---|---|---|---|
| No limit | 6 | Yes | 100; 300; 1,000 | 104; 28; 2 | 31 ms; 6.5 s; 24 s | None |
| | 40 | Yes | 50; 150; 500 | 55; 20; 1 | 0.1; 5.1; 20 s | None |
| A limit on admissions | 6 | No | 150; 600 | 144; 318 | 24 ms; 1.2 s | 0.21 s |
| | 40 | No | 60; 300 | 59; 130 | 27 ms; 4.0 s | 0.53 s |
| | 6 | Yes | 150; 600 | 154; **11** | 15 ms; 13 s | 0.05 s |
| | 40 | Yes | 60; 300 | 62; **12** | 13 ms; 12 s | 0.04 s |
| **On transits**, with the new threads | 6 | Yes | 200; 800 | 196; 373 | 28 ms; 0.6 s | 0.16 s |
| | 40 | Yes | 80; 300 | 78; 128 | 63 ms; 2.1 s | 0.64 s |
| The same, with bundles | 6 | Yes | 300; 400; 800; 2,000 | 318; 411; 491; 418 | 0.1; 0.2; 0.7; 0.7 s | 0.93 s, and 0.11 s at p99 |

On a quiet Zen 3 core, six hosts that were offered 1,500 a second ended 616, 612 and 662, and the slowest refusal took 0.22 s. At 250 a second they refused none.

## Which signal

| Option | Outcome |
|---|---|
| The links' strain, or their repeats | Our first guess. With six hosts, stages took 24 s at 0.1 repeats each, so the links saw nothing |
| The wait in the engine's mailbox | In some runs a release took 6 ms while stages took 5 s. In others every call waited alike |
| The threads' waits for a core | Not built. They are long on any host that shares its cores with tasks, and say nothing of an overloaded keeper elsewhere |
| The time to admit a coflow | It works without real-time priority. With it, admissions stayed prompt and the data starved: 9,704 of 13,828 grants lapsed. Giving bursts every other turn ended the lapses, and still only 90 of 600 a second were useful |
| That, and for a short coflow the time to its verdict | Kept. Under the default policy it passes others on the links, so only a queue of its own kind delays it |

A fixed limit on transits would refuse a burst that an idle cluster clears in a moment. So there is none until one transit has been slow. The limit then stays for as long as it refuses anything: if one prompt transit
lifted it, ten times the load would put five seconds of work in the queues before the next slow one showed.

It is kept for each tenant, since a tenant can make its own transits slow.

## Costs

- None of the clients repeated `overloaded`, so a program that was only slowed would have failed. The command, Python and the Rust client now repeat it for their patience, if its hint is under a second. Spark uses stock shuffle for that stage. Other programs must heed `retry_after_ms`, as the manual always said.
- A disk that takes over half a second to sync, or a link that is full of higher priorities, looks the same. A tenant then has as few as one to eight short coflows under way at each host.
- The first half second of an overload is all admitted, and then 32 more submissions at each host. That grace came after the runs above: without it, `busy_sender_fails_files_on_overlay` had 6 of a burst of 100 stages refused on a loaded machine.
  Where each of many hosts gets only a few submissions a second, it puts off the first refusal by seconds. Holding those 32 at the front would spare the cluster their work meanwhile, and was not built.
- Reads, statuses and batches are not refused, and a flood of them was not tried. Nor was one host whose own mailbox is the only queue.

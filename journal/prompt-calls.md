# Calls that wait for no lane

**Problem.** The threads that move bytes run at real-time priority, and the API's thread did not. Where the daemon was short
of CPU, its own lanes kept its clients waiting: a trace put 66 ms of a stage's 119 there and in opening sources. Simply raising
the thread would let any local user spend real-time CPU for as long as it liked, by calling in a loop or reading.

## The ration

| Way to bound it | Why not, or why |
|---|---|
| `SCHED_DEADLINE` | It needs `CAP_SYS_NICE`, refuses a narrowed CPU mask, and stops a thread that has spent its time, where we want it to go on as an ordinary one |
| `RLIMIT_RTTIME` | It counts only time without a sleep, and for the whole process |
| A CPU-time timer whose signal lowers the thread | No call sites, but it fires on the kernel's tick, and a handler cannot be shared by a pool |
| The thread reads its own CPU clock between steps | Chosen: `priority::Raised`. It costs a system call each millisecond at most, and one step can overshoot, which is charged afterwards |

A lowered thread sets an alarm to raise itself. Otherwise it would fall asleep as an ordinary thread, and the first call after
a burst would wait behind the lanes again.

A ration for the thread alone would let one client get everybody lowered. So tenants and processes have rations too, and a
connection whose client has spent its own moves to the ordinary thread. Reads and long bodies move there at once, so that an
executor's reads do not spend the ration of its submissions. Half a core, a quarter and 15% are judgements: a call costs 30 to 300 µs
of CPU, by how dear a wake-up is on the machine, so one process stays raised at 500 calls a second or more.

A socket is registered afresh with the thread that it moves to. Before, a long read had a thread of its own, but
every wake-up for it still passed through the API's thread.

## What it gains

Three daemons with 25 Gbps links on two cores, moving 200 MiB flows without pause, while a client on another core
asks `GET /v1/host` every 10 ms for 4 s. The machine was busy with other work. Three runs of each, in turn; milliseconds:

| | Mean | p99 |
|---|---|---|
| 770b50c | 24, 26, 19 | 430, 519, 458 |
| 06fdc75, with the API's thread lowered by hand | 17, 21, 24 | 472, 793, 590 |
| 06fdc75 | 3.6, 3.9, 10.1 | 44, 34, 50 |

What is left is about the 50 ms in each second for which the kernel stops all real-time threads on a full core. I did not confirm that.

## Greedy clients

Processes that pipeline calls without pause, for 3 s, beside another tenant's call every 2 ms. Two runs of each:

| Greedy | Real-time CPU of the thread, of a core | The other's p99, at first | With a look at the sockets every 4 steps |
|---|---|---|---|
| One process | 22% | 7.1, 6.3 ms | 1.8, 0.9 ms |
| Four of one tenant | 32% | 10.5, 11.0 | 1.3, 2.2 |
| Four tenants | 48 to 50% | 8.6, 8.0 | 2.1, 1.4 |
| Four that only connect | 49 to 51% | 2.5, 2.1 | 1.3, 1.2 |

The CPU includes the other tenant's calls. The first p99 was Tokio's default: a task that wakes itself runs 61 times before any socket is polled.
In the last two rows the thread itself is lowered for a quarter to a half of the time, for everyone. Accepting has no client to charge until it is done,
and a ration of its own would hurt honest clients that connect for each call. All of this ran as root: the fall-back to priority 1 under `RLIMIT_RTPRIO` was not tried.

## A submission that waits

`PUT ?wait_ms=` could have been two calls inside the HTTP handler. It is one call of the protocol, so the wait follows the admission
without leaving the engine. Any error after the admission is reported as `unavailable`, since `overloaded` would say that nothing was admitted.

Wake-ups of the API's thread for one tiny stage and its release, counted by the kernel over 800 stages:

| | Wake-ups |
|---|---|
| 770b50c: submit, wait, release | 10 |
| A socket is watched for writing only once a write has found no room | 6 |
| And the submission waits | 4 |

The first step was a surprise: each time that a client read its answer, the socket became writable again, and that woke the thread.

Four is the least for two calls, and a call now makes five system calls. On an overloaded virtual machine, where a wake-up cost 100 to 200 µs,
the stage's median time did not show the gain: 1.9 to 2.6 ms before and 2.7 to 2.9 after, with the engine rewritten in between.
A profile of the thread is flat, with a third in the kernel's switching and no function of ours above 1%. The only hop left to
save is the one to the engine, by having the API's thread run the control plane itself. That was not built: one long manifest would then hold up every call.

## The limit of threads

Tokio ends the process if its pool has no thread and is refused one, and gets by if it has any. So the pool gets one at the start, and
keeps its threads. The store took a refusal for a failed disk, and now keeps one too. A long read that is refused a thread shares the ordinary one.

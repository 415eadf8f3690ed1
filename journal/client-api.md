# The client API

## A broken read must not look like a short one

HTTP sends its status before its body, so a flow found damaged after the first byte has no status
left to fail with. Spark makes this the dangerous case: a short shuffle block can be a silently wrong
query. The choices for reading many flows in one call were:

| Framing | Names the cause | Cost to a client |
|---|---|---|
| HTTP trailers | always | Java's and Python's standard clients do not expose them |
| A header before every chunk | always | every reader needs a second layer of reassembly |
| A header before every flow; break the connection if a flow fails half way | between flows | read 16 bytes, then that many |

I took the last, without building the others. The cause of a break is not lost: the client repeats
the read, and the daemon reads the first load before it sends a status, so the repeat either gets a
plain refusal or waits for the flow to be fetched again. Usually it never comes to that, because the
daemon fetches a damaged flow again in the middle of the read and carries on. One test overwrites
stored bytes 11 MB into a flow and checks both endings.

The weak place is the client library. Python's `HTTPResponse.read(n)` returns fewer bytes on a broken
connection with no error, even when there was a `Content-Length`. Each of our clients counts bytes and
flows itself, and the command line renames its output into place only at the end.

## Stalled readers

A stream reads four loads of 2 MiB ahead, so a few dozen clients that stop reading would hold more
than the daemon's whole memory budget. A shared pool that streams wait for fixes that, but then a few
stalled clients stop all reads. Instead a stream that finds the pool empty goes on with loads of
128 KiB. My first version gave a load's share back when it was handed to the socket's queue, not when
the socket had taken it, which left 2 MiB uncounted for each stalled client. I found that by reading
it again, not by a test.

## Who is an operator

The first idea was that the daemon's own user and root are operators, and may use any coflow. But on
a laptop, and in many clusters, the applications run as that user too, and their keys would then
separate nothing. So a call that carries a key is never an operator's. The tenant's name is hashed
into the key, so two tenants that both send none stay apart.

That still left a way round: a tenant could name another's file as a source and send it to itself.
Checking path prefixes at the admitting host would have been ten lines, but a link inside the
tenant's own directory defeats it, and only the sender can see links. The sender now opens sources
under the tenant's own roots, where it has any.

## Timing each interface

Real daemons, no fabric, memory-backed disks, one run each on a machine with a load of 50 to 90 on 32
cores. The figures are good only for finding gaps between the interfaces.

| | Command line | Python | curl |
|---|---|---|---|
| Read one flow of 2 GiB | 1.1 s | 1.0 to 1.1 s | 1.0 to 1.3 s |
| A 1 kB coflow: submit and wait (Python: also read and release) | 8 to 10 ms | 5 to 6 ms | |
| Read 40,000 flows of 16 KiB, a call for each (7dd279e) | 17.0 s | | |
| The same, many in a call | 0.55 s | 0.8 to 1.0 s | |

I had guessed that a call for each flow would cost 150 us and do. It cost 425. One call for the whole
range is not the answer either: a shuffle's flows alternate between receivers, and the daemon looks up
1,024 flows ahead, all wasted at each `wrong_host`. The command asks for as many flows as the current
host has just given it in a row, so a run of 40,000 takes 17 calls and alternating flows waste little.

A manifest of 400,000 separate flows (46 MB of JSON) took 4.4 s to submit from Python, and raised the
admitting daemon to 362 MiB and the sender to 637 MiB. A shuffle entry describes as many flows in a
few kilobytes, so the body limit stayed at 64 MiB and its refusal points to shuffles.

## Admitting 40,000 listed flows

The benchmark admitted 40,000 flows in 10 ms as a shuffle, but 155 ms when they were listed one by one.
I suspected the JSON. It was an eighth of the admitting daemon's samples; three quarters were the
engine, and the largest part of that was `malloc` and `free`, for the small vectors that each flow's
own group needs. Five real daemons on a machine with a load near 40, ten submissions a run, alternating:

| Change | Median of each run, ms | Without it | Memory kept afterwards |
|---|---|---|---|
| glibc without fast bins | 223, 222 | 191, 232 | 21 to 23 MiB, against 25 to 28 |
| mimalloc | 166, 142 | 191, 232 | 39 to 44 MiB, and 1 MiB more when idle |
| No scratch collections for a one-by-one group, and one list of targets for each receiver | 176, 158, 150 | 263, 206, 216 | no more |

The last gains as much as mimalloc, without its memory. The shipped form of it (656dc08) also
compresses long shares, so it is not quite the code timed here. What is left is that a batch is
encoded, decoded and cut up as 40,000 separate groups. Removing that needs a flat form for listed flows.

## Sizes that the user leaves out

A declared size ranks a coflow from its first byte, and people typing `--flow 0:1:a.bin` will never
give one. Having the daemons ask the senders first would add a round trip to every admission. The
command looks at the files itself, but only for senders on its own machine: elsewhere the same path
can be another file, and a wrong size is worse than none, since it also reserves disk.

## What outside tools found

- schemathesis: the description gave `int32` for checksums and `int64` for sizes, which generated
  clients would take as signed, and allowed any UUID as an ID. Both are fixed. What it still reports
  are refusals that a schema cannot express (an ID's time, `path` with `extents`) and `3.0` for 3.
  Random IDs never get past the first check, so I also ran it with fresh IDs, real hosts and real
  paths patched in: 3,924 requests, 773 admissions, no crash and no answer outside the description.
- 83 re-saved forms of an address list, a host list, a configuration and a manifest: none was misread.
  Bare CR line ends made a list that began with a comment look empty, and are now line ends. Manifests
  with comments, trailing commas or quoted numbers are refused with the line.
- Killing a sender and a receiver of a four-host cluster left the progress bar frozen and `why` silent,
  because two of four keepers were gone. That is when people ask. Both now say so after 2 s.

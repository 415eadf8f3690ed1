# A host at several limits at once passed 1 GiB

**Found by** adding up [the budgets](manifests-exhaust-memory.md), and again by CI, where its test failed once with 1,071 MiB.

**How it showed.** One host has 200 stalled readers, and takes coflows of extents until it refuses one. It is then sent two manifests of 500,000 single flows, which it parses and refuses. It peaked at 819 to 1,066 MiB in 24 runs on 32 cores, of which four passed 1,024. With eight manifests it took 1,514 MiB on three cores.

**Cause.** Only 495 MiB were in use before the manifests, and 508 after. glibc gives each thread a heap, and what is freed in one cannot serve another. Any of sixteen threads may parse, so each refused manifest left 115 MiB in another heap. The daemon returned freed memory only after a quiet second. The peak thus depended on whether the client had paused for that long, and on which threads parsed.

**Wrong guess.** We first blamed the sum of the budgets, and planned one budget for all. With `MALLOC_ARENA_MAX=1` the same eight manifests took 761 MiB, which ruled that out.

**Fix.** A thread that is about to parse returns the freed memory of all heaps, if the parse could take the daemon past 512 MiB, and 64 MiB past its size after the last return. So a parse adds its budget to what is in use, and not to what was. The test peaks at 708 to 734 MiB in 16 runs, and at 751 with eight manifests.

One heap for all threads was not taken, since every allocation of the threads that move bytes would share a lock with the parser.

**Cost.** A thread cannot allocate while its heap is trimmed. That now also happens on a busy host, if it is that large and is sent bodies of over 64 KiB. The eight manifests took 6.9 s, against 5.8.

**Tests.** `all_limits_at_once_pass_memory.py`, unchanged, and `freed_manifests_pass_memory.py`, which took 1,182 and 1,305 MiB without the fix.

**Left.** The budgets still add up to more than 1 GiB, so a host that is also at its limits on records and kept manifests would pass it.

One limit alone comes close too. A sender with 510 MB of names in one coflow peaked at 1,177 MiB after a restart, and its steward at 1,081 (one run). The sender took 1,627 in an earlier build. A share is still one message, which each side holds both encoded and decoded.

# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we
chose as we did. Figures here are from the time of the decision; [docs/performance.md](../docs/performance.md)
has the current ones.

The first commit that did the whole job is 99c106d17c56a7c29ea5402feddb5b33926ae35d. Later versions are measured against it.

| Area | File | Decision |
|---|---|---|
| The whole | [where-the-time-goes.md](where-the-time-goes.md) | The phases, the tail and the limit of the main job, on 4,250 real hosts |
| | [speed-beside-0.6.0.md](speed-beside-0.6.0.md) | Six cases in turn with 0.6.0, after the first work on speed |
| | [noisy-hosts.md](noisy-hosts.md) | Credit among noisy hosts |
| | [slow-hosts.md](slow-hosts.md) | What is sent to a host that is short of CPU |
| | [overload-of-many-hosts.md](overload-of-many-hosts.md) | Refusing overload that enters at many hosts |
| | [steps.md](steps.md) | A steward works in steps |
| | [dating-a-share.md](dating-a-share.md) | Whether an earlier boot has had a share |
| | [shared-disk.md](shared-disk.md) | Why a shared disk's times swing tenfold |
| | [shelved-work.md](shelved-work.md) | What 0.8.0 takes from two unreleased trees, and what it leaves |
| | [tests-of-the-fixes.md](tests-of-the-fixes.md) | What testers found in the fixes of 0.8.0, what they did not try, and their leads |
| | [long-bursts.md](long-bursts.md) | A bulk flow's grant goes as one burst |
| | [taking-turns.md](taking-turns.md) | What a stage waits for on fast links, and turns on busy cores |
| | [wide-stages.md](wide-stages.md) | Where a wide stage's time goes |
| | [cold-sessions.md](cold-sessions.md) | A first stage's sessions |
| | [index-in-pages.md](index-in-pages.md) | A row for each small flow, and writes that wait for no ledger |
| | [quiet-stages.md](quiet-stages.md) | Fewer datagrams gain little, and a build by a profile gains a sixth |
| | [random-failures.md](random-failures.md) | Why tests failed at random |
| | [absentees.md](absentees.md) | A power cut that kills one stable host |
| Order | [rank.md](rank.md) | Bottleneck and width; pilot flows where sizes are unknown |
| | [progress-and-stale-views.md](progress-and-stale-views.md) | Upper bounds that only fall |
| | [ragged-stages.md](ragged-stages.md) | A 32-bit sample of what is left, for coflows of any shape |
| | [seats-and-turns.md](seats-and-turns.md) | How many share a link, and how none starves |
| | [one-rank.md](one-rank.md) | The same rank on links of different speeds |
| | [overdue.md](overdue.md) | A bound on what the order costs a large stage |
| | [tenants.md](tenants.md) | Weights and priorities, and why weights are off by default |
| Transport | [fast-links.md](fast-links.md) | Paced credit against matching, over UDP and over TCP |
| | [bundles.md](bundles.md) | Small flows move in bundles that exist only on the wire |
| | [sheaves.md](sheaves.md) | Where a wide stage's time goes; a file's small listed flows are opened as one source |
| | [due-bytes.md](due-bytes.md) | Giants leave room for short coflows' bytes that are due |
| | [receiving.md](receiving.md) | Where the CPU goes at 100 Gbps, how receivers take bytes without the transport's latch, and why fewer threads were faster |
| | [senders-and-receivers.md](senders-and-receivers.md) | The threads that replaced the ticks, and what still slows short stages at 100 Gbps |
| | [ordinary-priority.md](ordinary-priority.md) | Shared cores with no raised priority, and what did not help |
| | [prompt-workers.md](prompt-workers.md) | A short stage among many, at ordinary priority: its timeline, why idle cores go unused, and how workers wake |
| | [flows-in-order.md](flows-in-order.md) | A pair's flows go one after another |
| | [against-the-last-release.md](against-the-last-release.md) | What the new transport gained and cost beside 0.1.0 |
| | [control-bytes.md](control-bytes.md) | Control under 1% at 100 Mbit/s, at no cost in time |
| | [late-senders.md](late-senders.md) | Credit that has been passed leaves the window before its data comes |
| | [cost-of-a-flow.md](cost-of-a-flow.md) | What a small flow costs, and larger bundles |
| | [first-bytes.md](first-bytes.md) | A small stage's grants pass the pace, in place of bytes with no grant |
| | [loss-limits.md](loss-limits.md) | A limit for each lossy path, and how low it may fall |
| | [shared-core.md](shared-core.md) | An exchange among rack-mates against priority by delay, and learning a rack's rate |
| | [beside-tcp.md](beside-tcp.md) | Cubic's law where a queue stands in the core |
| | [shallow-racks.md](shallow-racks.md) | Telling a shallow link to the core from a full one |
| | [two-machines.md](two-machines.md) | One flow through a tunnel, and datagrams that come one by one |
| | [one-controller.md](one-controller.md) | One estimate, one gauge and one failure detector; a probe to tell a long path from a slow link |
| | [gray-links.md](gray-links.md) | A link that goes slow in silence: the kernel's queue against delay |
| | [dead-paths.md](dead-paths.md) | Finding a path's datagram size and batching, and the cost of a late answer |
| | [long-paths.md](long-paths.md) | Round trips of 1 and 2 ms, simulated with the daemon's own window |
| | [credit.md](credit.md) | Offers, one small window, and handing credit back |
| | [carrier.md](carrier.md) | UDP against framed TCP |
| | [sealing.md](sealing.md) | The handshake and the envelope |
| | [passes.md](passes.md) | What a byte costs, and which passes can go |
| | [versions.md](versions.md) | Releases and keys that change one host at a time |
| | [release-0.8.0.md](release-0.8.0.md) | Why 0.8.0 stops every daemon, what each changed record of format 5 now means, and how formats are pinned |
| | [one-stop.md](one-stop.md) | Version 5, what went with 0.5.0, and retired copies |
| | [engine-threads.md](engine-threads.md) | The first threads and their bottlenecks |
| | [turns.md](turns.md) | Which thread takes a short stage's turns. Hand-offs are 6% of its CPU |
| | [workers.md](workers.md) | Threads that stand in for each other, and control apart from the data |
| | [many-flows.md](many-flows.md) | No idle link beside a million flows |
| | [slow-links.md](slow-links.md) | Fewer wake-ups on slow links, on small machines and when idle |
| | [short-stages.md](short-stages.md) | Every hop, sync and wake-up of a tiny stage, and why an idle link is no quicker than TCP |
| Storage | [store-layout.md](store-layout.md) | Segments, the journal and syncs |
| | [store-lanes.md](store-lanes.md) | A lane at the disk for short coflows |
| | [store-reuse.md](store-reuse.md) | Overwriting freed segments safely |
| | [short-writes.md](short-writes.md) | What a short write costs, and zeros ahead of it |
| | [order-at-a-disk.md](order-at-a-disk.md) | Rank order at a real disk, and why the device's rate counts for more |
| | [lost-headers.md](lost-headers.md) | A lost header costs only the bytes that were lost with it |
| | [reading-small-flows.md](reading-small-flows.md) | Locating and framing a read's flows together |
| | [store-threads.md](store-threads.md) | No late thread of the store holds up the rest; what tmpfs costs |
| | [several-disks.md](several-disks.md) | Homes for flows, a journal on every disk, and no boot after a failed write |
| | [disk-credit.md](disk-credit.md) | Credit at the disks' own rate |
| | [store-space.md](store-space.md) | Space as the file system has it, and compaction |
| | [store-reading.md](store-reading.md) | Reading interleaved flows, and freeing space |
| | [room.md](room.md) | Who gets disk space, and what a host does when its disk fails |
| | [journals-with-ancestors.md](journals-with-ancestors.md) | How recovery merges journals, and how a copied directory is noticed |
| | [absent-disks.md](absent-disks.md) | Using the disk that is mounted now, and doubting a loss |
| | [roster-of-disks.md](roster-of-disks.md) | A start is whole only with every disk on its roster |
| | [removing-disks.md](removing-disks.md) | Emptying a disk while its host runs |
| | [old-disks.md](old-disks.md) | What the earliest releases' disks cannot prove, and the safe defaults |
| Sources | [content.md](content.md) | Knowing a source and a saved flow by their bytes, without reading them twice |
| | [source-sums.md](source-sums.md) | Keeping what identifies a complete coflow's bytes as safely as its verdict |
| | [source-queues.md](source-queues.md) | A line for each disk, so that a slow source delays no other |
| | [going-back.md](going-back.md) | How a host notices that its state is old |
| | [lost-quorums.md](lost-quorums.md) | Settled verdicts, the date of a loss and the trusted mark: their search, and what each costs |
| | [soak-with-lost-quorums.md](soak-with-lost-quorums.md) | Lost quorums among the soak's faults, and what they found |
| | [wiped-root.md](wiped-root.md) | Why a wiped voter waits as a copy does, and what sound work that could stop |
| | [hosts-that-return.md](hosts-that-return.md) | Destroyed, forgotten and given-up hosts that run again |
| | [bound-sources.md](bound-sources.md) | A call succeeds only when the log has its sources' sums, and what that does to the main job |
| | [lost-pages.md](lost-pages.md), [lost-pages-by-inference.md](lost-pages-by-inference.md) | A late opening needs a descriptor that was there all along, and the proofs that this replaced |
| | [clients-and-bound-sources.md](clients-and-bound-sources.md) | Which of the clients' sources are final, and how a call waits |
| | [bytes-of-the-call.md](bytes-of-the-call.md) | The dating of files, which bound sources replaced |
| | [unsynced-sources.md](unsynced-sources.md) | Power cuts and failed writebacks on a sender |
| | [proved-sources.md](proved-sources.md) | Files that have a writer, or could hide one |
| | [shared-files.md](shared-files.md) | One version of a file that several batches name |
| | [digests-not-openings.md](digests-not-openings.md) | The log has the sum of every later opening, and the verdict compares digests |
| | [digest-before-bytes.md](digest-before-bytes.md) | After the verdict, only proved flows are sent |
| Verdicts | [verdicts-register.md](verdicts-register.md) | The keepers' register |
| | [groups.md](groups.md) | Groups that choose their own next voters |
| | [the-chain.md](the-chain.md) | The agreed log of hosts: tokens, eviction, addresses and numbers |
| | [founding.md](founding.md) | How a new cluster runs before all of its founders have |
| | [one-key-two-machines.md](one-key-two-machines.md) | One key on two machines: generations name addresses, and a move fences the first |
| | [inheritance.md](inheritance.md) | How records reach their groups in the upgrade |
| | [copies-are-members.md](copies-are-members.md) | One mechanism for second copies, repairs, moves and remote reads |
| | [wholeness.md](wholeness.md) | When a holder is whole |
| | [one-version-after-failure.md](one-version-after-failure.md) | One version of each flow after a failure |
| | [one-deadline-for-reads.md](one-deadline-for-reads.md) | Ending every stalled read, whatever its cause |
| | [fresh-answers.md](fresh-answers.md) | One check against answers from memory |
| | [leaving-with-the-last-copy.md](leaving-with-the-last-copy.md) | When a host may leave, and what the soak and a test found in copies |
| | [batches-have-fates.md](batches-have-fates.md) | Why a batch's fate is an entry in its coflow's log |
| | [ranges-of-partitions.md](ranges-of-partitions.md) | Why the steward names the flows of a range of partitions |
| | [sources-in-the-store.md](sources-in-the-store.md) | Why a source that is taken over is a flow from its host to itself |
| | [cost-of-a-stage.md](cost-of-a-stage.md) | What a stage costs apart from its bytes |
| | [writes-of-a-stage.md](writes-of-a-stage.md) | A stage's messages and syncs, and why issued IDs still need promises |
| | [linear-steward.md](linear-steward.md) | A steward's work in proportion to its coflow |
| | [duelling-drafts.md](duelling-drafts.md) | A wide draft that its own members ended |
| | [overload.md](overload.md) | Refusing work by the time that coflows spend in transit |
| | [released-records.md](released-records.md) | Last records in packed pages |
| | [control-links-and-members.md](control-links-and-members.md) | Control messages, shares and their cost |
| | [records-and-leases.md](records-and-leases.md) | Stored formats, leases, calls that admit nothing, cut links and racks |
| | [restored-keepers.md](restored-keepers.md) | Catching up before a vote, and what a power cut then costs |
| | [new-ids.md](new-ids.md) | Telling a new ID from a forgotten one without a clock |
| | [forgotten-lists.md](forgotten-lists.md) | Host lists that no disk remembers, and what a cold start costs |
| | [deleting-on-proof.md](deleting-on-proof.md) | Every place that deletes, tombstones, and wrong clocks |
| | [clearances.md](clearances.md) | Only a fresh clearance deletes a saved flow |
| | [copy-states.md](copy-states.md) | One state for each saved copy, and no leftover that blocks a leave |
| | [rescue.md](rescue.md) | Flows that no host may serve |
| | [soak-against-the-disks.md](soak-against-the-disks.md) | Holding the soak to what the disks have |
| | [early-replacements.md](early-replacements.md) | How a new machine has the old hosts wait for its line |
| | [one-change-at-a-time.md](one-change-at-a-time.md) | Two refusals that keep changes of the host list from losing a verdict |
| | [membership-status.md](membership-status.md) | What is left to do on groups and the chain |
| | [unclaimed-flows.md](unclaimed-flows.md) | Keeping flows that no host knows |
| | [tagged-encoding.md](tagged-encoding.md) | CBOR with integer tags for messages and records, and what it costs |
| | [reroutes.md](reroutes.md) | Hearing of a lost host, and giving its flows to another |
| Faults | [simulated-faults.md](simulated-faults.md) | What the simulator found, and missed |
| | [mutations.md](mutations.md) | Rules broken on purpose, and the tests that notice |
| | [real-faults.md](real-faults.md) | What real processes found |
| | [independent-check.md](independent-check.md) | A check written from the promises alone |
| | [collapse-at-4000-hosts.md](collapse-at-4000-hosts.md) | Why retries outlived a shortage of CPU, and how strain ends that |
| | [probes-at-scale.md](probes-at-scale.md) | Why real hosts were slower than simulated ones |
| | [real-runs.md](real-runs.md) | Scaling 4,000 hosts, and changing racks under load |
| | [assumptions.md](assumptions.md) | What the code assumes of the kernel and its libraries |
| | [bugs/](bugs/), [cost-of-the-fixes.md](cost-of-the-fixes.md) | Each bug found since 0.3.0, and what the fixes cost |
| Clients | [client-api.md](client-api.md) | The HTTP API |
| | [defaults.md](defaults.md) | Which defaults were unsafe, and why the rest stay |
| | [testers.md](testers.md), [changed-tests.md](changed-tests.md) | The testers of 0.6.0 and their finds, and a review of the tests that its fixes changed |
| | [changed-tests-of-0.7.0.md](changed-tests-of-0.7.0.md) | A review of the tests that changed with bound sources and the rules for lost state |
| | [changed-tests-of-0.8.0.md](changed-tests-of-0.8.0.md) | A review of the tests that changed since 0.7.0, and replacements for seven weaker ones |
| | [lease-permits.md](lease-permits.md) | Both ends bound a lease that deletes |
| | [holds.md](holds.md) | Holds on a lease that outlive the daemon |
| | [checks-at-the-edge.md](checks-at-the-edge.md) | Roots, users and checksums |
| | [who-may-send.md](who-may-send.md) | Reading with privilege, and checking each source against its user |
| | [sharing-the-api.md](sharing-the-api.md) | Keeping one client from holding what all need |
| | [prompt-calls.md](prompt-calls.md) | Serving calls above the lanes, within a ration of CPU |
| | [operator-tools.md](operator-tools.md) | Installing, watching and maintaining |
| | [spark-mapping.md](spark-mapping.md), [spark-speed.md](spark-speed.md) | How a Spark stage becomes a coflow, and what slowed it |
| | [spark-width.md](spark-width.md), [spark-bad-hosts.md](spark-bad-hosts.md) | Wide stages and small blocks, and going round a bad host |
| | [spark-unrepeatable-maps.md](spark-unrepeatable-maps.md), [spark-overhead.md](spark-overhead.md) | Keeping the maps that could change, and what the plugin costs |
| | [spark-written-rows.md](spark-written-rows.md), [spark-list-of-outputs.md](spark-list-of-outputs.md) | Comparing what a map wrote, and one gate onto the list of outputs |
| | [spark-keeping.md](spark-keeping.md) | Keeping Spark's map outputs on other hosts, and the automatic default |
| | [exact-values-in-python.md](exact-values-in-python.md) | Which types are joined, and how an empty partition gets its columns |
| | [pieces-of-tables.md](pieces-of-tables.md) | Splitting any table, trimming dictionaries and views, and Dask on a full disk |
| | [python-shuffle.md](python-shuffle.md) | The Python client, the shuffle class and the Dask plug-in: no HTTP library, asyncio by threads, small pieces, and two missed targets |
| Tools | [simulated-figures.md](simulated-figures.md) | The simulated results on fresh seeds, against 0.1.0, and what got worse |
| | [simulator-speed.md](simulator-speed.md) | Sharding the simulator |
| | [relay-timing.md](relay-timing.md) | How the fabric keeps time |
| | [replay-checking-bytes.md](replay-checking-bytes.md) | Checking every byte without changing the timing |
| | [measuring-against-tcp.md](measuring-against-tcp.md) | Links that the kernel enforces, and delay without `netem` |
| | [layers.md](layers.md) | Why the control plane's and the store's folders lie as they do, and which circles remain |
| | [fleet-targets.md](fleet-targets.md) | 800 real daemons, 72 minutes at 1,000 stages a second, and where overload collapses |
| | [earlier-figures.md](earlier-figures.md) | Real figures against TCP and of the data path, up to 0.4.0 |
| | [ci-time.md](ci-time.md) | Fitting every check into two cores, and three tests that failed by chance |
| | [cluster-cleanup.md](cluster-cleanup.md) | Leaving nothing behind |

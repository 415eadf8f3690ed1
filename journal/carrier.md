# The carrier: UDP or framed TCP

**Kept: UDP with segmentation offload.** The TCP carrier is in commit `2a6a819` (`link.tcp = true`),
and was removed in `bc5d67c`.

This TCP carrier kept the credit. [fast-links.md](fast-links.md) has one that did not.

## The question

TCP brings offload on every device, path MTU discovery and loss repair in the kernel. UDP lets the
order be chosen just before a datagram leaves, and serves any number of peers from two sockets.
Small trials had put their cost per byte about level, so the choice needed real traffic.

## What was built

The same protocol, credit and sealed datagrams, each led by a 2-byte length, over non-blocking
connections. To be fair to TCP, each peer got one connection for messages and one for data, so that
no grant waited behind data, with `TCP_NODELAY`, and frames of any size up to 65,000 bytes. It was 200
lines.

## Results

All real, with every byte checked in the replays, and the carriers run in turn. The machines were
shared VMs joined by tunnels with an MTU of 9000, so compare within a row only.

Skewed traffic: the rack workload (seed 2, time and bytes x 0.25: 406 stages, 3 GB), 48 hosts at
100 Mbps on four 4-core machines, no fabric, `fifo-tiers`.

| Three runs each | UDP | TCP |
|---|---|---|
| Mean completion, ms | 233, 246, 392 | 336, 271, 404 |
| CPU-seconds, all machines | 128, 130, 134 | 152, 145, 160 |
| Mean completion at 1% loss, ms | 286, 265, 277 | 530, 527, 405 |
| CPU-seconds at 1% loss | 134, 130, 135 | 156, 164, 150 |

One bulk flow:

| Three runs each | UDP | TCP |
|---|---|---|
| 1 GB between two machines, s (the tunnel is the limit) | 4.18, 3.88, 3.77 | 3.72, 3.69, 3.97 |
| 2 GB on loopback to disk, one lane, 8,972-byte frames, Gbps | 15.9, 15.9, 14.0 | 14.4, 13.4, 14.0 |
| The same, CPU-s/GB | 1.06, 1.12, 1.27 | 1.28, 1.45, 1.30 |
| TCP's best frame size, 65,000 bytes: Gbps | | 15.5, 13.4, 14.0 |
| The same, CPU-s/GB | | 1.23, 1.09, 1.16 |

## Why UDP

For one bulk flow the two are level, and between machines TCP may be a few percent ahead. The job is
not one flow. With many peers that each get a few datagrams, TCP cost 15% more CPU and lost every
pair of runs. Under loss its stages took 1.8 times as long. The likely cause is that a connection
with one grant in flight has no later segment to reveal a loss, so it waits for a timer, and the
repeated grant's data then waits behind the hole. That was not traced.

TCP would also need four descriptors for each peer, 16,000 on a host of a 4,000-host cluster, and the
user-space fabric could not drop its packets.

## What went wrong on the way

- The first TCP figures were unfair: 8 to 10 Gbps with 100 MB granted twice. Several lanes wrote to
  one connection and overtook each other by more than the millisecond that the receiver allows. The
  table gives TCP one lane, which suits it best.
- What TCP would have given for free had to be built: see the path MTU in [sealing.md](sealing.md).
- No physical network card was tried. A card without UDP segmentation offload leaves it to the
  kernel, and one without receive offload costs the receiver more. That could narrow the gap in CPU.

# One flow for each mapper and receiver

## The problem

A flow for each mapper and partition passes a coflow's limit at 2,000 by 2,000. With one flow for each receiver, each reducer had to read every flow's index and then its own range of each.

## Options

| Option | Why not |
|---|---|
| A `slices` source for each mapper and receiver | The manifest grows by their product, and the daemon still cannot tell which partitions a flow has |
| A header in each flow that names its partitions | A reader could not know that it had missed a flow, and a host that lacks one could not say whether it matters |
| **The shuffle gives the ranges once, and the steward names the flows** | Chosen. The log is the one place that knows every sender, so a read misses none. Flows have the bytes that `slices` gives |

The first two were dropped on paper. The price is one call to the steward for each read.

## Figures

On four shared cores, a read from 9,021 mappers took 245 to 273 ms for one or ten partitions, and 409 ms for a hundred.

# A source that is taken over is a flow from its host to itself

## The problem

A producer had to keep its files until the verdict, and could not send bytes that were in no file.

## Options

| Option | Why not |
|---|---|
| A spool directory of the daemon's | It would need its own accounts of room and quota, syncing, recovery, rights, checksums and release, all of which the store has |
| A member under a ticket of its own, with no register | Nothing would release it after its host was away, or tell a repeat of the call from other bytes |
| **A batch of flows from the host to itself, which a path can name** | Chosen. It is saved, charged, guarded and released as any flow is. The only new parts are a source that reads the store, and bytes that wait in memory until they are saved |

The first two were dropped on paper. The price of the third is that the bytes pass through the transport once, and that each call writes to the register.

## Figures

Four shared cores. A file is taken over at 1,284 MB/s, and bytes in a call at 491 MB/s.
At first a kept source was sent at 249 to 304 MB/s, against 628 to 1,164 from a cached file, because each read waited for the store. It now uses the files' read-ahead.

## Wrong guesses

- **A source named a flow on its own host only.** A drain then moved the flow, and the source was missing. Pinning the flow would have held the drain up for as long as the other coflow might need a repair,
  and the pin would have had to survive restarts. The source now borrows a flow that is elsewhere, as a reader does.
- **A source waited for its flow as a reader does.** That held the lease, so a coflow that sent its own late flow on outlived its owner for good.

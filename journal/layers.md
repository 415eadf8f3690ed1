# Folders that depend one way

**The problem.** The control plane had folders, but they imported each other in a circle, so none could be read without the others. The store had 75 files side by side, with a circle of its own.

Listing each import that went against the intended order showed few causes.

| Cause | Mend |
|---|---|
| Lower folders took the chain's types from `membership`, which exports them again | They name `chain` |
| `stored` had the keys, which every role needs, and the check of all records, which needs every role | The keys are in `disk`, at the bottom |
| `Message` holds the membership's messages, and `Context` holds the root's voter | Both files moved down |
| `membership` added methods to `Control` | It takes the keeper as an argument, and returns its news to `dispatch` |
| In the store, small types such as `VolumeId` and `Place` lay in the files of the running store | They moved down, and the rest was moving files |

**The options.** We first meant to move every stored type to the bottom. That would have parted them from the code that explains them. Cutting `stored` in two moved only `Reservation` and `PageNumber`.
A crate for each layer would have the compiler enforce the order. But many files add methods to a lower layer's type, which Rust allows only within a crate, so we did not try it.

`tests/layers.rs` reads the order from the table in each crate's own documentation, so the two cannot drift apart. It failed for an upward import planted in each crate.
It reads text, and so misses a method that a higher layer adds to a lower type, and a name taken through the protocol crate's root.

**The circles that remain.**

- `front`, `dispatch` and `audit` add methods to `Control`, which owns the front's state.
- The protocol's `request` and `io` take `PackedCall`, `Chain`, `Proposal` and `is_retry` from `control`, which imports both.
- The store's `storage` starts the threads that run `jobs`, which use `read` and `storage`.
- The files within one folder use each other freely. `Member` and `Crew` each have their methods in many files.

# One change of the host list at a time

## The problem

A host stores its list and the one before. A second change overwrote that previous list, whether or not its registers had moved, and the quorum shrank to whoever was left.
The manual told operators to wait between changes, and nothing enforced it. On real daemons of b0b15fdf:

| Script | Result |
|---|---|
| `removals_alone_give_two_verdicts`, and the same by restarts | 12 of 12 coflows were both `complete` and `cancelled` |
| `removals_in_turn_erase_verdict` | A complete coflow became `not_found`, and then `cancelled` |

`handovers_left` was 0 in the failing runs, so it cannot be the gate.

Separately, a register knows its keepers only by number, so after `init --replace` one number could be two running machines.

## The choice

Two refusals, which change no format:

1. A host refuses other hosts or racks while a previous list counts, at a reload and at a start.
2. `init` replaces a machine only if it is declared destroyed. Any other is removed, and its successor gets a new number.

The first is a gate that the daemon calls before it reconfigures the control plane. Inside `reconfigure` it would also have refused five of the protocol's tests and the soak's
operator, which make overlapping changes on purpose. Those still occur, as when a host has missed a change, so the tests stay as they are.

## What it costs, and what it leaves

Changes are at least a retention time apart. With three or more hosts dead or removed, the next can be refused until they are back or replaced.
A false declaration, or a key that is edited by hand, can still give two verdicts. The refusals are not modelled.

They narrow the hole, and do not remove its cause: an edit of a file changes who votes. That needs voters that choose their own successors.

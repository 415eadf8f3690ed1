# Any host's disk could admit a voter

**Found by** the tester of tokens.

**How it showed.** A retired transient node's journal had the stable token. A removed host also got the token that was made after a break-in, and could make its own, while groups still needed its vote.

**Cause.** The chain held each token's secret, since that keys the handshake with a seed. The root took any peer's proposals.

**Fix.** A token's secret is now an Ed25519 key. The chain holds the public key, which keys the handshake, and a machine that joins signs its own key and whether it asks for votes. The token's ID says which kind it is. A flag in the chain would have been dropped by 0.5.0, and that would have made the public key a whole token. The root refuses what a host that has left proposes, but for moves, evictions and its own seat.

**Cost.** 0.5.0 cannot join with a new token, and as a seed it checks no signature. Tokens that 0.5.0 made stay on every disk, and must be revoked.

**Left.** A seed's answer still proves only that it has the chain, so a removed host can pose as the cluster to a machine that asks it. That needs signed epochs. A removed voter also keeps its sessions until no group needs it, unless it is declared destroyed.

**Tests.** `retired_transient_disk_admits_stable_host.py`, `removed_host_gets_the_new_token.py`, and the test of the gate in `seal/tests.rs`.

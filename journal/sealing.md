# Sealing datagrams between thousands of strangers

## The problem

In a cluster of 4,000 hosts most flows are between two that have never spoken, and many are only a
few datagrams long. So the handshake is on the common path: its round trips add to small stages, its
bytes count against links as slow as 2 Mbps in a scaled run, and its state is multiplied by every
peer. A host may also come back from a crash with an old disk and a wrong clock, and must still never
reuse a nonce.

## Options

| Option | Why not, or why |
|---|---|
| One cluster key, with pair keys derived from it | No round trip, but one stolen host opens everything, and nonces need a counter or a clock that survives a restored disk. Nothing does. |
| TLS 1.3 with exported keys | Needs a reliable stream under it, so a second transport, and certificates of a kilobyte each way. Not built. |
| Noise KK | Kept. The host list already has every public key. One round trip of 68 bytes each way, and fresh randomness from both ends in every key. |

WireGuard rejects a replayed first message by its timestamp. That would lock out a host whose clock
went back. Here the responder keeps the new keys aside until a datagram arrives under them, which a
replay cannot produce.

## Decisions, and what they were measured against

**The curve.** `snow`'s own X25519 took 626 us for a handshake, both ends together (best of 300, one
core). Meeting 4,000 peers would stop a host's engine for over a second in all. Giving `snow` the
X25519 of `aws-lc-rs`, which was already linked for AES-GCM, brought that to 247 us.

**No handshake timer.** The protocol already repeats whatever gets no answer. Each repeat that finds
no keys repeats the `Hello`, so the protocol's back-off is the only one, and an idle host has no
timer for it.

**A peer that restarted.** It gets a datagram under keys that it does not know, and starts a
handshake at once, so the restart costs one lost datagram. The first rule drafted held back from that
while the peer had lately been heard under other keys, to blunt forged datagrams. On paper it
deadlocks: a late confirmation can leave A sending under keys that B has lost while B's own still
work, and then B never acts. The rule is now only "not within 100 ms of the last handshake", and a
property test runs random losses, delays and restarts and demands that both directions heal.

**The data header goes last.** With it first, the plaintext of adjacent datagrams has a header
between each two runs of flow bytes. With it last, each datagram decrypts over the previous one's
header, so a batch becomes one run, one call into the protocol and one copy into the log.

**Path MTU.** A probe after each handshake would cost 9 KB for each peer, 36 ms of a 2 Mbps link. So
the data is the probe: a sender that has to repeat bytes asks, in one small datagram, for the largest
size that arrived, and pads only when the answer is bad. (Asking on sound paths too
[proved costly](probes-at-scale.md).) Six bad answers in a row lower the size.
Messages are capped at 1,200 bytes, so they pass on any path and need no reassembly. Checked in
network namespaces with MTUs of 1500 and 1280 on both ends, and with 9000 facing 1500, where the
loss is silent: 300 MB arrived intact each time, and the daemon named the limit.

**Two libraries**, until `7f8f535`. AWS-LC has AES-GCM for AVX-512 and for 128-bit AES-NI, and nothing between. On Zen 3 that was 24% of the data
threads' time. ring has code for 256-bit VAES: with it, encrypting and decrypting came to 8.7% of the daemon's samples on Zen 3, plus
6% for the copies that its in-place calls need. Decrypting in the receive buffer, with a shift, removed one of those. A run with
and without ring on one machine was not made.

**AEGIS for AES-GCM** (`7f8f535`). Even with ring, sealing was 12.7% of the daemon on Zen 3. GCM's hash is bound by that processor's slow carry-less multiply, and AEGIS (RFC 10032) uses
AES rounds alone. These are CPU-seconds to seal a GB on one core, from a warm cache, as the best of 15 runs:

| Datagrams of | 8,960 bytes, Zen 3 | 1,472 | 128 | 8,960, Zen 5 | 1,472 | 128 |
|---|---|---|---|---|---|---|
| AES-128-GCM, ring | 0.138 | 0.21 | 1.05 | 0.160 | 0.24 | 0.95 |
| AES-128-GCM, AWS-LC | 0.247 | 0.33 | 1.45 | 0.094 | 0.20 | 1.21 |
| AEGIS-128L | 0.072 | 0.09 | 0.37 | 0.071 | 0.10 | 0.36 |
| AEGIS-128X2 | 0.056 | 0.10 | 0.64 | 0.045 | 0.10 | 0.64 |
| AEGIS-128X4 | 0.055 | 0.14 | 1.10 | 0.022 | 0.05 | 0.45 |

A cluster has one cipher, so we took the one that is never far from the best on bulk data. Sealing fell to 5.3% of the daemon, and 0.8% more goes to moving each plaintext down, which ring did as it
decrypted. We expected 8% less CPU on `fast`, and five pairs of runs gave 2 to 6%. It also ends the choice between two libraries. The price is a young standard, with no FIPS validation.
No processor without VAES was measured.

**AEGIS-128X4 for 128X2**, with wire version 4. Most servers now have VAES with AVX-512. These are CPU-seconds to seal and open a GB on one Xeon core (Emerald Rapids), with
features hidden from the library to reach its other code. Each cell is 128X2, then 128X4. 128X2 runs the same code in the first two rows, which have the better of its two readings.

| The library's code | 8,960 bytes | 1,472 | 128 |
|---|---|---|---|
| AVX-512 | 0.142, **0.095** | 0.27, **0.18** | 1.7, 1.5 |
| VAES with AVX2, as on Zen 3 | 0.142, 0.144 | 0.27, 0.38 | 1.7, 3.1 |
| AES-NI alone | 0.220, 0.252 | 0.34, 0.56 | 1.6, 4.6 |

So it saves about 0.05 of the 1.0 CPU-s/GB that a large flow costs, and older processors pay 0.1 to 0.2 at an MTU of 1500, where the whole is 1.2 to 7. No Arm processor was measured.
Those three and the portable code gave the same bytes and tags for 9,700 lengths up to 65,500, and opened them all in place.

Decrypting straight to the plaintext's place was not kept. It saves 0.007, and both middle rows refused 8,658 of those lengths when the output overlapped the input.
The library's safe call, which rules an overlap out, cost 0.014 and 0.04 more there.

**Gaps, not bits.** The replay window was a ring of at most 8,128 bits, which is 3.9 ms at 25 Gbps and MTU 1500. A ring for 20 ms
would take 5 kB for each of 4,000 peers. A list of the missing ranges covers 100 ms, and is empty on a path that loses nothing. One
hold of its lock serves a whole run of datagrams.

## A specified cipher in one pass

A machine that resumes from a snapshot of its memory repeats its datagrams' numbers. 0.6.0 met that with a SIV of our own making, from AEGIS's MAC and key stream. Its proof needs tags that look random, which
the specification does not promise. It also took two passes at each end, and a move.

These are CPU-seconds to seal a GB on one Zen 4 core, as the best of 15 runs. The last row hides AVX from AWS-LC, to reach the generic code that arm64 also has.

| Datagrams of | 8,922 bytes | 1,434 | 128 | 24, in ns each |
|---|---|---|---|---|
| Our SIV | 0.061 | 0.163 | 1.36 | 182 |
| **AEGIS-128X4,** for data | **0.032** | **0.078** | 0.45 | 86 |
| AES-128-GCM | 0.112 | 0.212 | 1.11 | 145 |
| **AES-128-GCM-SIV,** for messages | 0.277 | 0.382 | **1.27** | **148** |
| The same in generic code | 1.47 | 3.13 | 6.48 | 328 |

GCM-SIV needs no help after a snapshot, but is too slow for data. AEGIS needs new bits in its nonce, and those must travel with it. Eight bytes are 0.1% of a jumbo frame and 0.5% of a small one.
They would be about a sixth of a grant, and control bytes are already near their 1%. Hence two ciphers.

| Source of the salt | Cost | Why not, or why |
|---|---|---|
| `getrandom` | 0.4 to 0.5 us | Its state is in the snapshot. It is reseeded only if the hypervisor says so, and a little later |
| AWS-LC's `RAND_bytes` | 0.4 to 0.5 us | It mixes in the processor's generator where it finds one, but does not promise to, or say when it has not |
| **`RDRAND` or `RNDR`** | 0.04 us for each 125 kB | Chosen |
| **GCM-SIV's tag of the load** | 0.2 CPU-s/GB, or 0.4 in generic code | Chosen for processors with no generator. It keeps the promise there, and receivers need not know |

The order matters. A salt that is drawn before the read could be in a snapshot, and then seal two versions of a file. With 32 bits, one resumption in about 2,000 of a well-used key could repeat a nonce, so it has 64.

In the daemon, the cipher and its move fell from 0.20 to 0.12 CPU-s/GB: [passes.md](passes.md). It added 260 lines and deleted 99. **The salt's code for arm64 was compiled, and not run.**

The eight bytes changed every simulated packet stream. That brought out two faults which the fixed seeds had missed: a lost quorum that dropped a saved batch, and a rack whose hosts believed one stray round.

## Floods and crossed handshakes

One budget of 4,000 a second served all datagrams that were not yet authentic, so junk could spend it. Now a first message has a digest of both public keys, in a field that was unused, and junk costs a hash.
A key from the two hosts' shared secret would also stop those who know the host list, but needs curve work for each name that is claimed. The other causes have a budget each.

In a wide stage both ends greet at once. The lower number now passes over the other's greeting for 250 ms. This is a first stage of 70 by 70 flows, on four cores, twice each. It needs 4,970 handshakes.

| | Handshakes | Control MB | Repeats of control | CPU-s | A second stage, CPU-s |
|---|---|---|---|---|---|
| Before | 7,200, 7,286 | 5.8, 5.6 | 4,945, 4,520 | 5.3, 5.6 | 1.5, 1.2 |
| After | 6,210, 5,984 | 4.9, 4.8 | 3,214, 3,018 | 5.4, 4.5 | 1.5, 1.6 |

Half of the crossings are left, probably because these daemons' queues were longer than 250 ms. The curve takes only 1.1 s of the 4 that a first stage costs more, so the gain in CPU is within the noise.
Only sessions that are made beforehand can bring a first stage near a later one. Those are not built. Where every host is stable they would be one for each pair, so they need a bound first.

## Fuzzing

`crates/protocol/tests/control/fuzz.rs` mutates the datagrams of a live coflow, so that they reach state that
random bytes never would. 60,000 seeds with overflow checks on found no crash or hang. It is not
guided by coverage.

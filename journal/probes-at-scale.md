# Why real hosts were slower than simulated ones

Version 0.1.0 ran the fleet workload on 4,000 real hosts in a mean of 7.71 s, a gain of 3.2, with links and bytes scaled by
0.0002. The full-size simulation gave 4.6 s. We blamed the scale: flows of 13 kB, and datagrams that take 14 ms. That
was a third of it.

## Finding it

The simulator takes the same scale flags, so it can say what the scale alone costs. These runs have 500 hosts and an
eighth of fleet's stages. The real ones were on eight virtual machines of 8 cores, one run each.

| Run | Mean | Control, worst link |
|---|---|---|
| Simulated, full size | 4.52 s | 0.08% |
| Simulated, ×0.0002 | 5.36 s | 8.4% |
| The same with a round trip of 4 ms | 5.33 s | 8.3% |
| Real, ×0.0002 | **7.67 s** | **29.7%** |

The first guess was CPU, but the machines were at least a quarter idle and the profile was flat. The second was
handshakes, but 499 for each host are far too few bytes. The control share pointed at something that the simulator does
not run, and that leaves sealing.

## Cause

A sender checked each path's MTU by asking for the largest datagram that had arrived, and sent a full-size padding datagram
if that was less than it had sent. But it counted the burst that it was about to send, and the question left first. So whenever
a burst was larger than the one before it, a sound path gave a bad answer, and got 9 kB of padding that no credit covered.
Long flows between few hosts send only full datagrams, and never showed it. Here most flows are one or two datagrams.

## Options

| Option | Result |
|---|---|
| Ask only about earlier bursts, but still on every path | Not measured. It keeps two more datagrams for almost every flow of a large cluster, where most pairs meet once |
| Ask only while bytes are being repeated | Chosen. A path that drops large datagrams always causes repeats |
| Datagrams of 1,472 bytes, to shorten each one's time | Simulated: 7.25 s, since the quantum shrinks too and credit takes 27% of the worst link |

| Real, 500 hosts | Mean | Control bytes | Control, worst link | Drops in the fabric |
|---|---|---|---|---|
| ×0.0002, before | 7.67 s | 4,453 MB | 29.7% | 6,581 |
| ×0.0002, after | 5.32 s | 1,361 MB | 8.6% | 30 |
| ×0.0004, after | 5.03 s | 1,797 MB | 4.9% | 11 |

The simulator gives 5.03 s for the last row too. A flow on a path that narrows takes as long as before.

The run of 4,000 hosts uses ×0.0004, at which these machines were still a third idle at the peak. A larger factor is nearer the
real thing, and would have needed more machines.

## Padding behind a full core

On the real rack with a core oversubscribed 4:1, control traffic was 2.5% of the worst link, where the simulator had 0.6%. A full queue
drops all of a burst, which looks like a small MTU, and each doubt cost a datagram of padding. A ration for all padding would take
minutes to mend 47 paths that really had shrunk at 100 Mbit/s. So only padding that proved needless is charged, and only the start of
a new doubt waits. The share fell to 0.86%, and the mean from 4.18 to 4.07 s, in one run each. With slower regrowth (`30aff91`) it is 0.55%.

## The rules in detail, in 0.5.0

Connections to 10,000 hosts would cost too much. So each pair has a reliable, ordered stream that needs no handshake, and is forgotten after 6 s of quiet. Datagrams have at most 1,200 bytes, with 64 KiB in flight, and carry their sender's boot. `control/golden.rs` pins every message.

A peer is *silent* while it leaves bytes unacknowledged. That is counted in the watcher's own ticks of 0.5 s, so a paused host blames nobody.

| Who watches whom | Probe after | When it is silent |
|---|---|---|
| A front, the host that has its call | 1 s, or 0.5 s with `until=trouble` | After 1 s, asks a keeper |
| A keeper, the steward | 1 s | After 1.5 s, takes over. Keepers try 1 s apart |
| A member, the steward | 5 s | After 4 s, asks for another |
| The steward, members with work left | 5 s | After `host_timeout`, fails the coflow |
| The same, with `until=trouble` | 0.25 s | After 1 s, [tells the client](../docs/lost-hosts.md) |
| A stuck sender, its receivers | Half of `host_timeout` | After `host_timeout` in which it hears its steward, fails the coflow |

These times shrink with a `host_timeout` under 15 s, and grow on links that drain 256 KiB slowly.

Two hosts that cannot hear each other would keep taking over each other's coflows. So a datagram that is unanswered three times also takes a *detour* through a third host. Flows take none.

Repeats and takeovers deepen an overload. So a host measures its *strain*: how long over a quarter of its last 16 live peers kept it waiting. Its tick grows to about twice that, up to 16 s, and the table's times with it.
Roles' timers follow only up to 1 s, and flows' up to about 4 s, since they outlast the strain. A strained host says so in each datagram, and peers then count it as slow, not silent.
A third repeat carries at most 32 bytes, and such repeats take at most a tenth of the link, or 1,000 a second. [collapse-at-4000-hosts.md](collapse-at-4000-hosts.md) has the measurements.

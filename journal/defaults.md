# Defaults that were questioned and stay

A reading of the manual listed each warning that stood for a default. These were not changed.

| Default | Why it stays |
|---|---|
| The chart's tokens never expire | New nodes join at any time. No disk has their secrets now, and the stable one is mounted only in stable pods |
| One copy of each flow | A shuffle's sources outlive its verdict, and a second copy doubles its traffic |
| The TCP listener is plain HTTP | It is off, and needs a token when it is on |
| Coflows have no key | The tenant is the unit of trust. A key that the daemon chose would lock out a job's other processes |
| `cluster/` has every host's private key | It is private to its owner, and is what replaces a host that has lost its disk. Machines that join with a token make their own keys |
| No quota, and no lease on complete coflows | Any number would refuse or delete some sound job's data. A full disk refuses new work and loses nothing |
| A source needs no `crc32c`, and a call does not wait for a silent sender | The first would refuse most of today's callers, and the second would let one paused sender hold a call for a host timeout. The daemon [refuses what it cannot prove](bytes-of-the-call.md) instead. The cases that still pass are known issues |
| Spark keeps only some maps | Keeping all doubles every shuffle's traffic. A map that runs again is checked for moved rows instead |
| A restored machine is not marked as such | To take every start for a restore would have each power cut wait for an operator. The daemon [looks for signs](going-back.md) instead |
| `hosts destroyed`, a release by age and an emptied disk rest on the operator's word | None happens by default, and each one's page says what it can lose |
| `link.realtime` is on | It was the setting under which overload ended no stage, and that is [fixed](overload.md) |
| `api.contained` is off outside the chart | A daemon on the host sees every container's processes, so it would change nothing there. With a daemon in a container, it would lock out the host's own root |

## Gaps that only a new feature would close

None breaks a promise of `docs/security.md`, and each has a test that is expected to fail.

| Gap | What it would take, and why the default is safe without it |
|---|---|
| A relay reads and can forge control messages | Sealing them from end to end would gain nothing, since any host may become any coflow's steward and say the same in its own name. It takes hosts that do not trust each other. Only a token's secret makes a host |
| The TCP listener has no TLS | Certificates, their renewal, and TLS in two clients. It is off |
| A flood delays new sessions | Cookies, as in WireGuard, which change the handshake. Whoever can flood the port can also fill the link. The work is capped, and nothing is lost |
| SELinux labels are not checked | A caller's context would have to mean the same on every host. Only files under the operator's roots are sent, and only by the modes and lists |

A seed with 0.5.0 checks no token's signature. The root could refuse its word, but then a rolled-back cluster would admit nobody. So that fix too holds once every host is upgraded, as `docs/upgrades.md` says.

We also suspected that the chart's readiness stalls beside a dead voter. With four and six stable pods it did not, whether the dead one was down or had rejoined on an empty volume. With three, a pod that restarts beside a dead one stays unready, and rightly: it cannot catch up.

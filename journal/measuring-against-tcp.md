# Measuring against TCP

## The problem

The first release's gains came from the simulator and from links of 200 Mbit/s or less. Against kernel TCP at
25 Gbps it lost, and on a link with a round trip of 5 ms it used a fifth of the rate. No tool in the project could
show either. `tagflow versus` and `tagflow links` do ([method](../docs/versus-tcp.md)).

## Delay and loss

| Option | Why not, or why |
|---|---|
| `netem` | The kernel that we measure on lacks it, as many cloud kernels do. |
| The fabric | It needs no root, but it carries only Tagflow's datagrams, so TCP could not be the yardstick, and it would tie the tool to one wire format. |
| Two tap devices and a thread each way | Chosen. Cubic gets 99, 98, 95 and 94% of 1 Gbps through it at 0.1, 2, 5 and 20 ms, so it is not the limit. |

The fabric was the check on it: at 20 ms the first release got 2.8% of the link there, and 2.0% through the taps.

The wire lies after the last queue. Before it, a late wake-up of its thread, or a fall in the delay, would send a
burst into that queue, and the tool would cause the drops that it measures.

## Transfers that crawl

At 2% of the link, a transfer of 3 s would take 150. A shorter one would measure only the start. So a transfer is
judged at a time limit by the receiver's count of saved bytes, and then the faults are lifted so that it ends and
can be checked. The first version changed the round trip after a third of the *bytes*, which a crawling transfer
never reached, so `rtt-down` reported 2% without having changed anything. The change now also comes after a third
of the time limit, and the same release gets 54%.

## Is the TCP side fair?

A weak baseline would flatter us, so cubic was also timed by a second, separately written driver, in turns, on 149
stages at 25 Gbps. At first ours gave 60 to 116 ms and the other 60 to 90, with three slow runs in six against one.
The slow runs used *less* CPU, which suggested first touches of memory: we warmed a fifth more than the run's bytes,
and it 6 GB more. With that margin, four pairs gave 59 to 64 ms against 58 to 67, and 1.18 to 1.26 CPU-s/GB against
1.20 to 1.26. Other load on the machine varied too, so the cause is likely and not proved.

## Leaving nothing behind

Named namespaces and signal handlers would leak on SIGKILL and on a panic. A namespace here is only a descriptor,
children have a parent-death signal, and each directory has a shell that removes it when a pipe closes. There is no
clean-up path to get wrong.

## The wait in a real run

A real report's `longest_wait_ms` used to be the longest wait in any one host's queue, and the simulator's was the
longest gap between durable advances on any host. On one workload of 12 hosts they read 280 and 57 ms. Polling a
stage's status would give the second, but asks every member, and so adds to the control bytes that the same run
measures. The replay now reads each host's own queue in rounds, 50 ms apart. On a busy machine it got 61 to 307 ms
for that workload. We suspected the method, but a gap of 253 ms that we traced was real: a stage's last receiver was
serving another, and the stage waited for its turn. The queue's wait stays as `queue_wait_max_ms`: 261 to 275 ms
real, and 269 simulated.

"""A run of Tagflow: a daemon on each host, and a client that does what the API's documents ask of it."""

import json, os, re
import subprocess
import time
import tomllib
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from itertools import cycle
from pathlib import Path
from typing import Any

from bed import Bed, Process, cpu_seconds, hurry, sleep_until
from client import Api, manifest, new_url, read_flows
from faults import Fault, injected
from report import Outcome, Reading, Result, spread
from workload import Flow, Stage

PATIENCE_S = 300
CALLERS = 400


def configure(path: Path, settings: list[str]) -> None:
    config = tomllib.loads(path.read_text())
    for setting in settings:
        for table, values in tomllib.loads(setting).items():
            config[table] |= values

    def lines(table: dict[str, Any]) -> str:
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items() if not isinstance(value, dict))

    tables = (f"[{name}]\n{lines(table)}" for name, table in config.items() if isinstance(table, dict))
    path.write_text(lines(config) + "".join(tables))


def create_cluster(bed: Bed, data: Path, policy: str) -> list[Path]:
    options, network = bed.options, bed.network
    racks = [f" rack=r{network.rack(host)}" if options.rack_hosts else "" for host in network.hosts]
    (data / "addresses").write_text("\n".join(address + rack for address, rack in zip(network.addresses, racks)))
    flags = "--in-place", "--root", bed.source.parent, "--gbps", bed.workload.gbps, "--mtu", options.mtu
    subprocess.run([options.tagflow, "init", "addresses", *map(str, flags)], cwd=data, check=True, capture_output=True)
    homes = [data / f"cluster/host-{host}" for host in network.hosts]
    for home in homes:
        configure(home / "tagflow.toml", [f'link.policy="{policy}"', *options.set])
    return homes


class Driver:
    """Takes each stage to a `complete` verdict, on other hosts if one of its own is lost."""

    def __init__(self, bed: Bed, homes: list[Path]) -> None:
        self.bed = bed
        self.apis = [Api(home / "api.sock") for home in homes]
        self.lost: set[int] = set()
        self.refusals: Counter[str] = Counter()
        self.lateness: list[float] = []

    def call(self, stage: Stage, method: str, url: str, body: bytes = b"") -> dict[str, Any]:
        """Calls the stage's first sender. Every call is safe to repeat, there or at another host."""
        hosts = cycle(stage.hosts())
        host, deadline = next(hosts), time.time() + PATIENCE_S
        while time.time() < deadline:
            try:
                answer = self.apis[host].call(method, url, body)
            except OSError:
                host = next(hosts)
                time.sleep(0.001)
                continue
            if "code" not in answer:
                return answer
            assert answer["code"] == "unavailable" or "retry_after_ms" in answer, answer
            self.refusals[answer["code"]] += 1
            time.sleep(answer.get("retry_after_ms", 10) / 1e3)
        raise TimeoutError(f"{method} {url}")

    def attempt(self, stage: Stage, url: str, body: bytes) -> bool:
        give_up, silent = self.bed.options.give_up_s, dict[int, float]()
        waiting = f"{url}?wait_ms={30_000 if give_up is None else 250}"
        status = self.call(stage, "PUT", waiting, body)  # A daemon that cannot wait here ignores the query.
        while status["state"] == "running":
            if give_up is not None:
                holdups = status.get("holdups", [])
                silent = {h["host"]: silent.get(h["host"], time.time()) for h in holdups if h["cause"] == "silent"}
                self.lost |= {host for host, since in silent.items() if time.time() - since >= give_up}
                if any(stage.involves(host) for host in list(self.lost)):
                    return bool(self.call(stage, "POST", f"{url}/cancel")["state"] == "complete")
            status = self.call(stage, "GET", waiting)
        if status["state"] == "failed":
            assert status["failure"]["code"] == "host_lost", status
            self.lost.add(status["failure"]["host"])
        return bool(status["state"] == "complete")

    def moved(self, stage: Stage) -> Stage:
        """The stage with a stand-in for each lost host. Its sources are there at once, as no real task's would be."""
        living = [host for host in self.bed.network.hosts if host not in self.lost]
        assert living, "every host was taken for lost"
        place = {host: host if host in living else living[stage.size % len(living)] for host in self.bed.network.hosts}
        flows = [flow._replace(sender=place[flow.sender], receiver=place[flow.receiver]) for flow in stage.flows]
        return stage._replace(flows=flows)

    def move(self, stage: Stage, body: bytes, due: float) -> tuple[Outcome, Stage, str]:
        self.lateness.append(time.time() - due)
        failed = None
        while True:
            if self.lost:
                stage = self.moved(stage)
                body = manifest(stage, self.bed.source)
            if self.attempt(stage, url := new_url(), body):
                break
            failed = failed or time.time() - due
            self.call(stage, "DELETE", url)
        outcome = Outcome(time.time() - due, failed=failed)
        if self.bed.options.read:
            outcome.add_readings(due, [future.result() for future in self.read(stage, url)])
            self.call(stage, "DELETE", url)
        return outcome, stage, url

    def read(self, stage: Stage, url: str, dead: int | None = None) -> list[Future[Reading]]:
        shares: dict[int, list[tuple[int, int, int]]] = {}
        for index, flow in enumerate(stage.flows):
            shares.setdefault(flow.receiver, []).append((index, flow.offset, flow.size))
        return [
            self.bed.readers.submit(read_flows, self.apis[host].path, self.bed.source, url, flows)
            for host, flows in shares.items() if host != dead
        ]


def run_tagflow(bed: Bed, stages: list[Stage], start: float, data: Path, policy: str, fault: Fault | None) -> Result:
    options, hosts = bed.options, bed.network.hosts
    homes = create_cluster(bed, data, policy)
    disks, driver = [home / "data" for home in homes], Driver(bed, homes)
    plain = ["prlimit", "--rtprio=0", "setpriv", "--bounding-set", "-sys_nice"] if options.no_realtime else []
    switches = ["--fault-switches"] if options.disk_share or options.fault == "slow-disk" else []
    dead = fault.host if fault and fault.kind == "dead" else None
    daemons: list[Process] = []

    def counters() -> Counter[str]:
        """Summed over the hosts whose daemons last the whole run."""
        total: Counter[str] = Counter()
        for host in hosts:
            if not (fault and fault.kind in ("restart", "dead") and fault.host == host):
                total.update(driver.apis[host].counters())
        return total

    with ThreadPoolExecutor(CALLERS, initializer=hurry) as pool, ExitStack() as stack:

        def launch(host: int) -> None:
            words = *plain, options.tagflow, "daemon", "--config", homes[host] / "tagflow.toml", *switches
            daemons.append(bed.start(stack, host, *words, stderr=stack.enter_context((homes[host] / "log").open("a"))))

        for host in hosts:
            launch(host)
        bodies = [manifest(stage, bed.source) for stage in stages]
        list(pool.map(time.sleep, [0.5] * CALLERS))  # Starting a thread on busy cores would make stages late.
        size = min(1 << 20, int(bed.network.link_rate / 8 / len(hosts)))
        everyone = Stage(0, [Flow(a, b, 0, size) for a in hosts for b in hosts if a != b])
        assert driver.attempt(everyone, new_url(), manifest(everyone, bed.source))
        for disk in disks if switches else ():
            bed.set_disk_share(disk, options.disk_share)
        counted, cpu, moves = counters(), cpu_seconds(daemons), []
        assert time.time() < start, "the daemons were not ready in time"
        with injected(bed, fault, start, daemons, disks, launch):
            with bed.stolen_from(daemons):
                t0 = [threads(d.pid) for d in daemons]; m0 = [metrics(a) for a in driver.apis]
                ping = os.environ.get("P_TRACE") and subprocess.Popen(f"sleep {max(0,start-time.time()):.2f}; ip netns exec {bed.network.namespaces[1]} ping -q -i 0.003 -w 2 10.98.0.3 | tail -1 | cut -c24-", shell=True)
                os.environ.get("SS") and subprocess.Popen(["ip","netns","exec",bed.network.namespaces[2],"python3","-c",f"import time\ntime.sleep(max(0,{start}+.3-time.time()))\nfor i in range(14):\n time.sleep(.15); print(*(f'{{int(l.split()[4][9:],16)//100000}}/{{l.split()[-1]}}' for l in sorted(open('/proc/net/udp').readlines()[1:], key=lambda l:l.split()[9]) if int(l.split()[1][9:],16)<30000))"])
                if os.environ.get("PERF"):
                    sleep_until(start - 0.3); perf = subprocess.Popen(f"perf record -q -e cpu-clock -F 1500 -g -p {','.join(str(d.pid) for d in daemons)} -o /tmp/eng/perf.data -- sleep {stages[-1].arrival+0.3}", shell=True); print([d.pid for d in daemons])
                hurry()
                for stage, body in zip(stages, bodies):
                    sleep_until(start + stage.arrival)
                    moves.append(pool.submit(driver.move, stage, body, start + stage.arrival))
                results = [future.result() for future in moves]
                hurry(False)
                if os.environ.get("V"):
                    print(f"  wall {time.time()-start:.2f}")
                    for d, a, t, m in list(zip(daemons, driver.apis, t0, m0))[1:3 if len(daemons)==3 else 2]:
                        by, n = Counter(), metrics(a) - m
                        for k, (name, c, w, q) in threads(d.pid).items():
                            _, c0, w0, q0 = t.get(k, (0,0,0,0)); by[name,0] += c-c0; by[name,1] += w-w0; by[name,2] += q-q0
                        print("  ", " ".join(f"{k}={v:.2f}s/{by[k,1]//1000}k/q{by[k,2]:.2f}" for (k,i),v in by.items() if i==0 and v>0.1), "|", " ".join(f"{k.replace('_total','').replace('seconds','s')}={v:.3g}" for k,v in n.items() if re.search(os.environ["V"], k) and "bucket" not in k))
                if os.environ.get("PERF"): perf.wait()
                if os.environ.get("LOGS"):
                    for h in hosts: subprocess.run(["cp", homes[h]/"log", f"/tmp/eng/log{h}"])
            cpu, counted = cpu_seconds(daemons) - cpu, counters() - counted
            if os.environ.get("P_TRACE"): traced(homes); os.system(f"ip netns exec {bed.network.namespaces[2]} grep ^Udp: /proc/net/snmp | tail -1 | cut -d' ' -f6")
            if not options.read and os.environ.get("CHECK"):
                for check in [check for _, stage, url in results for check in driver.read(stage, url, dead)]:
                    check.result()
    extras = {
        **spread("driver_late_", driver.lateness),
        "unreadable_stages": sum(any(flow.receiver == dead for flow in stage.flows) for _, stage, _ in results),
        "lost_hosts": sorted(driver.lost), "refusals": driver.refusals, "counters": counted,
    }
    return Result([outcome for outcome, _, _ in results], cpu, counted["flow_lost_bytes_total"], extras)

def threads(pid):
    out = {}
    for t in os.listdir(f"/proc/{pid}/task"):
        try:
            name = re.sub(r"[-_ ]?\d+$", "", open(f"/proc/{pid}/task/{t}/comm").read().strip())
            s = open(f"/proc/{pid}/task/{t}/schedstat").read().split()
            out[t] = (name, int(s[0])/1e9, int(s[2]), int(s[1])/1e9)
        except OSError: pass
    return out
def metrics(a):
    from client import stream
    return Counter({k: float(v) for k, v in re.findall(r"(?m)^tagflow_(\S+) (\S+)$", stream(a.path, "GET", "/metrics").read().decode())})

def traced(homes):
    from collections import defaultdict
    ev, size = defaultdict(list), Counter()
    for h in homes:
        for l in open(h/"log"):
            if l.startswith("TR "):
                tag, k, t, n = map(int, l.split()[1:])
                if tag >= 10: ev[tag].append(n)
                else: ev[k, tag].append(t - k); size[k] += n
    print("  ", *(f"{w} {len(ev[10+i])}x={sum(ev[10+i])/1e6:.2f}s" for i, w in enumerate("wlatch rlatch control msg slowload slowbatch".split())))
    print("  ", *(f"{w} {ev[20].count(i)}" for i, w in enumerate("pace disk window path demand".split())), *(f"{w} {sum(ev[21+i])/max(1,len(ev[20]))/1e6:.1f}" for i, w in enumerate("granted win unsynced lim lossy".split())))
    ks = sorted(size)[1:]; ks.sort(key=size.get); n = len(ks)
    for name, part in ("lo", ks[:n//2]), ("mid", ks[n//2:n*19//20]), ("hi", ks[n*19//20:]):
        import statistics as st
        for avg in (st.mean, st.median)[:1]:
          m = lambda f, tag: avg(f(ev[k, tag] or [0]) for k in part) / 1e3
          print(f"  {name} {sum(size[k] for k in part)/len(part)/1e6:.1f}MB", *(f"{w} {m(min,tag):.1f}-{m(max,tag):.1f}" for tag, w in enumerate("open . offer grant burst data saved".split()) if tag != 1))

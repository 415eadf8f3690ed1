#!/usr/bin/env python3
"""Lone stages on real daemons over loopback. Each variant has its own cluster, and they take turns.

    lone /work/tools/base/tagflow $TAGFLOW $TAGFLOW,MY_SWITCH=1 $TAGFLOW,OPENED [--threads] [--giant] [--shapes 4x4x5000000] [--dir /dev/shm/NAME]

A variant may also name how its client calls: ISSUED asks for an ID, TWO_CALLS submits and then waits,
and OPENED opens, adds and seals. CPU, wake-ups and syncs are summed over hosts, and include the release. Beside a giant they are not given.
"""
import argparse, json, os, random, shutil, socket, statistics as st, subprocess, sys, tempfile, threading, time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("variants", nargs="+"); p.add_argument("--program", default=os.environ.get("TAGFLOW")); p.add_argument("--dir", default="/var/tmp/" + os.environ.get("ME", ""))
p.add_argument("--attach", help="a shell command to run beside the last variant's turns, with $PIDS. It gets SIGINT at the end")
p.add_argument("--realtime", action="store_true"); p.add_argument("--pause", type=float, default=0.002)
p.add_argument("--shared", default="/work/shared"); p.add_argument("--gbps", default="10")
p.add_argument("--rounds", type=int, default=10); p.add_argument("--turn", type=int, default=20)
p.add_argument("--shapes", default="2x2x100000", help="senders x receivers x bytes [x flows for each pair]"); p.add_argument("--giant", action="store_true")
p.add_argument("--trace", action="store_true"); p.add_argument("--threads", action="store_true")
p.add_argument("--read", action="store_true", help="time it until one flow has been read")
a = p.parse_args()
sys.path.insert(0, f"{a.shared}/versus-tcp")
from client import Api, connect, new_url
import timeline
HOSTS = 8
subprocess.run("ip link set lo up".split())

def body(source, senders, receivers, size, many):
    each = size // len(senders) // len(receivers) // many
    return json.dumps({"flows": [{"from": s, "to": r, "extents": [{"path": source, "offset": random.randrange((256 << 20) - each), "length": each}]} for s in senders for _ in range(many) for r in receivers]}).encode()

class Cluster:
    def __init__(self, stack, number, name, work, source):
        self.name, self.source, home = name, str(source), work / str(number)
        home.mkdir()
        (home / "a").write_text("\n".join(f"127.0.{number + 1}.{h + 1}" for h in range(HOSTS)))
        env = dict(it.split("=", 1) for it in name.split(",") if "=" in it)
        program = next((it for it in name.split(",") if "/" in it and "=" not in it), a.program)
        subprocess.run([program, "init", "a", "--in-place", "--root", source.parent, "--gbps", a.gbps, "--mtu", "9000"], cwd=home, check=True, capture_output=True)
        if a.trace: self.trace = env["TF_TRACE"] = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.daemons = []
        for h in range(HOSTS):
            words = ([] if a.realtime else "prlimit --rtprio=0 setpriv --bounding-set -sys_nice".split()) + [program, "daemon", "--config", home / f"cluster/host-{h}/tagflow.toml"]
            d = subprocess.Popen(words, env=os.environ | env, stderr=None if os.environ.get("LOGS") else open(home / f"log{h}", "w"))
            stack.callback(d.wait); stack.callback(d.kill); self.daemons.append(d)
        self.apis = [Api(home / f"cluster/host-{h}/api.sock") for h in range(HOSTS)]
        self.rows, self.pin = {}, env.get("PIN")
    def cpu(self): return sum(time.clock_gettime((~d.pid << 3) | 2) for d in self.daemons)
    def threads(self):
        out = {}
        for d in self.daemons:
            for t in Path(f"/proc/{d.pid}/task").iterdir():
                try: out[t] = (t / "comm").read_text().strip(), *map(int, (t / "schedstat").read_text().split())
                except OSError: pass
        return out
    def syncs(self): return sum(v for api in self.apis for k, v in api.counters().items() if k.endswith("syncs_total"))
    def stage(self, senders, receivers, size, many):
        url, data, api = new_url(), body(self.source, senders, receivers, size, many), self.apis[senders[0]]
        began = time.monotonic_ns()
        if "ISSUED" in self.name: url = "/v1/coflows/" + api.call("POST", "/v1/ids")["id"]
        if "OPENED" in self.name:
            api.call("PUT", url, b'{"open": true}'); api.call("PUT", url + "/batches/0", data)
            status = api.call("POST", url + "/seal?wait_ms=30000")
        elif "TWO_CALLS" in self.name:
            api.call("PUT", url, data); status = api.call("GET", url + "?wait_ms=30000")
        else: status = api.call("PUT", url + "?wait_ms=30000", data)
        assert status.get("state") == "complete", status
        if a.read:
            with connect(self.apis[receivers[0]].path) as s:
                ask = b'{"flows":[{"index":0}]}'
                s.sendall(f"POST {url}/read HTTP/1.1\r\nHost: x\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: {len(ask)}\r\n\r\n".encode() + ask)
                got = 0
                while part := s.recv(1 << 20): got += len(part)
                assert got > size // len(senders) // len(receivers)
        ended = time.monotonic_ns()
        time.sleep(a.pause)
        api.call("DELETE", url)
        time.sleep(a.pause + many / 1e4)
        return int(url[-17:].replace("-", ""), 16), began, ended
    def giants(self, stop):
        while not stop.is_set():
            url = new_url()
            flows = [{"from": 0, "to": 4, "extents": [{"path": self.source, "offset": 0, "length": 256 << 20}]}] * 2
            self.apis[0].call("PUT", url + "?wait_ms=30000", json.dumps({"flows": flows}).encode())
            self.apis[0].call("DELETE", url)
    def turn(self, shape, keep):
        s, r, size, many = [*map(int, shape.split("x")), 1][:4]
        row, stop = self.rows.setdefault(shape, {"stages": [], "sum": Counter()}), threading.Event()
        giant = threading.Thread(target=self.giants, args=(stop,))
        os.pwrite(sw, struct.pack("I", self.bits), 0)
        if a.giant: giant.start(); time.sleep(0.05)
        syncs, threads, cpu = 0, self.threads(), self.cpu()
        stages = [self.stage(range(s), range(4, 4 + r), size, many) for _ in range(a.turn)]
        cpu, after, syncs = self.cpu() - cpu, self.threads(), 0
        if a.giant: stop.set(); giant.join()
        if keep:
            row["stages"] += stages; row["sum"].update(cpu=cpu, syncs=syncs)
            for t, (name, ran, _, wakes) in after.items():
                old = threads.get(t, (name, 0, 0, 0))
                row["sum"].update({"wakes": wakes - old[3], ("w", name): wakes - old[3], ("c", name): ran - old[1]})

os.makedirs(a.dir, exist_ok=True)
with ExitStack() as stack:
    work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=a.dir)))
    source = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp" if a.dir.startswith("/dev/shm") else a.dir))) / "s"
    with source.open("wb") as f: f.write(os.urandom(1 << 20) * 256); os.fsync(f.fileno())
    import copy, struct
    sw = os.open("/dev/shm/engine/switch", os.O_CREAT | os.O_RDWR); os.pwrite(sw, bytes(4), 0); stack.callback(os.unlink, "/dev/shm/engine/switch")
    one, clusters = Cluster(stack, 0, "x", work, source), []
    for name in a.variants:
        c = copy.copy(one); c.name, c.rows = name, {}; clusters.append(c)
        names = "api store sources receiver late open listen spin own fat a b c".split()
        c.bits = sum(1 << names.index(w) for w in name.replace("N", "api+store+sources+receiver").split("+") if w != "all")
    time.sleep(float(os.environ.get("BOOT", 4)))
    cores = sorted(os.sched_getaffinity(0))
    for c in clusters:
        for h, d in enumerate(c.daemons):
            if c.pin: subprocess.run(["taskset", "-apc", str(cores[[0, 1, 2, 3, 2, 3, 0, 1][h] % int(c.pin)]), str(d.pid)], capture_output=True)
    for number in range(a.rounds + 1):
        if number == 1 and a.attach:
            tool = subprocess.Popen("exec " + a.attach, shell=True, env=os.environ | {"PIDS": ",".join(str(d.pid) for d in clusters[-1].daemons)})
            time.sleep(1.5)
        for shape in a.shapes.split(","):
            for cluster in random.sample(clusters, len(clusters)): cluster.turn(shape, number > 0)
    if a.attach: tool.send_signal(2); tool.wait()
    for shape in a.shapes.split(","):
        print(shape, "giant" if a.giant else "idle", "(median, mean, p90 ms; CPU ms, wake-ups, syncs)")
        for c in clusters:
            row = c.rows[shape]; ms = sorted((e - b) / 1e6 for _, b, e in row["stages"]); n, t = len(ms), row["sum"]
            cost = "" if a.giant else f"; {t['cpu'] * 1e3 / n:.2f} {t['wakes'] / n:.0f} {t['syncs'] / n:.1f}"
            print(f" {c.name} {st.median(ms):.2f} {st.mean(ms):.2f} {ms[n * 9 // 10]:.2f}{cost}")
            if a.threads and not a.giant: print("  ", *(f"{k[1]}:{v / n:.0f}w,{t['c', k[1]] / n / 1e3:.0f}us" for k, v in t.items() if k[0] == "w" and len(k) == 2 and v > n / 3))
            if a.trace: timeline.summarize(c.trace, row["stages"], counts=not a.giant, dump=os.environ.get("DUMP") and f"{os.environ['DUMP']}-{shape}.txt")

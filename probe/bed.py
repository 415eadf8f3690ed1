#!/usr/bin/env python3
"""Two daemons in private network namespaces, joined by a veth pair. Prints CPU-seconds a GB at each end.

    bed.py [--reps N] 'NAME key=value ENV=value ...' ...      cases are run in turn, N times over
"""
import ctypes, json, os, random, re, shutil, socket, statistics, struct, subprocess, sys, threading, time, uuid, tomllib
from collections import Counter, defaultdict
HERE = os.path.dirname(os.path.abspath(__file__))
WORK = os.environ.get("BED_WORK", "/var/tmp/cpu-bed"); SHM = os.environ.get("BED_SHM", "/dev/shm/cpu-bed")
BIN = os.environ.get("BED_BIN", HERE + "/../target/release/tagflow")
SRC = 2 << 30
DEFAULT = dict(gbps="25", mtu="9000", store="null", load="1", duplex="0", secs="3", wire="veth", perf="", read="", stage="256", flows="16",
               depth="3", src="disk", bin=BIN, lanes="0", rt="1", busy="0", cpus0="", cpus1="", tbf="0", check="0", dirs="1", v="0", release="1")
libc = ctypes.CDLL(None)
def sh(c, **k): return subprocess.run(c, shell=True, check=True, capture_output=True, text=True, **k).stdout
def cpu(pid):
    c = ctypes.c_int(); libc.clock_getcpuclockid(pid, ctypes.byref(c)); return time.clock_gettime(c.value)
def threads(pid):
    out = {}
    for t in os.listdir(f"/proc/{pid}/task"):
        try:
            name = re.sub(r"[-_ ]?\d+$", "", open(f"/proc/{pid}/task/{t}/comm").read().strip())
            s = open(f"/proc/{pid}/task/{t}/status").read()
            out[t] = (name, cpu_of(pid, t), int(re.search(r"\nvoluntary_ctxt_switches:\s+(\d+)", s)[1]))
        except OSError: pass
    return out
def cpu_of(pid, t): return int(open(f"/proc/{pid}/task/{t}/schedstat").read().split()[0]) / 1e9
def faults(pid): return int(open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[7])
def steal():
    mine = os.sched_getaffinity(0)
    return sum(int(l.split()[8]) for l in open("/proc/stat") if re.match(r"cpu\d", l) and int(l.split()[0][3:]) in mine) / 100 / len(mine)
class Api:
    def __init__(s, p): s.p, s.idle = p, []
    def call(s, m, u, b=b""):
        try: c = s.idle.pop()
        except IndexError: c = socket.socket(socket.AF_UNIX); c.settimeout(60); c.connect(s.p)
        c.sendall(f"{m} {u} HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: {len(b)}\r\n\r\n".encode() + b)
        with c.makefile("rb") as a:
            n = 0
            while (l := a.readline()).strip():
                if l.lower().startswith(b"content-length:"): n = int(l.split(b":")[1])
            t = a.read(n)
        s.idle.append(c); return t
    def metrics(s): return Counter({k: float(v) for k, v in re.findall(r"^tagflow_(\S+) (\S+)$", s.call("GET", "/metrics").decode(), re.M)})
def new_url(): return f"/v1/coflows/{uuid.UUID(int=int(time.time()*1e3) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62))}"
def source(kind):
    d = f"{SHM}/src" if kind == "shm" else f"{WORK}/src"; os.makedirs(d, exist_ok=True); p = f"{d}/{kind}"
    if not os.path.exists(p):
        block, step = os.urandom(64 << 20), 4096 if kind == "small" else 1 << 20
        with open(p, "wb", buffering=0) as f:
            for at in range(0, SRC, step): f.write(block[at % len(block):][:step] if False else memoryview(block)[at % len(block):at % len(block) + step])
            os.fsync(f.fileno())
        time.sleep(2)
    return p
def network(o, ns, undo):
    for n in ns: sh(f"ip netns add {n}"); undo.append(lambda n=n: sh(f"ip netns del {n}"))
    dev = [f"p{os.getpid() % 99999}x{i}" for i in (0, 1)]; q = o.get("queues", "1"); size = f"mtu {o['mtu']} numtxqueues {q} numrxqueues {q}"
    sh(f"ip -n {ns[0]} link add {dev[0]} {size} type veth peer name {dev[1]} {size} netns {ns[1]}")
    napi = []
    for i, n in enumerate(ns):
        sh(f"ip -n {n} addr add 10.97.0.{i+1}/24 dev {dev[i]}; ip -n {n} link set lo up; ip -n {n} link set {dev[i]} up")
        sh(f"ip -n {n} route replace 10.97.0.0/24 dev {dev[i]} congctl cubic")
        if o["tbf"] != "0": sh(f"tc -n {n} qdisc replace dev {dev[i]} root tbf rate {o['tbf']}gbit burst 1600k limit 16m")
    for i, n in enumerate(ns):
        w, x = o["wire"], f"ip netns exec {n}"
        # nouso: TCP keeps its offload. cut: every packet leaves by itself. gro: the peer merges them again, in a poll thread of its own.
        if "nouso" in w: sh(f"{x} ethtool -K {dev[i]} tx-udp-segmentation off tx-gso-list off")
        if "cut" in w: sh(f"{x} ethtool -K {dev[i]} tso off tx-udp-segmentation off tx-gso-list off")
        if "gro" in w:
            sh(f"{x} ethtool -K {dev[i]} gro on")
            if "cut" not in w: sh(f"{x} ethtool -K {dev[i]} tso off")
            # A queue in front of the ring, so that a full ring holds the sender back.
            if o["tbf"] == "0":
                if q == "1": sh(f"tc -n {n} qdisc replace dev {dev[i]} root pfifo limit 10000")
                else: sh(f"tc -n {n} qdisc replace dev {dev[i]} root handle 1: mq" + "".join(f"; tc -n {n} qdisc replace dev {dev[i]} parent 1:{k+1} pfifo limit 10000" for k in range(int(q))))
            if "defer" in w: sh(f"{x} sh -c 'echo 50000 > /sys/class/net/{dev[i]}/gro_flush_timeout; echo 2 > /sys/class/net/{dev[i]}/napi_defer_hard_irqs'")
            sh(f"{x} sh -c 'echo 1 > /sys/class/net/{dev[i]}/threaded'")
            for pid in map(int, sh(f"grep -l '^napi/{dev[i]}-' /proc/[0-9]*/comm 2>/dev/null | cut -d/ -f3").split()):
                os.sched_setaffinity(pid, os.sched_getaffinity(0)); os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(2)); napi.append(pid)
    return napi
import itertools; SERIAL = itertools.count()
def run(o, env, then=None):
    tag = f"{os.getpid()}-{next(SERIAL)}"; undo, ns, src = [], [f"cpubed-{tag}-{i}" for i in (0, 1)], source(o["src"])
    home = f"{SHM}/c{tag}"; os.makedirs(home); undo.append(lambda: shutil.rmtree(home))
    try:
        napi = network(o, ns, undo)
        open(home + "/a", "w").write("10.97.0.1\n10.97.0.2\n")
        sh(f"{o['bin']} init a --in-place --root {os.path.dirname(src)} --gbps {o['gbps']} --mtu {o['mtu']}", cwd=home)
        ds, apis, env = [], [], dict(os.environ, **env)
        if o["store"] == "null": env["P_NULL"] = env.get("P_NULL", "7000")
        for i in (0, 1):
            h = f"{home}/cluster/host-{i}"; c = tomllib.load(open(h + "/tagflow.toml", "rb"))
            c["link"] |= dict(lanes=int(o["lanes"]), realtime=o["rt"] == "1")
            base = {"disk": f"{WORK}/d{tag}-{i}"}.get(o["store"], h + "/data" if o["store"][0] != "/" else f"{o['store']}/d{tag}-{i}")
            c["storage"]["dir"] = [f"{base}/{k}" for k in range(int(o["dirs"]))]
            undo.append(lambda base=base: shutil.rmtree(base, ignore_errors=True))
            lines = lambda t: "".join(f"{k} = {json.dumps(v)}\n" for k, v in t.items() if not isinstance(v, dict))
            open(h + "/tagflow.toml", "w").write(lines(c) + "".join(f"[{n}]\n{lines(t)}" for n, t in c.items() if isinstance(t, dict)))
            pin = ["taskset", "-c", o[f"cpus{i}"]] if o[f"cpus{i}"] else []
            if "nice" in o: pin = ["nice", "-n", o["nice"], *pin]
            d = subprocess.Popen(["ip", "netns", "exec", ns[i], *pin, o["bin"], "daemon", "--config", h + "/tagflow.toml"], env=env, stderr=open(f"{WORK}/log{i}", "w"))
            ds.append(d); undo.append(lambda d=d: (d.kill(), d.wait())); apis.append(Api(h + "/api.sock"))
        for a in apis:
            for _ in range(400):
                try: a.call("GET", "/healthz"); break
                except OSError: time.sleep(0.02)
        for _ in range(int(o["busy"])):
            b = subprocess.Popen(["timeout", "-s", "KILL", "60", "sh", "-c", "while :; do :; done"], process_group=0); undo.append(lambda b=b: (os.killpg(b.pid, 9), b.wait()))
        flows, size, times, stop, errors, clients = int(o["flows"]), int(float(o["stage"]) * 2**20), [], threading.Event(), [], []
        def stage(a, check=False, due=None, client=None):
            t = due or time.time(); n = size // flows; at = [random.randrange((SRC - n) // 4096) * 4096 + 64 * random.randrange(8) for _ in range(flows)]
            body = json.dumps({"flows": [{"from": a, "to": 1 - a, "extents": [{"path": src, "offset": x, "length": n}]} for x in at]}).encode()
            u = new_url(); s = json.loads(apis[a].call("PUT", u + "?wait_ms=40000", body))
            if s.get("state") != "complete": errors.append(s); time.sleep(0.05); return
            times.append((time.time(), time.time() - t))
            if check:
                with open(src, "rb") as f:
                    for k, x in enumerate(at): assert apis[1 - a].call("GET", f"{u}/flows/0/{k}") == os.pread(f.fileno(), n, x), "bytes differ"
            if client:
                client.stdin.write(f"{u} {flows}\n"); client.stdin.flush(); assert int(client.stdout.readline()) >= n * flows
            if o["release"] == "1": apis[a].call("DELETE", u)
        def prompt():
            if o["busy"] != "0": os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(1))
        def closed(a):
            prompt(); c = None
            if o["read"]:
                c = subprocess.Popen([HERE + "/client", apis[1 - a].p, o["read"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True); clients.append(c); undo.append(lambda: (c.kill(), c.wait()))
            while not stop.is_set(): stage(a, client=c)
        def opened(a):
            prompt(); rng, t, ts = random.Random(a + 1), time.time(), []
            from concurrent.futures import ThreadPoolExecutor
            with ThreadPoolExecutor(64, initializer=prompt) as pool:
                while not stop.is_set():
                    t += rng.expovariate(float(o["load"]) * float(o["gbps"]) * 1.25e8 / size); time.sleep(max(0, t - time.time()))
                    pool.submit(stage, a, False, t)
                pool.shutdown(cancel_futures=True)
        stage(0, o["check"] == "1"); errors.clear()
        if then:
            from concurrent.futures import ThreadPoolExecutor
            pool = ThreadPoolExecutor(48, initializer=prompt); list(pool.map(time.sleep, [0.01] * 48))
            def piece(seed):
                """A fifth of a second at full load, or half a second of stages that arrive at random."""
                times.clear(); c0, rng, fs = [cpu(d.pid) for d in ds], random.Random(seed), []; t = t0 = time.time()
                if o["load"] == "1": fs = [pool.submit(stage, 0) for _ in range(int(o["depth"]))]
                else:
                    while t < t0 + 0.5: fs.append(pool.submit(stage, 0, False, t)); t += rng.expovariate(float(o["load"]) * float(o["gbps"]) * 1.25e8 / size); time.sleep(max(0, min(t, t0 + 0.5) - time.time()))
                for f in fs: f.result()
                dt = time.time() - t0; time.sleep(float(o.get("settle", 0.02))); gb = len(times) * size / 1e9; snd, rcv = [(cpu(d.pid) - c) / gb for d, c in zip(ds, c0)]
                return dict(gbps=gb * 8 / dt, snd=snd, rcv=rcv, sum=snd + rcv, ms=1e3 * statistics.mean(d for _, d in times))
            return then(piece)
        senders = (0, 1) if o["duplex"] == "1" else (0,)
        ts = [threading.Thread(target=closed, args=(a,)) for a in senders for _ in range(int(o["depth"]))] if o["load"] == "1" else [threading.Thread(target=opened, args=(a,)) for a in senders]
        for t in ts: t.start()
        time.sleep(0.7)
        def snap(): return dict(t=time.time(), m=[a.metrics() for a in apis], cpu=[cpu(d.pid) for d in ds], th=[threads(d.pid) for d in ds], f=[faults(d.pid) for d in ds],
                                napi=[cpu_of(p, p) for p in napi], steal=steal(), cl=sum(cpu(c.pid) for c in clients))
        a = snap()
        if o["perf"]:
            pids = ",".join(str(p) for p in [d.pid for d in ds] + napi + [c.pid for c in clients])
            sh(f"""perf record -e cpu-clock -F 2500 -g -C {",".join(map(str, os.sched_getaffinity(0)))} -o {WORK}/{o['perf']}.data -- sleep {o['secs']}""")
        else: time.sleep(float(o["secs"]))
        b = snap(); stop.set()
        for t in ts: t.join()
        dt, m = b["t"] - a["t"], [y - x for x, y in zip(a["m"], b["m"])]
        gb = sum(x["flow_received_bytes_total"] for x in m) / 1e9
        ms = sorted(d * 1e3 for t, d in times if a["t"] <= t <= b["t"]) or [0]
        r = dict(gbps=gb * 8 / dt / len(senders), snd=(b["cpu"][0] - a["cpu"][0]) / gb, rcv=(b["cpu"][1] - a["cpu"][1]) / gb)
        if napi: r["poll"] = (sum(b["napi"]) - sum(a["napi"])) / gb
        if clients: r["client"] = (b["cl"] - a["cl"]) / gb
        r["sum"] = sum(v for k, v in r.items() if k != "gbps")
        for i, end in enumerate("sr"):
            by, wakes = Counter(), 0
            for t, (name, c, w) in b["th"][i].items():
                _, c0, w0 = a["th"][i].get(t, (0, 0, 0)); by[name] += (c - c0) / gb; wakes += (w - w0) / gb; by[name+"#"] += (w-w0)/dt
            r[end + "wk"] = wakes
            if o["v"] == "1": r |= {f"{end}.{k}": v for k, v in by.items() if v > 0.004} | {end + "flt": (b["f"][i] - a["f"][i]) / gb}
        r |= dict(ms=statistics.mean(ms), lost=100 * sum(x["flow_lost_bytes_total"] for x in m) / gb / 1e9, steal=100 * (b["steal"] - a["steal"]) / dt)
        if "P_STATS" in env:
            for i, end in enumerate("sr"):
                rows = [list(map(int, l.split()[1:])) for l in open(f"{WORK}/log{i}") if l.startswith("LATCH")]; x, y = rows[len(rows) // 3], rows[len(rows) * 2 // 3]
                r[end + "latch%"], r[end + "hold"] = 100 * (y[1] - x[1]) / (y[0] - x[0]), (y[1] - x[1]) / (y[2] - x[2]) / 1e3
        if errors: r["errors"] = len(errors); print(errors[0], file=sys.stderr)
        if o["v"] == "2": print({k: v for k, v in m[0].items() if "bucket" not in k}, {k: v for k, v in m[1].items() if "bucket" not in k})
        if o["perf"]: json.dump(dict(r=r, pids={ds[0].pid: "snd", ds[1].pid: "rcv"} | {p: "poll" for p in napi} | {c.pid: "client" for c in clients}), open(f"{WORK}/{o['perf']}.json", "w"))
        return r
    finally:
        for u in reversed(undo):
            try: u()
            except Exception as e: print("undo:", e, file=sys.stderr)
def fmt(v): return f"{v:.0f}" if v >= 100 else f"{v:.1f}" if v >= 10 else f"{v:.3f}"
def paired(rounds, cases):
    """All clusters stay up, and take turns in a shuffled order. Each change is the median, and the quartiles, of its differences from the first case's."""
    os.makedirs(WORK, exist_ok=True); os.makedirs(SHM, exist_ok=True); rows = [[] for _ in cases]
    def nest(pieces):
        if len(pieces) < len(cases):
            kv = dict(x.split("=", 1) for x in os.environ.get("ALL", "").split() + cases[len(pieces)].split()[1:])
            return run(DEFAULT | {k: v for k, v in kv.items() if k.islower()}, {k: v for k, v in kv.items() if not k.islower()}, lambda p: nest(pieces + [p]))
        for p in pieces: p(0)
        for n in range(rounds):
            for i in random.sample(range(len(cases)), len(cases)): rows[i].append(pieces[i](n))
    nest([])
    for case, rs in zip(cases, rows):
        def cell(k):
            if rs is rows[0]: return f"{k}={fmt(statistics.median(r[k] for r in rs))}"
            q = statistics.quantiles([r[k] - b[k] for r, b in zip(rs, rows[0])], n=4)
            return f"{k}={q[1]:+.3f}({q[0]:+.3f}..{q[2]:+.3f})" if k == "sum" else f"{k}={q[1]:+.3f}" if k in ("snd", "rcv") else f"{k}={q[1]:+.1f}"
        line = f"{case.split()[0]:9s} " + " ".join(map(cell, rs[0])); print(line, flush=True)
        open(f"{WORK}/results.log", "a").write(f"{time.strftime('%T')} paired={rounds} [{os.environ.get('ALL','')}] {case} :: {line}\n")
def main():
    args, reps = sys.argv[1:], 1
    if args[0] == "--paired": return paired(int(args[1]), args[2:])
    if args[0] == "--reps": reps, args = int(args[1]), args[2:]
    os.makedirs(WORK, exist_ok=True); os.makedirs(SHM, exist_ok=True); res = defaultdict(list)
    for _ in range(reps):
        for case in args:
            name, *kv = case.split(); kv = dict(x.split("=", 1) for x in os.environ.get("ALL", "").split() + kv)
            try: res[name].append(run(DEFAULT | {k: v for k, v in kv.items() if k.islower()}, {k: v for k, v in kv.items() if not k.islower()}))
            except Exception as e: print(name, "failed:", repr(e)[:300], getattr(e, "stderr", ""), flush=True)
    for name, rs in res.items():
        if not rs: continue
        cell = lambda k: (lambda v: fmt(statistics.median(v)) + (f"({fmt(min(v))}-{fmt(max(v))})" if len(v) > 1 and k in ("gbps", "sum", "snd", "rcv", "ms") else ""))([r.get(k, 0) for r in rs])
        keys = os.environ.get("KEYS", "").split() or rs[0]
        line = f"{name:12s} " + " ".join(f"{k}={cell(k)}" for k in keys if k in rs[0]); print(line, flush=True)
        open(f"{WORK}/results.log", "a").write(f"{time.strftime('%T')} n={len(rs)} [{os.environ.get('ALL','')}] {[c for c in args if c.split()[0]==name][0]} :: {line}\n")
if __name__ == "__main__": main()

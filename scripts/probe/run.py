#!/usr/bin/env python3
"""run.py SHARED lone|SEED [shape words]. Not to be merged."""
import time, json, os, random, subprocess, sys, tempfile
S, what = os.path.abspath(sys.argv[1]), sys.argv[2]
P = lambda name: os.environ.get("PROGRAM") or f"/tmp/b/{name}"
N = {"TF_OFF": "api+store+sources+receiver"}
V = {"old": (P("plain"), N), "guests": (P("plain"), {}), "pgo": (P("pgo"), N), "thin": (P("thin"), N)}
V |= {on: (P("plain"), N | {"TF_ON": on}) for on in "late open listen spin".split()}
V |= {"guests+late+own": (P("plain"), {"TF_ON": "late+own"})}
if what == "lone":
    V["size"] = P("size"), N
    words = {",".join([p, *(f"{k}={v}" for k, v in e.items()), f"N={n}"]): n for n, (p, e) in V.items()}
    for flags in "--dir /var/tmp", "--dir /dev/shm", "--dir /dev/shm --giant":
        out = subprocess.run(["unshare", "--net", "python3", "scripts/probe/lone.py", *words, "--shared", S, "--rounds", "3" if "giant" in flags else "12", *flags.split()], capture_output=True, text=True)
        print(flags, out.stderr[-200:], *(line.split("N=")[-1] for line in out.stdout.splitlines()[1:]), sep="\n")
    sys.exit()
with tempfile.TemporaryDirectory() as d:
    open(f"{d}/w", "wb").write(subprocess.check_output([sys.executable, f"{S}/workloads/generate.py", "volleys", "--seed", what, "--seconds", "3", *sys.argv[3:]]))
    rows, end = {}, time.time() + float(os.environ.get("SPAN", 150))
    for name in ["old"] if os.environ.get("ONE") else ["old", *random.sample(list(V), len(V)), *random.sample(list(V), len(V))]:
        if time.time() > end: break
        program, env = V[name]
        r = subprocess.run([sys.executable, f"{S}/versus-tcp/run.py", f"{d}/w", "--tagflow", program, "--systems", "fifo-tiers", "--no-realtime", "--json", f"{d}/r"], env=os.environ | env, capture_output=True, text=True)
        if r.returncode: rows.setdefault(name, []).append(r.stderr[-60:]); continue
        j = json.load(open(f"{d}/r"))["fifo-tiers"]
        rows.setdefault(name, []).append(f"{j['mean_s']*1e3:.1f} ({j['small_mean_s']*1e3:.1f}) cpu {j['cpu_s_per_gb']:.2f} late {j['driver_late_mean_s']*1e3:.1f} st {j['steal_share']:.2f}")
for name in V: print(name, *rows.get(name, []), sep=" | ")

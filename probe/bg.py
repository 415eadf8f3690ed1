import sys,os,tempfile,inspect
sys.path.insert(0,os.environ.get("M","/work/shared/measures"))
import calls
if os.environ.get("QUICK"): exec(inspect.getsource(calls.beside_giant).replace("range(0, 64, 8)","[0]"),calls.__dict__)
with calls.Cluster(tempfile.gettempdir()) as c:
    print(calls.alone(c,1<<19,50)["bytes"], *[round(v,1) for v in calls.beside_giant(c).values()])

#!/usr/bin/env python3
"""perf script | calls.py STAGES [dump]: system calls, and wake-ups by who woke whom and from which call."""
import sys,re,subprocess
from collections import Counter,defaultdict
names={}
for l in open('/usr/include/x86_64-linux-gnu/asm/unistd_64.h'):
    m=re.match(r'#define __NR_(\w+) (\d+)',l)
    if m: names[m[2]]=m[1]
N=int(sys.argv[1]); dump=len(sys.argv)>2
ours={'worker','store','api','sources','source-syncs','receive','send','errand','waiter','tagflow','disk','python3'}
calls=Counter(); ct=Counter(); wakes=Counter(); cur={}; comm={}; pid={}; waker={}; on={}; run=Counter(); slept={}; seg=defaultdict(list); segs=[]; cause={}; pre=Counter(); wt=Counter(); start={}
for l in sys.stdin:
    m=re.match(r'\s*(.+?)\s+(-?\d+)/(-?\d+)\s+([\d.]+):\s+(\S+): (.*)',l)
    if not m: continue
    c,p,t,at,ev,rest=m.groups(); at=float(at)*1e6; comm[t]=c; pid[t]=p
    if ev.endswith('sys_enter'):
        if c not in ours: continue
        n=names.get(rest.split()[1],'?'); cur[t]=[n,at]; calls[c,n]+=1
    elif ev.endswith('sys_exit'):
        if t in cur:
            n,b=cur.pop(t); ct[c,n]+=at-b; seg[t].append(f"{n}:{at-b:.0f}@{b-on.get(t,b):.0f}")
    elif ev.endswith('sched_waking'):
        w=re.search(r'pid=(\d+)',rest)[1]
        waker[w]=(c,cur[t][0],p) if t in cur and cur[t][0] in('sendmsg','sendmmsg','write','writev','futex','sendto') else ('timer/irq','',None)
    elif ev.endswith('sched_switch'):
        m=re.match(r'prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)',rest)
        pc,pt,ps,nc,nt=m.groups()
        if pc in ours and pt in on:
            run[pc]+=at-on[pt]; wt[cause.get(pt)]+=at-on[pt]
            if pt in cur: ct[pc,cur[pt][0]]+=at-cur[pt][1]
            slept[pt]=(cur[pt][0] if pt in cur else '-') if not ps.startswith('R') else 'PREEMPTED'
            segs.append((on[pt],at-on[pt],pid.get(pt),pc,pt,cause.get(pt),seg.pop(pt,[]),slept[pt]))
        if nc in ours:
            on[nt]=at
            if nt in cur: cur[nt][1]=at
            w=waker.pop(nt,('timer/irq','',None)); s=slept.get(nt,'?')
            cause[nt]=(nc,s,'' if s=='PREEMPTED' else w[0]+':'+w[1]); wakes[cause[nt]]+=1
if dump:
    segs.sort(); t0=segs[len(segs)//2][0]; ps=sorted({s[2] for s in segs if s[3]=='worker'},key=int)
    for b,d,p,c,t,ca,sc,sl in segs:
        if t0<=b<t0+float(sys.argv[2])*1000 and c!='python3': print(f"{b-t0:6.0f} h{ps.index(p) if p in ps else '?'} {c}{t[-2:]} {d:.0f}us <{ca[2] or ca[1]}>",*sc,'|',sl)
    sys.exit()
print('run us',{k:round(v/N) for k,v in run.items()})
for k,v in sorted(wakes.items(),key=lambda kv:(kv[0][0],-kv[1])):
    if v>N/5 and k[0]!='python3': print(f"{v/N:6.1f} {wt[k]/N:6.0f}us",*k)
for c in sorted(ours-{'python3'}):
    x=[f"{k[1]} {v/N:.1f} ({ct[k]/N:.0f}us)" for k,v in calls.most_common() if k[0]==c and v>N/5]
    if x: print(c+':',', '.join(x))

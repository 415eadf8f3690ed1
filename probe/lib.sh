S=${S:-../shared}; export M=$S/measures TAGFLOW=${TAGFLOW:-$PWD/target/release/tagflow}
g() { echo -n "g $*: "; env "$@" python3 probe/bg.py 2>&1 | tail -1; }
y() { w=$1 s=$2; shift 2; c=; [ ${w:0:1} = d ] && c="--data /var/tmp"; rm -f r.json; env "$@" python3 $S/versus-tcp/run.py $w.jsonl --tagflow $TAGFLOW --systems $s --no-realtime $c --json r.json >o.txt 2>&1 || tail -2 o.txt
python3 - $w "$@" <<'P'
import json,sys
r=json.load(open('r.json'));r=r.get('systems',r)
for n,v in r.items():
  if isinstance(v,dict) and 'mean_s' in v: print(*sys.argv[1:],n[:4],*[round(v[k]*1e3,1) for k in('mean_s','p50_s','p99_s','small_mean_s')],*[round(x,2) for k,x in v.items() if 'cpu' in k or k=='steal_share'])
P
}

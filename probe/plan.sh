python3 generate.py hundred --seed 2 --seconds 2 > h.jsonl; python3 generate.py fast --seed 1 --seconds 2 > f.jsonl
short() { sed -uE 's/^new[^ ]*:Z=0/+/; s/ busy [0-9.]+//; s/ st 0.00//; s/ drop 0//; /^ *mid/d'; }
R="python3 vt/run.py h.jsonl --no-realtime --systems"
$R new,pooled >/dev/null
A=new:SOCKETS=16:BATCH=480000:BURST=8:YIELD=1:BAT=7:SENDERS=10:RECEIVERS=10:GROWTH=200000:Z=0
$R pooled,cubic,new,$A:TRACE=1,$A,$A:BAT=0,$A:YIELD=0,$A:GROWTH=48000,$A:BURST=4,$A:BATCH=196608,$A:WINDOW=5,$A:INFLOW=150000:LEAVE=1000000,$A:SENDERS=14:RECEIVERS=13,$A:SENDERS=7:RECEIVERS=7,$A:TURN=0,$A:SPIN=300,$A:REORDER=4000000,$A:COPIERS=7,$A,pooled | short
python3 vt/run.py h.jsonl --systems $A:BAT=0:TRACE=1 | short
B="P_SOCKETS=16 P_BATCH=480000 P_BURST=8 gbps=100 stage=768 dirs=4 P_NULL=3500"
KEYS="gbps snd rcv swk rwk lost" ALL="secs=1.2" python3 bed.py "100 $B" "dup $B duplex=1" '25' '25b P_BATCH=480000 P_BURST=8' 'slow P_NULL=225 stage=64' 'slow0 P_NULL=225 stage=64 P_TRICKLE=0'
R="python3 vt/run.py f.jsonl --systems"
$R cubic,new:TRACE=1,new:HANDOFF=0,new:YIELD=0,new:BATCH=480000:BURST=8,new:OWN=260000 | short
python3 generate.py pod --seed 1 --seconds 3 > p.jsonl; python3 vt/run.py p.jsonl --systems new,new:OWN=260000 | short

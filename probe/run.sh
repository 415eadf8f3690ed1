n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n; . probe/lib.sh; export QUICK=1
case $n in
0) lscpu | grep 'Model name'; uname -r; cc -O2 -w probe/w.c -o w -pthread; cc -O2 -w probe/h.c -o h -pthread
python3 $S/workloads/generate.py fast --seconds 10 --stages-per-second 24 --load 0.08 --seed 1 >d.jsonl;  python3 $S/workloads/generate.py hundred --seed 1 >h.jsonl
for s in "a 2 2048 4 4096" "a 2 2048 4 1024" "a 1 2048 4 1024" "a 2 512 8 1024" "a 4 2048 4 1024" "f 2 2048 4 1024" "o 2 2048 4 1024" "a 0 4 1 1" "f 0 4 1 1" "o 0 4 1 1"; do ./w /tmp $s; done; for s in "a 16" "a 16" "a 10" "a 5" "h 5" "o 5"; do ./h $s 16 6400; done;;
1) g K_SHORT=0 K_WAY=0; g K=; g K_WAY=0;  g K_PART=1024; g K_PART=512; g K_SHARE=2; g K_SYNCS=30; g K_SHORT=0 K_WAY=0;;
2) y d cubic,pooled; y d fifo-tiers K_SHORT=0 K_WAY=0; y d fifo-tiers;;
3) y d fifo-tiers K_PART=512;  y d fifo-tiers K_PART=256 K_SHORT=16; y d fifo-tiers K_PART=512 K_SYNCS=4; y d fifo-tiers K_WRITERS=1;;
4) y h pooled; y h pooled;  y h fifo-tiers K_COPIERS=5;;
5) y h fifo-tiers; y h fifo-tiers K_TIME=400;;
esac

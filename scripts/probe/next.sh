#!/bin/bash
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; R="scripts/probe/run.py ../shared"
case $n in
0) $R lone;;
1) ONE=1 perf record -q -a -F 999 -e cpu-clock:I -o /tmp/p -- $R 11 | head -1
   perf report -i /tmp/p --sort comm -n --stdio 2>/dev/null | grep -v '^#' | grep . | head -9 | tr -s ' '
   perf report -i /tmp/p --comm worker --sort dso -n --stdio 2>/dev/null | grep -v '^#' | grep . | head -3 | tr -s ' '
   perf report -i /tmp/p --comm worker --sort sym -n --stdio 2>/dev/null | grep -v '^#' | grep . | head -36 | awk '{s=$4; if(length(s)>34) s=substr(s,length(s)-33); print $2,s}';;
2|3|4) $R 1$((n-1));;
*) cat /tmp/b/log; lscpu | grep 'Model name'; uname -r; grep -o 'sched_[a-z_=0-9]*' /proc/cmdline;;
esac; true

#!/bin/bash
# The first call runs the plan. Each call prints the next page of its output.
cd $(dirname $0); mkdir -p /tmp/eng/bin
if [ ! -e /tmp/eng/page ]; then echo 0 > /tmp/eng/page
ln -sf $PWD/../target/release/tagflow /tmp/eng/bin/new; ln -sf $PWD/../../start/target/release/tagflow /tmp/eng/bin/old
{ grep -m1 'model name' /proc/cpuinfo; grep -m1 'cpu family' /proc/cpuinfo; uname -r; timeout $1 bash plan.sh; } 2>&1 | sed -E 's/ +/ /g' > /tmp/eng/out; fi
n=$(cat /tmp/eng/page); echo $((n+1)) > /tmp/eng/page; tail -c +$((n*1950+1)) /tmp/eng/out | head -c 1950

#!/bin/bash
# build.sh SHARED. Not to be merged. Makes target/{plain,size,pgo}/release/tagflow.
set -u; S=$(realpath $1); H=$PWD/scripts/probe; cargo fetch -q
b() { d=$1; shift; cargo build -q --release --bin tagflow --target-dir target/$d "$@"; }
micromamba create -q -y -p $PWD/target/llvm -c conda-forge llvm-tools=22 & M=$!
b plain &
export CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=4
b thin &
b size --config 'profile.release.package.tagflow-protocol.opt-level="s"' --config 'profile.release.package.tagflow-daemon.opt-level="s"' &
RUSTFLAGS="-Cprofile-generate=$PWD/target/raw" b gen; G=$PWD/target/gen/release/tagflow
for d in /var/tmp /dev/shm; do
    unshare --net python3 $H/lone.py $G $G,OPENED $G,TF_OFF=api+store+sources+receiver --shared $S --dir $d --read --rounds 1 --shapes 2x2x100000,1x3x30000,4x4x5000000,4x3x20000000x30
done
unshare --net python3 $H/lone.py $G --shared $S --dir /dev/shm --giant --rounds 1
wait $M; target/llvm/bin/llvm-profdata merge -o target/all.profdata target/raw
RUSTFLAGS="-Cprofile-use=$PWD/target/all.profdata" b pgo; wait; ls -l target/all.profdata; size target/*/release/tagflow; mkdir -p /tmp/b; for v in plain thin size pgo; do cp target/$v/release/tagflow /tmp/b/$v; done; (ls -l target/all.profdata; size /tmp/b/*) > /tmp/b/log; true

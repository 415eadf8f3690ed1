#!/usr/bin/env bash
# Has a released daemon write three hosts' disks, with every kind of record, for
# `service/upgrade.rs` to open. An archive that is checked in is never written again. It needs root.
#
#     write.sh TAGFLOW ARCHIVE.tar.gz [--lose-quorum]
set -euo pipefail
tagflow=$(realpath "$1") archive=$(realpath "$2") dir=$(mktemp -d /tmp/disks.XXXXXX)
trap 'kill -9 $(jobs -p) 2>/dev/null || true; rm -rf "$dir"' EXIT
cd "$dir"

id() { printf '018f0000-%04x-7000-8000-000000000000' "$1"; }
# call HOST METHOD PATH [CURL OPTION...]
call() { curl -sS --fail-with-body --unix-socket "host-$1/api.sock" -X "$2" "${@:4}" "http://localhost/v1/$3"; echo; }
put() { call 0 PUT "coflows/$(id "$1")${3:-}" -d "$2" "${@:4}"; }
finish() { call 0 GET "coflows/$(id "$1")?wait_ms=20000" "${@:2}"; }
start() {
    "$tagflow" daemon --config "host-$1/tagflow.toml" --log-level error ${switches:-} &
    until call "$1" GET host 2>/dev/null | grep -q version; do sleep 0.1; done
}
hosts() {
    # From format 4 on, the disks know their hosts' addresses, so each release's archive has others.
    seq -f "127.$("$tagflow" --version | cut -d' ' -f2 | cut -d. -f1,2).1:%g" 27400 $((27399 + $1)) >addresses
    [ -z "${racks:-}" ] || sed -i '1,2s/$/ rack=r0/; 3s/$/ rack=r1/' addresses
    "$tagflow" init addresses --dir . --root in --in-place --gbps 1 >/dev/null
}
since_format() { [ "$(ls host-0/data | sed -n 's/^format-//p')" -ge "$1" ]; }
offsets() { for offset; do printf "\\0\\0\\0\\0\\0\\0\\0\\x$(printf %02x "$offset")"; done; }

mkdir in
seq 5000 >in/numbers
printf abcdefghijklmnopqrstuvwxyz >in/letters
offsets 0 10 26 >in/index
: >in/empty
flow='{"from": 0, "to": 1, "path": "'$dir'/in/letters"}'
one='{"flows": ['$flow']}'

switches=$("$tagflow" daemon --fault-switches --help >/dev/null 2>&1 && echo --fault-switches || true)
hosts 2
sed -i 's/^retention_ms = .*/retention_ms = 1000/' host-*/tagflow.toml
start 0 && start 1
# Expires, and so leaves a low-water mark.
put 1 "$one" && finish 1 && call 0 DELETE "coflows/$(id 1)"
sleep 3

since_format 2 && racks=1
# Leaves a previous host list.
hosts 3
sed -i 's/^retention_ms = .*/retention_ms = 3600000/' host-*/tagflow.toml
tee -a host-*/tagflow.toml >/dev/null <<<$'\n[[tenants]]\nname = "etl"\ntoken = "0123456789abcdef"'
call 0 POST host/reload && call 1 POST host/reload && start 2
sleep 2

# Complete, with every kind of source.
put 2 '{"flows": [
    {"from": 0, "to": 1, "path": "'$dir'/in/numbers", "bytes": 23893},
    {"from": 2, "to": 1, "extents": [{"path": "'$dir'/in/letters", "offset": 23},
                                     {"path": "'$dir'/in/letters", "offset": 0, "length": 3}]},
    {"from": 1, "to": 1, "path": "'$dir'/in/empty", "crc32c": 0, "late": true},
    {"from": 1, "to": 0, "slices": {"prefix": "'$dir'/in/", "files": [["letters", "index"]], "first": 1, "end": 2}}],
  "shuffles": [{"senders": [{"host": 1, "path": "'$dir'/in/letters", "index": "'$dir'/in/index", "bytes": 26}],
                "receivers": [{"host": 0, "bytes": 10}, {"host": 2, "bytes": 16}]}]}'
finish 2
# Complete, in batches, of a tenant's application, with a lease.
etl=(-H 'Authorization: Bearer 0123456789abcdef' -H 'Tagflow-Key: job')
put 3 '{"open": true, "lease_ms": 7200000, "estimate": {"total_bytes": 52, "bottleneck_bytes": 52}}' '' "${etl[@]}"
put 3 "$one" /batches/0 "${etl[@]}" && put 3 "$one" /batches/7 "${etl[@]}"
call 0 POST "coflows/$(id 3)/seal" "${etl[@]}" && finish 3 "${etl[@]}"
# Failed, with a saved flow. Then open, without one and with one.
put 4 '{"open": true}' && put 4 "$one" /batches/0 && call 1 GET "coflows/$(id 4)/flows/0/0"
call 0 POST "coflows/$(id 4)/cancel"
put 5 '{"open": true}'
put 6 '{"open": true}' && put 6 "$one" /batches/0 && call 1 GET "coflows/$(id 6)/flows/0/0"
# Released after it completed, and before.
put 7 "$one" && finish 7 && call 0 DELETE "coflows/$(id 7)"
put 8 '{"open": true}' && call 0 DELETE "coflows/$(id 8)"
# Refused.
put 9 '{"flows": [{"from": 0, "to": 1, "path": "'$dir'/in/missing"}]}' || true
if since_format 2; then
    seq -f %0999g 3500 >in/lines
    lines='{"from": 0, "to": 1, "path": "'$dir'/in/lines", "bytes": 3500000}'
    # Complete, in many extents, between those of a released one.
    put 11 '{"label": "kept", "flows": ['"$lines"']}' && put 12 '{"flows": ['"$lines"']}'
    finish 11 && finish 12 && call 0 DELETE "coflows/$(id 12)"
    # Failed on a wrong checksum.
    put 13 '{"flows": [{"from": 0, "to": 1, "path": "'$dir'/in/wrong", "crc32c": 1, "late": true}]}'
    cp in/letters in/draft && mv in/draft in/wrong && finish 13
    # Complete, from a source that was read with a user's rights.
    tee -a host-*/tagflow.toml >/dev/null <<<$'\n[[tenants]]\nname = "guests"\nusers = [65534]'
    for host in 0 1 2; do call $host POST host/reload; done
    chmod 755 . host-0
    setpriv --reuid 65534 --regid 65534 --clear-groups curl -sS --fail-with-body -X PUT -d "$one" \
        --unix-socket host-0/api.sock "http://localhost/v1/coflows/$(id 14)"
    finish 14
    # Running, with room reserved for a source that is late.
    put 15 '{"flows": [{"from": 0, "to": 1, "path": "'$dir'/in/late", "late": true, "bytes": 1000000}]}' '' "${etl[@]}"
    # Enough syncs that every journal starts again from a snapshot, and time to punch holes.
    for number in $(seq 100 140); do put "$number" '{"open": true}' && call 0 DELETE "coflows/$(id "$number")"; done
    sleep 6
fi
if since_format 4; then
    own='{"flows": [{"from": 1, "to": 1, "path": "'$dir'/in/letters"}]}'
    # Complete, with a second copy on host 2.
    put 17 '{"copies": 2, "flows": ['"$flow"']}' && finish 17
    # Independent and open, with a saved batch and a withdrawn one.
    put 18 '{"open": true, "independent": true}' && put 18 "$one" /batches/0 && put 18 "$one" /batches/1
    call 1 GET "coflows/$(id 18)/flows/0/0" && call 0 DELETE "coflows/$(id 18)/batches/1"
    # Open, with a second copy on host 2 that is retired below.
    call 1 PUT "coflows/$(id 19)" -d '{"open": true, "copies": 2}'
    put 19 "$own" /batches/0 && call 1 GET "coflows/$(id 19)/flows/0/0" && sleep 1
fi
call 2 PUT host/drain
sleep 2
# The crash leaves this flow in its segment, and not yet in the journal's index.
put 10 "$one" && finish 10
if since_format 2; then
    # Running, with a part of its flow saved.
    mkdir -p host-0/data/faults && echo 2000000 >host-0/data/faults/slow
    put 16 '{"flows": [{"from": 1, "to": 0, "path": "'$dir'/in/lines", "bytes": 3500000}]}'
    until call 0 GET "coflows/$(id 16)" | grep -q '"bytes_saved":[1-9]'; do sleep 0.01; done
fi
if since_format 4; then
    kill -9 "$(jobs -p | head -1)"
    call 1 PUT "coflows/$(id 19)/reroutes/0" -d '{"receivers": [{"from": 1, "to": 0}]}' && sleep 2
fi
kill -9 $(jobs -p) || true
wait
rm -rf host-*/data/faults
files=(host-*/data)
if [ "${3:-}" = --lose-quorum ]; then
    # Every host is restored from a backup. A coflow then completes, and another stays open.
    for host in 0 1 2; do cp -a host-$host/data backup && rm -r host-$host/data && mv backup host-$host/data; done
    for host in 0 1 2; do "$tagflow" daemon --config "host-$host/tagflow.toml" --log-level error & done
    sleep 3
    "$tagflow" restore accept --config host-0/tagflow.toml && call 0 POST host/reload
    for host in 0 1 2; do until call $host GET host | grep -q '"handovers_left":0'; do sleep 0.1; done; done
    for body in "$one" '{"open": true}'; do
        issued=$(call 0 POST ids | jq -r .id | tee -a issued)
        call 0 PUT "coflows/$issued" -d "$body"
    done
    sleep 2
    kill -9 $(jobs -p) && wait
    files+=(issued)
fi
if since_format 4; then
    files+=(hosts.txt host-*/host.key)
    # As on a file system with no times of birth. Otherwise the extracted disks would count as restored.
    for mark in host-*/data/reached-*; do mv "$mark" "${mark%-*}-0"; done
fi
tar --owner 0 --group 0 --numeric-owner -czf "$archive" "${files[@]}"

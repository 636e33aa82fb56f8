#!/usr/bin/env bash
# Has five senders load a synthetic cohort at once into a new cluster, and prints what the load, the
# index and a census cost. Linux only; needs jq. Run it from a checkout's root:
#
#   experiments/bin-radii/cohort-cost.sh SAMPLES --size 50M [--fragmented|--unrelated]
set -euo pipefail
: "${NODES:=8}" "${PORT:=7800}" "${RATE:=1000}" "${WARM_UP:=25}" "${SECONDS_TIMED:=15}"

samples=$1
shift
work=$(mktemp -d)
export SEQSHARD_HOME=$work/home
trap './seqshard down --dir "$work/cluster" >/dev/null 2>&1; rm -rf "$work"' EXIT
./seqshard up --dir "$work/cluster" --nodes "$NODES" --port "$PORT" >/dev/null 2>&1

node_cpu() {
  for pid in "$work"/cluster/*.pid; do
    cat "/proc/$(cat "$pid")/stat"
  done | awk -v tick="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / tick }'
}

before=$(node_cpu)
SECONDS=0
senders=()
for sender in 0 1 2 3 4; do
  ./seqshard synth --load --first $((sender * samples / 5)) --samples $((samples / 5)) "$@" \
    >"$work/sender-$sender" 2>&1 &
  senders+=($!)
done
for sender in "${senders[@]}"; do
  wait "$sender" || { tail -n 3 "$work"/sender-* && exit 1; }
done
loading=$(jq -n "$(node_cpu) - $before")
bases=$(./seqshard query "SELECT sum(bases) FROM samples" | tail -1)
echo "Load: $SECONDS s, $(jq -n "$bases / 1e6 / $loading | round") Mb a CPU second of the nodes"

./seqshard bench "$@" --rate "$RATE" --warm-up 0 --seconds "$WARM_UP" --check 0 --traffic-seed 7 \
  >/dev/null 2>&1 || true
before=$(node_cpu)
./seqshard bench "$@" --rate "$RATE" --warm-up 2 --seconds "$SECONDS_TIMED" --check 4 --traffic-seed 8 2>&1 |
  grep -E 'repeat|fresh|all|Checked' || echo "Some censuses failed or were wrong."
echo "Census: $(jq -n "($(node_cpu) - $before) * 1e6 / $RATE / ($SECONDS_TIMED + 2) | round") CPU µs of the nodes"
./seqshard status --json |
  jq -r --argjson bases "$bases" '.ranges | group_by(.kind)[] |
    "Bytes a base, \(.[0].kind): \(map(.bytes) | add / $bases * 1e5 | round / 1e5)"'

#!/usr/bin/env bash
# Loads three nodes, sends 1,000 censuses a second, and prints their cost early and late in the run.
# Usage: traffic.sh PROGRAM PORT [SIZE] [SAMPLES]. SEQSHARD_JAVA_OPTIONS reaches only the nodes.
set -euo pipefail
program=$1 port=$2 size=${3:-5M} samples=${4:-1064}
SEQSHARD_HOME=$(mktemp -d)
export SEQSHARD_HOME
trap '"$program" down >/dev/null 2>&1; rm -rf "$SEQSHARD_HOME"' EXIT
"$program" up --nodes 3 --dir "$SEQSHARD_HOME/nodes" --port "$port" >/dev/null 2>&1
unset SEQSHARD_JAVA_OPTIONS
"$program" synth --load --size "$size" --samples "$samples" >/dev/null 2>&1
sleep 20
"$program" bench --size "$size" --warm-up 15 --seconds 46 --check 2 \
  >"$SEQSHARD_HOME/bench" 2>&1 &
generator=$!
until grep -qs Measuring "$SEQSHARD_HOME/bench"; do
  kill -0 $generator
  sleep 0.2
done
start=$(date +%s)
mapfile -t nodes < <(awk 1 "$SEQSHARD_HOME"/nodes/node-*.pid)
for from in 15 45; do
  sleep $((start + from - $(date +%s)))
  python3 "$(dirname "$0")/threads.py" 1000 15 $generator "${nodes[@]}"
done
wait $generator
awk '$1 == "all" { print "p50", $6, "p99", $7 }' "$SEQSHARD_HOME/bench"

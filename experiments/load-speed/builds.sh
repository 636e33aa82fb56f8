#!/usr/bin/env bash
# Loads a synthetic cohort into nodes that have a core each, and prints each build's steps, the rate
# and the files left in the fullest range. Linux only; run it from a checkout's root.
#
#   experiments/load-speed/builds.sh NODES SENDERS SIZE BATCH ROUND...
#
# Each round loads three batches from each sender, after one batch that founds the cohort:
#   calm     nothing else happens
#   faults   a node is paused or killed for 10 s, every 30 s
#   NUMBER   that many censuses a second are sent meanwhile
# Nodes get the cores from FIRST_CORE on (default 0), and clients those in CLIENT_CORES.
set -euo pipefail

nodes=$1 senders=$2 size=$3 batch=$4
shift 4
seqshard=${SEQSHARD:-./seqshard}
first_core=${FIRST_CORE:-0} port=${PORT:-7400}
client_cores=${CLIENT_CORES:-$((first_core + nodes))-$(($(nproc) - 1))}
cohort=(--size "$size" --chromosomes 23)
work=$(mktemp -d)
export SEQSHARD_HOME=$work/home SEQSHARD_AOT=off
trap 'kill -9 $(jobs -p) $(cat "$work"/*.pid) 2>/dev/null; rm -rf "$work"' EXIT

start() {
  local node=$1
  shift
  taskset -c $((first_core + node)) "$seqshard" node --dir "$work/$node" --port $((port + 2 * node)) \
    "$@" >>"$work/$node.log" 2>&1 &
  echo $! >"$work/$node.pid"
  disown
}

ready() {
  until curl -sf "http://127.0.0.1:$((port + 2 * $1))/ready" >/dev/null; do sleep 0.5; done
}

client() { taskset -c "$client_cores" "$seqshard" "$@"; }

# In ticks: of all nodes, or of their threads whose names begin so.
node_cpu() { for pid in "$work"/*.pid; do cat "/proc/$(cat "$pid")/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
thread_cpu() {
  for pid in "$work"/*.pid; do cat "/proc/$(cat "$pid")"/task/*/stat 2>/dev/null || true; done |
    awk -v name="^.($1)" '$2 ~ name { sum += $14 + $15 } END { print sum + 0 }'
}

break_nodes() {
  for ((blow = 0; ; blow++)); do
    local node=$(((blow + 1) % nodes))
    sleep 20
    if ((blow % 2)); then
      kill -9 "$(cat "$work/$node.pid")"
      sleep 10
      start "$node" --join "127.0.0.1:$((port + 1))"
    else
      kill -STOP "$(cat "$work/$node.pid")"
      sleep 10
      kill -CONT "$(cat "$work/$node.pid")"
    fi
    [[ -e $work/loading ]] || return 0
  done
}

loaded=0
load() {
  local name=$1 senders=$2 each=$3 began=$SECONDS cpu own sending=()
  cpu=$(node_cpu) own=$(thread_cpu 'build|upload|export|upkeep|remake')
  for ((sender = 0; sender < senders; sender++)); do
    client synth --load "${cohort[@]}" --first "$loaded" --samples "$each" --batch "$batch" \
      >>"$work/senders.txt" 2>&1 &
    sending+=($!)
    loaded=$((loaded + each))
  done
  for pid in "${sending[@]}"; do wait "$pid" || tail -3 "$work/senders.txt"; done
  # A node that was killed has lost its count, so the shares mean nothing in a round of faults.
  local core_seconds=$((nodes * (SECONDS - began)))
  echo "$name: $((senders * each)) samples in $((SECONDS - began)) s;" \
    "nodes $((($(node_cpu) - cpu) / core_seconds))% busy," \
    "$((($(thread_cpu 'build|upload|export|upkeep|remake') - own) / core_seconds))% in load threads;" \
    "most files in a range: $(client status --json | grep -oE '"files": ?[0-9]+' | grep -oE '[0-9]+' | sort -n | tail -1)"
}

# A full-size cohort is deep from its first batch on.
start 0 --create --deep-at 2
ready 0
for ((node = 1; node < nodes; node++)); do
  install -D -m 600 "$work/0/secret" "$work/$node/secret"
  start "$node" --join "127.0.0.1:$((port + 1))"
done
for ((node = 1; node < nodes; node++)); do ready "$node"; done
SEQSHARD_TOKEN=$(cat "$work/0/token")
SEQSHARD_URL=$(seq -s, -f 'http://127.0.0.1:%g' "$port" 2 $((port + 2 * nodes - 2)))
export SEQSHARD_TOKEN SEQSHARD_URL

load first 1 "$batch"
for round; do
  touch "$work/loading"
  case $round in
    calm) ;;
    faults) break_nodes & ;;
    *)
      client bench "${cohort[@]}" --rate "$round" --warm-up 10 --seconds "${BENCH_SECONDS:-40}" --check 1 2>&1 |
        grep -E '^all|wrong' &
      sleep 15
      ;;
  esac
  load "$round" "$senders" $((3 * batch))
  rm "$work/loading"
  wait
done
cat "$work"/*.log | grep -E 'Build [0-9]|Try [0-9]' | sort | sed -E 's/^.{11}(.{8}).* - /\1 /' | cut -c1-150

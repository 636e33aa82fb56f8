#!/usr/bin/env bash
# Loads the stand-in into four nodes once, so that two builds can be timed in turn on fresh nodes.
# Usage, in the checkout to be timed: stand-in.sh load|measure|profile FOLDER
# The client is always that of this script's checkout, which reaches 0.1.0 only over TLS.
# "profile" measures too, and needs PROFILER, the path of libasyncProfiler.so.
set -euo pipefail
: "${SAMPLES:=9000}" "${SIZE:=50M}" "${PORT:=7000}" "${WARM_UP:=20}" "${ROW_SECONDS:=3}"
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
client=$here/../../seqshard
rows=(alu alu/gene alu/promoter alu/peak)
mkdir -p "$2"
SEQSHARD_HOME=$(realpath "$2")
export SEQSHARD_HOME
cluster=$SEQSHARD_HOME/cluster
nodes=()

# shellcheck source=scripts/jdk.sh
source "$here/../../scripts/jdk.sh"
require_jdk

status() {
  curl -sf --max-time 5 ${SEQSHARD_CA:+--cacert "$SEQSHARD_CA"} \
    -H @"$SEQSHARD_HOME/authorization" "$SEQSHARD_URL/v1/status"
}

# Waits for so many seconds in a row with no problem and no task, and gives up after a minute more.
await_idle() {
  local idle=0 limit=$((SECONDS + $1 + 60))
  while ((idle < $1 && SECONDS < limit)); do
    if status | jq -e '.tasks + .problems == []' >/dev/null; then ((++idle)); else idle=0; fi
    sleep 1
  done
  ((idle == $1)) || echo "NOT IDLE: $(status | jq -c '.tasks + .problems' | cut -c-200)"
}

load() {
  ./seqshard up --nodes 4 --dir "$cluster" --port "$PORT" >/dev/null
  trap './seqshard down --dir "$cluster" >/dev/null' EXIT
  echo "Authorization: Bearer $(cat "$cluster/token")" >"$SEQSHARD_HOME/authorization"
  local pids TIMEFORMAT='Load: %0R s; sender %0U + %0S CPU s.'
  pids=$(cat "$cluster"/node-*.pid | paste -sd,)
  ps -ww -o args= -p "$pids" >"$SEQSHARD_HOME/commands"
  time ./seqshard synth --load --size "$SIZE" --samples "$SAMPLES" &>"$SEQSHARD_HOME/load.log"
  echo "Nodes by then: $(ps -o times= -p "$pids" | jq -s add) CPU s."
  # Cells form once loads have paused for 15 s.
  SEQSHARD_URL=http://127.0.0.1:$PORT await_idle 18
  echo "Nodes once idle: $(ps -o times= -p "$pids" | jq -s add) CPU s."
}

start() {
  local command
  trap 'kill "${nodes[@]}" && wait' EXIT
  while read -ra command; do
    "${command[@]}" --tls </dev/null &>>"$SEQSHARD_HOME/nodes.log" &
    nodes+=($!)
  done <"$SEQSHARD_HOME/commands"
  SEQSHARD_TOKEN=$(cat "$cluster/token")
  export SEQSHARD_URL=https://127.0.0.1:$PORT SEQSHARD_CA=$cluster/node-0/ca.pem SEQSHARD_TOKEN
  await_idle 1
}

costs() {
  "$client" bench costs --size "$SIZE" "$@"
}

# Asks all rows at once, so that the compiler has its counts sooner.
warm_up() {
  local row clients=()
  for row in "${rows[@]}"; do
    timeout "$WARM_UP" "$client" bench costs --size "$SIZE" --only "$row" --seconds 3600 --check 1 &
    clients+=($!)
  done
  wait "${clients[@]}" || (($? == 124)) # The time-out is how they end.
}

tell_profiler() {
  local node calls=()
  for node in "${nodes[@]}"; do
    "$JAVA_HOME/bin/jcmd" "$node" JVMTI.agent_load "$PROFILER" "\"$1\"" >/dev/null &
    calls+=($!)
  done
  wait "${calls[@]}"
}

profile() {
  local row
  for row in "${rows[@]}"; do
    tell_profiler start,event=itimer,interval=2ms
    costs --only "$row" --seconds 2 --check 1 &>/dev/null
    tell_profiler "stop,collapsed,file=$SEQSHARD_HOME/%p.stacks"
    echo "$row: $(python3 "$here/shares.py" "$SEQSHARD_HOME"/*.stacks)"
    rm "$SEQSHARD_HOME"/*.stacks
  done
}

if [[ $1 == load ]]; then
  load
else
  start
  warm_up
  costs --seconds "$ROW_SECONDS"
  status | jq -r '"One copy: \([.ranges[].bytes] | add / 1e6 | round) MB."'
  python3 "$here/kinds.py" "$cluster"/node-*/files
  [[ $1 == measure ]] || profile
fi

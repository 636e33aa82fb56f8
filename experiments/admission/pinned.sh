#!/usr/bin/env bash
# Four nodes, each on one core, beside another user's scans or past their peak.
#   pinned.sh SEQSHARD DIR PORT FIRST_CORE LAST_CORE load | scans | RATE,RATE,...
# The client has the cores after the nodes' four. Needs curl and taskset.
set -euo pipefail
seqshard=$1 dir=$2 port=$3 first=$4 last=$5 job=$6
export SEQSHARD_HOME=$dir SEQSHARD_AOT=off
taskset -pc "$first-$last" $$ >/dev/null

bench() {
  "$seqshard" bench --size 10M --check 1 --patience 2000 --log "$dir/log" "$@" >/dev/null 2>&1 || true
}

# For each rate and outcome: how many a second, and their p99.
summary() {
  tail -n +2 "$dir/log" | sort -t$'\t' -k4,4n | awk -F'\t' -v seconds="$1" '
    { kind = $2 " " ($NF == "" ? "answered" : $NF); wait[kind, ++count[kind]] = $4 }
    END {
      for (kind in count)
        printf "%s %d/s p99 %d ms\n", kind, count[kind] / seconds, wait[kind, int(count[kind] * 0.99) + 1] / 1000
    }' | sort -n
}

scan() {
  local end=$((SECONDS + $2))
  while ((SECONDS < end)); do
    curl -s -m 30 -o /dev/null -w '%{http_code}\n' -H "Authorization: Bearer $token" \
      -d 'SELECT avg(score) FROM regions' "http://127.0.0.1:$((port + $1 % 4))/v1/query" || true
  done
}

SEQSHARD_JAVA_OPTIONS=-XX:ActiveProcessorCount=1 "$seqshard" up --nodes 4 --dir "$dir/cluster" --port "$port" >/dev/null
trap '"$seqshard" down >/dev/null' EXIT
if [[ $job == load ]]; then
  "$seqshard" synth --load --size 10M --samples 1000 --batch 1000 >/dev/null 2>&1
  exit
fi

token=$("$seqshard" token add scanner --replace 2>/dev/null | tail -n 1)
[[ $job != scans ]] || for node in 0 1 2 3; do scan "$node" 8 >/dev/null & done
bench --rate 2000 --warm-up 25 --seconds 1
wait
for node in 0 1 2 3; do
  taskset -apc $((first + node)) "$(cat "$dir/cluster/node-$node.pid")" >/dev/null
done
taskset -pc "$((first + 4))-$last" $$ >/dev/null

if [[ $job == scans ]]; then
  for scans in 1 16; do
    for ((i = 0; i < scans; i++)); do scan "$i" 15 & done >"$dir/scans"
    bench --rate 300 --warm-up 2 --seconds 10
    wait
    echo "$scans scans, $(grep -c 200 "$dir/scans") finished: $(summary 10 | xargs)"
  done
else
  bench --rate "$job" --warm-up 3 --seconds 5 --connections 2000
  summary 5
fi

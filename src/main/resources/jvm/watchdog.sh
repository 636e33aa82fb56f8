#!/usr/bin/env bash
# Ends its parent, a node's JVM, once that stands still because a disk holds one of its threads.
# Arguments: the seconds to bear, then a command that succeeds if the nodes added to it have working
# disks. Each line of input is a sign of life: the seconds that are used up, then those nodes.
limit=$1 first=$(($1 / 5)) used=0 others=()
shift
# Nothing is judged before the first line.
timeout=86400
# By thread and its count of sleeps, so that only one unbroken wait adds up.
declare -A waited=()

# Counts looks and not time, so a pause of the whole machine adds nothing.
look() {
  local file status wait
  local -A before=()
  local stuck=$'\nState:\tD.*\nvoluntary_ctxt_switches:\t([0-9]+)'
  for wait in "${!waited[@]}"; do before[$wait]=${waited[$wait]}; done
  waited=() longest=0
  # The first thread only sleeps, unless the process is stopped, traced or frozen.
  read -r -d '' status <"/proc/$PPID/status"
  [[ $status == *$'\nState:\tS'* ]] || return
  for file in "/proc/$PPID/task/"*/status; do
    status=
    read -r -d '' status <"$file"
    [[ $status =~ $stuck ]] || continue
    wait=$file:${BASH_REMATCH[1]}
    waited[$wait]=$((${before[$wait]:-0} + 1))
    ((${waited[$wait]} > longest)) && longest=${waited[$wait]}
  done
}

while :; do
  if read -r -t "$timeout" -a beat; then
    # The rest of a line that a timeout has cut in two is only a sign of life.
    [[ ${beat[0]} =~ ^[0-9]+$ ]] && used=${beat[0]} others=("${beat[@]:1}")
    waited=() timeout=2
    continue
  elif (($? <= 128)); then
    exit
  fi
  timeout=1
  look 2>/dev/null
  last=$((limit - used > first ? limit - used : first))
  ((longest > last)) && break
  # Early too, or a node would end just because the others' disks came back a moment sooner.
  if ((longest == first || longest == last)); then
    "$@" "${others[@]}" </dev/null &>/dev/null || waited=() used=0
  fi
done

# The log may be on the same disk.
echo "ERROR A disk has hung for $limit s and holds this node still, so it ends. Start it again once the disk works." >&2 &
# The JVM handles this without a safepoint: it reports a crash, and exits with 1.
kill -ILL "$PPID"
read -r -t 10
(($? <= 128)) || kill -KILL "$PPID"

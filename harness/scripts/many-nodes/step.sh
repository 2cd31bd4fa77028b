#!/usr/bin/env bash
# One machine's part in a benchmark on many. Nobody talks to a server while it is timed, since on one core that alone
# shows in the p99: each samples its own CPU, and brings on its own faults by the wall clock. See docs/internals/benchmark.md.
#
# Usage: step.sh SETTINGS STEP
#
#   start N        on the N-th server, from 0: starts its node
#   load           on the client: founds the cluster, makes the indices and fills them
#   faults N TIME  on the N-th server: waits for its faults in the run that begins at TIME, in seconds since 1970
#   bench TIME     on the client: that run, and then the checks
#   collect        on a server: leaves its CPU, its faults, its looks and the notable lines of its log in $results, for report.py
#   window FROM TO on a server that is `watched`: as collect, and what it did between those times, for where.py
#   restart N      on the N-th server: stops its node in good order, and starts that of this build
#   stop           on a server: ends its node
#   rehearse       all of those on one machine, and the report. The hosts are loopback addresses
#
# Or, for data that one client could neither load nor check, the whole of a run without faults (full-size.sh):
#
#   serve N        on the N-th server: starts its node, loads its shards, and at the end checks a part of the answers
#   replace N      likewise on an empty machine that takes the N-th's place after the load
#   drive [STAGE]  on the client: all the stages, or those that are named
#
# SETTINGS is a shell file, the same on all machines. It must set the first three of these, and may set the rest.
set -euo pipefail

hosts=()             # the servers
work=                # a folder for the node's data and log
results=             # and one for what is kept
zones=3              # the servers take turns among so many
coordinators=0       # clients connect to so many servers, those after the seeds; 0 is all
fronts=()            # or to these
empty=0              # the first so many servers hold no data
head_start=0         # seconds that the seeds get to start and compile, before the other servers call on them
starts_per_second=20 # of those others, or 0 if they all start together
load_options=()      # for `bench --load-only`, such as --groups
bench_options=()     # for the run, such as --join-rate
checks=(--check-writes --check-all --check-seconds 10)
ramp=0 warmup=30     # seconds; the first is part of the second
healthy=60           # timed seconds before the first fault
faults=()            # in turn, of kill, pause, assembler, zone, outage (a whole zone), return, which starts the killed again, and none
turn=45 pause=20     # seconds from one fault to the next, and of a pause
zone_victims=10
looks=()             # seconds into the run at which each server saves its metrics and counters. A look shows in the p99, so have them in the warm-up
watched=             # if set, servers record their pauses and queries, and their threads, disks and links every few seconds.
                     # That is too dear for machines of one core, for which `at-looks` reads the last three only at the looks
timelines=400        # the most queries of one server that a window keeps
cores_each=0         # in a rehearsal, each server gets so many cores, from this one on, and the client the rest. With 0 they share all
first_core=0
transport_port=9440 http_port=9240 sql_port=5440
cutline=$(cd "$(dirname "$0")/../../.." && pwd)/bin/cutline
bind=0.0.0.0 cpus=cpu
. "$(dirname "$0")/full-size.sh"
# shellcheck source=/dev/null
. "$1"
shift

count=${#hosts[@]}
seeds=$((count < 5 ? count : 5))
if ((coordinators > 0)); then fronts=("${hosts[@]:seeds:coordinators}"); elif ((${#fronts[@]} == 0)); then fronts=("${hosts[@]}"); fi
mkdir -p "$work" "$results"

# addresses PORT HOST...
addresses() {
  local port=$1 list
  shift
  list=$(printf "%s:$port," "$@")
  echo "${list%,}"
}

sleep_until() {
  local left=$(($1 * 1000 - $(date +%s%3N)))
  if ((left > 0)); then sleep "$((left / 1000)).$(printf %03d $((left % 1000)))"; fi
}

start_node() {
  local options=(--name "${hosts[$1]}" --zone "zone$(($1 % zones))" --data "$work/data" --insecure --bind "$bind"
    --advertise "${hosts[$1]}" --seeds "$(addresses "$transport_port" "${hosts[@]:0:seeds}")"
    --transport-port "$transport_port" --http-port "$http_port" --sql-port "$sql_port")
  if (($1 < empty)); then options+=(--no-data); fi
  if [[ " ${fronts[*]} " != *" ${hosts[$1]} "* ]]; then options+=(--no-queries); fi
  local watching=(-Dorg.slf4j.simpleLogger.log.io.cutline.exec.coordinator.QueryTimeline=debug "-Xlog:safepoint:file=$work/pauses-%p:timemillis")
  CUTLINE_JAVA_OPTS="${watched:+${watching[*]}} ${CUTLINE_JAVA_OPTS:-}" "$cutline" node "${options[@]}" >> "$work/node.log" 2>&1 < /dev/null &
  echo $! > "$work/pid"
}

# Every five seconds, and without starting a process: the time, the machine's busy and stolen ticks and all of them, the node's,
# those idle with the disk at work, and the node's in the kernel.
sample_cpu() {
  local cpu user nice system idle io irq softirq steal pid process
  exec 3<> <(:)
  while [ -e "$work/pid" ]; do
    local busy=0 stolen=0 rest=0 disk=0
    while read -r cpu user nice system idle io irq softirq steal _ && [[ $cpu == cpu* ]]; do
      if [[ " $cpus " == *" $cpu "* ]]; then
        busy=$((busy + user + nice + system + irq + softirq)) stolen=$((stolen + steal)) rest=$((rest + idle + io)) disk=$((disk + io))
      fi
    done < /proc/stat
    read -r pid < "$work/pid" && read -ra process < "/proc/$pid/stat" || process=()
    echo "$EPOCHSECONDS $busy $stolen $((busy + stolen + rest)) $((${process[13]:-0} + ${process[14]:-0})) $disk ${process[14]:-0}"
    read -rt 5 -u 3 || true
  done
}

# Only a node that has led the metadata need ask. The long list is read to its end, or curl could fail on a closed pipe.
is_assembler() {
  grep -q 'Leading the metadata' "$work/node.log" &&
    curl -s -m 8 "http://${hosts[$1]}:$http_port/_cat/nodes?h=name,cut_assembler" | grep -E "^${hosts[$1]} +true" > /dev/null
}

# is_victim N FAULT. Those of kill, pause and zone are in one zone, and so share no group. The last are spread over the list.
is_victim() {
  local stride=$((zones * ((count - seeds) / zones / zone_victims))) from_last=$((count - 1 - 2 * zones - $1))
  case $2 in
    kill) (($1 == count - 1)) ;;
    pause) (($1 == count - 1 - zones)) ;;
    assembler) is_assembler "$1" ;;
    zone) ((from_last >= 0 && from_last % stride == 0 && from_last / stride < zone_victims)) ;;
    outage) (($1 % zones == 0)) ;;
    *) false ;;
  esac
}

# look N TIME. The zones take turns, so that no two replicas of a group are held up at once.
look() {
  local after
  for after in "${looks[@]}"; do
    sleep_until $(($2 + after + $1 % zones))
    if [ "$watched" = at-looks ]; then python3 "$(dirname "$0")/machine.py" "$work/pid" once >> "$work/machine"; fi
    echo "look $after $EPOCHREALTIME"
    curl -s -m 8 "http://${hosts[$1]}:$http_port/metrics" | grep -Ev '^#|_bucket|[{,](group|shard|peer)=| 0(\.0)?$' || true
  done >> "$work/metrics"
}

suffer_faults() {
  local number=$1 at=$(($2 + warmup + healthy)) fault killed=
  look "$@" &
  for fault in "${faults[@]}"; do
    if [ "$fault" = assembler ]; then sleep_until $((at - 10)); fi
    if [ "$fault" = return ] && [ -n "$killed" ]; then
      sleep_until "$at"
      echo "up $EPOCHREALTIME" >> "$work/faults"
      start_node "$number"
      killed=
    elif [ -z "$killed" ] && is_victim "$number" "$fault"; then
      sleep_until "$at"
      echo "down $EPOCHREALTIME" >> "$work/faults"
      if [ "$fault" = pause ]; then
        kill -STOP "$(< "$work/pid")"
        sleep_until $((at + pause))
        kill -CONT "$(< "$work/pid")"
        echo "up $EPOCHREALTIME" >> "$work/faults"
      else
        kill -KILL "$(< "$work/pid")"
        killed=yes
      fi
    fi
    at=$((at + turn))
  done
}

bench() {
  "$cutline" bench --records "$work/records" --http "$(addresses "$http_port" "${fronts[@]}")" \
    --sql "$(addresses "$sql_port" "${fronts[@]}")" "$@"
}

note() {
  echo "$EPOCHSECONDS $*" | tee -a "$results/events"
}

note_lines() {
  while IFS= read -r line; do note "$line"; done
}

found() {
  local health="http://${fronts[0]}:$http_port/_cluster/health"
  note "started"
  until "$cutline" admin init --http "${hosts[0]}:$http_port"; do
    if curl -s -m 5 "http://${hosts[0]}:$http_port/" | grep -q '"cluster_uuid" *: *"[0-9a-f]'; then break; fi
    sleep 1
  done
  note "founded"
  # While hundreds join, some are listed as down for a moment. An index that was placed then would have to move.
  local needed=$((count > 100 ? 8 : 1)) in_a_row=0
  while ((in_a_row < needed)); do
    sleep 1
    if curl -s -m 20 "$health" | grep -Eq "\"number_of_nodes\" *: *$count\b"; then in_a_row=$((in_a_row + 1)); else in_a_row=0; fi
  done
  note "joined"
  # shellcheck disable=SC2046  # Its lines are to become one.
  note "connecting to a server takes, in seconds:" $(for host in "${fronts[@]:0:8}"; do
    curl -s -m 5 -o /dev/null -w '%{time_connect} ' "http://$host:$http_port/"
  done)
}

load() {
  found
  bench --load-only "${load_options[@]}" | note_lines
  note "loaded"
}

start() {
  echo "${hosts[$1]}" > "$work/name"
  if (($1 >= seeds)); then sleep $((head_start + (starts_per_second > 0 ? $1 / starts_per_second : 0))); fi
  start_node "$1"
  sample_cpu >> "$work/cpu" 2> /dev/null &
  if [ -n "$watched" ] && [ "$watched" != at-looks ]; then python3 "$(dirname "$0")/machine.py" "$work/pid" >> "$work/machine" 2>&1 < /dev/null & fi
}

restart() {
  kill "$(< "$work/pid")" 2> /dev/null || true
  while [ -e "/proc/$(< "$work/pid")/exe" ]; do sleep 0.2; done
  start_node "$1"
}

collect() {
  touch "$work/faults" "$work/metrics"
  cp "$work/name" "$work/cpu" "$work/faults" "$results"
  grep -m 1 'model name' /proc/cpuinfo | cut -d : -f 2 > "$results/processor"
  gzip < "$work/metrics" > "$results/metrics.gz"
  grep -v ' is up$\| QueryTimeline - ' "$work/node.log" | cut -c 1-240 | tail -n 4000 | gzip > "$results/log.gz"
}

window() {
  collect
  echo "$1 $2" > "$results/window"
  awk -v from="$1" -v to="$2" '$2 + 0 >= from && $2 + 0 <= to' "$work/machine" | gzip > "$results/machine.gz"
  awk -F '[][]' -v from="$1" -v to="$2" '$2 / 1000 >= from && $2 / 1000 <= to && sub(/.*Total: /, "") { printf "%.0f\n", $0 / 1000 }' \
    "$work"/pauses-* > "$results/pauses"
  awk -v from="$(date -d "@$1" +%FT%T)" -v to="$(date -d "@$2" +%FT%T)" '$1 >= from && $1 < to && / QueryTimeline - /' "$work/node.log" |
    shuf -n "$timelines" | gzip > "$results/timelines.gz"
}

timed_run() {
  note "timed $(($1 + warmup)) $healthy $turn ${faults[*]}"
  printf '%s\n' "${fronts[@]}" > "$results/coordinators"
  bench --skip-load --start-at "$(date -u -d "@$1" +%FT%TZ)" --ramp "$ramp" --warmup "$warmup" --progress \
    --duration $((healthy + turn * ${#faults[@]})) "${checks[@]}" \
    --json "$results/bench.json" --samples "$results/samples.csv" "${bench_options[@]}" 2>&1 | tee "$results/bench.txt"
}

# as_server N COMMAND...: in a rehearsal, on that server's cores and in its folders. It needs a process of its own.
as_server() {
  local first=$((first_core + $1 * cores_each))
  if ((cores_each > 0)); then
    taskset -pc "$first-$((first + cores_each - 1))" "$BASHPID" > /dev/null
    cpus=$(seq -s ' ' -f cpu%.0f "$first" $((first + cores_each - 1)))
  fi
  bind=${hosts[$1]} work+=/$1 results+=/$1
  mkdir -p "$work" "$results"
  "${@:2}"
}

stop_node() {
  kill -KILL "$(< "$work/pid")" 2> /dev/null || true
  rm -f "$work/pid"
}

on_each_server() {
  local number
  for number in "${!hosts[@]}"; do as_server "$number" "$1" "$number" "${@:2}" & done
}

rehearse() {
  trap 'on_each_server stop_node; wait' EXIT
  on_each_server start
  if ((cores_each > 0)); then taskset -pc "$((first_core + count * cores_each))-$((first_core + $(nproc) - 1))" $$ > /dev/null; fi
  load
  local time=$((EPOCHSECONDS + 12))
  on_each_server suffer_faults "$time"
  timed_run "$time" || true
  on_each_server collect
  wait
  python3 "$(dirname "$0")/report.py" "$results"
}

case $1 in
  start) start "$2" ;;
  load) load ;;
  faults) suffer_faults "$2" "$3" ;;
  bench) timed_run "$2" ;;
  collect) collect ;;
  window) window "$2" "$3" ;;
  restart) restart "$2" ;;
  stop) stop_node ;;
  rehearse) rehearse ;;
  serve) serve "$2" ;;
  replace) replace "$2" ;;
  drive) drive "${@:2}" ;;
  *) exec sed -n '2,/^set /s/^# \?//p' "$0" ;;
esac

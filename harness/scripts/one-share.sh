#!/usr/bin/env bash
# Times one node's share of Harborline on this machine: some real-size shards of orders, against all its suppliers and buyers.
# Usage: one-share.sh DIR [ORDER_SHARDS [NODES [HEAP]]]. The defaults need about 100 GB of memory.
# PROFILE=half has half the suppliers and buyers. See docs/internals/benchmark.md.
set -uo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.." || exit
. bin/jdk.sh
find_jdk
java=$JAVA_HOME/bin/java
dir=$1 shards=${2:-34} nodes=${3:-2} heap=${4:-24g} port=${PORT:-5440}
http=http://127.0.0.1:$((port + 1))
# The steps to take, in order. Those after `load` can be repeated on the same folder.
steps=${STEPS:-start load warm age warm mix kinds others warm export stop check}

say() { echo "[$SECONDS s] $*"; }
bench() { bin/cutline bench --cluster "$dir" --json "$dir/bench.json" "$@"; }
alone() { bin/cutline bench alone --records "$dir/bench" --cluster "$dir/cluster.json" "$@"; }

total() {
  for ((node = 0; node < nodes; node++)); do curl -s "127.0.0.1:$((port + 1 + 3 * node))/metrics"; done |
    awk -v name="$1" '$1 == name { sum += $2 } END { printf "%d\n", sum }'
}

explain() {
  curl -s "$http/_sql" -H 'content-type: application/json' -d "{\"cache\": false, \"query\": \"EXPLAIN ANALYZE $1\"}" |
    grep -oE '(keys=|time=|A join went)[^"]*'
}

step_start() { bin/cutline cluster start --dir "$dir" --nodes "$nodes" --heap "$heap" --base-port "$port"; }
step_stop() { bin/cutline cluster stop --dir "$dir"; }

step_load() {
  bench --profile "${PROFILE:-full}" --order-shards "$shards" --replicas 0 --create-only \
    --groups "orders=$(((shards + 1) / 2)),suppliers=16,buyers=4"
  for ((node = 0; node < nodes; node++)); do
    CUTLINE_TOOL_OPTS="-Xmx2g -XX:+UseParallelGC" bin/cutline bench fill --records "$dir/bench" --node "n$node" \
      --http "127.0.0.1:$((port + 1 + 3 * node))" --sql "127.0.0.1:$((port + 3 * node))" | tail -1 &
  done
  wait
}

# Until a round in which every join found its index.
step_warm() {
  local before round
  for ((round = 0; round < 12; round++)); do
    before=$(total cutline_joins_declined_total)
    alone --connections 4 --duration 15 | tail -1
    say "declined: $(($(total cutline_joins_declined_total) - before))"
    if (($(total cutline_joins_declined_total) == before)); then break; fi
  done
}

step_age() {
  bench --skip-load --supplier-changes "${CHANGES:-3600000}" --join-rate 0 --warmup 0 --duration 1 | tail -1
}

step_mix() {
  for rate in ${RATES:-100 0 300}; do
    bench --skip-load --join-rate "$rate" --connections 300 --warmup 10 --duration 20
  done
}

step_kinds() {
  for kind in latest spend top buyer search threeway idle; do alone --query "$kind" --duration 6; done
}

# What each shape sends, and filters on columns that the order was not chosen for.
step_others() {
  local from="FROM orders o JOIN suppliers s ON o.domain = s.domain" recent="o.created_at >= '2026-07-01'" filter
  for filter in "s.country = 'DE' AND s.rating >= 4.5" "s.employees BETWEEN 100 AND 180" "s.rating = 2.5"; do
    say "$filter"
    for _ in 1 2 3 4 5; do explain "SELECT s.category, count(*), sum(o.amount_cents) $from WHERE $filter AND $recent GROUP BY 1"; done | tail -3
  done
}

step_export() {
  local jars=(build/harness-*/postgresql-*.jar)
  alone --query export
  "$java" -cp "${jars[0]}" harness/scripts/ExportRate.java 127.0.0.1 "$port" $((port + 1)) 2
}

step_check() {
  local parts=8 part
  bin/cutline bench parts --records "$dir/bench" divide "$parts" "${ANSWERS:-400}" || return
  for ((part = 0; part < parts; part++)); do
    CUTLINE_TOOL_OPTS="-XX:MaxRAMPercentage=10 -XX:+UseParallelGC" \
      bin/cutline bench parts --records "$dir/bench/parts/$part" answer "$part/$parts" >/dev/null &
  done
  wait
  bin/cutline bench parts --records "$dir/bench" judge "$parts"
}

for step in $steps; do
  say "$step"
  "step_$step"
done

#!/usr/bin/env bash
# Times one node of Cutline beside ClickHouse and DuckDB, and compares their answers. See README.md.
# Usage: run.sh WORK [OPTIONS OF bench race]
set -euo pipefail
here=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
cutline=$here/../../../bin/cutline
work=$(realpath -m "$1")
shift
cores=${CORES:-0-23} client_cores=${CLIENT_CORES:-24-31} seed=${SEED:-$RANDOM} profile=${PROFILE:-slice}
library=$work/npm/node_modules/@chdb/lib-linux-x64-gnu/libchdb.so

mkdir -p "$work"
rm -f "$work/results.tsv"
"$cutline" build
[[ -e $library ]] || npm install --prefix "$work/npm" --ignore-scripts --no-audit --no-fund chdb@3.4.0
race=(bench race --work "$work" --profile "$profile" --seed "$seed" --cores "$(taskset -c "$cores" nproc)" "$@")

stop_node() {
  if [[ -e $work/cutline/cluster.json ]]; then "$cutline" cluster stop --dir "$work/cutline"; fi
  rm -rf "$work/cutline"
}
trap stop_node EXIT

for ((round = 0; round < ${ROUNDS:-1}; round++)); do
  rm -rf "$work/duckdb" "$work/clickhouse"
  taskset -c "$cores" "$cutline" cluster start --nodes 1 --heap "${HEAP:-12g}" --dir "$work/cutline" --base-port "${PORT:-13500}"
  taskset -c "$client_cores" "$cutline" bench --cluster "$work/cutline" --profile "$profile" --replicas 0 --seed "$seed" --load-only \
    --json "$work/load.json"
  taskset -c "$client_cores" "$cutline" "${race[@]}" --name cutline --cluster "$work/cutline/cluster.json" > /dev/null
  stop_node
  taskset -c "$cores" "$cutline" "${race[@]}" --name duckdb --layout "$here/duckdb.sql"
  taskset -c "$cores" "$cutline" "${race[@]}" --name clickhouse --layout "$here/clickhouse.sql" --chdb "$library"
done

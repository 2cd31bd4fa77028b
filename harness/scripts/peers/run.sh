#!/usr/bin/env bash
# Times one node of Cutline beside ClickHouse and DuckDB, and compares their answers. See README.md.
# Usage: run.sh WORK [OPTIONS OF bench race]
set -euo pipefail
here=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
cutline=$here/../../../bin/cutline
work=$(realpath -m "${1:?usage: run.sh WORK [OPTIONS OF bench race]}")
shift
cores=${CORES:-0-23} client_cores=${CLIENT_CORES:-24-31}
read -ra engines <<< "${ENGINES:-cutline duckdb clickhouse}"
library=$work/npm/node_modules/@chdb/lib-linux-x64-gnu/libchdb.so

# What has been loaded stays for later runs, which must therefore have the same rows.
mkdir -p "$work/loaded"
[[ -e $work/rows ]] || echo "${PROFILE:-slice} ${SEED:-$RANDOM}" > "$work/rows"
read -r profile seed < "$work/rows"
if [[ ${PROFILE:-$profile} != "$profile" || ${SEED:-$seed} != "$seed" ]]; then
  echo "$work is for $profile with the seed $seed. Delete it, or name another folder." >&2
  exit 2
fi
race=(bench race --work "$work" --profile "$profile" --seed "$seed" --cores "$(taskset -c "$cores" nproc)")

# Each mix has its own results.
mix=usual
[[ " $* " != *" --wide "* ]] || mix=wide
ln -sfn "$mix.tsv" "$work/results.tsv"

launcher_of() {
  if [[ $1 == other ]]; then echo "${OTHER:?must name a checkout of Cutline}/bin/cutline"; else echo "$cutline"; fi
}

node=
start_node() {
  local port=()
  node=$1
  # A loaded node keeps its ports.
  [[ -e $work/$node ]] || port=(--base-port "${PORT:-13500}")
  taskset -c "$cores" "$(launcher_of "$node")" cluster start --nodes 1 --heap "${HEAP:-12g}" --dir "$work/$node" "${port[@]}" >&2
}

stop_node() {
  if [[ -n $node && -e $work/$node/cluster.json ]]; then "$(launcher_of "$node")" cluster stop --dir "$work/$node" >&2; fi
  node=
}
trap stop_node EXIT

# Runs one engine in its folder of WORK.
run_peer() {
  local engine=$1 how=()
  shift
  [[ $engine != clickhouse ]] || how=(--chdb "$library")
  taskset -c "$cores" "$cutline" "${race[@]}" --name "$engine" --layout "$here/$engine.sql" "${how[@]}" "$@"
}

load() {
  local engine=$1
  case $engine in
    cutline | other)
      start_node "$engine"
      taskset -c "$client_cores" "$cutline" bench --cluster "$work/$engine" --profile "$profile" --replicas 0 --seed "$seed" \
        --load-only --json "$work/$engine-load.json" >&2
      stop_node
      ;;
    clickhouse)
      [[ -e $library ]] || npm install --prefix "$work/npm" --ignore-scripts --no-audit --no-fund chdb@3.4.0 >&2
      run_peer "$engine" --load-only >&2
      ;;
    *) run_peer "$engine" --load-only >&2 ;;
  esac
}

time_on_a_copy() {
  local engine=$1
  shift
  cp -a --reflink=auto "$work/loaded/$engine" "$work/$engine"
  case $engine in
    cutline | other)
      start_node "$engine"
      taskset -c "$client_cores" "$cutline" "${race[@]}" --name "$engine" --cluster "$work/$engine/cluster.json" "$@"
      stop_node
      ;;
    *) run_peer "$engine" "$@" ;;
  esac
  rm -rf "${work:?}/$engine"
}

for engine in "${engines[@]}"; do
  case $engine in
    cutline | other) "$(launcher_of "$engine")" build ;;
    duckdb | clickhouse) ;;
    *) echo "ENGINES may name cutline, other, duckdb and clickhouse, but not $engine" >&2 && exit 2 ;;
  esac
  rm -rf "${work:?}/$engine"
  if [[ ! -e $work/loaded/$engine ]]; then
    load "$engine"
    mv "$work/$engine" "$work/loaded/$engine"
  fi
done
for ((round = 0; round < ${ROUNDS:-1}; round++)); do
  for engine in "${engines[@]}"; do
    time_on_a_copy "$engine" "$@"
  done
done

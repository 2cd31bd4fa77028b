#!/usr/bin/env bash
# Times the first seconds of traffic after a load, and after a restart of all nodes. See docs/internals/benchmark.md.
#
#   harness/scripts/cold-start.sh [rides|helpdesk|bank] [options of bench]
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")/../.."
node_cores=${NODE_CORES:-0-23} generator_cores=${GENERATOR_CORES:-24-31}
dir=$(mktemp -d)
trap 'bin/cutline cluster stop --dir "$dir" > /dev/null; rm -rf "$dir"' EXIT

start() {
  TIMEFORMAT="ports open after %1R s"
  time taskset -c "$node_cores" bin/cutline cluster start --dir "$dir" "$@" > /dev/null
}

offer() {
  taskset -c "$generator_cores" bin/cutline bench "$@" --cluster "$dir" --warmup 0 --duration 20
}

echo "== after a load"
start --nodes 6 --heap 3g --base-port "${BASE_PORT:-19000}" 2>&1
offer "$@"
echo "== after a restart"
bin/cutline cluster stop --dir "$dir" > /dev/null
start 2>&1
offer "$@" --skip-load

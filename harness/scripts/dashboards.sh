#!/usr/bin/env bash
# Runs one of the dashboard workloads on Cutline or on PostgreSQL, and ends with a short summary. See docs/internals/benchmark.md.
#
# Usage: dashboards.sh WORKLOAD cutline|postgres [standard|shard] [more options of `bin/cutline bench WORKLOAD`]
#
#   standard   about 4 million documents, on six nodes with three copies, or one PostgreSQL server, on cores 0-23
#   shard      the largest index is one shard of 8.3 million documents, on one node or server, on cores 0-7
#
# SERVER_CORES and CLIENT_CORES (24-31) choose other cores, and WARMUP and DURATION other times, in seconds.
set -uo pipefail

workload=${1:?which workload?} engine=${2:?cutline or postgres?} profile=${3:-standard}
shift $(($# < 3 ? $# : 3))
case $profile in
  standard) options=(--node-cores "${SERVER_CORES:-0-23}" --warmup "${WARMUP:-30}" --duration "${DURATION:-60}") ;;
  shard)
    options=(--node-cores "${SERVER_CORES:-0-7}" --warmup "${WARMUP:-20}" --duration "${DURATION:-30}"
      --real-shard --nodes 1 --replicas 0 --heap 12g)
    ;;
  *) echo "no such profile: $profile" >&2 && exit 2 ;;
esac
case $engine in
  cutline) ;;
  postgres) options+=(--postgres --skip-check) ;;
  *) echo "no such engine: $engine" >&2 && exit 2 ;;
esac

log=$(mktemp)
trap 'rm -f "$log"' EXIT
"$(dirname "$0")/../../bin/cutline" bench "$workload" "${options[@]}" --generator-cores "${CLIENT_CORES:-24-31}" "$@" 2>&1 | tee "$log"
status=$?

echo "== $workload on $engine, $profile: exit $status after $SECONDS s; each line has joins/s, p50 and p99 in ms"
awk '/^from / { timeline = timeline " " $6; next }
     /^(Loaded|Cores|Checked)/ { print; next }
     /failed like|^WRONG|Exception/ { if (troubles++ < 2) print substr($0, 1, 120); next }
     /^RESULT/ { print "p99 by 10 s:" timeline
                 print "RESULT joins/s=" $2, "refused=" $6, "failed=" $7, "bulks/s=" $9, "bulk_p99_ms=" $11, "join_p50_ms=" $3, "join_p99_ms=" $4
                 rows = 0; next }
     /joins\/s/ { rows = 1; next }
     rows { name = substr($0, 1, 15); $0 = substr($0, 16); sub(/ +$/, "", name); print name, $1, $2, $3 }' "$log" | head -c 1400
exit $status

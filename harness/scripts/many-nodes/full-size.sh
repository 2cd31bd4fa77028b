# shellcheck shell=bash disable=SC2154  # step.sh sets the variables.
# The steps `serve` and `drive` of step.sh, which includes this file. Each machine publishes a folder over HTTP, and waits for
# the files that it needs in the others'. If a stage fails the nodes stay up, and `drive` can be given the stages that are left.

client=               # the client's host. SETTINGS must set this too, and may set the rest
files_port=8240
replicas=2
warm_rounds=20        # the most rounds of warming, which ends sooner once every join finds its index and those have stopped growing
warm_connections=16
supplier_changes=3600000 # an hour's worth, made before anything is timed
round=20              # seconds for each, and for the writes alone
rates=(25 50 100 200) # joins a second, tried in turn for $warmup and $healthy seconds each
p99_ms=1000
each_kind=10          # seconds for which each kind of query runs alone
burst_seconds=120     # of joins at the usual rate, straight after the supplier changes of the stage `burst`
wide_rate=2           # queries a second in the stage `wide`
export_limit=300      # seconds
check_by=3600         # seconds from the start of `drive`. The stages before the check are cut short, so that it begins by then
checked=3000          # answers
check_heap=24g        # a part takes about 80 bytes for each order and 400 for each supplier. The node is stopped first

kinds=(latest spend top buyer search threeway idle)
stages=(fill warm age writes search kinds plans export check)

publish_folder() {
  mkdir -p "$work/public"
  if ! curl -sfo /dev/null "http://localhost:$files_port/"; then
    python3 -m http.server --directory "$work/public" "$files_port" > /dev/null 2>&1 < /dev/null &
    echo $! > "$work/publisher"
  fi
}

# publish NAME FOLDER FILE...
publish() {
  tar cf "$work/public/$1.unfinished" -C "$2" "${@:3}"
  mv "$work/public/$1.unfinished" "$work/public/$1.tar"
}

# await HOST NAME FOLDER: unpacks what that host publishes, once it does.
await() {
  mkdir -p "$3"
  until curl -sf -m 600 -o "$3.$2.tar" "http://$1:$files_port/$2.tar"; do sleep 2; done
  tar xf "$3.$2.tar" -C "$3"
  rm "$3.$2.tar"
}

# tool COMMAND OPTION...: a subcommand of bench, on this machine's records.
tool() {
  "$cutline" bench "$1" --records "$work/records" "${@:2}"
}

# The time, the data's megabytes, the megabytes that are free, and the node's resident kilobytes.
sample_space() {
  while [ -e "$work/pid" ]; do
    echo "$EPOCHSECONDS $(du -sm "$work/data" | cut -f 1) $(df -m --output=avail "$work" | tail -n 1) $(ps -o rss= -p "$(< "$work/pid")")"
    sleep 10
  done
}

# The time, and the state of each of the node's projections.
sample_projections() {
  while [ -e "$work/pid" ]; do
    curl -s -m 3 "http://localhost:$http_port/_cat/projections" | sed "s/^/$EPOCHSECONDS /" || true
    sleep 3
  done
}

start_sampled() {
  publish_folder
  start "$1"
  sample_space >> "$results/space" 2> /dev/null &
  if [ -n "$watched" ]; then sample_projections >> "$work/projections" 2> /dev/null & fi
}

serve() {
  start_sampled "$1"
  await "$client" created "$work/records"
  CUTLINE_TOOL_OPTS="-Xmx1g -XX:+UseParallelGC" tool fill --node "${hosts[$1]}" --http "localhost:$http_port" \
    --sql "localhost:$sql_port" > "$results/fill" 2>&1 || true
  publish filled "$results" fill
  answer_part "$1"
}

# An empty machine in a lost one's place gets its shards from the others, and must not load them again.
replace() {
  start_sampled "$1"
  answer_part "$1"
}

answer_part() {
  local pid
  await "$client" "part-$1" "$work/records"
  pid=$(< "$work/pid")
  rm "$work/pid"
  disown -a
  kill -KILL "$pid" || true
  collect
  CUTLINE_TOOL_OPTS="-Xms$check_heap -Xmx$check_heap -XX:+UseParallelGC -XX:NewRatio=5" tool parts answer "$1/$count" > "$results/check" 2>&1 &&
    cp "$work/records/partials" "$results" || true
  publish results "$results" .
}

# time_left MOST: the seconds that something may take, which is at least 1.
time_left() {
  local left=$((check_by - SECONDS))
  echo $((left < 1 ? 1 : left < $1 ? left : $1))
}

# alone LIMIT OPTION...: it writes nothing, so to cut it short loses only its answers. Its few connections go to other nodes each time.
alone() {
  local some
  mapfile -t some < <(shuf -e "${fronts[@]}")
  timeout --foreground "$(time_left "$1")" "$cutline" bench alone --records "$work/records" --http "$(addresses "$http_port" "${some[@]}")" \
    --sql "$(addresses "$sql_port" "${some[@]}")" "${@:2}" 2>&1 | note_lines || note "failed or out of time: ${*:2}"
}

# snapshot NAME: keeps every node's metrics, but for the histograms.
snapshot() {
  mkdir -p "$results/metrics/$1"
  printf '%s\n' "${hosts[@]}" | xargs -P 40 -I HOST sh -c \
    "curl -s -m 20 http://HOST:$http_port/metrics | grep -v '^#\|_bucket' > '$results/metrics/$1/HOST' || true"
  date +%s.%N > "$results/metrics/$1.time"
}

# total SNAPSHOT METRIC
total() {
  awk -v name="$2" '$1 == name { sum += $2 } END { printf "%.0f\n", sum }' "$results/metrics/$1"/*
}

sql() {
  note "$1"
  curl -s -m "$(time_left 60)" "http://${fronts[0]}:$http_port/_sql" -H 'Content-Type: application/json' -d "{\"query\": \"$1\", \"cache\": false}" |
    python3 -c 'import json, sys; answer = json.load(sys.stdin); print(*(row[0] for row in answer.get("rows", [])), answer.get("stats", answer), sep="\n")' |
    note_lines || note "failed or out of time"
}

# For each index, how many nodes hold how many of its shards. A disk has no room for a second share of the orders.
note_placement() {
  # shellcheck disable=SC2046  # Its lines are to become one.
  note "placement:" $(curl -s -m 20 "http://${fronts[0]}:$http_port/_cat/shards?h=index,node" | sort | uniq -c |
    awk '{ nodes[$2 " " $1]++ } END { for (key in nodes) print key " on each of " nodes[key] ";" }' | sort)
}

stage_fill() {
  found
  bench --create-only --replicas "$replicas" "${load_options[@]}" | note_lines
  note_placement
  publish created "$work/records" loaded.json leaders.json
  for host in "${hosts[@]}"; do
    await "$host" filled "$results/servers/$host"
    note "$host: $(tail -n 1 "$results/servers/$host/fill")"
  done
  tool fill --http "${fronts[0]}:$http_port" --sql "${fronts[0]}:$sql_port"
  note_placement
  note "loaded"
}

stage_warm() {
  local bytes=0 declined=0 bytes_before declined_before number
  for ((number = 1; number <= warm_rounds; number++)); do
    alone $((round + 120)) --connections "$warm_connections" --duration "$round"
    snapshot warm
    bytes_before=$bytes bytes=$(total warm 'cutline_memory_bytes{use="projections"}')
    declined_before=$declined declined=$(total warm cutline_joins_declined_total)
    note "round $number: the projections take $((bytes >> 20)) MB, and $((declined - declined_before)) joins found no index"
    if ((declined == declined_before && bytes < bytes_before + bytes_before / 200)); then break; fi
  done
}

stage_age() {
  bench --skip-load --check-later --supplier-changes "$supplier_changes" --join-rate 0 --warmup 0 --duration 1 --json "$work/age.json" |
    grep --line-buffered '^Offering' | note_lines
}

# offer NAME SECONDS OPTION...: one run beside the writes, between two snapshots.
offer() {
  snapshot "$1-before"
  bench --skip-load --progress --duration "$2" --json "$results/$1.json" --samples "$results/$1.csv" "${@:3}" 2>&1 | note_lines || true
  snapshot "$1-after"
}

stage_mix() {
  offer "mix-$EPOCHSECONDS" "$healthy" --check-later --ramp "$ramp" --warmup "$warmup" "${bench_options[@]}"
}

# In place of `age`, to see what the changes do to the joins that follow.
stage_burst() {
  offer burst "$burst_seconds" --check-later --supplier-changes "$supplier_changes" --warmup 0 "${bench_options[@]}"
}

# Nothing can check these answers at this size.
stage_wide() {
  offer "wide-$EPOCHSECONDS" "$healthy" --wide --check-seconds 0 --join-rate "$wide_rate" --warmup "$warmup"
}

stage_writes() {
  bench --skip-load --check-later --join-rate 0 --warmup "$warmup" --duration "$round" --json "$results/writes.json" "${bench_options[@]}" |
    grep --line-buffered '^Offering\|^RESULT' | note_lines
}

# A writer cannot be cut short without losing its log, so the rates that would not fit are left out.
stage_search() {
  local fitting=$(($(time_left "$check_by") / (warmup + healthy + 5)))
  if ((fitting == 0)); then return; fi
  snapshot search-before
  bench --skip-load --check-later --find-rate "$p99_ms" --find-among "$(IFS=, && echo "${rates[*]:0:fitting}")" \
    --ramp "$ramp" --warmup "$warmup" --duration "$healthy" --json "$results/bench.json" "${bench_options[@]}" 2>&1 | note_lines || true
  snapshot search-after
}

# The first pair of snapshots shows what the nodes use with nothing to do.
stage_kinds() {
  snapshot quiet-before
  sleep 5
  snapshot quiet-after
  for kind in "${kinds[@]}"; do
    snapshot "$kind-before"
    alone $((each_kind + 20)) --query "$kind" --connections 8 --duration "$each_kind"
    snapshot "$kind-after"
  done
}

# A heavy query of each kind, and a `latest` whose plan differs.
examples() {
  local join="orders o JOIN suppliers s ON o.domain = s.domain" german="s.country = 'DE' AND s.rating >= 3"
  local year="o.created_at >= '2026-01-01'" sums="count(*), sum(o.amount_cents)"
  local latest="o._id, o.amount_cents, o.created_at, s.name FROM $join" newest="ORDER BY o.created_at DESC, o._id, s._id LIMIT 100"
  printf 'SELECT %s\n' \
    "s.category, $sums FROM $join WHERE $german AND $year GROUP BY 1" \
    "s.domain, sum(o.amount_cents) FROM $join WHERE s.category = 'cat00' AND s.verified AND o.status = 'open' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20" \
    "$latest WHERE $german $newest" \
    "$latest WHERE s.country = 'C39' AND s.rating >= 4.5 $newest" \
    "o._id, o.status, s.name, s.rating FROM ${join/JOIN/LEFT JOIN} WHERE o.buyer_id = 1000 AND $year" \
    "$sums FROM $join WHERE match(s.name, 'a') AND o.status <> 'cancelled'" \
    "b.region, $sums FROM $join JOIN buyers b ON o.buyer_id = b.buyer_id WHERE $german AND b.tier = 't0' AND $year GROUP BY 1" \
    "count(*) FROM suppliers s WHERE s.country = 'DE' AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.domain = s.domain AND $year)"
}

stage_plans() {
  local query
  while IFS= read -r query; do sql "EXPLAIN ANALYZE $query"; done < <(examples)
}

stage_export() {
  alone "$export_limit" --query export
}

stage_check() {
  local number options=()
  mapfile -t options < <(awk '$2 == "timed" { for (i = 6; i <= NF; i++) printf "@%d\n", $3 + $4 + $5 * (i - 6) }' "$results/events" |
    date -u -f - +--fault-at=%FT%TZ)
  tool parts divide "$count" "$checked" "${options[@]}" | note_lines
  for number in "${!hosts[@]}"; do publish "part-$number" "$work/records/parts/$number" .; done
  for number in "${!hosts[@]}"; do
    await "${hosts[number]}" results "$results/servers/${hosts[number]}"
    note "${hosts[number]}: $(paste -s -d ' ' "$results/servers/${hosts[number]}/check")"
    mv "$results/servers/${hosts[number]}/partials" "$work/records/parts/$number"
  done
  tool parts judge "$count" | note_lines
}

drive() {
  publish_folder
  if (($# > 0)); then stages=("$@"); fi
  for stage in "${stages[@]}"; do
    if ((SECONDS >= check_by)) && [ "$stage" != check ]; then continue; fi
    note "stage $stage"
    "stage_$stage"
  done
  note "stage end"
}

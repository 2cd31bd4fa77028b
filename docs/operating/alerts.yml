# Example alerts for Prometheus, for nodes that are scraped as the job "cutline". monitoring.md says what each metric means.
groups:
  - name: cutline
    rules:
      - alert: CutlineNodeUnreachable
        expr: up{job="cutline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped."}
      - alert: CutlineNodeNotReady
        expr: cutline_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is out of touch with the metadata, or has no recent cut."}
      # A voter that is cut off says red by itself, so it takes all of those that can be scraped.
      - alert: CutlineRed
        expr: min(cutline_health{status="red"}) == 1 or absent(cutline_health)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The metadata or some shards have no leader. See the problems in /_cluster/health."}
      - alert: CutlineYellow
        expr: max(cutline_health{status="yellow"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Some replicas are missing or behind."}
      - alert: CutlineCutsAreStale
        expr: cutline_cut_age_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Queries on {{ $labels.instance }} read old data, and fail past 30 s. See cutline.cuts."}
      - alert: CutlineDiskIsFilling
        expr: cutline_disk_free_bytes / cutline_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 15% of its disk left."}
      - alert: CutlineQueriesQueue
        expr: min_over_time(cutline_queries_queued[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Queries have been waiting on {{ $labels.instance }} for five minutes."}
      - alert: CutlineQueriesAreRefused
        expr: sum(rate(cutline_queries_refused_total[5m])) > 0.01 * sum(rate(cutline_query_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of queries are refused for overload."}
      - alert: CutlineQueriesFail
        expr: sum by (cause) (increase(cutline_queries_failed_total{cause=~"unavailable|internal"}[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Queries fail as {{ $labels.cause }}. See cutline.recent_queries."}
      - alert: CutlineWritesAreRefused
        expr: >-
          sum(rate(cutline_http_requests_seconds_count{status=~"429|503", route!~".*(_sql|_ready).*"}[5m])) > 0
          or sum(rate(cutline_bulk_items_refused_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Writers are being told to try again."}
      - alert: CutlineAuditLogLosesLines
        expr: increase(cutline_audit_lines_lost_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its audit log."}
      - alert: CutlineCertificateEnds
        expr: cutline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} ends within 30 days."}

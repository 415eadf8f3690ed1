# Prometheus alerting rules, for a scrape job named "tagflow".
groups:
  - name: tagflow
    rules:
      - alert: TagflowHostDown
        expr: up{job="tagflow"} == 0
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its coflows fail after limits.host_timeout_ms."
      - alert: TagflowDiskFailing
        expr: increase(tagflow_disk_failures_total[10m]) > 0
        annotations:
          summary: "A write or sync failed on {{ $labels.instance }}. Drain the host and check its disk."
      - alert: TagflowDiskUnwritable
        expr: tagflow_disk_unwritable > 0
        annotations:
          summary: "{{ $labels.instance }} cannot write its disk, and refuses to receive. Its log says why."
      - alert: TagflowDiskNearlyFull
        expr: tagflow_disk_free_bytes <= 0.1 * (tagflow_disk_free_bytes + tagflow_disk_used_bytes)
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} will soon refuse coflows for lack of space."
      - alert: TagflowRefusing
        expr: rate(tagflow_call_errors_total{code=~"overloaded|no_space|unavailable"}[5m]) > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is answering calls with {{ $labels.code }}."
      - alert: TagflowUnknownWireVersion
        expr: increase(tagflow_datagrams_wrong_version_total[10m]) + increase(tagflow_messages_unknown_total[10m]) > 0
        annotations:
          summary: "A peer of {{ $labels.instance }} speaks another wire version. Its log names the peer."

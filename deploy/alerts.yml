# Example Prometheus alerts. Scrape /metrics of every induct station under the job name "skerry".
# docs/runbook.md says what to do about each.
groups:
  - name: skerry
    rules:
      - alert: StationDown
        expr: up{job="skerry"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer. Its mirrors answer reads, but its belt stands still."
      - alert: StationNotReady
        expr: skerry_ready == 0 and skerry_drained == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can't save tasks. GET /readyz says why."
      - alert: MirrorBehind
        expr: skerry_mirrors_in_step < skerry_mirrors
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has fewer copies of its ledger than it should."
      - alert: ParcelsRefused
        expr: increase(skerry_http_answers_total{code="429"}[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is full and turns parcels away."
      - alert: QueueNearlyFull
        expr: skerry_tasks_waiting / skerry_queue_limit > 0.75
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Too few robots reach {{ $labels.instance }}."
      - alert: ParcelOverdue
        expr: skerry_tasks_overdue > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A carrier from {{ $labels.instance }} is silent. GET /v1/tasks?overdue=true says where."
      - alert: WrongTokens
        expr: sum by (instance) (increase(skerry_http_answers_total{code="401"}[10m])) > 20
        labels: {severity: ticket}
        annotations:
          summary: "Somebody keeps asking {{ $labels.instance }} with a wrong token."

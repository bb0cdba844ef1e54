# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a station that an operator drained pages nobody
    interval: 1m
    input_series:
      - {series: 'skerry_ready{instance="stuck"}', values: 0x5}
      - {series: 'skerry_drained{instance="stuck"}', values: 0x5}
      - {series: 'skerry_ready{instance="drained"}', values: 0x5}
      - {series: 'skerry_drained{instance="drained"}', values: 1x5}
    alert_rule_test:
      - alertname: StationNotReady
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: stuck, severity: page}
            exp_annotations: {summary: "stuck can't save tasks. GET /readyz says why."}
  - name: the first refusal pages
    interval: 1m
    input_series:
      - {series: 'skerry_http_answers_total{instance="full",method="POST",code="429"}', values: 0 0 0 1}
    alert_rule_test:
      - {alertname: ParcelsRefused, eval_time: 2m, exp_alerts: []}
      - alertname: ParcelsRefused
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: full, method: POST, code: "429", severity: page}
            exp_annotations: {summary: "full is full and turns parcels away."}

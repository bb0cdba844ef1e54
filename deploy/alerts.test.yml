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
  - name: unless it has lost tasks, or its disk is full
    interval: 1m
    input_series:
      - {series: 'skerry_ready{instance="lost"}', values: 0x5}
      - {series: 'skerry_drained{instance="lost"}', values: 1x5}
      - {series: 'skerry_unfit{instance="lost"}', values: 1x5}
    alert_rule_test:
      - alertname: StationNotReady
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: lost, severity: page}
            exp_annotations: {summary: "lost can't save tasks. GET /readyz says why."}
  - name: a stand that has stopped pages at once
    interval: 1m
    input_series:
      - {series: 'skerry_stand_stopped{instance="a"}', values: 0 1}
    alert_rule_test:
      - {alertname: StandStopped, eval_time: 0m, exp_alerts: []}
      - alertname: StandStopped
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations: {summary: "The stand of a needs a person. `skerry status` says what to do."}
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
  - name: a robot is silent only if no station hears it
    interval: 1m
    input_series:
      - {series: 'skerry_robot_silence_limit_seconds{instance="a"}', values: 50x15}
      - {series: 'skerry_robots{instance="a"}', values: 3x15}
      - {series: 'skerry_robot_silence_seconds{instance="a",robot="robot-1"}', values: 0+60x15}
      - {series: 'skerry_robot_silence_seconds{instance="b",robot="robot-1"}', values: 3x15}
      - {series: 'skerry_robot_silence_seconds{instance="a",robot="robot-2"}', values: 0+60x15}
      - {series: 'skerry_robot_charge{instance="b",robot="robot-1"}', values: 0.02x15}
      - {series: 'skerry_eject_silence_seconds{instance="a",eject="eject-1"}', values: 0+60x15}
      - {series: 'skerry_eject_silence_seconds{instance="a",eject="eject-2"}', values: 0+60x15}
      - {series: 'skerry_eject_silence_seconds{instance="b",eject="eject-2"}', values: 30x15}
    alert_rule_test:
      - alertname: RobotSilent
        eval_time: 3m
        exp_alerts:
          - exp_labels: {robot: robot-2, severity: ticket}
            exp_annotations: {summary: "robot-2 has not been heard lately. The console shows where it was last seen."}
      - alertname: RobotNeverHeard
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "Some robot has not been heard since the stations started. `skerry status` names it."
      - alertname: EjectSilent
        eval_time: 3m
        exp_alerts:
          - exp_labels: {eject: eject-1, severity: page}
            exp_annotations: {summary: "eject-1 is silent. Redirect its parcels, or they will be undeliverable."}
      - alertname: BatteryLow
        eval_time: 3m
        exp_alerts:
          - exp_labels: {robot: robot-1, severity: ticket}
            exp_annotations: {summary: "robot-1 is nearly flat, and is not charging."}
  - name: no deliveries page only while there is work
    interval: 1m
    input_series:
      - {series: 'skerry_outcomes_total{instance="a",state="delivered"}', values: 7x40}
      - {series: 'skerry_tasks_waiting{instance="a"}', values: 0x20 2x20}
      - {series: 'skerry_tasks_carried{instance="a"}', values: 0x40}
    alert_rule_test:
      - {alertname: DeliveriesStopped, eval_time: 25m, exp_alerts: []}
      - alertname: DeliveriesStopped
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "There is work, but nothing has been delivered for ten minutes."}
  - name: long waits and a missed cutoff
    interval: 1m
    input_series:
      - {series: 'skerry_belt_wait_seconds_bucket{instance="a",le="20.0"}', values: 0+90x20}
      - {series: 'skerry_belt_wait_seconds_bucket{instance="a",le="30.0"}', values: 0+100x20}
      - {series: 'skerry_belt_wait_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x20}
      - {series: 'skerry_missed_cutoffs_total{instance="a"}', values: 0x9 1x10}
    alert_rule_test:
      - alertname: BeltWaitHigh
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The hub's p99 belt wait is over 20 s. Are there too few robots in service?"}
      - {alertname: CutoffMissed, eval_time: 5m, exp_alerts: []}
      - alertname: CutoffMissed
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations: {summary: "A parcel from a has missed its shipping cutoff."}
  - name: a's parcels are at risk from 5m to 9m, and b's only one has missed its cutoff already
    interval: 1m
    input_series:
      - {series: 'skerry_tasks_at_risk{instance="a"}', values: 0x4 2x4 0x5}
      - {series: 'skerry_tasks_past_cutoff{instance="a"}', values: 0x15}
      - {series: 'skerry_tasks_at_risk{instance="b"}', values: 1x15}
      - {series: 'skerry_tasks_past_cutoff{instance="b"}', values: 1x15}
    alert_rule_test:
      - {alertname: CutoffAtRisk, eval_time: 4m, exp_alerts: []}
      - alertname: CutoffAtRisk
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: page}
            exp_annotations: {summary: "2 of a's parcels may miss their cutoffs. `skerry status` lists them."}
      - {alertname: CutoffAtRisk, eval_time: 11m, exp_alerts: []}
  - name: after a restart at 20m, a has missed another cutoff by its first scrape, and b has not
    interval: 1m
    input_series:
      - {series: 'skerry_missed_cutoffs_total{instance="a"}', values: 1x19 stale 1x15}
      - {series: 'skerry_missed_cutoffs_created{instance="a"}', values: 0x19 stale 1230x15}
      - {series: 'skerry_missed_cutoffs_total{instance="b"}', values: 1x19 stale 0x15}
      - {series: 'skerry_missed_cutoffs_created{instance="b"}', values: 0x19 stale 1230x15}
    alert_rule_test:
      - {alertname: CutoffMissed, eval_time: 19m, exp_alerts: []}
      - alertname: CutoffMissed
        eval_time: 22m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations: {summary: "A parcel from a has missed its shipping cutoff."}
      - {alertname: CutoffMissed, eval_time: 32m, exp_alerts: []}
  - name: a station's refusals all come between its start and its first scrape
    interval: 1m
    input_series:
      - {series: 'skerry_http_answers_total{instance="a",code="429"}', values: _x10 4x10}
      - {series: 'skerry_http_answers_created{instance="a",code="429"}', values: _x10 590x10}
    alert_rule_test:
      - alertname: ParcelsRefused
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: a, code: "429", severity: page}
            exp_annotations: {summary: "a is full and turns parcels away."}
      - {alertname: ParcelsRefused, eval_time: 16m, exp_alerts: []}
  - name: station b is cut from the wire, and has missed an undoing and an emptying
    interval: 1m
    input_series:
      - {series: 'skerry_chute_drain_version{instance="a",eject="eject-1"}', values: 4x5}
      - {series: 'skerry_chute_drain_version{instance="b",eject="eject-1"}', values: 2x5}
      - {series: 'skerry_chute_drained{instance="b",eject="eject-1"}', values: 1x5}
      - {series: 'skerry_eject_silence_seconds{instance="a",eject="eject-1"}', values: 0+60x5}
      - {series: 'skerry_chute_full{instance="b",eject="eject-2"}', values: 1x5}
      - {series: 'skerry_chute_drained{instance="b",eject="eject-2"}', values: 0x5}
      - {series: 'skerry_chute_news_age_seconds{instance="b",eject="eject-2"}', values: 0+60x5}
      - {series: 'skerry_eject_silence_seconds{instance="a",eject="eject-2"}', values: 3x5}
    alert_rule_test:
      - {alertname: ChuteFull, eval_time: 5m, exp_alerts: []}
      - alertname: EjectSilent
        eval_time: 5m
        exp_alerts:
          - exp_labels: {eject: eject-1, severity: page}
            exp_annotations: {summary: "eject-1 is silent. Redirect its parcels, or they will be undeliverable."}
  - name: a chute that goes on saying that it is full
    interval: 1m
    input_series:
      - {series: 'skerry_chute_full{instance="a",eject="eject-2"}', values: 1x5}
      - {series: 'skerry_chute_drained{instance="a",eject="eject-2"}', values: 0x5}
      - {series: 'skerry_chute_news_age_seconds{instance="a",eject="eject-2"}', values: 5x5}
      - {series: 'skerry_eject_silence_seconds{instance="a",eject="eject-2"}', values: 0x5}
    alert_rule_test:
      - alertname: ChuteFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {eject: eject-2, severity: page}
            exp_annotations: {summary: "eject-2 is full. Empty it, or parcels with no other chute will be undeliverable."}
  - name: undated submissions are a problem once half of the time is gone
    interval: 1m
    input_series:
      - {series: 'skerry_gets_undated{instance="a"}', values: 1x5}
      - {series: 'skerry_forgetting_ratio{instance="a"}', values: 0.49 0.49 0.5x3}
      - {series: 'skerry_gets_undated{instance="b"}', values: 0x5}
      - {series: 'skerry_forgetting_ratio{instance="b"}', values: 1x5}
    alert_rule_test:
      - {alertname: UndatedSubmissions, eval_time: 1m, exp_alerts: []}
      - alertname: UndatedSubmissions
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "a gets submissions without scanned_at, and refuses those once it forgets tasks."
  - name: a robot's state is that of its newest report
    interval: 1m
    input_series:
      - {series: 'skerry_robot_report_age_seconds{instance="a",robot="robot-0",activity="idle",fault="broker"}', values: 40x5}
      - {series: 'skerry_robot_report_age_seconds{instance="b",robot="robot-0",activity="driving",loaded="1"}', values: 3x5}
      - {series: 'skerry_robot_report_age_seconds{instance="a",robot="robot-1",activity="blocked",fault="blocked"}', values: 2x5}
      - {series: 'skerry_robot_report_age_seconds{instance="b",robot="robot-1",activity="blocked",fault="blocked"}', values: 2x5}
      - {series: 'skerry_robot_report_age_seconds{instance="a",robot="robot-2",activity="estopped"}', values: 1x5}
      - {series: 'skerry_robot_report_age_seconds{instance="a",robot="robot-3",activity="handling"}', values: 1x5}
    promql_expr_test:
      - {expr: 'fleet:use_ratio', eval_time: 3m, exp_samples: [{labels: 'fleet:use_ratio', value: 0.5}]}
      - {expr: 'fleet:held_up_ratio', eval_time: 3m, exp_samples: [{labels: 'fleet:held_up_ratio', value: 0.25}]}
    alert_rule_test:
      - {alertname: FleetStopped, eval_time: 3m, exp_alerts: []}
      - alertname: VehicleFault
        eval_time: 3m
        exp_alerts:
          - exp_labels: {robot: robot-1, fault: blocked, severity: ticket}
            exp_annotations: {summary: "robot-1 has the fault blocked. `skerry status` says what to do."}
  - name: a stopped fleet pages once
    interval: 1m
    input_series:
      - {series: 'skerry_robot_report_age_seconds{instance="a",robot="robot-0",activity="estopped"}', values: 1x5}
      - {series: 'skerry_robot_report_age_seconds{instance="a",robot="robot-1",activity="estopped"}', values: 1x5}
    alert_rule_test:
      - alertname: FleetStopped
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Most robots are under an emergency stop."}

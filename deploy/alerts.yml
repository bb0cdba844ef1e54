# Example Prometheus alerts. prometheus.yml scrapes each station under the job name "skerry", with its name as `instance`.
# docs/console.md says what to do about each.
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
        expr: skerry_ready == 0 and (skerry_drained == 0 or skerry_unfit == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can't save tasks. GET /readyz says why."
      - alert: StandStopped
        expr: skerry_stand_stopped == 1
        labels: {severity: page}
        annotations:
          summary: "The stand of {{ $labels.instance }} needs a person. `skerry status` says what to do."
      - alert: MirrorBehind
        expr: skerry_mirrors_in_step < skerry_mirrors
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has fewer copies of its ledger than it should."
      # increase() misses what a new counter has counted by its first scrape, so a young one is read whole.
      - alert: ParcelsRefused
        expr: >
          increase(skerry_http_answers_total{code="429"}[5m]) > 0
          or (skerry_http_answers_total{code="429"} > 0 and time() - skerry_http_answers_created < 300)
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
      - alert: ParcelWaitsLong
        expr: skerry_longest_wait_seconds > 90
        labels: {severity: ticket}
        annotations:
          summary: "A parcel has lain on the belt of {{ $labels.instance }} for over 90 s."
      - alert: BeltWaitHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(skerry_belt_wait_seconds_bucket[15m]))) > 20
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The hub's p99 belt wait is over 20 s. Are there too few robots in service?"
      - alert: DeliveriesStopped
        expr: >
          sum(increase(skerry_outcomes_total{state="delivered"}[10m])) == 0
          and sum(min_over_time((skerry_tasks_waiting + skerry_tasks_carried)[10m:1m])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "There is work, but nothing has been delivered for ten minutes."
      - alert: CutoffAtRisk
        expr: skerry_tasks_at_risk - skerry_tasks_past_cutoff > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} of {{ $labels.instance }}'s parcels may miss their cutoffs. `skerry status` lists them."
      # A restarted station's counter can be back at its old value by the first scrape, and so show no increase.
      - alert: CutoffMissed
        expr: >
          increase(skerry_missed_cutoffs_total[10m]) > 0 or skerry_tasks_past_cutoff > 0
          or (skerry_missed_cutoffs_total > 0 and time() - skerry_missed_cutoffs_created < 600)
        labels: {severity: ticket}
        annotations:
          summary: "A parcel from {{ $labels.instance }} has missed its shipping cutoff."
      # A station hears only the nodes near it, so a node's silence is the least that any station reports.
      - alert: RobotSilent
        expr: min by (robot) (skerry_robot_silence_seconds) > scalar(max(skerry_robot_silence_limit_seconds))
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.robot }} has not been heard lately. The console shows where it was last seen."
      - alert: RobotNeverHeard
        expr: (count(count by (robot) (skerry_robot_silence_seconds)) or vector(0)) < min(skerry_robots)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some robot has not been heard since the stations started. `skerry status` names it."
      # Each robot that is not silent has one series of 1, with the labels of its newest report.
      - record: robot:state
        expr: group without (instance, job) (bottomk by (robot) (1, skerry_robot_report_age_seconds))
      - record: fleet:use_ratio
        expr: (count(robot:state{loaded="1"} or robot:state{activity="handling"}) or vector(0)) / count(robot:state)
      - record: fleet:held_up_ratio
        expr: (count(robot:state{held_up="1"} or robot:state{activity="blocked"}) or vector(0)) / count(robot:state)
      - alert: VehicleFault
        expr: group by (robot, fault) (robot:state{fault!=""})
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.robot }} has the fault {{ $labels.fault }}. `skerry status` says what to do."
      - alert: FleetStopped
        expr: count(robot:state{activity="estopped"}) > count(robot:state) / 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Most robots are under an emergency stop."
      # A station that is cut from the wire goes on telling what it last knew of a chute.
      - record: eject:drained
        expr: >
          max by (eject) (skerry_chute_drained unless skerry_chute_drain_version
          < on (eject) group_left max by (eject) (skerry_chute_drain_version))
      - record: eject:full
        expr: >
          max by (eject) (skerry_chute_full unless skerry_chute_news_age_seconds - 15
          > on (eject) group_left min by (eject) (skerry_eject_silence_seconds))
      - alert: EjectSilent
        expr: min by (eject) (skerry_eject_silence_seconds) > 50 unless eject:drained == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.eject }} is silent. Redirect its parcels, or they will be undeliverable."
      - alert: ChuteFull
        expr: eject:full == 1 unless eject:drained == 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.eject }} is full. Empty it, or parcels with no other chute will be undeliverable."
      - alert: BatteryLow
        expr: min by (robot) (skerry_robot_charge) < 0.05
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.robot }} is nearly flat, and is not charging."
      - alert: UndatedSubmissions
        expr: skerry_gets_undated == 1 and skerry_forgetting_ratio >= 0.5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gets submissions without scanned_at, and refuses those once it forgets tasks."
      - alert: WrongTokens
        expr: sum by (instance) (increase(skerry_http_answers_total{code="401"}[10m])) > 20
        labels: {severity: ticket}
        annotations:
          summary: "Somebody keeps asking {{ $labels.instance }} with a wrong token."

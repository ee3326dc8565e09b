# Example Prometheus alert rules. docs/monitoring.md describes the metrics.
#
# The rules assume one fleet per Prometheus server, 120 s rounds, and a job named
# mirabel-coordinator that scrapes every replica. Each replica reports the whole fleet, so fleet
# metrics are combined with max, never with sum.
groups:
  - name: mirabel-coordinators
    rules:
      - alert: MirabelQuorumLost
        expr: >
          2 * (sum(mirabel_coordinator_ready) or vector(0))
          <= count(up{job="mirabel-coordinator"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No majority of replicas is ready. No round commits, and a box that boots refuses.

      - alert: MirabelReplicaNotReady
        expr: up{job="mirabel-coordinator"} == 0 or mirabel_coordinator_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or waiting. `mirabel status` gives the reason."

      - alert: MirabelGatewaySilent
        expr: min(mirabel_gateways{state="silent"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gateways do not report. `mirabel status` names them."

      # A round may wait 120 s for uploads. One that nothing waits for fires MirabelRoundsBlocked.
      - alert: MirabelRoundStalled
        expr: max(mirabel_round_remaining_seconds and mirabel_frozen == 0) < -120
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A round ended more than 120 s ago and has not been decided.

      - alert: MirabelRoundsBlocked
        expr: min(mirabel_rounds_blocked) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No round can commit. `mirabel status` gives the reason.

      - alert: MirabelReplicaFault
        expr: mirabel_coordinator_fault == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk or metadata store of {{ $labels.instance }} fails, or the disk is slow."

      - alert: MirabelNoCommit
        expr: >
          max(
            increase(mirabel_rounds_total{status="skipped"}[30m])
            - ignoring (status) increase(mirabel_idle_rounds_total[30m])
          ) >= 10
          and max(increase(mirabel_rounds_total{status="committed"}[30m])) == 0
        labels: {severity: warning}
        annotations:
          summary: Every round of the last 30 minutes was skipped. `mirabel versions` gives reasons.

      - alert: MirabelFrozen
        expr: max(mirabel_frozen) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Rounds have been frozen for 6 hours. `mirabel resume` starts them again.

  - name: mirabel-fleet
    rules:
      - alert: MirabelRefusalsHigh
        expr: >
          max by (task) (
            rate(mirabel_fleet_refused_total[5m]) / rate(mirabel_fleet_offered_total[5m])
          ) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Boxes refuse {{ $value | humanizePercentage }} of {{ $labels.task }} requests."

      - alert: MirabelErrorHigh
        expr: >
          max by (task) (
            rate(mirabel_fleet_wrong_total[5m]) / rate(mirabel_fleet_labelled_total[5m])
          ) > 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.task }} is wrong on {{ $value | humanizePercentage }} of labels."

      - alert: MirabelDriftNotLearned
        expr: max(mirabel_fleet_unrecovered_boxes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >
            The error on {{ $value }} boxes is high, and two rounds have not lowered it.
            `mirabel status` names them, and any cause.

      # The replicas hold `previous` constant from an increase of 0.1 until the error has recovered.
      - alert: MirabelModelWorse
        expr: >
          max by (variant, task) (
            mirabel_model_wrong{period="current"} / (mirabel_model_labelled{period="current"} >= 500)
            - ignoring (period)
            mirabel_model_wrong{period="previous"} / (mirabel_model_labelled{period="previous"} >= 500)
          ) > 0.1
        labels: {severity: critical}
        annotations:
          summary: >
            {{ $labels.task }} is wrong on {{ $value | humanizePercentage }} more labels than under
            earlier versions. If no drift explains it, run `mirabel freeze` and `mirabel rollback`.

      - alert: MirabelCanaryWorse
        expr: max(mirabel_canary_worse) == 1
        labels: {severity: critical}
        annotations:
          summary: The canary is clearly worse. `mirabel rollout abort` withdraws it.

      - alert: MirabelRolloutWithdrawn
        expr: max(mirabel_rollout_state{state="withdrawn"}) == 1
        labels: {severity: warning}
        annotations:
          summary: A rollout withdrew its model. `mirabel status` gives the reason.

      - alert: MirabelRolloutWaiting
        expr: min(mirabel_rollout_state{state="waiting"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A rollout has been waiting for 30 minutes. `mirabel status` gives the reason.

      - alert: MirabelModelLoadFailed
        expr: max(mirabel_fleet_failed_loads) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} boxes cannot load a model. `mirabel status` names them."

      - alert: MirabelFleetLate
        expr: max(increase(mirabel_fleet_late_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Boxes missed deadlines. `mirabel boxes --state late` names them.

      - alert: MirabelBoxHung
        expr: max(mirabel_fleet_box_states{state="hung"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Servers stopped answering. `mirabel boxes --state hung` names the boxes.

      # A camera is also `absent` while its bus stands idle, so only `status` and the page show that.
      - alert: MirabelCameraFault
        expr: >
          max(mirabel_fleet_cameras{state="blank"}) > 0
          or max(mirabel_fleet_cameras{state="frozen"}) > 0
          or max(mirabel_fleet_cameras{state="corrupt"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Cameras send unusable frames. `mirabel boxes --state camera_fault` names them.

      - alert: MirabelVersionLag
        expr: >
          max(
            mirabel_fleet_version_lag_boxes{lag="3+"}
            / ignoring (lag, state) mirabel_fleet_boxes{state="reporting"}
          ) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of boxes are 3 or more versions behind."

      - alert: MirabelBoxesWentSilent
        expr: >
          max(mirabel_fleet_boxes{state="reporting"})
          < 0.5 * max(mirabel_fleet_boxes{state="reporting"} offset 10m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Half of the boxes that reported 10 minutes ago have stopped.

  # These need a scrape of each box's /metrics, as in the last job of prometheus.yml.
  - name: mirabel-boxes
    rules:
      - alert: MirabelBoxLate
        expr: increase(mirabel_box_late_requests_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} missed deadlines: {{ $labels.cause }}."

      - alert: MirabelBoxLabelsUnmatched
        expr: >
          rate(mirabel_box_labels_total{result="unknown"}[5m])
          > ignoring (result) rate(mirabel_box_labels_total{result="accepted"}[5m])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >
            Most labels on {{ $labels.instance }} match no answer, so it learns little. Send them
            sooner, or raise `server.label_store_bytes_max`.

      - alert: MirabelBoxHasNoModel
        expr: rate(mirabel_box_refused_requests_total{reason="no_model"}[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses every request until it gets the current model."

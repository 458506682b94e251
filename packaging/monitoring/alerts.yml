# Prometheus alert rules for Tidemark. Scrape the "http" address of every agent and coordinator in a job named tidemark.
# Each runbook is a file of docs/runbooks. alerts_test.yml tests the rules: promtool test rules alerts_test.yml
groups:
  - name: tidemark
    rules:
      # A lost primary cannot be scraped, so the standby's coordinators speak for it. They go by its leases in etcd.
      - alert: TidemarkPrimaryLost
        expr: max by (deployment) (tidemark_verdict{verdict="primary lost"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Nothing takes writes: the primary has stopped renewing its leases. Decide whether to fail over"
          runbook: region-loss.md

      - alert: TidemarkHandoffStuck
        expr: max by (deployment) (tidemark_verdict{verdict="handoff stuck"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A node of the new primary cannot reach the promoted sync point, and takes no writes
          runbook: region-loss.md

      - alert: TidemarkHookFailed
        expr: max by (deployment) (tidemark_warnings{code="hook_failed"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The hook after_open has not succeeded since the last handoff, so clients may not reach the primary
          runbook: README.md

      - alert: TidemarkNoStandby
        expr: max by (deployment) (tidemark_verdict{verdict="no standby"})
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: The new primary takes writes, but has no standby until the old one has rejoined
          runbook: region-loss.md

      # The other nodes go on committing, and a failover would give all of that up. So this cannot wait.
      - alert: TidemarkPrimaryNodeDown
        expr: >-
          max by (deployment, node) (tidemark_holding_back{stage=~"mark|ship", code=~"agent_down|server_down|no_leader|not_enrolled"})
          and on (deployment) tidemark_primary_state{state="alive"}
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} of the primary is down, or its agent is. Its shards may take no writes, and nothing is secured"
          runbook: lost-node.md

      - alert: TidemarkOpenTransaction
        expr: max by (deployment) (tidemark_warnings{code="open_transaction"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: An open transaction on the primary makes the slot keep its WAL; "tidemark status" names it
          runbook: lost-slot.md

      - alert: TidemarkStaleEtcd
        expr: max by (deployment) (tidemark_verdict{verdict="stale etcd"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: etcd has lost its data or was restored from a snapshot. Rebuild it, and do not fail over
          runbook: lost-etcd.md

      - alert: TidemarkLinkCut
        expr: max by (deployment) (tidemark_verdict{verdict="link cut"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The primary is alive and takes writes, but the standby does not hear it. Do not fail over
          runbook: link-cut.md

      - alert: TidemarkPrimaryUnknown
        expr: >-
          max by (deployment) (tidemark_primary_state{state="unknown"}) unless max by (deployment) (tidemark_primary_state{state!="unknown"})
          unless on (deployment) tidemark_verdict{verdict="stale etcd"}
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The standby reaches no quorum of etcd, so it cannot tell whether the primary takes writes
          runbook: region-loss.md

      - alert: TidemarkPrimaryRefusesWrites
        expr: tidemark_server_primary == 1 and tidemark_server_writable == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} is a leader of the primary, and has no lease"
          runbook: fenced-primary.md

      # Such an agent cannot say that its server refuses writes, and sync points may stay fresh. So no other alert need fire.
      - alert: TidemarkAgentShutOut
        expr: max by (deployment, code) (tidemark_warnings{code=~"table_locked|no_connections|login_refused"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "An agent is shut out of its server by {{ $labels.code }}. If that is a leader of the primary, it may have lost its lease"
          runbook: fenced-primary.md

      - alert: TidemarkDiverged
        expr: max by (deployment, node, shard) (tidemark_failing{code="diverged"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} on node {{ $labels.node }} differs from the primary"
          runbook: diverged.md

      # This one has no label that changes, so a cause that keeps moving cannot keep it from firing. It gives way only to
      # an alert that is firing, and that names the cause.
      - alert: TidemarkSyncPointsStalled
        expr: >-
          min by (deployment) (tidemark_sync_point_age_seconds) > 30
          unless on (deployment) tidemark_paused == 1
          unless on (deployment) ALERTS{alertname=~"Tidemark(PrimaryLost|PrimaryNodeDown|LinkCut|NoStandby|HandoffStuck)", alertstate="firing"}
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The newest sync point is {{ $value | humanizeDuration }} old"
          runbook: stalled-sync-points.md

      # A pause is no stall, but it can be forgotten. TidemarkNotSecured and TidemarkSlotNearItsLimit fire during one as ever.
      - alert: TidemarkPaused
        expr: max by (deployment) (tidemark_paused) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The standby is paused, and its spools and the primary's slots are filling
          runbook: paused.md

      # Late sync points cost time in a failover. This costs data.
      - alert: TidemarkNotSecured
        expr: >-
          min by (deployment) (tidemark_secured_age_seconds) > 10
          unless on (deployment) ALERTS{alertname=~"Tidemark(PrimaryLost|PrimaryNodeDown|LinkCut|NoStandby|HandoffStuck)", alertstate="firing"}
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A failover now would lose {{ $value | humanizeDuration }} of commits"
          runbook: not-secured.md

      # Several objections pass by themselves, as after a switchover. One that stays would be met on the worst day.
      - alert: TidemarkFailoverNotReady
        expr: >-
          max by (deployment, code) (tidemark_failover_objection)
          unless on (deployment) ALERTS{alertname=~"Tidemark(NoStandby|HandoffStuck)", alertstate="firing"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A failover would be refused, or would have to wait: {{ $labels.code }}"
          runbook: failover-not-ready.md

      - alert: TidemarkHeldBack
        expr: max by (deployment, node, shard, stage, code) (tidemark_holding_back{code!~"copying|primary_lost|paused"})
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: >-
            Sync points are held at {{ $labels.stage }}
            {{- with $labels.shard }} by {{ . }}{{ end }}{{ with $labels.node }} on node {{ . }}{{ end }}: {{ $labels.code }}
          runbook: stalled-sync-points.md

      - alert: TidemarkStandbyUnwatched
        expr: count by (deployment) (tidemark_build_info) unless count by (deployment) (tidemark_verdict)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator reports on the deployment, so sync points may have stopped unseen. The standby's region may be lost
          runbook: region-loss.md

      - alert: TidemarkSlotNearItsLimit
        expr: tidemark_retained_wal_bytes / (tidemark_retained_wal_limit_bytes > 0) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The slot on {{ $labels.server }} holds {{ $value | humanizePercentage }} of the WAL that it may"
          runbook: lost-slot.md

      - alert: TidemarkEtcdMemberDown
        expr: max by (deployment) (tidemark_etcd_members_up) < max by (deployment) (tidemark_etcd_members)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} members of etcd are up, and writes stop without a majority"
          runbook: lost-witness.md

      - alert: TidemarkProcessDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
          runbook: stalled-sync-points.md

      - alert: TidemarkWorkFailing
        expr: max by (deployment, server, work, code) (tidemark_failing{code!="diverged", work!="replication"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.work }} keeps failing on {{ $labels.server }}: {{ $labels.code }}"
          runbook: ../reference/errors.md

      # Sync points go on while a new node is copied, so nothing else would show that its copy has stopped.
      - alert: TidemarkCopyStuck
        expr: max by (deployment, server) (changes(tidemark_copy_progress_ratio[5m]) == bool 0 and tidemark_copy_progress_ratio) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The copy on {{ $labels.server }} has made no progress for half an hour"
          runbook: stalled-sync-points.md

      - alert: TidemarkShardOwnedTwice
        expr: max by (deployment) (tidemark_warnings{code="shard_owned_twice"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A shard exists on more than one node; "tidemark status" names it
          runbook: stalled-sync-points.md

      - alert: TidemarkCertificateExpiring
        expr: min by (deployment) (tidemark_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate expires in {{ $value | humanizeDuration }}"
          runbook: certificates.md

      - alert: TidemarkWrongClock
        expr: max by (deployment, clock) (tidemark_wrong_clock)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.clock }} is wrong, and Tidemark ignores it"
          runbook: wrong-clock.md

      - alert: TidemarkTimestampsAhead
        expr: max by (deployment) (tidemark_warnings{code="clock_ahead"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Timestamps are ahead of the time of day; "tidemark status" says where
          runbook: wrong-clock.md

rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy deployment raises nothing, even through a switchover
    interval: 15s
    input_series:
      - {series: 'tidemark_server_primary{deployment="d",server="e"}', values: 1x9 0x60}
      - {series: 'tidemark_server_writable{deployment="d",server="e"}', values: 1x8 0x61}
      - {series: 'tidemark_sync_point_age_seconds{deployment="d"}', values: 0.1x8 2 0.1x60}
      - {series: 'tidemark_holding_back{deployment="d",stage="publish",code="handoff"}', values: _x9 1 stale}
      - {series: 'tidemark_build_info{deployment="d"}', values: 1x70}
      - {series: 'tidemark_verdict{deployment="d",verdict="healthy"}', values: 1x70}
      - {series: 'tidemark_retained_wal_bytes{deployment="d"}', values: 1000x70}
      - {series: 'tidemark_retained_wal_limit_bytes{deployment="d"}', values: 0x70}
      - {series: 'tidemark_etcd_members{deployment="d"}', values: 3x70}
      - {series: 'tidemark_etcd_members_up{deployment="d"}', values: 3x70}
      - {series: 'tidemark_certificate_expiry_timestamp_seconds{deployment="d"}', values: 9000000x70}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 16m, exp_samples: []}

  - name: a lagging shard is named once, though two coordinators report it
    interval: 15s
    input_series:
      - {series: 'tidemark_holding_back{deployment="d",coordinator="a",node="n3",shard="shard_0137",stage="apply",code="lock_wait"}', values: 1x8}
      - {series: 'tidemark_holding_back{deployment="d",coordinator="b",node="n3",shard="shard_0137",stage="apply",code="lock_wait"}', values: 1x8}
      - {series: 'tidemark_sync_point_age_seconds{deployment="d"}', values: 0+15x8}
    alert_rule_test:
      - alertname: TidemarkHeldBack
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: warning, deployment: d, node: n3, shard: shard_0137, stage: apply, code: lock_wait}
            exp_annotations: {summary: "Sync points are held at apply by shard_0137 on node n3: lock_wait", runbook: stalled-sync-points.md}
      - {alertname: TidemarkSyncPointsStalled, eval_time: 1m, exp_alerts: []}
      - alertname: TidemarkSyncPointsStalled
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: critical, deployment: d}
            exp_annotations: {summary: The newest sync point is 1m 30s old, runbook: stalled-sync-points.md}

  - name: a pause is told from a stall, and a failing hook is reported
    interval: 15s
    input_series:
      - {series: 'tidemark_paused{deployment="d"}', values: 1x30}
      - {series: 'tidemark_sync_point_age_seconds{deployment="d"}', values: 0+15x30}
      - {series: 'tidemark_holding_back{deployment="d",stage="apply",code="paused"}', values: 1x30}
      - {series: 'tidemark_warnings{deployment="e",code="hook_failed"}', values: 1x30}
    promql_expr_test:
      - expr: sum by (alertname, deployment) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidemarkPaused",deployment="d"}', value: 1}
          - {labels: '{alertname="TidemarkHookFailed",deployment="e"}', value: 1}

  - name: a stall loses data only if the secured watermark stalls too
    interval: 15s
    input_series:
      - {series: 'tidemark_secured_age_seconds{deployment="receiving"}', values: 0.2x8}
      - {series: 'tidemark_secured_age_seconds{deployment="full"}', values: 0+15x8}
    alert_rule_test:
      - alertname: TidemarkNotSecured
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, deployment: full}
            exp_annotations: {summary: A failover now would lose 1m 0s of commits, runbook: not-secured.md}

  - name: an objection to a failover is raised only if it stays
    interval: 15s
    input_series:
      - {series: 'tidemark_failover_objection{deployment="d",code="no_replica"}', values: 1x30}
      - {series: 'tidemark_failover_objection{deployment="d",code="unseen"}', values: _x20 1x10}
    alert_rule_test:
      - alertname: TidemarkFailoverNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, deployment: d, code: no_replica}
            exp_annotations: {summary: "A failover would be refused, or would have to wait: no_replica", runbook: failover-not-ready.md}

  - name: a lost primary and a cut link each lead to their own runbook, and not to that of a stall
    interval: 15s
    input_series:
      - {series: 'tidemark_verdict{deployment="dead",verdict="primary lost"}', values: 1x8}
      - {series: 'tidemark_sync_point_age_seconds{deployment="dead"}', values: 0+15x8}
      - {series: 'tidemark_verdict{deployment="cut",verdict="link cut"}', values: 1x8}
      - {series: 'tidemark_sync_point_age_seconds{deployment="cut"}', values: 0+15x8}
      - {series: 'tidemark_primary_state{deployment="alone",state="unknown"}', values: 1x8}
      - {series: 'tidemark_verdict{deployment="restored",verdict="stale etcd"}', values: 1x8}
      - {series: 'tidemark_verdict{deployment="stuck",verdict="handoff stuck"}', values: 1x8}
      - {series: 'tidemark_warnings{deployment="held",code="open_transaction"}', values: 1x8}
    alert_rule_test:
      - alertname: TidemarkHandoffStuck
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical, deployment: stuck}
            exp_annotations: {summary: "A node of the new primary cannot reach the promoted sync point, and takes no writes", runbook: region-loss.md}
      - alertname: TidemarkOpenTransaction
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, deployment: held}
            exp_annotations: {summary: 'An open transaction on the primary makes the slot keep its WAL; "tidemark status" names it', runbook: lost-slot.md}
      - alertname: TidemarkStaleEtcd
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical, deployment: restored}
            exp_annotations: {summary: "etcd has lost its data or was restored from a snapshot. Rebuild it, and do not fail over", runbook: lost-etcd.md}
      - alertname: TidemarkPrimaryLost
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical, deployment: dead}
            exp_annotations: {summary: "Nothing takes writes: the primary has stopped renewing its leases. Decide whether to fail over", runbook: region-loss.md}
      - alertname: TidemarkLinkCut
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, deployment: cut}
            exp_annotations: {summary: "The primary is alive and takes writes, but the standby does not hear it. Do not fail over", runbook: link-cut.md}
      - alertname: TidemarkPrimaryUnknown
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical, deployment: alone}
            exp_annotations: {summary: "The standby reaches no quorum of etcd, so it cannot tell whether the primary takes writes", runbook: region-loss.md}
      - {alertname: TidemarkSyncPointsStalled, eval_time: 2m, exp_alerts: []}

  - name: a lost node, a missing standby and an emptied etcd each raise their own alert, and none that misleads
    interval: 15s
    input_series:
      - {series: 'tidemark_holding_back{deployment="node",node="n3",stage="ship",code="agent_down"}', values: 1x8}
      - {series: 'tidemark_holding_back{deployment="node",node="n4",stage="apply",code="agent_down"}', values: 1x8}
      - {series: 'tidemark_primary_state{deployment="node",state="alive"}', values: 1x8}
      - {series: 'tidemark_secured_age_seconds{deployment="node"}', values: 0+15x8}
      - {series: 'tidemark_holding_back{deployment="alone",node="n3",stage="ship",code="agent_down"}', values: 1x8}
      - {series: 'tidemark_primary_state{deployment="alone",state="unknown"}', values: 1x8}
      - {series: 'tidemark_verdict{deployment="failed over",verdict="no standby"}', values: 1x8}
      - {series: 'tidemark_secured_age_seconds{deployment="failed over"}', values: 60+15x8}
      - {series: 'tidemark_sync_point_age_seconds{deployment="failed over"}', values: 60+15x8}
      - {series: 'tidemark_verdict{deployment="emptied",verdict="stale etcd"}', values: 1x8}
      - {series: 'tidemark_primary_state{deployment="emptied",state="unknown"}', values: 1x8}
    promql_expr_test:
      - expr: count by (alertname, deployment, node) (ALERTS{alertstate="firing", alertname!="TidemarkHeldBack"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TidemarkPrimaryNodeDown",deployment="node",node="n3"}', value: 1}
          - {labels: '{alertname="TidemarkPrimaryUnknown",deployment="alone"}', value: 1}
          - {labels: '{alertname="TidemarkNoStandby",deployment="failed over"}', value: 1}
          - {labels: '{alertname="TidemarkStaleEtcd",deployment="emptied"}', value: 1}

  - name: every other rule fires for its own cause
    interval: 15s
    input_series:
      - {series: 'tidemark_server_primary{deployment="d",server="e"}', values: 1x70}
      - {series: 'tidemark_server_writable{deployment="d",server="e"}', values: 0x70}
      - {series: 'tidemark_failing{deployment="d",node="n1",shard="shard_0042",code="diverged",work="replication"}', values: 1x70}
      - {series: 'tidemark_failing{deployment="d",server="w",code="other",work="archive"}', values: 1x70}
      - {series: 'tidemark_build_info{deployment="d"}', values: 1x70}
      - {series: 'tidemark_retained_wal_bytes{deployment="d"}', values: 600x70}
      - {series: 'tidemark_retained_wal_limit_bytes{deployment="d"}', values: 1000x70}
      - {series: 'tidemark_etcd_members{deployment="d"}', values: 3x70}
      - {series: 'tidemark_etcd_members_up{deployment="d"}', values: 2x70}
      - {series: 'up{job="tidemark"}', values: 0x70}
      - {series: 'tidemark_warnings{deployment="d",code="shard_owned_twice"}', values: 1x70}
      - {series: 'tidemark_warnings{deployment="d",code="table_locked"}', values: 1x70}
      - {series: 'tidemark_wrong_clock{deployment="d",clock="e"}', values: 1x70}
      - {series: 'tidemark_warnings{deployment="d",code="clock_ahead"}', values: 1x70}
      - {series: 'tidemark_certificate_expiry_timestamp_seconds{deployment="d"}', values: 90000x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="TidemarkPrimaryRefusesWrites"}', value: 1}
          - {labels: '{alertname="TidemarkAgentShutOut"}', value: 1}
          - {labels: '{alertname="TidemarkDiverged"}', value: 1}
          - {labels: '{alertname="TidemarkStandbyUnwatched"}', value: 1}
          - {labels: '{alertname="TidemarkSlotNearItsLimit"}', value: 1}
          - {labels: '{alertname="TidemarkEtcdMemberDown"}', value: 1}
          - {labels: '{alertname="TidemarkProcessDown"}', value: 1}
          - {labels: '{alertname="TidemarkWorkFailing"}', value: 1}
          - {labels: '{alertname="TidemarkShardOwnedTwice"}', value: 1}
          - {labels: '{alertname="TidemarkWrongClock"}', value: 1}
          - {labels: '{alertname="TidemarkTimestampsAhead"}', value: 1}
          - {labels: '{alertname="TidemarkCertificateExpiring"}', value: 1}

  - name: a copy that stands still is named, and one that moves or has ended is not
    interval: 1m
    input_series:
      - {series: 'tidemark_copy_progress_ratio{deployment="d",server="stuck",step="rows"}', values: 0.5x60}
      - {series: 'tidemark_copy_progress_ratio{deployment="d",server="moving",step="rows"}', values: 0+0.01x60}
      - {series: 'tidemark_copy_progress_ratio{deployment="d",server="ended",step="rows"}', values: 1x5 stale}
    promql_expr_test:
      - expr: count by (server) (ALERTS{alertname="TidemarkCopyStuck", alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{server="stuck"}', value: 1}

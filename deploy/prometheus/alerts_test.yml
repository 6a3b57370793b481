# For each alert, one case in which it fires and a close one in which it must not.
# Every series has 41 samples, 15 s apart, and is judged at the last.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: RollcallServerDown fires
    interval: 15s
    input_series:
      - {series: 'up{job="rollcall",instance="a"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallServerDown
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: critical}
            exp_annotations:
              summary: Prometheus cannot scrape the server.
  - name: RollcallServerDown does not fire
    interval: 15s
    input_series:
      - {series: 'up{job="rollcall",instance="a"}', values: 1x37 0 1 1}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallServerDown
        exp_alerts: []

  - name: RollcallNotReady fires
    interval: 15s
    input_series:
      - {series: 'rollcall_ready{job="rollcall",instance="a"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallNotReady
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: critical}
            exp_annotations:
              summary: The server accepts no joins. rollcall status says why.
  - name: RollcallNotReady does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_ready{job="rollcall",instance="a"}', values: 1x39 0}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallNotReady
        exp_alerts: []

  - name: RollcallStorageFailed fires
    interval: 15s
    input_series:
      - {series: 'rollcall_storage_failed{job="rollcall",instance="a"}', values: 0x39 1}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallStorageFailed
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: critical}
            exp_annotations:
              summary: The disk is full or failing, so nothing is acknowledged.
  - name: RollcallStorageFailed does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_storage_failed{job="rollcall",instance="a"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallStorageFailed
        exp_alerts: []

  - name: RollcallNoMirror fires
    interval: 15s
    input_series:
      - {series: 'rollcall_mirror_connected{job="rollcall",instance="a",peer="b"}', values: 0x40}
      - {series: 'rollcall_mirror_connected{job="rollcall",instance="a",peer="c"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallNoMirror
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: critical}
            exp_annotations:
              summary: No mirror is connected, so new events may exist on one disk only (P1).
  - name: RollcallNoMirror does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_mirror_connected{job="rollcall",instance="a",peer="b"}', values: 0x40}
      - {series: 'rollcall_mirror_connected{job="rollcall",instance="a",peer="c"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallNoMirror
        exp_alerts: []

  - name: RollcallMirrorBehind fires
    interval: 15s
    input_series:
      - {series: 'rollcall_mirror_lag_records{job="rollcall",instance="a",peer="b"}', values: 1001x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallMirrorBehind
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning, peer: b}
            exp_annotations:
              summary: A mirror is more than 1,000 records behind (P1).
  - name: RollcallMirrorBehind does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_mirror_lag_records{job="rollcall",instance="a",peer="b"}', values: 1000x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallMirrorBehind
        exp_alerts: []

  - name: RollcallSlowDisk fires
    interval: 15s
    input_series:
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="0.256"}', values: 0+90x40}
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="0.512"}', values: 0+90x40}
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="1.024"}', values: 0+100x40}
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallSlowDisk
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning}
            exp_annotations:
              summary: One commit in a hundred waits over 0.5 s for the disk (P1).
  - name: RollcallSlowDisk does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="0.256"}', values: 0+90x40}
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="0.512"}', values: 0+100x40}
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="1.024"}', values: 0+100x40}
      - {series: 'rollcall_commit_duration_seconds_bucket{job="rollcall",instance="a",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallSlowDisk
        exp_alerts: []

  - name: RollcallReplicationSlow fires
    interval: 15s
    input_series:
      - {series: 'rollcall_replication_lag_seconds{job="rollcall",instance="a",peer="b"}', values: 3x40}
      - {series: 'rollcall_federation_link_up{job="rollcall",instance="a",peer="b"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallReplicationSlow
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning, peer: b}
            exp_annotations:
              summary: Events of a peer take over half of the promised 5 s to arrive (P1).
  - name: RollcallReplicationSlow does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_replication_lag_seconds{job="rollcall",instance="a",peer="b"}', values: 3x40}
      - {series: 'rollcall_federation_link_up{job="rollcall",instance="a",peer="b"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallReplicationSlow
        exp_alerts: []

  - name: RollcallPeerUnreachable fires
    interval: 15s
    input_series:
      - {series: 'rollcall_federation_link_required{job="rollcall",instance="a",peer="b"}', values: 1x40}
      - {series: 'rollcall_federation_link_up{job="rollcall",instance="a",peer="b"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerUnreachable
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning, peer: b}
            exp_annotations:
              summary: A peer that shares a room or a mirror has no link. rollcall doctor says why.
  - name: RollcallPeerUnreachable does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_federation_link_required{job="rollcall",instance="a",peer="b"}', values: 0x40}
      - {series: 'rollcall_federation_link_up{job="rollcall",instance="a",peer="b"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerUnreachable
        exp_alerts: []

  - name: RollcallPeerRelayed fires
    interval: 15s
    input_series:
      - {series: 'rollcall_federation_link_relayed{job="rollcall",instance="a",peer="b"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerRelayed
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning, peer: b}
            exp_annotations:
              summary: The direct path to a peer is broken, and a third server relays the link.
  - name: RollcallPeerRelayed does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_federation_link_relayed{job="rollcall",instance="a",peer="b"}', values: 0x30 1x9}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerRelayed
        exp_alerts: []

  - name: RollcallRenewalsStale fires
    interval: 15s
    input_series:
      - {series: 'rollcall_renewal_age_seconds{job="rollcall",instance="a",peer="b"}', values: 7x40}
      - {series: 'rollcall_federation_link_up{job="rollcall",instance="a",peer="b"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallRenewalsStale
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: critical, peer: b}
            exp_annotations:
              summary: A linked peer does not renew, so its members get no keys (P5) and will expire (P2).
  - name: RollcallRenewalsStale does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_renewal_age_seconds{job="rollcall",instance="a",peer="b"}', values: 1x40}
      - {series: 'rollcall_federation_link_up{job="rollcall",instance="a",peer="b"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallRenewalsStale
        exp_alerts: []

  - name: RollcallRostersDisagree fires
    interval: 15s
    input_series:
      - {series: 'rollcall_roster_disagreements_total{job="rollcall",instance="a"}', values: 0+1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallRostersDisagree
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: critical}
            exp_annotations:
              summary: A peer with the same events keeps reporting another roster (P3).
  - name: RollcallRostersDisagree does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_roster_disagreements_total{job="rollcall",instance="a"}', values: 0x35 1x4}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallRostersDisagree
        exp_alerts: []

  - name: RollcallManyLeasesFired fires
    interval: 15s
    input_series:
      - {series: 'rollcall_leases_fired_total{job="rollcall",instance="a"}', values: 0x35 300x4}
      - {series: 'rollcall_devices{job="rollcall",instance="a"}', values: 1000x35 700x4}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallManyLeasesFired
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning}
            exp_annotations:
              summary: Over a fifth of the devices went silent within 5 minutes (P2, P6).
  - name: RollcallManyLeasesFired does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_leases_fired_total{job="rollcall",instance="a"}', values: 0x35 100x4}
      - {series: 'rollcall_devices{job="rollcall",instance="a"}', values: 1000x35 900x4}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallManyLeasesFired
        exp_alerts: []

  - name: RollcallManyKeyRequests fires
    interval: 15s
    input_series:
      - {series: 'rollcall_key_requests_total{job="rollcall",instance="a"}', values: 0+150x40}
      - {series: 'rollcall_key_deliveries_total{job="rollcall",instance="a"}', values: 0+1500x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallManyKeyRequests
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning}
            exp_annotations:
              summary: Devices keep asking for keys that they should have received (P5).
  - name: RollcallManyKeyRequests does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_key_requests_total{job="rollcall",instance="a"}', values: 0+150x40}
      - {series: 'rollcall_key_deliveries_total{job="rollcall",instance="a"}', values: 0+15000x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallManyKeyRequests
        exp_alerts: []

  - name: RollcallPeerQueueFull fires
    interval: 15s
    input_series:
      - {series: 'rollcall_federation_dropped_messages_total{job="rollcall",instance="a",peer="b",lane="keys",reason="queue_full"}', values: 0x38 1 1}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerQueueFull
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning, peer: b}
            exp_annotations:
              summary: The link to a peer is too slow, and messages were dropped.
  - name: RollcallPeerQueueFull does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_federation_dropped_messages_total{job="rollcall",instance="a",peer="b",lane="keys",reason="link_closed"}', values: 0x38 1 1}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerQueueFull
        exp_alerts: []

  - name: RollcallOverloaded fires for a constant and a recurring overload, but not for one burst
    interval: 15s
    input_series:
      - {series: 'rollcall_edge_overloaded{instance="a"}', values: 1x40}
      - {series: 'rollcall_edge_overloaded{instance="b"}', values: 0x27 1 0 0 1 0 0 1 0 0 1 0 0 1}
      - {series: 'rollcall_edge_overloaded{instance="c"}', values: 0x37 1 1 1}
      - {series: 'rollcall_edge_overloaded{instance="d"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallOverloaded
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: The server lacks packets or CPU time, so joins and roster updates wait.
          - exp_labels: {instance: b, severity: warning}
            exp_annotations:
              summary: The server lacks packets or CPU time, so joins and roster updates wait.

  - name: RollcallJoinsShed fires
    interval: 15s
    input_series:
      - {series: 'rollcall_joins_shed_total{job="rollcall",instance="a"}', values: 0+5x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallJoinsShed
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning}
            exp_annotations:
              summary: The server is overloaded and tells new devices to retry.
  - name: RollcallJoinsShed fires for lack of packets or CPU time
    interval: 15s
    input_series:
      - {series: 'rollcall_edge_shed_joins_total{job="rollcall",instance="a"}', values: 0+5x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallJoinsShed
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning}
            exp_annotations:
              summary: The server is overloaded and tells new devices to retry.
  - name: RollcallJoinsShed does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_joins_shed_total{job="rollcall",instance="a"}', values: 0x37 5x2}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallJoinsShed
        exp_alerts: []

  - name: RollcallPeerOverQuota fires
    interval: 15s
    input_series:
      - {series: 'rollcall_events_refused_total{job="rollcall",instance="a",origin="b"}', values: 0x38 1 1}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerOverQuota
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning, origin: b}
            exp_annotations:
              summary: A peer sends more events than its quota allows.
  - name: RollcallPeerOverQuota does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_events_refused_total{job="rollcall",instance="a",origin="b"}', values: 3x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallPeerOverQuota
        exp_alerts: []

  - name: RollcallOpenFilesHigh fires
    interval: 15s
    input_series:
      - {series: 'process_open_fds{job="rollcall",instance="a"}', values: 801x40}
      - {series: 'process_max_fds{job="rollcall",instance="a"}', values: 1000x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallOpenFilesHigh
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning}
            exp_annotations:
              summary: The server uses over 80% of its limit on open files.
  - name: RollcallOpenFilesHigh does not fire
    interval: 15s
    input_series:
      - {series: 'process_open_fds{job="rollcall",instance="a"}', values: 800x40}
      - {series: 'process_max_fds{job="rollcall",instance="a"}', values: 1000x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallOpenFilesHigh
        exp_alerts: []

  - name: RollcallCertificateExpiring fires
    interval: 15s
    input_series:
      - {series: 'rollcall_gateway_certificate_expiry_timestamp_seconds{job="rollcall",instance="a"}', values: 1209600x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallCertificateExpiring
        exp_alerts:
          - exp_labels: {job: rollcall, instance: a, severity: warning}
            exp_annotations:
              summary: The certificate of the device listener expires within 14 days.
  - name: RollcallCertificateExpiring does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_gateway_certificate_expiry_timestamp_seconds{job="rollcall",instance="a"}', values: 1296000x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallCertificateExpiring
        exp_alerts: []

  - name: RollcallDuplicateServer fires
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="single_instance"}', values: 2x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallDuplicateServer
        exp_alerts:
          - exp_labels: {instance: a, check: single_instance, severity: critical}
            exp_annotations:
              summary: Two processes have run with the name and key of this server.
  - name: RollcallDuplicateServer does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="single_instance"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallDuplicateServer
        exp_alerts: []

  - name: RollcallQuarantine fires
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="quarantine"}', values: 2x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallQuarantine
        exp_alerts:
          - exp_labels: {instance: a, check: quarantine, severity: critical}
            exp_annotations:
              summary: Writes of a node are in quarantine, and joins that they concern are refused.
  - name: RollcallQuarantine does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="quarantine"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallQuarantine
        exp_alerts: []

  - name: RollcallDirectoryNotSaved fires
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="directory"}', values: 2x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallDirectoryNotSaved
        exp_alerts:
          - exp_labels: {instance: a, check: directory, severity: warning}
            exp_annotations:
              summary: The directory in use is not saved, so a restart would load an older one.
  - name: RollcallDirectoryNotSaved does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="directory"}', values: 0x39 2}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallDirectoryNotSaved
        exp_alerts: []

  - name: RollcallMirrorQuotaHigh fires
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="own_log_quota"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallMirrorQuotaHigh
        exp_alerts:
          - exp_labels: {instance: a, check: own_log_quota, severity: warning}
            exp_annotations:
              summary: A mirrored log takes over 75% of its quota. rollcall status says which.
  - name: RollcallMirrorQuotaHigh does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="own_log_quota"}', values: 0x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallMirrorQuotaHigh
        exp_alerts: []

  - name: RollcallMirrorQuotaFull fires
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="own_log_quota"}', values: 2x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallMirrorQuotaFull
        exp_alerts:
          - exp_labels: {instance: a, check: own_log_quota, severity: critical}
            exp_annotations:
              summary: A mirror refuses records, so new events have one copy fewer (P1).
  - name: RollcallMirrorQuotaFull does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="own_log_quota"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallMirrorQuotaFull
        exp_alerts: []

  - name: RollcallIdentityProviderDown fires
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="identity_provider"}', values: 2x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallIdentityProviderDown
        exp_alerts:
          - exp_labels: {instance: a, check: identity_provider, severity: critical}
            exp_annotations:
              summary: The keys of the OIDC provider cannot be fetched, so users may be locked out.
  - name: RollcallIdentityProviderDown does not fire
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="identity_provider"}', values: 0x38 2 2}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallIdentityProviderDown
        exp_alerts: []

  - name: RollcallNodeDown fires on the leader only
    interval: 15s
    input_series:
      - {series: 'rollcall_health_check{instance="a",check="nodes"}', values: 1x40}
      - {series: 'rollcall_health_check{instance="b",check="nodes"}', values: 1x40}
      - {series: 'rollcall_node_leader{instance="a"}', values: 1x40}
      - {series: 'rollcall_node_leader{instance="b"}', values: 0x40}
    alert_rule_test:
      - eval_time: 1m
        alertname: RollcallNodeDown
        exp_alerts: []
      - eval_time: 10m
        alertname: RollcallNodeDown
        exp_alerts:
          - exp_labels: {instance: a, check: nodes, severity: warning}
            exp_annotations:
              summary: A node of the server is unreachable or behind.

  - name: RollcallLeaderUnstable fires, but not for a rolling upgrade
    interval: 15s
    input_series:
      - {series: 'rollcall_node_term{instance="a"}', values: 2+1x40}
      - {series: 'rollcall_node_term{instance="b"}', values: 2x10 3x10 4x10 5x10}
      - {series: 'rollcall_node_leader{instance="a"}', values: 1x40}
      - {series: 'rollcall_node_leader{instance="b"}', values: 1x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: RollcallLeaderUnstable
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: The nodes of the server keep electing new leaders.

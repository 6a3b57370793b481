# Alert rules for Rollcall. They expect the job name "rollcall" and a scrape every 15 s.
# P1 to P8 are the promises in docs/promises.md; docs/monitoring.md says what to do about each alert.
groups:
  - name: rollcall
    rules:
      - alert: RollcallServerDown
        expr: up{job="rollcall"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Prometheus cannot scrape the server.

      - alert: RollcallNotReady
        expr: rollcall_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The server accepts no joins. rollcall status says why.

      - alert: RollcallStorageFailed
        expr: rollcall_storage_failed == 1
        labels: {severity: critical}
        annotations:
          summary: The disk is full or failing, so nothing is acknowledged.

      - alert: RollcallNoMirror
        expr: max without (peer) (rollcall_mirror_connected) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No mirror is connected, so new events may exist on one disk only (P1).

      - alert: RollcallDuplicateServer
        expr: rollcall_health_check{check="single_instance"} == 2
        labels: {severity: critical}
        annotations:
          summary: Two processes have run with the name and key of this server.

      - alert: RollcallQuarantine
        expr: rollcall_health_check{check="quarantine"} == 2
        labels: {severity: critical}
        annotations:
          summary: Writes of a node are in quarantine, and joins that they concern are refused.

      - alert: RollcallDirectoryNotSaved
        expr: rollcall_health_check{check="directory"} == 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The directory in use is not saved, so a restart would load an older one.

      - alert: RollcallMirrorQuotaHigh
        expr: rollcall_health_check{check=~".*_log_quota"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A mirrored log takes over 75% of its quota. rollcall status says which.

      - alert: RollcallMirrorQuotaFull
        expr: rollcall_health_check{check=~".*_log_quota"} == 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A mirror refuses records, so new events have one copy fewer (P1).

      - alert: RollcallIdentityProviderDown
        expr: rollcall_health_check{check=~"identity_provider.*"} == 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The keys of the OIDC provider cannot be fetched, so users may be locked out.

      - alert: RollcallMirrorBehind
        expr: rollcall_mirror_lag_records > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A mirror is more than 1,000 records behind (P1).

      - alert: RollcallSlowDisk
        expr: histogram_quantile(0.99, rate(rollcall_commit_duration_seconds_bucket[5m])) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: One commit in a hundred waits over 0.5 s for the disk (P1).

      - alert: RollcallReplicationSlow
        expr: rollcall_replication_lag_seconds > 2.5 and rollcall_federation_link_up == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Events of a peer take over half of the promised 5 s to arrive (P1).

      - alert: RollcallPeerUnreachable
        expr: rollcall_federation_link_required == 1 and rollcall_federation_link_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A peer that shares a room or a mirror has no link. rollcall doctor says why.

      - alert: RollcallPeerRelayed
        expr: rollcall_federation_link_relayed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The direct path to a peer is broken, and a third server relays the link.

      - alert: RollcallRenewalsStale
        expr: rollcall_renewal_age_seconds > 6 and rollcall_federation_link_up == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A linked peer does not renew, so its members get no keys (P5) and will expire (P2).

      - alert: RollcallRostersDisagree
        expr: increase(rollcall_roster_disagreements_total[1m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: A peer with the same events keeps reporting another roster (P3).

      - alert: RollcallManyLeasesFired
        expr: increase(rollcall_leases_fired_total[5m]) > 20 + 0.2 * max_over_time(rollcall_devices[5m])
        labels: {severity: warning}
        annotations:
          summary: Over a fifth of the devices went silent within 5 minutes (P2, P6).

      - alert: RollcallManyKeyRequests
        expr: rate(rollcall_key_requests_total[5m]) > 1 + 0.05 * rate(rollcall_key_deliveries_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Devices keep asking for keys that they should have received (P5).

      - alert: RollcallPeerQueueFull
        expr: sum without (lane, reason) (increase(rollcall_federation_dropped_messages_total{reason="queue_full"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The link to a peer is too slow, and messages were dropped.

      # An overload comes in episodes of a few seconds, between which the gauge is 0.
      - alert: RollcallOverloaded
        expr: max_over_time(rollcall_edge_overloaded[1m]) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The server lacks packets or CPU time, so joins and roster updates wait.

      - alert: RollcallJoinsShed
        expr: increase(rollcall_joins_shed_total[1m]) > 0 or increase(rollcall_edge_shed_joins_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The server is overloaded and tells new devices to retry.

      - alert: RollcallPeerOverQuota
        expr: increase(rollcall_events_refused_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A peer sends more events than its quota allows.

      - alert: RollcallOpenFilesHigh
        expr: process_open_fds{job="rollcall"} > 0.8 * process_max_fds
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The server uses over 80% of its limit on open files.

      - alert: RollcallCertificateExpiring
        expr: rollcall_gateway_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of the device listener expires within 14 days.

      - alert: RollcallNodeDown
        expr: rollcall_health_check{check="nodes"} >= 1 and ignoring (check) rollcall_node_leader == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node of the server is unreachable or behind.

      - alert: RollcallLeaderUnstable
        expr: changes(rollcall_node_term[15m]) > 8 and rollcall_node_leader == 1
        labels: {severity: warning}
        annotations:
          summary: The nodes of the server keep electing new leaders.

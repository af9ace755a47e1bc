groups:
  - name: acfl
    rules:
      - alert: AcflNodeDown
        expr: up{job="acfl"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} cannot be scraped.
          description: Restart it. If its machine is lost, run "acfl member replace".

      - alert: AcflNoFaultTolerance
        expr: |
          count(up{job="acfl"} == 0) > 0
          and sum(up{job="acfl"}) <= floor(count(up{job="acfl"}) / 2) + 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: At most a bare majority of nodes is up.
          description: Restore a node before any maintenance.

      - alert: AcflNoLeader
        expr: acfl_consensus_leader_id == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.instance }} knows no leader and refuses uploads.
          description: Check that it can reach a majority of nodes on the peer port.

      - alert: AcflFrequentLeaderChanges
        expr: max(increase(acfl_consensus_leader_changes_total[15m])) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The leader changed more than 5 times in 15 minutes.
          description: Look for packet loss, a slow disk or a lack of CPU.

      - alert: AcflNodeAlarm
        expr: acfl_alarms > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} reports an alarm in task {{ or $labels.task "default" }}.
          description: Read it with "acfl status --task {{ or $labels.task "default" }}" or on that node's dashboard.

      - alert: AcflPublicationStalled
        # A node without a leader may have missed the epoch's seal or its publication.
        expr: |
          min by (task) (acfl_publication_delay_seconds unless on (instance) acfl_consensus_leader_id == 0) > 60
          or min by (task) (acfl_publication_delay_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Acknowledged updates of task {{ or $labels.task "default" }} are not being published.
          description: The leader's log names the cause.

      - alert: AcflSlowAcknowledgments
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(acfl_http_request_duration_seconds_bucket{route=~"(resume_)?upload"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of upload latency is above 250 ms.
          description: Compare acfl_storage_batch_duration_seconds and CPU use across nodes.

      - alert: AcflHandshakesShed
        expr: rate(acfl_http_shed_handshakes_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} closes new connections, because its processors are saturated.
          description: Clients retry, so nothing is lost. Add processors or nodes.

      - alert: AcflUploadsRefused
        expr: |
          sum(rate(acfl_http_requests_total{route=~"(resume_)?upload",code=~"5.."}[5m]))
          / sum(rate(acfl_http_requests_total{route=~"(resume_)?upload"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 5% of uploads are refused as overloaded or unavailable.
          description: Clients retry, so nothing is lost. Restore the quorum or add capacity.

      - alert: AcflQuotaExceeded
        expr: sum by (task) (rate(acfl_quota_refusals_total[5m])) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Task {{ or $labels.task "default" }} has been refusing requests beyond its quota for an hour.
          description: Raise it with "acfl settings set --task {{ or $labels.task "default" }}", or let its clients train less often.

      - alert: AcflStorageFailures
        expr: |
          increase(acfl_storage_write_failures_total[15m]) > 0
          or increase(acfl_storage_read_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.store }} store of node {{ $labels.instance }} had disk errors.
          description: Check the free space and the health of its disk.

      - alert: AcflReplicaDiscarded
        # A node that discards its replica at its start has done so before the first scrape.
        expr: |
          increase(acfl_consensus_discarded_stores_total[1h]) > 0
          or acfl_consensus_discarded_stores_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} discarded its replica as damaged, rolled back or diverged.
          description: It rejoins by itself. Its log names the cause; check its disk, and run "acfl cluster status" before any maintenance.

      - alert: AcflDiskHeadroomLow
        expr: |
          min_over_time(acfl_storage_available_bytes{store="payload"}[10m]) - 1.1 * acfl_storage_reserved_bytes
          < 2 * max_over_time(acfl_storage_live_bytes[10m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of node {{ $labels.instance }} would limit the present upload rate if a zone failed, or does so already.
          description: Enlarge it to the size that acfl plan prints. Nothing is lost, since the cluster refuses what does not fit.

      - alert: AcflMemoryHeadroomLow
        expr: max_over_time(process_resident_memory_bytes[10m]) > 0.7 * acfl_memory_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} uses over 70% of its memory, and needs more while other nodes are down.
          description: Add memory; acfl plan prints the size.

      - alert: AcflGroupWorseThanLocal
        expr: |
          max by (task, group) (acfl_group_worse_than_local_share) > 0.5
          and max by (task, group) (acfl_group_support) > 20
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Most clients of group {{ $labels.group }} in task {{ or $labels.task "default" }} would do better training alone.
          description: Inspect its events, then consider "acfl group split" or "acfl group rollback", with --task {{ or $labels.task "default" }}.

      - alert: AcflGroupNotLearning
        # A healthy private task clips most deltas, and releases only once in a window.
        expr: |
          (
            max by (task, group) (acfl_group_clipped_share + acfl_group_excluded_share) > 0.3
            or max by (task, group) (min_over_time(acfl_group_unreleased_updates[30m])) > 100
            unless max by (task, group) (resets(acfl_group_unreleased_updates[30m])) > 0
          ) unless on (task) acfl_privacy_window
          or max by (task, group) (acfl_group_excluded_share) > 0.3
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Many updates of group {{ $labels.group }} in task {{ or $labels.task "default" }} do not reach its served model.
          description: They are oversized, all zeros, or from fewer than min_release_clients clients. Check the clients' training.

      - alert: AcflReleaseHeld
        expr: max by (task, group) (acfl_group_diverged_candidates) >= 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The candidates of group {{ $labels.group }} in task {{ or $labels.task "default" }} keep diverging, so its releases are held.
          description: Clients still get the last checked model. Run "acfl release status --task {{ or $labels.task "default" }}", and check recent changes to client_config and the clients' training.

      - alert: AcflBackupStale
        expr: min by (task) (acfl_backup_age_seconds) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Task {{ or $labels.task "default" }} has no verified backup from the last 26 hours.
          description: Run "acfl backup --all-tasks --to DESTINATION" at least daily, and read the log of its last run.

      - alert: AcflCertificateExpiring
        expr: acfl_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A certificate of node {{ $labels.instance }} expires within 14 days.
          description: Run "acfl init renew". If the alert remains, the authority expires; rotate it.

      - alert: AcflReloadFailed
        expr: increase(acfl_reload_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} could not reload a credential file.
          description: Its log names the file. An invalid one keeps its previous credentials; a client key file or token file that is missing or has no entry revokes them.

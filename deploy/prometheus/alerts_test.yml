# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]

tests:
  - name: no alert fires for 30 healthy minutes, and every alert fires once its condition holds
    interval: 1m
    input_series:
      - {series: 'up{job="acfl",instance="1"}', values: 1x450}
      - {series: 'up{job="acfl",instance="2"}', values: 1x450}
      - {series: 'up{job="acfl",instance="3"}', values: 1x30 0x420}
      - {series: acfl_consensus_leader_id, values: 1x30 0x420}
      - {series: acfl_consensus_leader_changes_total, values: 1x30 2+1x420}
      - {series: acfl_alarms, values: 0x30 1x420}
      - {series: acfl_publication_delay_seconds, values: 1x450}
      - {series: 'acfl_publication_delay_seconds{task="emoji"}', values: 1x30 61+60x420}
      - {series: 'acfl_quota_refusals_total{task="emoji"}', values: 0x30 1+1x420}
      - {series: 'acfl_group_unreleased_updates{task="emoji",group="1"}', values: 45-0.1x450}
      - {series: 'acfl_http_request_duration_seconds_bucket{route="upload",le="0.25"}', values: 0+100x30 3090+90x420}
      - {series: 'acfl_http_request_duration_seconds_bucket{route="upload",le="0.5"}', values: 0+100x450}
      - {series: 'acfl_http_request_duration_seconds_bucket{route="upload",le="+Inf"}', values: 0+100x450}
      - {series: 'acfl_http_requests_total{route="upload",code="200"}', values: 0+100x450}
      - {series: 'acfl_http_requests_total{route="upload",code="503"}', values: 0+1x30 40+10x420}
      - {series: acfl_http_shed_handshakes_total, values: 0+1x30 200+200x420}
      - {series: 'acfl_storage_available_bytes{store="payload"}', values: 4000x30 3000x420}
      - {series: 'acfl_storage_reserved_bytes{store="payload"}', values: 2000x450}
      - {series: 'acfl_storage_live_bytes{store="payload"}', values: 500x450}
      - {series: process_resident_memory_bytes, values: 3000x30 6000x420}
      - {series: acfl_memory_limit_bytes, values: 8000x450}
      - {series: acfl_storage_write_failures_total, values: 0x450}
      - {series: acfl_storage_read_failures_total, values: 0x30 1+1x420}
      - {series: 'acfl_group_worse_than_local_share{group="1"}', values: 0.1x30 0.9x420}
      - {series: 'acfl_group_support{group="1"}', values: 100x450}
      - {series: 'acfl_group_unreleased_updates{group="1"}', values: 0x30 0+5x420}
      - {series: 'acfl_group_clipped_share{group="2"}', values: 0x450}
      - {series: 'acfl_group_excluded_share{group="2"}', values: 0x30 0.6x420}
      - {series: 'acfl_group_diverged_candidates{group="1"}', values: 1x30 2+1x420}
      - {series: acfl_backup_age_seconds, values: 90000+60x450}
      - {series: acfl_certificate_expiry_timestamp_seconds, values: 9000000x30 90000x420}
      - {series: acfl_reload_failures_total, values: 0x30 1+1x420}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7h
        exp_samples:
          - {labels: '{alertname="AcflNodeDown"}', value: 1}
          - {labels: '{alertname="AcflNoFaultTolerance"}', value: 1}
          - {labels: '{alertname="AcflNoLeader"}', value: 1}
          - {labels: '{alertname="AcflFrequentLeaderChanges"}', value: 1}
          - {labels: '{alertname="AcflNodeAlarm"}', value: 1}
          - {labels: '{alertname="AcflPublicationStalled"}', value: 1}
          - {labels: '{alertname="AcflSlowAcknowledgments"}', value: 1}
          - {labels: '{alertname="AcflHandshakesShed"}', value: 1}
          - {labels: '{alertname="AcflUploadsRefused"}', value: 1}
          - {labels: '{alertname="AcflQuotaExceeded"}', value: 1}
          - {labels: '{alertname="AcflStorageFailures"}', value: 1}
          - {labels: '{alertname="AcflDiskHeadroomLow"}', value: 1}
          - {labels: '{alertname="AcflMemoryHeadroomLow"}', value: 1}
          - {labels: '{alertname="AcflGroupWorseThanLocal"}', value: 1}
          - {labels: '{alertname="AcflGroupNotLearning"}', value: 2}
          - {labels: '{alertname="AcflReleaseHeld"}', value: 1}
          - {labels: '{alertname="AcflBackupStale"}', value: 1}
          - {labels: '{alertname="AcflCertificateExpiring"}', value: 1}
          - {labels: '{alertname="AcflReloadFailed"}', value: 1}

  - name: a partitioned node neither silences nor causes the alert of a stalled epoch
    interval: 1m
    input_series:
      - {series: 'acfl_consensus_leader_id{instance="1"}', values: 1x10}
      - {series: 'acfl_consensus_leader_id{instance="2"}', values: 0x10}
      - {series: 'acfl_publication_delay_seconds{instance="1",task="stalled"}', values: 0+60x10}
      - {series: 'acfl_publication_delay_seconds{instance="2",task="stalled"}', values: 0x10}
      - {series: 'acfl_publication_delay_seconds{instance="1",task="healthy"}', values: 0x10}
      - {series: 'acfl_publication_delay_seconds{instance="2",task="healthy"}', values: 0+60x10}
    promql_expr_test:
      - expr: count by (task) (ALERTS{alertname="AcflPublicationStalled",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{task="stalled"}', value: 1}]

  - name: the updates of a private task wait for the end of their window without an alert
    interval: 1m
    input_series:
      - {series: acfl_privacy_window, values: 1x120}
      - {series: 'acfl_group_unreleased_updates{group="1"}', values: 200+1x120}
      - {series: 'acfl_group_unreleased_updates{task="ordinary",group="1"}', values: 200+1x120}
    promql_expr_test:
      - expr: count by (task) (ALERTS{alertname="AcflGroupNotLearning"})
        eval_time: 2h
        exp_samples: [{labels: '{task="ordinary"}', value: 1}]

  - name: clipped updates cause an alert only without privacy, and excluded ones in every task
    interval: 1m
    input_series:
      - {series: acfl_privacy_window, values: 1x60}
      - {series: 'acfl_group_clipped_share{group="1"}', values: 0.9x60}
      - {series: 'acfl_group_excluded_share{group="1"}', values: 0.1x60}
      - {series: 'acfl_group_clipped_share{group="2"}', values: 0.4x60}
      - {series: 'acfl_group_excluded_share{group="2"}', values: 0.5x60}
      - {series: 'acfl_group_clipped_share{task="ordinary",group="1"}', values: 0.2x60}
      - {series: 'acfl_group_excluded_share{task="ordinary",group="1"}', values: 0.2x60}
    promql_expr_test:
      - expr: count by (task, group) (ALERTS{alertname="AcflGroupNotLearning",alertstate="firing"})
        eval_time: 1h
        exp_samples: [{labels: '{group="2"}', value: 1}, {labels: '{task="ordinary",group="1"}', value: 1}]

  - name: a discarded replica is reported for an hour, also if that preceded the first scrape
    interval: 1m
    input_series:
      - {series: 'acfl_consensus_discarded_stores_total{instance="healthy"}', values: 0x240}
      - {series: 'process_start_time_seconds{instance="healthy"}', values: 0x100 6000x140}
      - {series: 'acfl_consensus_discarded_stores_total{instance="running"}', values: 0x100 1x140}
      - {series: 'process_start_time_seconds{instance="running"}', values: 0x240}
      - {series: 'acfl_consensus_discarded_stores_total{instance="starting"}', values: _x100 1x140}
      - {series: 'process_start_time_seconds{instance="starting"}', values: _x100 6000x140}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="AcflReplicaDiscarded",alertstate="firing"})
        eval_time: 2h
        exp_samples: [{labels: '{instance="running"}', value: 1}, {labels: '{instance="starting"}', value: 1}]
      - expr: ALERTS
        eval_time: 3h
        exp_samples: []

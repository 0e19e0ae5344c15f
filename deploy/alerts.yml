# Prometheus alert rules for the scrape job "vatline". See docs/operations.md.
#
# A single dead node pages nobody, because the cluster rebuilds its replicas.
groups:
  - name: vatline
    rules:
      - alert: VatlineTimelineWithoutLeader
        expr: sum(min_over_time(vatline_replication_leaderless_replica_count[1m])) > 0
        labels: { severity: page }
        annotations:
          summary: Replicas have had no leader for a minute. `vatline status` lists the unavailable timelines.
      - alert: VatlinePrepareStuck
        expr: vatline_transactions_oldest_prepare_age_seconds > 10
        labels: { severity: page }
        annotations:
          summary: A transaction on {{ $labels.instance }} holds locks. It waits for timelines without a majority, which `vatline status` lists.
      - alert: VatlineOverloaded
        expr: sum(rate(vatline_transactions_overloaded_total[1m])) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Requests are refused as overloaded. Check the contended fields in `vatline status`, or add nodes.
      - alert: VatlineManyNodesDown
        expr: count(up{job="vatline"} == 0) > 1 and avg(up{job="vatline"}) < 0.9
        for: 2m
        labels: { severity: page }
        annotations:
          summary: More than a tenth of the nodes are down.
      - alert: VatlineNoFailureTolerated
        expr: max(vatline_directory_tolerated_node_failure_count) == 0 and max(vatline_directory_member_count) >= 3
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The cluster tolerates {{ $value }} further node failures, and repair has not changed that. Start or add nodes.
      - alert: VatlineNoDomainFailureTolerated
        expr: max(vatline_directory_tolerated_node_failure_count) > 0 and max(vatline_directory_tolerated_domain_failure_count) == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The cluster tolerates {{ $value }} further node failure(s), but not that of a failure domain. Restore or add a third domain.
      - alert: VatlineUnderReplicated
        expr: max(vatline_directory_under_replicated_timeline_count) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} timelines lack a working replica, and repair has not replaced it. `vatline status` lists them."
      - alert: VatlineBackupOld
        expr: time() - max(vatline_replication_last_backup_time_seconds) > 26 * 3600
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: No backup has succeeded in 26 hours. Run `vatline backup`, or check its schedule.
      - alert: VatlineNodeDown
        expr: up{job="vatline"} == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Restart {{ $labels.instance }}, or remove it with `vatline node drain`.
      - alert: VatlineNodeDegraded
        expr: vatline_replication_degraded == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers, or has lost links. `vatline status` names the cause."
      - alert: VatlineLinkCut
        expr: vatline_replication_cut_link_count > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reaches some running nodes only through a third. Check the network between them."
      - alert: VatlineMemoryShortage
        expr: vatline_server_memory_used_bytes / vatline_server_memory_limit_bytes > 2 / 3
        for: 5m
        labels: { severity: page }
        annotations:
          summary: New work on {{ $labels.instance }} waits for memory. Add memory or nodes; see docs/memory.md.
      - alert: VatlineNodeRestarting
        expr: resets(vatline_server_uptime_seconds[15m]) > 3
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} restarts repeatedly. The last line of its log names the cause."
      - alert: VatlineSlowRequests
        expr: histogram_quantile(0.99, sum by (le) (rate(vatline_request_duration_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The 99th percentile of requests is above 100 ms.
      - alert: VatlineDiskFilling
        expr: vatline_replication_disk_pressure > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.instance }} has room for less than a quarter more data. Enlarge it, or add nodes.
      - alert: VatlineSlowDisk
        expr: rate(vatline_server_log_sync_seconds_total[5m]) / rate(vatline_server_log_syncs_total[5m]) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: A log sync on {{ $labels.instance }} takes more than 20 ms on average.
      - alert: VatlineProtocolThreadSaturated
        expr: rate(vatline_shard_cpu_seconds_total[5m]) > 0.9 or on (instance) rate(vatline_server_network_thread_cpu_seconds_total[5m]) > 0.9
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: A thread of {{ $labels.instance }} uses a whole core. Add cores or nodes.
      - alert: VatlineDeadLetters
        expr: sum(increase(vatline_transactions_dead_letters_total[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: Message handlers have failed. Run `vatline dead-letters list`.
      - alert: VatlineBackfillFailing
        expr: vatline_directory_backfill_failed_object_count > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Some objects cannot be upgraded, so their calls abort. Run `vatline migration status`.
      - alert: VatlineStuckExecution
        expr: increase(vatline_server_stuck_executions_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: An execution on {{ $labels.instance }} ignored its CPU limit. Restart the node to free its thread.
      - alert: VatlineArchiveFailing
        expr: vatline_archive_is_failing == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The node {{ $labels.instance }} cannot upload to the archive. Its log names the cause.
      - alert: VatlineRestorablePointOld
        expr: vatline_archive_restorable_point_age_seconds > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: A restore would lose over a minute. Uploads fail, or a timeline of {{ $labels.instance }} is unavailable.
      - alert: VatlineArchiveSpoolFilling
        expr: vatline_archive_spooled_bytes / vatline_archive_max_spool_bytes > 0.6
        labels: { severity: page }
        annotations:
          summary: The archive spool of {{ $labels.instance }} is filling. When it is full, writes stop or turns are lost.
      - alert: VatlineArchiveDiscardedTurns
        expr: increase(vatline_archive_discarded_turns_total[15m]) > 0
        labels: { severity: page }
        annotations:
          summary: The node {{ $labels.instance }} has discarded turns that it could not archive.

# Alert rules for Prometheus. They expect the nodes under the job `stillframe`, and one cluster in that job.
groups:
  - name: stillframe
    rules:
      - alert: StillframeNodeDown
        expr: up{job="stillframe"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down, or has reached too few nodes since its start to take a key. `stillframe status` says which."
      - alert: StillframeClusterDown
        expr: absent(up{job="stillframe"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node answers. Start the nodes, or check that Prometheus can reach them."
      - alert: StillframeGroupHasNoLeader
        expr: (sum(stillframe_leader) or vector(0)) < max(stillframe_groups)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A group takes no updates. `stillframe status` says which, and why."
      - alert: StillframeNodeNotReady
        expr: stillframe_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready. `stillframe status` says why."
      - alert: StillframeNodeWarns
        expr: stillframe_warnings > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a warning, such as a limit that is near. Read `stillframe status`."
      - alert: StillframeTimeIsWrong
        expr: abs(stillframe_time_ms / 1000 - timestamp(stillframe_time_ms)) > 15
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The services in the group of {{ $labels.instance }} see a wrong time. Set its hosts' clocks."
      - alert: StillframeReadsAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(stillframe_read_seconds_bucket[5m]))) > 0.3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of reads take over 300 ms."
      - alert: StillframeUpdatesAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(stillframe_update_seconds_bucket[5m]))) > 0.3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of updates take over 300 ms."
      - alert: StillframeRefusesCalls
        expr: >
          sum(rate(stillframe_failures_total{code=~"overloaded|unavailable|deadline|outcome_unknown"}[5m]))
          > 0.01 * (sum(rate(stillframe_reads_total[5m])) + sum(rate(stillframe_updates_total[5m])))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "More than 1% of calls fail for want of capacity or of a group. If they are overloaded reads, add a reader."
      - alert: StillframeServiceHasABug
        expr: sum by (service) (rate(stillframe_service_errors_total{code="service_error"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.service }} keeps throwing. The nodes' logs have the exception."
      - alert: StillframeServiceCodeIsStuck
        expr: max_over_time(stillframe_stuck_threads[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A call kept a thread of {{ $labels.instance }} past its deadline. The node's log names the method."
      - alert: StillframeMessagesHaveFailed
        expr: stillframe_failed_messages > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Messages wait to be retried or dropped. See `stillframe messages list`."
      - alert: StillframeMessagesAreLate
        expr: stillframe_oldest_message_ms > 60000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A queue of messages does not move. `stillframe messages list` gives the cause."
      - alert: StillframeReplicaDiverged
        expr: increase(stillframe_rebuilds_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The state of {{ $labels.instance }} differed from its group's, and it rebuilt. Check its memory and disk."
      - alert: StillframeLeadersKeepChanging
        expr: sum(increase(stillframe_elections_won_total[10m])) > 5 * max(stillframe_groups)
        labels: { severity: warning }
        annotations:
          summary: "Groups keep electing leaders. Look for slow disks, lost packets or machines that are short of cores."
      # Each replica's figure goes on rising once the archive has turned to another, and is 0 after a restart.
      - alert: StillframeArchiveHasStalled
        expr: >
          max_over_time(max(stillframe_archive_lag_ms)[1d:1m]) > 0
          unless min(stillframe_archive_lag_ms > 0) < 30000
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Nothing since the archive stalled can be restored. Start `stillframe archive`, or read what it prints."
      - alert: StillframeArchiveTakesNoBase
        expr: max(stillframe_archive_failed_bases) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The archive cannot take a base, so it deletes nothing and restores grow slower. Read what it prints."
      - alert: StillframeNodeWasReplaced
        expr: increase(stillframe_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A spare has taken the place of a silent node. See `stillframe status`, and add another spare."
      - alert: StillframeRepairWaits
        expr: max(stillframe_unrepaired_nodes) > 0 and max(stillframe_repairs_held) == 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "A node is silent, and no spare has taken its place. `stillframe status` says why."
      - alert: StillframeRepairsAreHeld
        expr: max(stillframe_repairs_held) > 0
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: "No spare may take a silent node's place. Once the maintenance is over, run `stillframe spare release`."
      - alert: StillframeChangeWaits
        expr: max(stillframe_change_waiting_ms) > 1800000
        labels: { severity: warning }
        annotations:
          summary: "A change of nodes has taken no step for half an hour. `stillframe status` says what it waits for."
      - alert: StillframeDependsOnAZone
        expr: max(stillframe_zone_breaches) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The cluster could not bear the loss of a zone. `stillframe spread` mends that."

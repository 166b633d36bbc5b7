# Example rules for one cluster that is scraped as job "evac". A notice lasts about two minutes, so
# scrape and evaluate every 5 to 15 seconds. No rule fires just because a spot host disappears.
groups:
  - name: evac
    rules:
      - alert: EvacDeadlineAtRisk
        expr: evac_evacuation_vms_at_risk > 0 and on (instance) evac_host_condition{condition="revoked"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs will not leave {{ $labels.instance }} before its deadline and will be restarted."
      - alert: EvacCapacityNeeded
        expr: sum(evac_evacuation_unplaced_bytes) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize1024 }}B of VM memory must move and fits on no host. Add hosts."
      - alert: EvacVMsPending
        expr: sum(evac_vms{state="pending"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs have no host. evac vm show gives the reason."
      - alert: EvacDiskLost
        expr: sum(evac_disks_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} disks have no current copy."
      - alert: EvacDisksAtLastCopy
        expr: sum(evac_disks_at_last_copy) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} disks have at most one copy on a host that is not leaving."
      - alert: EvacGroupsWithoutLeader
        expr: sum(evac_raft_leaderless_replicas) > 0 or sum(evac_catalog_shards_led) < 16
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Raft groups have no leader. evac status names the affected VMs and catalog shards."
      - alert: EvacNoGateway
        expr: absent(evac_gateway_agents > 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway is connected to the cluster, so clients reach no VM."
      - alert: EvacGatewayRoutesMissing
        expr: evac_gateway_leased_routes < scalar(sum(evac_vms{state="running"}))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} holds route leases for only {{ $value }} of the running VMs."
      - alert: EvacFencePortBlocked
        expr: evac_gateway_fence_blocked_agents > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} agents cannot reach the fence port (UDP 7403) of gateway {{ $labels.instance }}."
      - alert: EvacNegativeSlack
        expr: evac_evacuation_slack_seconds < 0 and on (instance) evac_host_condition{condition="revoked"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not be evacuated within its expected notice. Migrate VMs away."
      - alert: EvacDisksShortOfCopies
        expr: sum(evac_disks_short_of_copies) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks are short of copies. Check the free disk space in evac host list."
      - alert: EvacDiskDamaged
        expr: evac_disk_damaged_extents > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged extents that no other replica has repaired."
      - alert: EvacVMsRestarted
        expr: sum by (cause) (evac_vms_recently_restarted) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} VMs lost their memory by {{ $labels.cause }}. See evac events."
      - alert: EvacLongPauses
        expr: histogram_quantile(0.99, sum by (le) (rate(evac_migration_pause_seconds_bucket[15m]))) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of the migration pause is {{ $value | humanizeDuration }}."
      - alert: EvacSlowCommits
        expr: histogram_quantile(0.99, rate(evac_raft_commit_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Commits on {{ $labels.instance }} take {{ $value | humanizeDuration }}. Check its disk and link."
      - alert: EvacStaleOwner
        expr: rate(evac_stale_rejections_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps fencing a superseded guest. Look for a partitioned host."
      - alert: EvacWebhookFailing
        expr: sum(rate(evac_webhook_failures_total[2m])) > 0 and sum(evac_webhook_pending_events) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The webhook receiver does not accept events, so an autoscaler cannot react."

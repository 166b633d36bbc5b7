# Rules for one cluster. A notice lasts about two minutes, so scrape and evaluate every 5 to 15 seconds.
# No rule fires just because a spot host disappears.
groups:
  - name: evac
    rules:
      # Every agent exports the whole cluster's problems. The median ignores a partitioned minority.
      - record: cluster:evac_problems:median
        expr: ceil(quantile by (kind, severity) (0.5, evac_problems))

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
        expr: sum(cluster:evac_problems:median{kind="vm_pending"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs have no host. evac status gives the reason."
      - alert: EvacDiskLost
        expr: sum(cluster:evac_problems:median{kind=~"disk_lost|disk_unreachable"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} disks have no current copy on a host that answers."
      - alert: EvacDisksAtLastCopy
        expr: sum(cluster:evac_problems:median{kind="disk_at_last_copy"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} disks have at most one copy on a host that is not leaving."
      - alert: EvacGroupsWithoutLeader
        expr: sum(cluster:evac_problems:median{kind=~"vm_unavailable|catalog_unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} VMs and catalog shards are unavailable. evac status names them."
      - alert: EvacNoGateway
        expr: absent(evac_gateway_agents > 0) or sum(cluster:evac_problems:median{kind="no_gateway"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway is connected to the cluster, so clients reach no VM."
      # The next two rules cover every kind of problem that has no rule of its own.
      - alert: EvacCriticalProblem
        expr: |
          cluster:evac_problems:median{severity="critical",
            kind!~"deadline_at_risk|capacity_needed|vm_pending|disk_lost|disk_unreachable|disk_at_last_copy|vm_unavailable|catalog_unavailable|no_gateway"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} problems of kind {{ $labels.kind }}. evac status gives causes and remedies."
      - alert: EvacProblem
        expr: cluster:evac_problems:median{severity="warning", kind!~"disk_short_of_copies|disk_damaged|fence_port_blocked"} > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} problems of kind {{ $labels.kind }}. evac status gives causes and remedies."
      - alert: EvacProblemsUnknown
        expr: absent(evac_problems_age_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No scraped agent has the list of problems, so the other rules cannot fire."
      - alert: EvacDisksShortOfCopies
        expr: sum(cluster:evac_problems:median{kind=~"disk_short_of_copies|disk_at_last_copy"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks are short of copies. Check the free disk space in evac host list."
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

# promtool test rules packaging/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'evac_host_condition{instance="a",condition="revoked"}', values: "1x15"}
      - {series: 'evac_host_condition{instance="b",condition="revoked"}', values: "0x15"}
      - {series: 'evac_evacuation_vms_at_risk{instance="a"}', values: "2x15"}
      - {series: 'evac_evacuation_vms_at_risk{instance="b"}', values: "1x15"}
      - {series: 'evac_evacuation_slack_seconds{instance="a"}', values: "-5x15"}
      - {series: 'evac_evacuation_slack_seconds{instance="b"}', values: "-5x15"}
      - {series: 'evac_vms{instance="a",state="running"}', values: "3x15"}
      - {series: 'evac_vms{instance="b",state="running"}', values: "4x15"}
      - {series: 'evac_gateway_leased_routes{instance="g"}', values: "7x15"}
      - {series: 'evac_gateway_leased_routes{instance="h"}', values: "6x15"}
      - {series: 'evac_gateway_agents{instance="g"}', values: "2x5 0x10"}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacNoGateway}
      - {eval_time: 4m, alertname: EvacNegativeSlack}
      - eval_time: 1m
        alertname: EvacDeadlineAtRisk
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: 2 VMs will not leave a before its deadline and will be restarted.}
      - eval_time: 12m
        alertname: EvacNegativeSlack
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: b could not be evacuated within its expected notice. Migrate VMs away.}
      - eval_time: 12m
        alertname: EvacGatewayRoutesMissing
        exp_alerts:
          - exp_labels: {severity: warning, instance: h}
            exp_annotations: {summary: Gateway h holds route leases for only 6 of the running VMs.}
      - eval_time: 12m
        alertname: EvacNoGateway
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No gateway is connected to the cluster, so clients reach no VM."}

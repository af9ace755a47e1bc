# An example scrape configuration. The rules expect one job, named acfl, for each Prometheus.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: acfl
    scheme: https
    # viewer-token and shared/ca.pem are in the operator directory that "acfl init" writes.
    authorization:
      credentials_file: /etc/prometheus/acfl/viewer-token
    tls_config:
      ca_file: /etc/prometheus/acfl/ca.pem
    static_configs:
      - targets: [node-1.example.com:8443, node-2.example.com:8443, node-3.example.com:8443]

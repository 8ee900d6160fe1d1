# Example scrape configuration. List the --metrics-listen address of every process.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: moeserve
    basic_auth:
      username: prometheus  # Any name is accepted.
      password_file: /etc/moeserve/metrics-password
    scheme: https  # `moeserve up` serves http, on loopback.
    tls_config:
      ca_file: /etc/moeserve/metrics-ca.crt
    static_configs:
      - targets: ["10.0.0.11:9400"]

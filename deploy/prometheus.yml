# An example configuration for alerts.yml and grafana-dashboard.json.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: mirabel-coordinator
    scheme: https
    tls_config: {ca_file: ca.pem}  # a copy of operator/ca.pem
    authorization: {credentials_file: viewer-credential}  # from `mirabel viewer-credential`
    static_configs:
      - targets: [c0.example.net:8400, c1.example.net:8400, c2.example.net:8400]
  - job_name: mirabel-gateway
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: viewer-credential}
    static_configs:
      - targets: [g0.example.net:8400]
  # Optional, for the rules of the group mirabel-boxes. A box listens on loopback by default, so run
  # this job in a Prometheus agent on the bus, with `remote_write`, or give the box a private address.
  - job_name: mirabel-box
    static_configs:
      - targets: [127.0.0.1:9000]

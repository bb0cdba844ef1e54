# Run `prometheus --config.file=prometheus.yml` in a site's folder, or copy this job into your own configuration.
# Each `skerry plan apply` rewrites prometheus-targets.json, which lists the stations under their names.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: skerry
    file_sd_configs:
      - files: [prometheus-targets.json]
    # For stations with TLS, add: tls_config: {ca_file: FILE}

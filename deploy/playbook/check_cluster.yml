- name: Wait for a healthy cluster
  moeserve_cluster:
    summary_url: "{{ hostvars.localhost.generated_plan.summary_url }}"
    nodes: "{{ hostvars.localhost.generated_plan.nodes }}"
    max_error_fraction: "{{ max_error_fraction }}"
    healthy_seconds: "{{ healthy_seconds }}"
    timeout_seconds: "{{ cluster_timeout_seconds }}"
  delegate_to: "{{ hostvars.localhost.generated_plan.gateway_host }}"
  run_once: true

# docs/deployment.md describes these five and batch_size. Override them with -e.
healthy_seconds: 5
cluster_timeout_seconds: 300
unit_timeout_seconds: 300
backup_timeout_seconds: 900
max_error_fraction: 0.01

ansible_become: true
ansible_pipelining: true
ansible_python_interpreter: /usr/bin/python3
state_directory: /var/lib/moeserve-rollout
host_arguments:
  host: "{{ host }}"
  plan: "{{ plan }}"
  package_digest: "{{ package_digest }}"
  state_directory: "{{ state_directory }}"
  timeout_seconds: "{{ unit_timeout_seconds }}"
  install_script: "{{ lookup('file', playbook_dir + '/../install_host.sh') }}"

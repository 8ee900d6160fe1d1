# Applies action_name to the hosts that need `step`: first to one, then in batches, and to the host
# of the ledger's primary last. Any failure ends the run.

- name: "{{ step | replace('_', ' ') | capitalize }}"
  hosts: "{{ groups['moeserve_' + step] | default([]) | reject('in', groups.moeserve_primary | default([])) | list
          + groups['moeserve_' + step] | default([]) | select('in', groups.moeserve_primary | default([])) | list }}"
  serial: [1, "{{ batch_limit | default(batch_size) | default('10%') }}"]
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: check_cluster.yml

    - name: Drain and {{ action_name }}
      moeserve_host:
        action: "{{ action_name }}"
        role: "{{ unit_role }}"
        arguments: "{{ host_arguments }}"

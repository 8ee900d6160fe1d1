# Brings the hosts to the state of an inventory and a package; see docs/deployment.md.
#
#   ansible-playbook deploy/playbook/site.yml -e inventory=inventory.toml -e package=moeserve.deb

- name: Read the inventory
  hosts: localhost
  gather_facts: false
  vars:
    working_directory: "{{ lookup('env', 'PWD') }}"
    inventory_path: "{{ [working_directory, inventory | expanduser] | path_join }}"
    package_path: "{{ [working_directory, package | expanduser] | path_join }}"
    output_path: "{{ [working_directory, output_dir | expanduser] | path_join if output_dir is defined
                  else [inventory_path | dirname, 'cluster'] | path_join }}"
  tasks:
    - name: Check the arguments
      ansible.builtin.assert:
        that: [inventory is defined, package is defined, package_path is file,
               not ansible_check_mode, ansible_limit is undefined]
        fail_msg: Pass -e inventory=FILE.toml -e package=FILE.deb, and neither --check nor --limit
        quiet: true

    - name: Run the generator
      ansible.builtin.command:
        argv: ["{{ ansible_playbook_python }}", -B, "{{ playbook_dir }}/../generator",
               "{{ inventory_path }}", --output-dir, "{{ output_path }}"]
      changed_when: false

    - name: Compute the package's digest
      ansible.builtin.stat:
        path: "{{ package_path }}"
        follow: true
        checksum_algorithm: sha256
      register: package_status

    - name: Read the generator's plan
      ansible.builtin.set_fact:
        generated_plan: "{{ lookup('file', output_path + '/rollout.json') | from_json }}"

    - name: Check the program's path
      ansible.builtin.assert:
        that: generated_plan.common.program == '/usr/bin/moeserve'
        fail_msg: "program must be the package's /usr/bin/moeserve; got {{ generated_plan.common.program }}"
        quiet: true

    # Each host gets only what it needs, because Ansible copies a host's variables for each task.
    - name: Add the hosts
      ansible.builtin.add_host:
        name: "{{ item.name }}"
        groups: "{{ ['moeserve'] + ['moeserve_optional'] * item.is_autoscaled }}"
        ansible_host: "{{ item.address }}"
        host: "{{ item }}"
        plan: "{{ generated_plan.common }}"
        output_directory: "{{ output_path }}"
        package_file: "{{ package_path }}"
        package_digest: "{{ package_status.stat.checksum }}"
      loop: "{{ generated_plan.hosts }}"
      loop_control: {label: "{{ item.name }}"}
      changed_when: false

    - name: Add the hosts that have left the inventory
      ansible.builtin.add_host:
        name: "removed-{{ item }}"
        groups: [moeserve, moeserve_optional, moeserve_removed]
        ansible_host: "{{ item }}"
        host: {name: "{{ item }}", address: "{{ item }}", units: [], digest: ""}
        plan: "{{ generated_plan.common }}"
        output_directory: "{{ output_path }}"
        package_digest: ""
      loop: "{{ generated_plan.removed_addresses }}"
      changed_when: false

# The next play judges the failures, because any_errors_fatal overrides ignore_unreachable.
- name: Inspect the hosts
  hosts: moeserve
  gather_facts: false
  tasks:
    - name: Compare the host with the plan
      moeserve_host: {action: inspect, arguments: "{{ host_arguments }}"}
      register: inspection
      ignore_errors: true
      ignore_unreachable: true

- name: Select the steps
  hosts: localhost
  gather_facts: false
  tasks:
    # An autoscaled worker may be powered off, and a removed host may be lost.
    - name: Require the other inspections to succeed
      ansible.builtin.fail:
        msg: "Nothing was changed. {{ hostvars[item].inspection.msg }}"
      loop: "{{ groups.moeserve }}"
      when:
        - hostvars[item].inspection.steps is undefined
        - hostvars[item].inspection is not unreachable or item not in groups.moeserve_optional | default([])

    - name: Add each host to the groups of its steps
      ansible.builtin.add_host:
        name: "{{ item }}"
        groups: "{{ ['moeserve'] + hostvars[item].inspection.steps | default(['skipped'])
                 | map('regex_replace', '^', 'moeserve_') | list }}"
      loop: "{{ groups.moeserve }}"
      changed_when: false

    - name: Require a running controller to stay
      ansible.builtin.assert:
        that: groups.moeserve_stop_controller is undefined or groups.moeserve_keep_controller is defined
        fail_msg: No running controller would remain. Add the new controller first, and remove the old one in a second run
        quiet: true

    # An orchestrator of the previous release can refuse the requests of a newer gateway.
    - name: Require the gateways to be upgraded after the orchestrators
      ansible.builtin.fail:
        msg: >-
          Nothing was changed. A gateway of {{ groups.moeserve_add_gateway | join(', ') }} is down or new, and would
          start with the new package before the orchestrators. Start it first, or add it to the inventory in a second run
      when:
        - groups.moeserve_add_gateway is defined
        - groups.moeserve_keep_gateway is defined
        - groups.moeserve_upgrade_orchestrator is defined

- name: Copy the files
  hosts: "{{ groups.moeserve_install | default([]) }}"
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: copy_files.yml

# While it leads, it would drop each node that does not know it.
- name: Stop the removed controllers
  hosts: "{{ groups.moeserve_stop_controller | default([]) }}"
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Stop the controller
      moeserve_host: {action: remove, role: controller, arguments: "{{ host_arguments }}"}

- name: Admit new clients to the ledger
  hosts: "{{ groups.moeserve_admit | default([]) }}"
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Extend the list of clients
      moeserve_host: {action: admit, arguments: "{{ host_arguments }}"}

# These serve nothing, so they need neither batches nor a healthy cluster. They include all units
# of a new cluster, which depend on each other, and those that an earlier run has left down.
- name: Start the units that are down
  hosts: "{{ groups.moeserve_start | default([]) }}"
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Install and start
      moeserve_host: {action: start, arguments: "{{ host_arguments }}"}

    - name: Wait for the units
      moeserve_host: {action: verify, arguments: "{{ host_arguments }}"}

- name: Remove hosts and roles
  ansible.builtin.import_playbook: roll.yml
  vars: {step: remove, action_name: remove, unit_role: ""}

- name: Restart the controllers
  ansible.builtin.import_playbook: roll.yml
  vars: {step: restart_controller, action_name: restart, unit_role: controller, batch_limit: 1}

- name: Restart the expert hosts
  ansible.builtin.import_playbook: roll.yml
  vars: {step: restart_expert_host, action_name: restart, unit_role: expert-host}

- name: Restart the orchestrators
  ansible.builtin.import_playbook: roll.yml
  vars: {step: restart_orchestrator, action_name: restart, unit_role: orchestrator}

- name: Restart the gateways
  ansible.builtin.import_playbook: roll.yml
  vars: {step: restart_gateway, action_name: restart, unit_role: gateway}

- name: Restart the ledger members
  ansible.builtin.import_playbook: roll.yml
  vars: {step: restart_ledger, action_name: restart, unit_role: ledger, batch_limit: 1}

- name: Install the changes that need no restart
  hosts: "{{ groups.moeserve_install_only | default([]) }}"
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Install
      moeserve_host: {action: install, arguments: "{{ host_arguments }}"}

- name: Finish
  hosts: "{{ hostvars.localhost.generated_plan.gateway_host }}"
  gather_facts: false
  tasks:
    - ansible.builtin.import_tasks: check_cluster.yml

    - name: Forget the removed hosts
      ansible.builtin.file:
        path: "{{ output_directory }}/removed-hosts/{{ hostvars[item].host.address }}"
        state: absent
      loop: "{{ groups.moeserve_removed | default([]) | difference(skipped_hosts) }}"
      delegate_to: localhost
      vars: {ansible_become: false}

    - name: List the unreachable hosts
      ansible.builtin.debug:
        msg: "Unchanged, because they are unreachable: {{ skipped_hosts | join(', ') }}"
      when: skipped_hosts | length > 0
  vars:
    skipped_hosts: "{{ groups.moeserve_skipped | default([]) }}"

- name: Check the backups
  hosts: "{{ hostvars.localhost.generated_plan.backup_hosts[:1] }}"
  gather_facts: false
  tasks:
    - name: Wait for a base backup and new WAL in each repository
      moeserve_backups:
        program: "{{ plan.program }}"
        timeout_seconds: "{{ backup_timeout_seconds }}"

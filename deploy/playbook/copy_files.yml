# Changes nothing that a running unit reads.

- name: Copy the package and the archive
  ansible.builtin.copy:
    src: "{{ item.value }}"
    dest: "{{ state_directory }}/{{ item.key }}"
    mode: "0600"
  loop: "{{ sources | dict2items | selectattr('key', 'in', inspection.missing_files) }}"
  loop_control: {label: "{{ item.key }}"}
  vars:
    sources:
      moeserve.deb: "{{ package_file }}"
      host.tar: "{{ output_directory }}/hosts/{{ host.name }}.tar"
      endpoint.crt: "{{ plan.install['certificate-source'] | default('') }}"
      endpoint.key: "{{ plan.install['key-source'] | default('') }}"

- name: Copy the model
  ansible.builtin.copy:
    src: "{{ plan.install['model-source'] }}/"
    dest: "{{ plan.model_directory }}/.partial/"
    mode: "0644"
    directory_mode: "0755"
  when: "'model' in inspection.missing_files"

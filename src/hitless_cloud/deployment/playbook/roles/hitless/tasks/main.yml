# Restarts nothing; restart.yml does. Ansible forks for each task that it skips on each node, so
# the tasks that seldom run are in included files.
- name: Check that this is the machine of the inventory
  hitless_machine:
    version: "{{ hitless_version }}"
    addresses: "{{ hitless_addresses }}"
    packages: "{{ hitless_packages[hitless_role] }}"
    units: "{{ hitless_units[hitless_role] }}"
  register: hitless_machine

- name: Install the software
  ansible.builtin.include_tasks: software.yml
  when: >-
    hitless_role == 'control' or hitless_machine.missing_packages | length > 0 or
    (hitless_role != 'storage' and not hitless_machine.is_installed)

- name: Tell a storage node which volumes it should have
  ansible.builtin.include_tasks: volume_records.yml
  when: hitless_role == 'storage'

- name: Install the configuration, the certificates and the units
  hitless_files:
    source: "{{ hitless_directory }}/nodes/{{ inventory_hostname }}"
    pending_directory: "{{ hitless_pending_directory }}"
    force: "{{ hitless_force }}"
  register: hitless_files

- name: Start what is not running
  ansible.builtin.include_tasks: start.yml
  when: hitless_machine.stopped_units | length > 0

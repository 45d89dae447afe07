- name: Check that the inventory gives the node its present role and address
  hitless_files:
    source: "{{ hitless_directory }}/nodes/{{ inventory_hostname }}"
    pending_directory: "{{ hitless_pending_directory }}"
    force: "{{ hitless_force }}"
  check_mode: true
  changed_when: false
  diff: false

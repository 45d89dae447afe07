# The control nodes' files name each storage node, so one that would be refused ends the run here.
- name: Check the storage nodes
  hosts: hitless_storage
  gather_facts: false
  become: true
  any_errors_fatal: true
  ignore_unreachable: true
  tasks:
    - name: Check the storage nodes
      ansible.builtin.import_role: { name: hitless, tasks_from: check }

- name: Install the control nodes
  hosts: hitless_control
  gather_facts: false
  become: true
  roles: [hitless]

# A failure ends the run, so a bad change reaches only one control node's daemons.
- name: Restart what has changed, on one control node at a time
  hosts: hitless_control
  gather_facts: false
  become: true
  serial: 1
  tasks:
    - name: Restart what has changed
      ansible.builtin.include_role: { name: hitless, tasks_from: restart }
      when: hitless_files.pending | length > 0

- name: Install the storage nodes, the network nodes and the hosts
  hosts: hitless_storage:hitless_network:hitless_host
  gather_facts: false
  become: true
  roles: [hitless]
  tasks:
    - name: Restart what has changed
      ansible.builtin.include_role: { name: hitless, tasks_from: restart }
      when: hitless_files.pending | length > 0

- name: Start the database agent
  ansible.builtin.command: systemctl enable --now hitless-database
  when: "'hitless-database' in hitless_machine.stopped_units"

- name: Wait for the databases
  hitless_databases:
    schema: "{{ lookup('file', hitless_directory + '/shared/schema.sql') }}"
    create: "{{ hitless_new_cloud }}"
    timeout_s: "{{ hitless_database_timeout_s }}"
  when: hitless_role == 'control' and 'hitless-server' in hitless_machine.stopped_units

- name: Start the daemons
  ansible.builtin.command: systemctl enable --now {{ item }}
  loop: "{{ hitless_machine.stopped_units | reject('eq', 'hitless-database') }}"

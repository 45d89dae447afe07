# Run it after main.yml, and on one control node at a time. It never restarts a cloud's service, a
# guest or nbdkit. Each marker is removed only after its restart has succeeded.
- name: Restart the daemons whose files have changed
  ansible.builtin.shell: >-
    systemctl {{ item | replace('.', ' ') }} && rm {{ hitless_pending_directory }}/{{ item }}
  loop: "{{ hitless_files.pending | reject('eq', 'restart.hitless-database') }}"

- name: Apply the database's changed settings
  when: "'restart.hitless-database' in hitless_files.pending"
  block:
    - name: Name the option that applies them
      ansible.builtin.debug:
        msg: The database's settings have changed. --restart-database applies them.
      when: not hitless_restart_database | bool

    # `release` fails unless both other members are voters.
    - name: Move the primary away, and restart the database
      ansible.builtin.shell: >-
        {{ hitless_database_command }} release {{ inventory_hostname }} &&
        systemctl restart hitless-database
      when: hitless_restart_database | bool

    - name: Wait until it is a voter again
      ansible.builtin.shell: >-
        {{ hitless_database_command }} status | grep -E '^{{ inventory_hostname }} +[a-z]+ +[0-9]+ +yes' &&
        rm {{ hitless_pending_directory }}/restart.hitless-database
      register: hitless_voter
      until: hitless_voter is succeeded
      retries: "{{ hitless_database_timeout_s }}"
      delay: 1
      when: hitless_restart_database | bool and not ansible_check_mode

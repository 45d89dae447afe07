# Sets `server_configuration` and `has_journal`. Once a server is installed, its server.toml belongs
# to the operator, and a further server gets a copy: the same users, and the same journal.
- name: Look for this server's configuration
  ansible.builtin.stat: { path: "{{ directory }}/server.toml", get_checksum: false }
  register: own_file

- name: Read the installed configuration
  ansible.builtin.shell: "[ ! -e {{ path | quote }} ] || cat {{ path | quote }}"
  vars:
    path: "{{ hostvars[item].directory | default(directory) }}/server.toml"
  loop: "{{ [inventory_hostname] if own_file.stat.exists else groups.servers }}"
  delegate_to: "{{ item }}"
  changed_when: false
  register: installed_files

- name: Derive this server's configuration
  ansible.builtin.set_fact:
    server_configuration: >-
      {{ installed_files.results | map(attribute='stdout') | select | first
      | default(lookup('template', 'server.toml.j2'))
      | regex_replace('(?m)^name *=.*', 'name = ' ~ inventory_hostname | to_json, count=1)
      | regex_replace('(?m)^listen *=.*', 'listen = "' ~ address ~ ':7003"', count=1)
      | regex_replace('(?m)^url *=.*', 'url = "https://' ~ address ~ ':7003"', count=1) }}

- name: Find the journal's machine
  ansible.builtin.set_fact:
    has_journal: "{{ ('\"' ~ address ~ ':7432\"') in server_configuration }}"

# Installs hitless with the static driver on Debian machines. Those in the group `servers` become
# servers, and each other one a node whose role is its group. Keys and client.toml are created beside
# the inventory. A repeat keeps them, and restarts no daemon. docs/libvirt.md lists the variables.
- name: Create the keys and the first bundle
  hosts: all
  gather_facts: false
  any_errors_fatal: true
  vars:
    ansible_become: false
    ansible_python_interpreter: "{{ ansible_playbook_python }}"
  tasks:
    - name: Check the inventory
      ansible.builtin.assert:
        quiet: true
        that: [group_names | length == 1, "'ungrouped' not in group_names", "groups.servers | default([]) | length > 0"]
        fail_msg: >-
          {{ inventory_hostname | to_json }} must be in exactly one group, and the group servers must have a machine
          {{- '; save hosts.ini without a byte order mark' if (inventory_hostname | to_json) is search('ufeff') else '' }}

    - name: Check that each of guest_roles is a group
      ansible.builtin.assert:
        quiet: true
        that: guest_roles | default([]) | reject('in', groups) | length == 0
        fail_msg: "hosts.ini needs a group for each of guest_roles={{ guest_roles | default([]) }}"
      run_once: true

    - name: Resolve the address
      ansible.builtin.command: { argv: [getent, ahostsv4, "--", "{{ hostvars[inventory_hostname].ansible_host | default(inventory_hostname) }}"] }
      delegate_to: localhost
      changed_when: false
      register: resolution

    - name: Derive the variables
      ansible.builtin.set_fact:
        address: "{{ resolution.stdout.split()[0] }}"
        role: "{{ 'orchestrator' if 'servers' in group_names else group_names[0] }}"
        hitless: "{{ ansible_playbook_python | dirname }}/hitless"
        issued_directory: "{{ inventory_dir }}/authority/issued/{{ inventory_hostname }}"
        bundle_path: "{{ inventory_dir }}/{{ initial_release }}.bundle"

    - name: Create the authority, the secrets and the bundle
      ansible.builtin.command: { argv: "{{ [hitless] + item.arguments }}", chdir: "{{ inventory_dir }}", creates: "{{ item.path }}" }
      loop:
        - { path: authority/authority.crt, arguments: [certificate, init] }
        - { path: operator.token, arguments: [certificate, token, operator.token] }
        - { path: journal.password, arguments: [certificate, token, journal.password] }
        - path: "{{ bundle_path }}"
          arguments: [release, pack, "releases/{{ initial_release }}", --key=authority/release.key, "--output={{ bundle_path }}"]
      loop_control: { label: "{{ item.path }}" }
      delegate_to: localhost
      run_once: true

    - name: Issue the certificate
      ansible.builtin.command:
        argv: ["{{ hitless }}", certificate, issue, "--role={{ role }}", "--address={{ address }}", "--", "{{ inventory_hostname }}"]
        chdir: "{{ inventory_dir }}"
        creates: "{{ issued_directory }}/node.crt"
      delegate_to: localhost

    - name: Pack the wheels
      ansible.builtin.shell: >-
        {{ ansible_playbook_python | quote }} -m zipfile -c {{ inventory_dir | quote }}/wheels.zip *.whl &&
        {{ hitless | quote }} --version
      args: { chdir: "{{ wheel_directory | default('~/.hitless/wheels') }}" }
      delegate_to: localhost
      run_once: true
      changed_when: false
      register: version

    - name: Write client.toml
      ansible.builtin.template: { src: client.toml.j2, dest: "{{ inventory_dir }}/client.toml", mode: "600" }
      delegate_to: localhost
      run_once: true

- name: Install hitless
  hosts: all
  gather_facts: false
  become: true
  vars:
    is_server: "{{ role == 'orchestrator' }}"
    has_journal: false  # Until a server's configuration names this machine.
    directory: "/etc/hitless{{ '/server' if is_server else '' }}"
    owner: "{{ 'hitless' if is_server else 'root' }}"
    unit: "hitless-{{ 'server' if is_server else 'node' }}.service"
  tasks:
    - name: Derive a server's configuration
      ansible.builtin.include_tasks: server-configuration.yml
      when: is_server

    - name: Install the missing packages
      ansible.builtin.shell: |
        set -e
        [ -z "$(dpkg-query -Wf '${db:Status-Status}\n' {{ packages }} 2>&1 | grep -vx installed)" ] && exit
        apt-get update -q
        DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends --no-upgrade {{ packages }}
      vars:
        packages: >-
          python3-venv {{ journal_package | default('postgresql-15') if has_journal else '' }}
          {{ server_packages | default('') if is_server else '' }}
      register: installation
      changed_when: installation.stdout != ''

    - name: Look for an installation
      ansible.builtin.stat: { path: /opt/hitless/current, get_checksum: false }
      register: current

    # A later version arrives as a release, with its gates and its rollback.
    - name: Install the first version of hitless
      when: not current.stat.exists
      block:
        - name: Copy the wheels
          ansible.builtin.copy: { src: "{{ inventory_dir }}/wheels.zip", dest: /opt/hitless-wheels.zip, mode: "644" }

        - name: Create the virtual environment
          ansible.builtin.shell: "{{ lookup('file', 'install.sh') }}"
          environment: { VERSION: "{{ version.stdout.split()[-1] }}", ARCHIVE: /opt/hitless-wheels.zip }

    - name: Create the server's user
      ansible.builtin.user: { name: hitless, system: true, create_home: false }
      when: is_server

    # Keys from another directory would cut the machine off from its fleet.
    - name: Check that the machine has no other authority
      ansible.builtin.stat: { path: "{{ directory }}/release.pub" }
      register: key
      failed_when: key.stat.exists and key.stat.checksum != lookup('file', issued_directory + '/release.pub', rstrip=false) | checksum

    - name: Copy the certificate
      ansible.builtin.copy: { src: "{{ issued_directory }}/", dest: "{{ directory }}/", owner: "{{ owner }}", mode: "600", directory_mode: "755" }

    - name: Copy the first bundle
      ansible.builtin.copy: { src: "{{ bundle_path }}", dest: "{{ directory }}/bundles/", mode: "644", directory_mode: "755" }

    - name: Copy the unit
      ansible.builtin.copy: { src: "{{ unit }}", dest: /etc/systemd/system/, mode: "644" }

    - name: Write the configuration
      ansible.builtin.template: { src: "{{ item }}.j2", dest: "{{ directory }}/{{ item }}", owner: "{{ owner }}", mode: "600" }
      loop: "{{ ['inventory.toml', 'journal.password'] if is_server else ['node.toml'] }}"

    - name: Write a new server's server.toml
      ansible.builtin.copy: { content: "{{ server_configuration }}\n", dest: "{{ directory }}/server.toml", owner: hitless, mode: "600", force: false }
      when: is_server

    - name: Create the journal's database
      ansible.builtin.shell: "{{ lookup('file', 'create-journal.sh') }}"
      environment: { LISTEN_ADDRESS: "{{ address }}" }
      when: has_journal
      register: creation
      changed_when: creation.stdout != ''

    - name: Start the daemon
      ansible.builtin.systemd_service: { name: "{{ unit }}", enabled: true, state: started, daemon_reload: true }

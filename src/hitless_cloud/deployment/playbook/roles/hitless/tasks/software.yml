- name: Keep Debian from creating a PostgreSQL cluster of its own
  ansible.builtin.shell: |
    mkdir -p /etc/postgresql-common/createcluster.d
    echo 'create_main_cluster = false' >/etc/postgresql-common/createcluster.d/hitless.conf
  when: "'postgresql-15' in hitless_machine.missing_packages"

- name: Install the missing packages
  ansible.builtin.apt:
    name: "{{ hitless_machine.missing_packages }}"
    install_recommends: false
    update_cache: true
  when: hitless_machine.missing_packages | length > 0

# A later version arrives as a release, with its gates and its rollback.
- name: Install the first version of hitless
  when: hitless_role != 'storage' and not hitless_machine.is_installed
  block:
    - name: Copy the wheels
      ansible.builtin.copy:
        src: "{{ hitless_directory }}/shared/wheels.zip"
        dest: /opt/hitless-wheels.zip
        mode: "644"

    - name: Create the virtual environment
      ansible.builtin.shell: "{{ lookup('file', 'install.sh') }}"
      environment: { VERSION: "{{ hitless_version }}", ARCHIVE: /opt/hitless-wheels.zip }

- name: Create the server's user
  ansible.builtin.user: { name: hitless, system: true, create_home: false }
  when: hitless_role == 'control'

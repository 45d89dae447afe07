- name: Give the nodes a Ceph user
  hosts: mon:osd
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - name: Create client.hitless, with the first monitor's client.admin
      ansible.builtin.command:
        argv:
          - ceph
          - --connect-timeout=30
          - auth
          - get-or-create
          - client.hitless
          - mgr
          - allow r
          - mon
          - >-
            allow r, allow command "osd set-group" with flags=noout,
            allow command "osd unset-group" with flags=noout, allow command "osd require-osd-release"
      delegate_to: "{{ groups.mon[0] }}"
      run_once: true
      changed_when: false
      register: keyring

    - name: Copy its keyring
      ansible.builtin.copy: { content: "{{ keyring.stdout }}\n", dest: /etc/ceph/ceph.client.hitless.keyring, mode: "600" }

- name: Install hitless
  ansible.builtin.import_playbook: playbook/fleet.yml

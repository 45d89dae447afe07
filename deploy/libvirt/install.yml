- name: Install hitless
  ansible.builtin.import_playbook: playbook/fleet.yml

- name: Install the guest commands
  hosts: servers
  gather_facts: false
  become: true
  tasks:
    - name: Copy the program
      ansible.builtin.copy: { src: guests, dest: /usr/local/bin/hitless-libvirt-guests, mode: "755" }

# Any certificate of this authority controls every host, so it is not the authority of hitless.
- name: Set up TLS for libvirt and for migrations
  hosts: all
  gather_facts: false
  become: true
  vars:
    source: "{{ inventory_dir }}/libvirt-authority"
    is_server: "{{ 'servers' in group_names }}"
    key_owner: "{{ 'hitless' if is_server else 'root' }}"
    client_files:
      - [authority.crt, CA/cacert.pem, root]
      - [node.crt, libvirt/clientcert.pem, root]
      - [node.key, libvirt/private/clientkey.pem, "{{ key_owner }}"]
    host_files:
      - [node.crt, libvirt/servercert.pem, root]
      - [node.key, libvirt/private/serverkey.pem, root]
      - [authority.crt, qemu/ca-cert.pem, root]
      - [node.crt, qemu/server-cert.pem, root]
      - [node.key, qemu/server-key.pem, libvirt-qemu]
      - [node.crt, qemu/client-cert.pem, root]
      - [node.key, qemu/client-key.pem, libvirt-qemu]
  tasks:
    - name: Keep the operator's own certificates
      ansible.builtin.meta: end_play
      when: not installs_libvirt_tls | bool

    - name: Issue the certificates
      delegate_to: localhost
      vars: { ansible_become: false, ansible_python_interpreter: "{{ ansible_playbook_python }}" }
      block:
        - name: Create the authorities
          ansible.builtin.command:
            argv: ["{{ hitless }}", certificate, init, "--directory={{ source }}/{{ item }}"]
            creates: "{{ source }}/{{ item }}/authority.crt"
          loop: [libvirt, qemu]
          run_once: true

        - name: Issue the certificates
          ansible.builtin.command:
            argv: ["{{ hitless }}", certificate, issue, "--directory={{ source }}/{{ item }}", "--role={{ item }}", "--address={{ address }}", "--", "{{ inventory_hostname }}"]
            creates: "{{ source }}/{{ item }}/issued/{{ inventory_hostname }}/node.crt"
          loop: "{{ ['libvirt'] if is_server else ['libvirt', 'qemu'] }}"

    - name: Check that no other authority is installed (else set installs_libvirt_tls to false)
      ansible.builtin.stat: { path: "/etc/pki/{{ item[1] }}", follow: true }
      register: authority
      failed_when: authority.stat.exists and authority.stat.checksum != lookup('file', [source, item[0], 'authority.crt'] | path_join, rstrip=false) | checksum
      loop: [[libvirt, CA/cacert.pem], [qemu, qemu/ca-cert.pem]]

    - name: Create the directories
      ansible.builtin.command: mkdir -p /etc/pki/CA /etc/pki/libvirt/private /etc/pki/qemu
      changed_when: false

    # QEMU can read its key, which therefore must not open libvirt's port.
    - name: Copy the certificates
      ansible.builtin.copy:
        src: "{{ source }}/{{ 'qemu' if item[1].startswith('qemu') else 'libvirt' }}/issued/{{ inventory_hostname }}/{{ item[0] }}"
        dest: "/etc/pki/{{ item[1] }}"
        owner: "{{ item[2] }}"
        mode: "{{ '400' if item[0] == 'node.key' else '444' }}"
      loop: "{{ client_files + ([] if is_server else host_files) }}"
      register: copies

    # libvirtd takes a new socket only at its start. Its guests keep running.
    - name: Open libvirt's TLS port
      ansible.builtin.shell: |
        set -e
        systemctl is-active --quiet libvirtd-tls.socket && ! {{ (copies is changed) | lower }} && exit
        systemctl enable libvirtd-tls.socket
        systemctl stop libvirtd.service 'libvirtd*.socket'  # A client would start it again.
        systemctl start libvirtd-tls.socket libvirtd.service
        echo restarted
      when: not is_server
      register: restart
      changed_when: restart.stdout != ''

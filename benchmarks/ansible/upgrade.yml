# The peer of `hitless apply`: the same host operations and checks, through the same operator API.
# benchmarks/upgrade.py writes the inventory, with server_url, token, authority and release.
- name: Stage the release on all hosts
  hosts: all
  strategy: free
  gather_facts: false
  module_defaults: &api_defaults
    ansible.builtin.uri:
      method: POST
      headers:
        Authorization: Bearer {{ token }}
      ca_path: "{{ authority }}"
      body_format: json
      use_proxy: false
      timeout: 120
  tasks:
    - name: Stage
      ansible.builtin.uri:
        url: "{{ server_url }}/v1/nodes/{{ inventory_hostname }}/stage"
        body:
          release: "{{ release }}"

- name: Upgrade one host at a time
  hosts: all
  serial: 1
  any_errors_fatal: true
  gather_facts: false
  module_defaults: *api_defaults
  tasks:
    - name: Cordon
      ansible.builtin.uri:
        url: "{{ server_url }}/v1/hosts/{{ inventory_hostname }}/cordon"

    - name: Record a baseline and switch
      ansible.builtin.uri:
        url: "{{ server_url }}/v1/nodes/{{ inventory_hostname }}/switch"
        body:
          release: "{{ release }}"
      register: node
      failed_when: node.status != 200 or node.json.selected.values() | unique != [release]

    - name: Check the guests, flows, attachments and API
      ansible.builtin.uri:
        url: "{{ server_url }}/v1/nodes/{{ inventory_hostname }}/check"
      register: check
      until: check.status == 200 and not check.json.blockers
      retries: 5
      delay: 1

    - name: Uncordon
      ansible.builtin.uri:
        url: "{{ server_url }}/v1/hosts/{{ inventory_hostname }}/uncordon"

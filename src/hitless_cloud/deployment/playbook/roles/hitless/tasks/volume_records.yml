# nbdkit_start.py creates no export until its records are complete. Only the cloud's database knows
# which volumes a reinstalled node has lost.
- name: Find out whether the node knows its volumes
  ansible.builtin.shell: |
    if [ ! -e /etc/systemd/system/nbdkit.service ]; then echo unknown
    elif [ -e {{ hitless_record_directory }}/.complete ]; then echo complete
    elif ! grep -qF {{ hitless_record_directory }} /etc/systemd/system/nbdkit.service &&
      systemctl -q is-active nbdkit; then echo earlier_version
    else echo unknown
    fi
  register: hitless_records
  check_mode: false
  changed_when: false

- name: Ask the control nodes for the node's volumes
  ansible.builtin.command:
    cmd: runuser -u postgres -- psql -XAtqw --set=ON_ERROR_STOP=1 cloud
    chdir: /
    stdin: >-
      SET statement_timeout = '60s';
      SELECT id FROM volumes WHERE NOT deleted AND split_part(server_address, ':', 1) IN
      ('{{ hitless_addresses | map(attribute='address') | join("', '") }}')
  delegate_to: "{{ item }}"
  loop: "{{ groups.hitless_control }}"
  register: hitless_volumes
  ignore_unreachable: true
  failed_when: false
  changed_when: false
  when: hitless_records.stdout == 'unknown'

- name: Record the node's volumes
  when: hitless_records.stdout != 'complete' and not ansible_check_mode
  vars:
    hitless_answers: >-
      {{ hitless_volumes.results | selectattr('rc', 'defined') | selectattr('rc', 'eq', 0) | list }}
  block:
    - name: Require a majority of the databases, which has every commit
      ansible.builtin.fail:
        msg: >-
          {{ hitless_answers | length }} of {{ groups.hitless_control | length }} control nodes listed
          the volumes of {{ inventory_hostname }}; see `hitless database status`
      when: >-
        hitless_records.stdout == 'unknown' and
        2 * (hitless_answers | length) <= groups.hitless_control | length

    - name: Write the records
      ansible.builtin.shell:
        cmd: >-
          install -d -m 700 {{ hitless_record_directory }} && cd {{ hitless_record_directory }} &&
          xargs -r touch -- && sync -f . && touch .complete && sync -f .
        stdin: "{{ hitless_answers | map(attribute='stdout') | join(' ') }}"

# The OpenStack preflight passed clouds that it should refuse

**Found by** a model-run test of the OpenStack driver: openstack/11, and leads from its reading of the code.

| Symptom | Cause | Fix |
|---|---|---|
| `openstack-nova-serialproxy.service` was missed | Only a unit's first word named its project | The command lines of each unit's processes count too, which also finds APIs under Apache |
| A pin in `nova.conf.d` passed | Only `config_files` were read | The project's and the program's directories override them, as in oslo.config |
| No node was checked once one had the release | One problem, a missing replica, is expected then | Only that problem is ignored |
| A crash of `nova-status` passed | Python and a warning both exit with 1 | The output must have a warning |
| Further cells got no online data migrations | Only `db sync` had a step for each cell | Both have |
| A dead service of Cinder or Neutron paused nothing | Only Nova's were members | They are members while enabled and down |

A failing API of Cinder or Neutron is reported by `check_cloud`, not by the members, since a rollback that repairs it
needs those.

**Cost.** A leftover service that is down must be disabled or deleted. cell0 gets data migrations only if its
configuration is listed.

**Tests.** `test_openstack_node.py`, `test_openstack_tasks.py`, `test_openstack_release.py` and
`test_openstack_current_state.py` in `tests/drivers`.

**Reruns.** The script passed once on the real lab.

# A tenant's stop of its server failed a drain

**Found by** a model-run test of the OpenStack driver (openstack/07).

**Symptom.** Three attempts got HTTP 409 at once, and the drain ended with `step_failed`.

**Cause.** A server with a task counted as movable, and the refusal as a failure.

**Fix.** Such a migration keeps its reservation, is reported as waiting, and is requested when the task ends. A refusal
after which the server has changed is a cancellation. Reboots and rebuilds no longer make a server unmovable.
Reporting the server as not running was rejected: that blocks after 20 s, and a shutdown takes 60 s.

**Cost.** The waiting migration holds its share of the link. A task that lasts three times 300 s pauses the drain.

**Test.** `tests/drivers/test_openstack_current_state.py`.

**Reruns.** In the first one on the real lab, the drain waited for the stop, and then set the server to ERROR: Nova's cold
move runs `ssh`, which the lab lacked, and Nova restores a server only after an `ssh` that exists and fails. `check` now
requires the program (`tests/drivers/test_openstack_node.py`). The lab has it, and `tests/openstack/test_driver.py`
moves a server cold. See [the lab's runs](../design/openstack-lab.md#runs-after-the-fixes-of-021).

# `deploy install` accepted a changed role, storage address or set of control nodes

**Found by.** a model-run test of the operator's tools (operator/11, and a later test for the address)

**How it showed.** A host became a storage node without `--force`. With a new storage address, every volume hung at
nbdkit's next start.

**Cause.** Only files that both roles have were compared, and neither nbdkit's unit nor `conductors` was.

**Fix.** The module also looks for the other role's file, and compares nbdkit's address and `conductors`. Storage
nodes are checked before the control nodes get files that name them.

**Test.** `test_changed_role_storage_address_or_control_nodes_conflict` in `tests/deployment/test_generation.py`.

**Rerun.** The script of operator/11 passes.

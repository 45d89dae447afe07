# `release pack` signed incomplete or unusable bundles

- **Found by:** a model-run test of the connectors (connectors/19), and a model-run test of the clients
  (clients/14).
- **Symptom:** A linked directory was omitted silently, and a bundle beyond the limits of files or extracted bytes
  was signed.
- **Cause:** `rglob` does not enter links, and only the reader checked those two limits.
- **Fix:** Links are followed. A dangling or looping one, or a special file, is refused. Packing and reading share
  the limits.
- **Cost:** A directory that packed before may now be refused.
- **Tests:** `tests/cli/test_release_unpack.py` and `tests/protocol/test_bundle_limits.py`.
- **Reruns:** Both scripts pass.

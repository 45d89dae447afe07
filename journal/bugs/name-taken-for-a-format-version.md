# A release's name was taken for its `cloud_format_version`

**Found by** a model-run test, `clients/07`.

**Symptom.** After release "1" without the key, a release with `cloud_format_version = 1` ran none of its schema steps,
and was finalized.

**Cause.** `get_cloud_format` falls back on the name, which the built-in cloud's first bundles need, and equal formats
meant a patch.

**Fix.** `Manifest.is_patch_of` decides. If either release lacks the key, only a release that repeats the running one's
`file` steps is a patch. `plan` lists the steps that a patch skips.

**Cost.** None.

**Tests.** `test_name_that_equals_a_format_version_skips_no_step`.

**Rejected.** Applying the name only in format 1 manifests, which the static driver reads too. Refusing a patch with a
new step: the manual has promised that it is skipped.

# A component's `command` was skipped after a reboot, and in a rollback

**Found by** a model-run test, `tools/01` and `tools/02`.

**How it showed.** With `switch = "command"` and a `[reboot]`, an upgrade finalized while every node ran the old software. And
after a node agent died in the new release's command, `rollback` ended within a second and ran nothing; the orphaned command then
started the rejected release.

**Cause.** The node agent took a component for switched without evidence that its command had run. A boot selected the new release
for every component, although only a switch runs a command. And `is_serving` trusted the probe, which passes for as long as the old
daemon runs, whatever has happened to its packages.

**Fix.** A boot keeps such a component on its release, so the orchestrator's check after the boot switches it. A file records the
release whose command succeeded last, and is empty while one runs. Unless it names the selected release, the component does not
serve, and the next switch runs the command.

**Cost.** Two synced writes for each command. A switch on a full disk now fails before the command starts.

**Wrong guess.** That the file alone would also cure the reboot. A component that a release adds has no file, and looks like one
whose software was installed before hitless.

**Tests.** `test_boot_into_a_release_leaves_its_command_to_a_switch` and `test_previous_command_runs_after_an_interrupted_one`.

# Four messages and dialogs misled the operator

**Found by** model-run tests of the operator's tools and of the database, once each.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A failed `host cordon` advised `hitless resume`, without any operation. | Commands and jobs had the remedies of a pause. | They have their own. | `test_blocked_command_does_not_advise_a_resume` |
| When the window ended under the rollback dialog, "End in 1 hour" became selected. | The selected option was removed. | It becomes "Choose a new end", and a choice is required. | `test_rollback_dialog_chooses_no_window_when_the_present_one_ends` |
| `check` without `--to` printed a decoding error of a 0.2.0 leader. | That version needs a release. | The CLI says so. | `test_check_without_a_release_names_the_option_that_an_older_leader_needs` |
| In a self-upgrade, a cloud service was "registered with release hitless-0.2.0". | Its member stands for the node agent there. | That blocker names no release. | `test_blocker_gives_no_cloud_service_a_release_of_hitless` |

**Cost.** None.

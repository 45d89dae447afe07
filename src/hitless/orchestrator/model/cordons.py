"""The owners of the orchestrator's cordons. Each removes only its own."""

UPGRADE_OWNER = "upgrade"  # A maintenance of the plan.
JOB_OWNER = "job"
OPERATOR_OWNER = "operator"  # `hitless host cordon` and `hitless host drain`.
FAILURE_OWNER = "failed"  # Until a maintenance of the host completes, or `hitless host uncordon`.

"""How long the modelled operations take, in seconds. journal/design/simulator.md has the
calibration."""

DATABASE_CALL_S = 0.003
NODE_CALL_S = 0.001
REPLY_TIMEOUT_S = 4.0
LEADER_TAKEOVER_S = 3.0
DATABASE_FAILOVER_S = 22.0
STAGE_S = 0.1
PREPARE_S = 0.5
SWITCH_S = 0.06
CONTROL_SWITCH_S = 0.3  # The API waits for its connections to close.
COMMAND_S = 0.02
CHECK_S = 0.02
ACKNOWLEDGEMENT_TIMEOUT_S = 8.0
CAP_PROPAGATION_S = 0.05
SCHEMA_STATEMENT_S = 0.01
BACKFILL_BATCH_ROW_COUNT = 2000
BACKFILL_BATCH_S = 0.05
SERVICE_START_S = 1.1  # After a boot or a crash, until the member has registered.
MIGRATION_SETUP_S = 0.3
MIGRATION_SWITCHOVER_S = 0.01
MIGRATION_CLEANUP_S = 0.12
MIGRATION_STALL_TIMEOUT_S = 10.0
LOST_PEER_S = 15.0  # From a compute agent's silence until its migrations end without it.
MIGRATION_RELEASE_S = 0.1  # From the start of a migration that was copied ahead to its next round.
# Between the rounds of a copy ahead. It doubles with each, as in the engine.
MIN_IDLE_INTERVAL_S, MAX_IDLE_INTERVAL_S = 5.0, 60.0
MAX_IDLE_DUTY_RATIO = 0.05
DIRTY_RATE_REPORT_S = 2.0
MIGRATION_CHECK_S = 5.0  # A probe guest's boot and its two round trips.
QUIET_EVIDENCE_INTERVAL_S = 20.0  # Under the age at which the analysis misses a sample.
GUEST_START_S = 0.5
GUEST_STOP_S = 0.3

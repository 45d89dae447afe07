"""The database agent, which runs PostgreSQL on a control node and elects its primary."""

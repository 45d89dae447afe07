"""PostgreSQL access that stays correct across a failover."""

hitless_packages:
  control: [python3-venv, postgresql-15, haproxy]
  network: [python3-venv, nftables]
  host: [python3-venv, nftables, util-linux]
  storage: [nbdkit]
# In the order in which they start.
hitless_units:
  control: [hitless-database, haproxy, hitless-node, hitless-server]
  network: [hitless-node]
  host: [hitless-node]
  storage: [nbdkit]
# Has a file for each restart that a changed file needs. It outlives a failed run, but no reboot.
hitless_pending_directory: /run/hitless-deploy
hitless_record_directory: /var/lib/volume-records
hitless_database_command: /opt/hitless/current/bin/hitless --config /etc/hitless/database/database.toml database

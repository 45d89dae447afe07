# /etc/hitless/patroni.yml on each control node. Replace both passwords, the same on every node.
scope: cloud
name: control-0  # The node's name.

restapi:
  listen: 10.1.0.10:8008
  connect_address: 10.1.0.10:8008
  cafile: /etc/patroni/authority.crt
  certfile: /etc/patroni/node.crt
  keyfile: /etc/patroni/node.key
  verify_client: required
  allowlist: [10.1.0.10, 10.1.0.11, 10.1.0.12]  # Hosts have certificates of this authority too.

ctl:
  cacert: /etc/patroni/authority.crt
  certfile: /etc/patroni/node.crt
  keyfile: /etc/patroni/node.key

etcd3:
  hosts: [10.1.0.10:2379, 10.1.0.11:2379, 10.1.0.12:2379]
  protocol: https
  cacert: /etc/patroni/etcd/authority.crt
  cert: /etc/patroni/etcd/node.crt
  key: /etc/patroni/etcd/node.key

watchdog:
  mode: "off"

bootstrap:
  initdb: [encoding: UTF8, locale: C, data-checksums]
  dcs:
    ttl: 20
    loop_wait: 1
    retry_timeout: 3
    # These two make a commit survive the loss of a node.
    synchronous_mode: quorum
    synchronous_mode_strict: true
    postgresql:
      use_pg_rewind: true
      parameters: {max_connections: 400, wal_log_hints: "on", wal_keep_size: 256MB}

postgresql:
  listen: 10.1.0.10:5432
  connect_address: 10.1.0.10:5432
  data_dir: /var/lib/postgresql/cloud
  bin_dir: /usr/lib/postgresql/15/bin
  # Without it, a failover can lose commits if the old primary is still running.
  pre_promote: /opt/hitless/current/bin/python3 -Pm hitless.database.fence /etc/patroni/patroni.yml
  use_unix_socket: true
  use_unix_socket_repl: true
  remove_data_directory_on_rewind_failure: true
  basebackup: {checkpoint: fast}
  authentication:
    superuser:
      username: postgres
      password: REPLACE-SUPERUSER-PASSWORD
      sslmode: verify-ca
      sslrootcert: /etc/patroni/authority.crt
    replication:
      username: replicator
      password: REPLACE-REPLICATION-PASSWORD
      sslmode: verify-ca
      sslrootcert: /etc/patroni/authority.crt
  pg_hba:
    - local all postgres peer
    - local replication replicator scram-sha-256
    - hostssl all all 10.1.0.0/24 scram-sha-256
    - hostssl replication replicator 10.1.0.0/24 scram-sha-256
  parameters:
    unix_socket_directories: /run/postgresql
    ssl: "on"
    ssl_cert_file: /etc/patroni/node.crt
    ssl_key_file: /etc/patroni/node.key
    jit: "off"
    # A backfill needs new segments, and filling one with zeros stalls every commit.
    wal_init_zero: "off"
    wal_retrieve_retry_interval: 200ms
    # A client that vanishes must release its locks soon.
    tcp_keepalives_idle: 5
    tcp_keepalives_interval: 1
    tcp_keepalives_count: 5
    tcp_user_timeout: 10000

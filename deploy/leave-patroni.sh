#!/bin/sh
# Usage: leave-patroni.sh INSTALLATION, from hitless-leave-patroni.service.
#
# Patroni stays in charge, with its failover, until every control node runs this script and both
# standbys stream. Then all three change to the database agent together. The agents elect a primary
# only with all three members, so none does while a Patroni is left.
set -eu
installation=$1 directory=/etc/hitless/database
export ETCDCTL_ENDPOINTS="$ETCD_ADVERTISE_CLIENT_URLS,$ETCDCTL_ENDPOINTS" ETCDCTL_COMMAND_TIMEOUT=1s

count_keys() { etcdctl get --prefix --print-value-only "/hitless/$1" | grep -c yes; }
run_query() { runuser -u postgres -- psql -XAtw "$@"; }

if [ "$(count_keys switch)" = 0 ]; then
    # A wrong file or password fails here, while it does no harm.
    runuser -u postgres -- "$installation/bin/python3" -Pm hitless_cloud.failover.handover \
        $directory/database.toml
    address=${ETCD_ADVERTISE_CLIENT_URLS#https://}
    PGPASSWORD=$(cat $directory/replication.password) \
        run_query -h "${address%:*}" -U replicator -c 'SELECT' postgres
    etcdctl put "/hitless/prepared/$ETCD_NAME" yes >/dev/null
    echo "waiting for the other control nodes"
fi
until [ "$(count_keys switch)" = 1 ]; do
    if [ "$(count_keys prepared/)" = 3 ] &&
        [ "$(run_query -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")" = 2 ]; then
        run_query -c CHECKPOINT >/dev/null # A standby's own needs this record.
        etcdctl put /hitless/switch yes >/dev/null
    fi
    sleep 0.1
done

# Everything slow comes before the second rendezvous, because writes stop from the first agent's
# start to the last one's. Patroni must still fail over here, which needs the link `current`.
systemctl --no-reload disable patroni hitless-failure-detector
systemctl --no-reload enable hitless-database
sync /etc/systemd/system/multi-user.target.wants
run_query -c CHECKPOINT || true # Shortens the replay. PostgreSQL may be down.
until etcdctl put "/hitless/ready/$ETCD_NAME" yes >/dev/null && [ "$(count_keys ready/)" = 3 ]; do
    sleep 0.02
done

systemctl stop hitless-failure-detector
sed -i 's/patroni_urls/database_agents/; s|"https://\([^"]*:8008\)"|"\1"|g' /etc/hitless/server/server.toml
ln -sfn "$installation" /opt/hitless/current
if ! systemctl is-active --quiet hitless-database; then
    # An orderly stop takes Patroni seconds. Killed, it leaves PostgreSQL serving until the agent
    # restarts it, which must happen before another Patroni could promote its own.
    old_pid=$(head -n 1 /var/lib/postgresql/cloud/postmaster.pid || true)
    systemctl kill --kill-whom=main --signal=KILL patroni || true
    systemctl stop patroni
    systemctl start hitless-database || true
    if [ "$(cat "/proc/$old_pid/comm")" = postgres ]; then
        timeout 10 tail --pid="$old_pid" --sleep-interval=0.05 -f /dev/null || kill -QUIT "$old_pid"
    fi
fi
systemctl start hitless-database
# Patroni's slots would retain WAL without limit.
until run_query -c "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
    WHERE NOT starts_with(slot_name, 'hitless_')" >/dev/null; do
    sleep 0.5
done
sync /etc/hitless/server/server.toml /opt/hitless
systemctl --no-reload disable hitless-leave-patroni

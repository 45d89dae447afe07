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
    runuser -u postgres -- "$installation/bin/hitless" database status \
        --config $directory/database.toml >/dev/null
    address=${ETCD_ADVERTISE_CLIENT_URLS#https://}
    PGPASSWORD=$(cat $directory/replication.password) \
        run_query -h "${address%:*}" -U replicator -c 'SELECT' postgres
    etcdctl put "/hitless/prepared/$ETCD_NAME" yes >/dev/null
    echo "waiting for the other control nodes"
fi
until [ "$(count_keys switch)" = 1 ]; do
    if [ "$(count_keys prepared/)" = 3 ] &&
        [ "$(run_query -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")" = 2 ]; then
        etcdctl put /hitless/switch yes >/dev/null
    fi
    sleep 0.1
done

systemctl --no-reload disable patroni hitless-failure-detector
systemctl --no-reload enable hitless-database
sed -i 's/patroni_urls/database_agents/; s|"https://\([^"]*:8008\)"|"\1"|g' /etc/hitless/server/server.toml
ln -sfn "$installation" /opt/hitless/current
sync /etc/systemd/system/multi-user.target.wants /etc/hitless/server/server.toml /opt/hitless
systemctl stop patroni hitless-failure-detector
systemctl is-active --quiet hitless-database || rm -rf /var/lib/postgresql/cloud/pg_replslot/*
systemctl start hitless-database
systemctl --no-reload disable hitless-leave-patroni

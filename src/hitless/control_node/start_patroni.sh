#!/bin/sh
# Usage: start_patroni.sh NAME KEY_PREFIX DATA_DIRECTORY COMMAND...
# The ETCDCTL_* variables name the other etcd members.
#
# Patroni lets a node whose name is on the leader key become the primary without comparing its WAL
# with the standbys'. After a boot with an old disk, they would then be rewound to it, and lose
# acknowledged commits. So the last primary gives up its key at boot and lets the standbys elect
# one of themselves. If they cannot, it joins the election, which compares WAL positions.
#
# The crash recovery of an old primary's files writes WAL that differs from the cluster's on the same
# timeline, which Patroni does not detect. So once another node leads, they are cloned anew.
name=$1 leader_key=$2/leader sync_key=$2/sync data=$3
shift 3
checked=${RUNTIME_DIRECTORY:-/run}/patroni-boot-checked
election_timeout_s=15

get_value() {
    until etcdctl get --command-timeout=1s --print-value-only "$1" 2>/dev/null; do sleep 0.1; done
}

if [ -n "$ETCDCTL_ENDPOINTS" ] && [ ! -e $checked ]; then
    printf 'value("%s") = "%s"\n\ndel %s\n\n\n' "$leader_key" "$name" "$leader_key" >$checked.txn
    until etcdctl txn --command-timeout=1s <$checked.txn >/dev/null 2>&1; do sleep 0.1; done
    if get_value "$sync_key" | grep -Eq "\"leader\": ?\"$name\""; then
        echo "INFO: $name was the primary before its boot; waiting for another"
        for _ in $(seq $((election_timeout_s * 5))); do
            [ -z "$(get_value "$leader_key")" ] || break
            sleep 0.2
        done
    fi
    if [ -e "$data/postmaster.pid" ] && [ ! -e "$data/standby.signal" ] &&
        [ -n "$(get_value "$leader_key")" ]; then
        echo "INFO: moving the files of a crashed primary to $data.crashed"
        rm -rf "$data.crashed" && mv "$data" "$data.crashed" || exit 1
    fi
    touch $checked
fi
exec "$@"

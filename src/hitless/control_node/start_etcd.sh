#!/bin/sh
# Usage: start_etcd.sh; the ETCD_* and ETCDCTL_* variables configure it. To stop it, send SIGTERM to
# this script alone.
#
# A member that has lost data must not vote under its old identity. With an empty disk, or after
# etcd has found its log shorter than what it acknowledged (it then panics, with exit code 2), the
# member is replaced by a new one. That needs a quorum of the others, so it cannot lose data.
data=$ETCD_DATA_DIR
panicked=${RUNTIME_DIRECTORY:-/run}/etcd-panicked

replace_member() {
    members=$(etcdctl member list) && etcdctl get health >/dev/null || return 1
    id=$(echo "$members" | grep -F ", $ETCD_LISTEN_PEER_URLS," | cut -d, -f1)
    [ -z "$id" ] || etcdctl member remove "$id" || return 1
    rm -rf "$data" $panicked
    etcdctl member add "$ETCD_NAME" --peer-urls="$ETCD_LISTEN_PEER_URLS" || return 1
    export ETCD_INITIAL_CLUSTER_STATE=existing
}

# During its own shutdown etcd answers with errors, and a Patroni primary that gets one demotes
# itself. After a refused connection Patroni tries the next member. etcd syncs what it acknowledges.
stop_member() {
    peer=$(etcdctl --command-timeout=1s member list | grep -vF ", $ETCD_LISTEN_PEER_URLS," | head -n 1)
    # Fails unless this member leads.
    ETCDCTL_ENDPOINTS=$ETCD_ADVERTISE_CLIENT_URLS etcdctl --command-timeout=1s move-leader "${peer%%,*}"
    kill -KILL $pid
    exit 0
}

if [ ! -e "$data" ]; then
    replace_member || exit 1
elif [ -e $panicked ]; then
    replace_member || [ -e "$data" ] || exit 1
fi
etcd &
pid=$!
trap stop_member TERM
wait $pid
code=$?
[ $code != 2 ] || touch $panicked
exit $code

#!/bin/sh
# Usage: haproxy.sh SOCKET cordon|drain|uncordon SERVER
# Changes a server of the backend `web`. The manifest's timeout_s bounds the loops.
set -eu
socket=$1 action=$2 server=$3

send_command() { echo "$1" | nc -N -U "$socket"; }

# HAProxy answers an accepted change with an empty line.
set_state() {
    reply=$(send_command "set server web/$server state $1")
    [ -z "$reply" ] || { echo "$reply" >&2; exit 1; }
}

# Prints the column $1 of the server's statistics: 5 is its session count, 18 its status.
get_statistic() { send_command "show stat" | grep "^web,$server," | cut -d, -f "$1"; }

case $action in
cordon) set_state drain ;;
drain) until [ "$(get_statistic 5)" = 0 ]; do sleep 0.05; done ;;
uncordon)
    set_state ready
    until [ "$(get_statistic 18)" = UP ]; do sleep 0.05; done
    ;;
*) echo "unknown action $action" >&2; exit 2 ;;
esac

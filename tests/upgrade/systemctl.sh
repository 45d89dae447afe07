#!/bin/sh
# The part of systemctl that docs/leaving-patroni.md needs, for the init process of a lab node.
# That process starts each unit without a hold file. test_released_database.py uses real systemd.
set -eu
verb= is_now=false
is_active() { [ -e "/run/pid-$1" ] && kill -0 "$(cat "/run/pid-$1")" 2>/dev/null; }
for argument; do
    case $argument in
    --now) is_now=true; continue ;;
    --*) continue ;;
    esac
    [ -n "$verb" ] || { verb=$argument; continue; }
    unit=$argument
    case $verb:$is_now in
    start:* | enable:true) rm -f "/run/hold-$unit" ;;
    stop:* | disable:true)
        touch "/run/hold-$unit"
        ! is_active "$unit" || kill "$(cat "/run/pid-$unit")" || true
        while is_active "$unit"; do sleep 0.02; done
        ;;
    kill:*) is_active "$unit" && kill -KILL "$(cat "/run/pid-$unit")" ;;
    disable:false) touch "/run/hold-$unit" ;;
    enable:false) ;;
    is-active:*) is_active "$unit" ;;
    *) echo "unsupported verb $verb" >&2; exit 2 ;;
    esac
done

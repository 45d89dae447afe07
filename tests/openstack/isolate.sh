#!/bin/sh
# Usage: isolate.sh COMMAND...
# Runs it in new namespaces with no uplink, so that the lab's addresses are fixed and all of its
# processes end with it.
exec unshare --net --pid --kill-child --mount-proc sh -c '"$@"; exit $?' - "$@"

#!/bin/sh
# Installs this release's packages, and must restart no daemon. A repeat must change nothing.
exec sh "$(dirname "$0")/install-packages.sh" trixie --only-upgrade ceph-common ceph-mgr ceph-mon ceph-osd

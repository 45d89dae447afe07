# Installs hitless $VERSION from the wheels in the ZIP file $ARCHIVE.
set -eu
umask 022
prefix=/opt/hitless/$VERSION wheels=$(mktemp -d)
trap 'rm -r "$wheels"' EXIT
python3 -m zipfile -e "$ARCHIVE" "$wheels"
# The versioned name keeps working when an upgrade of the system changes the default Python.
"$(realpath "$(command -v python3)")" -m venv "$prefix"
# An interrupted run can have left a package incomplete.
"$prefix/bin/pip" --isolated install --quiet --no-index --force-reinstall \
    --find-links "$wheels" "hitless==$VERSION"
ln -sfn /opt/hitless/current/bin/hitless /usr/local/bin/hitless
sync --file-system "$prefix"
ln -sfn "$VERSION" /opt/hitless/current  # Last, because it marks the installation as complete.
rm "$ARCHIVE"

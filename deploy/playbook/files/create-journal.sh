# Creates the PostgreSQL cluster `hitless` on port 7432 of $LISTEN_ADDRESS, with the server's certificate.
set -eu
cd /
version=$(ls /usr/lib/postgresql | sort -n | tail -n 1) source=/etc/hitless/server
for directory in /etc/postgresql/*/hitless; do
    [ ! -d "$directory" ] || version=$(basename "${directory%/*}")
done
directory=/etc/postgresql/$version/hitless
[ -f "$directory/postgresql.conf" ] || pg_createcluster "$version" hitless --port=7432 --encoding=UTF8 --locale=C.UTF-8
install -o postgres -m 600 $source/node.crt $source/node.key "$directory"
cat >"$directory/conf.d/hitless.conf" <<CONFIGURATION
listen_addresses = '$LISTEN_ADDRESS'
ssl = on
ssl_cert_file = '$directory/node.crt'
ssl_key_file = '$directory/node.key'
CONFIGURATION
printf 'local all postgres peer\nhostssl journal journal all scram-sha-256\n' >"$directory/pg_hba.conf"
systemctl --quiet enable "postgresql@$version-hitless"
systemctl reload-or-restart "postgresql@$version-hitless"
runuser -u postgres -- psql -q -p 7432 -v ON_ERROR_STOP=1 <<SQL
SELECT 'CREATE ROLE journal LOGIN' WHERE to_regrole('journal') IS NULL \gexec
ALTER ROLE journal PASSWORD '$(cat $source/journal.password)';
SELECT 'CREATE DATABASE journal OWNER journal' WHERE NOT EXISTS (SELECT FROM pg_database WHERE datname = 'journal') \gexec
SQL

#!/usr/bin/env bash
# Sends up to 100 requests a second through HAProxy until $FLEET/stop-load exists, for at most an
# hour, and prints each body and status. Each request has a connection of its own and is sent once.
send_requests() {
    while [[ ! -e $FLEET/stop-load ]] && ((SECONDS < 3600)); do
        curl --silent --rate 25/s --max-time 30 --header 'Connection: close' \
            --write-out ' %{http_code}\n' \
            'http://127.0.0.1:8000/shop/prices.json?_shape=array&request=[1-25]'
    done
}

for client in 1 2 3 4; do
    send_requests >"$FLEET/logs/client-$client.log" &
done
wait
cat "$FLEET"/logs/client-*.log

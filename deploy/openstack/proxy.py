"""Usage: proxy.py SOCKET BACKEND/SERVER [API_ADDRESS]

Takes the server out of HAProxy and waits for its requests to end. With API_ADDRESS, puts it back if
the API answers there.
"""

import csv
import socket
import sys
import time
import urllib.request

socket_path, server, *api_addresses = sys.argv[1:]


def send_command(command):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(socket_path)
        connection.sendall(f"{command}\n".encode())
        return connection.makefile().read().strip()


def set_state(state):
    if error := send_command(f"set server {server} state {state}"):
        sys.exit(f"{server}: {error}")


def count_sessions():
    rows = csv.DictReader(send_command("show stat").splitlines())
    return next(int(row["scur"]) for row in rows if f"{row['# pxname']}/{row['svname']}" == server)


if api_addresses:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(f"http://{api_addresses[0]}/", timeout=30)
    send_command(f"set server {server} health up")
    set_state("ready")
else:
    set_state("drain")
    while count_sessions():
        time.sleep(0.05)

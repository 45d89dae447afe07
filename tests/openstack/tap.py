"""Usage: tap.py URL. Prints the time, topic, method and version of each compute RPC."""

import json
import sys
import time

import kombu


def print_message(_body, message):
    request = json.loads(json.loads(message.body)["oslo.message"])
    topic = message.delivery_info["routing_key"].partition(".")[0]
    if topic.startswith("compute"):
        print(
            json.dumps([time.time(), topic, request["method"], request.get("version")]), flush=True
        )


queue = kombu.Queue("tap", kombu.Exchange("nova", "topic", durable=False), "#", durable=False)
with (
    kombu.Connection(sys.argv[1]) as connection,
    connection.Consumer(queue, callbacks=[print_message], no_ack=True),
):
    while True:
        connection.drain_events()

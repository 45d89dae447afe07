"""Gives a stopped container another image, for a unit that only starts it, as Kolla's units do."""

import http.client
import json
import os
import socket
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any

from hitless_openstack.node.programs import CommandError

_TIMEOUT_S = 120


def replace_container(engine_socket: str, name: str, image: str, variables: Sequence[str]) -> None:
    """Recreate `name` from `image`, with this process's values of `variables`.

    The replacement is created under another name first, so a crash never loses the settings.
    """

    def send(method: str, path: str, body: object = None) -> Any:
        return _send_request(engine_socket, method, path, body)

    next_name = f"{name}-hitless-next"
    if (container := send("GET", f"/containers/{name}/json")) is None:
        if (container := send("GET", f"/containers/{next_name}/json")) is None:
            raise CommandError(f"the container {name} does not exist")
        send("POST", f"/containers/{next_name}/rename?name={name}")
    if (new_image := send("GET", f"/images/{image}/json")) is None:
        raise CommandError(f"the image {image} has not been pulled")
    config = container["Config"]
    environment = [item for item in config["Env"] or () if item.partition("=")[0] not in variables]
    overrides = [f"{key}={os.environ[key]}" for key in variables if key in os.environ]
    is_unchanged = {*environment, *overrides} == set(config["Env"] or ())
    if container["Image"] == new_image["Id"] and is_unchanged:
        return
    # What the container has inherited from its old image must come from the new one.
    inherited = send("GET", f"/images/{container['Image']}/json")["Config"]
    body = {key: value for key, value in config.items() if value != inherited.get(key)} | {
        "Image": image,
        "Env": [item for item in environment if item not in (inherited.get("Env") or ())]
        + overrides,
        "Labels": dict((config["Labels"] or {}).items() - (inherited.get("Labels") or {}).items()),
        "HostConfig": container["HostConfig"],
    }
    if send("GET", f"/containers/{next_name}/json"):
        send("DELETE", f"/containers/{next_name}")
    send("POST", f"/containers/create?name={next_name}", body)
    send("DELETE", f"/containers/{name}")
    send("POST", f"/containers/{next_name}/rename?name={name}")


def _send_request(engine_socket: str, method: str, path: str, body: object) -> Any:
    """Return None if a GET finds nothing."""
    connection = http.client.HTTPConnection("localhost")
    with socket.socket(socket.AF_UNIX) as connection.sock:
        connection.sock.settimeout(_TIMEOUT_S)
        connection.sock.connect(engine_socket)
        content = None if body is None else json.dumps(body)
        connection.request(method, path, content, {"Content-Type": "application/json"})
        with connection.getresponse() as response:
            text = response.read().decode()
    if (method, response.status) == ("GET", HTTPStatus.NOT_FOUND):
        return None
    if response.status >= HTTPStatus.BAD_REQUEST:
        raise CommandError(f"{method} {path} on {engine_socket}: HTTP {response.status}: {text}")
    return json.loads(text or "null")

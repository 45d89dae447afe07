"""Usage: services.py DIRECTORY (nova-api | placement-api | stubs | computes FIRST LAST)

Runs in OpenStack's environment. The APIs take every request as an administrator's.
"""

import importlib
import json
import os
import sys
import uuid
import wsgiref.simple_server

PORTS = {"nova-api": 8774, "placement-api": 8778, "stubs": 9292}
HOST_MEMORY_MIB = 434_000  # 9,000 servers of 16 GiB fill 400 hosts to 85%.
IMAGE = {"name": "image", "status": "active", "size": 1, "min_ram": 0, "min_disk": 0}
IDENTITY = {
    **dict.fromkeys(("HTTP_X_AUTH_TOKEN", "HTTP_X_USER_ID", "HTTP_X_PROJECT_ID"), "admin"),
    "HTTP_X_ROLES": "admin,manager,member,reader,service",
}


class QuietHandler(wsgiref.simple_server.WSGIRequestHandler):
    def log_message(self, *arguments):
        pass


def serve_application(name, module, worker_count):
    wsgiref.simple_server.WSGIServer.request_queue_size = 256
    server = wsgiref.simple_server.WSGIServer(("127.0.0.1", PORTS[name]), QuietHandler)
    for _ in range(worker_count - 1):
        if os.fork() == 0:
            break
    application = importlib.import_module(module).application if module else answer_as_stub
    server.set_app(lambda environment, start: application(environment | IDENTITY, start))
    server.serve_forever()


def answer_as_stub(environment, start_response):
    """Glance has every image, and Neutron has nothing."""
    parent, _, name = environment["PATH_INFO"].removesuffix(".json").rpartition("/")
    document = {name.replace("-", "_"): []}
    if parent == "/v2/images":
        document = IMAGE | {"id": name}
    elif parent == "/v2/schemas":
        document = {"name": "image", "properties": {key: {} for key in (*IMAGE, "id")}}
    start_response("200 OK", [("Content-Type", "application/json")])
    return [json.dumps(document).encode()]


def run_computes(directory, first_index, last_index):
    """They share this process, reach the database directly and run no periodic task."""
    importlib.import_module("nova.cmd.compute")  # Applies eventlet's patches.
    from nova import config, objects, service
    from nova.compute import manager, power_state
    from nova.virt import fake, hardware

    class Driver(fake.FakeDriver):
        vcpus, memory_mb, local_gb = 128, HOST_MEMORY_MIB, 10_000

        def init_host(self, host):
            self._host, self._nodes = host, [host]

        def get_nodenames_by_uuid(self, refresh=False):
            return {str(uuid.uuid5(uuid.NAMESPACE_DNS, self._host)): self._host}

        def get_available_resource(self, nodename):
            [node_id] = self.get_nodenames_by_uuid()
            return super().get_available_resource(nodename) | {"uuid": node_id}

        def get_info(self, instance, use_cache=True):
            return hardware.InstanceInfo(state=power_state.RUNNING)

    fake.Driver = Driver
    manager.ComputeManager._ensure_existing_node_identity = lambda *arguments: None
    config.parse_args(["nova-compute", f"--config-file={directory}/nova.conf"])
    objects.register_all()
    for index in range(first_index, last_index):
        service.Service.create(
            f"compute-{index}", "nova-compute", "compute", periodic_enable=False
        ).start()
    importlib.import_module("time").sleep(86400)


def main():
    directory, name, *arguments = sys.argv[1:]
    del sys.argv[1:]  # The WSGI modules would parse them.
    os.environ |= {"OS_NOVA_CONFIG_DIR": directory, "OS_PLACEMENT_CONFIG_DIR": directory}
    if name == "computes":
        run_computes(directory, *map(int, arguments))
    os.environ["OS_NOVA_DISABLE_EVENTLET_PATCHING"] = "true"
    modules = {"nova-api": "nova.wsgi.osapi_compute", "placement-api": "placement.wsgi.api"}
    serve_application(name, modules.get(name), 10 if name == "nova-api" else 3)


if __name__ == "__main__":
    main()

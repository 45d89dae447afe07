"""Usage: stubs.py PORT

Stands in for Glance, with one image; for Neutron, with no ports; and for Cinder, in which every
volume ID exists. Prints the ID of each volume whose attachment a compute has completed.
"""

import http.server
import json
import sys
import urllib.parse

IMAGE = {
    "id": "11111111-1111-4111-8111-111111111111",
    "name": "image",
    "status": "active",
    "visibility": "public",
    "container_format": "bare",
    "disk_format": "raw",
    "size": 1,
    "min_ram": 0,
    "min_disk": 0,
}
VOLUME = {
    **dict.fromkeys(("name", "description", "volume_type", "snapshot_id", "created_at")),
    "status": "available",
    "size": 1,
    "availability_zone": "nova",
    "attachments": [],
    "bootable": "false",
    "metadata": {},
}


def describe_attachment(volume_id):
    """An attachment has its volume's ID."""
    return {"attachment": {"id": volume_id, "connection_info": {"driver_volume_type": "fake"}}}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path = urllib.parse.urlsplit(self.path).path.removesuffix(".json")
        name = path.rpartition("/")[2].replace("-", "_")
        if path.startswith("/v2/images/"):
            document = IMAGE
        elif path.startswith("/v2/schemas/"):
            document = {"name": "image", "properties": {key: {} for key in IMAGE}}
        elif path == "/volume/":
            document = {"versions": [{"min_version": "3.0", "version": "3.70"}]}
        elif path.startswith("/volume/v3/volumes/"):
            document = {"volume": VOLUME | {"id": path.rpartition("/")[2]}}
        elif path.startswith("/volume/v3/attachments/"):
            document = describe_attachment(path.rpartition("/")[2])
        else:
            document = {name: []}
        self._send_document(document)

    def do_POST(self):
        request = self._read_document()
        if "os-complete" in request:
            print(self.path.split("/")[-2], flush=True)
        volume_id = request.get("attachment", {}).get("volume_uuid")
        self._send_document(describe_attachment(volume_id) if volume_id else {})

    def do_PUT(self):
        self._read_document()
        self._send_document(describe_attachment(self.path.rpartition("/")[2]))

    def do_DELETE(self):
        self._send_document({})

    def _read_document(self):
        return json.loads(self.rfile.read(int(self.headers["Content-Length"])))

    def _send_document(self, document):
        body = json.dumps(document).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


if __name__ == "__main__":
    http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()

"""Usage: stubs.py PORT. Stands in for Glance, with one image, and for Neutron, with no ports."""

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


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path = urllib.parse.urlsplit(self.path).path.removesuffix(".json")
        name = path.rpartition("/")[2].replace("-", "_")
        if path.startswith("/v2/images/"):
            document = IMAGE
        elif path.startswith("/v2/schemas/"):
            document = {"name": "image", "properties": {key: {} for key in IMAGE}}
        else:
            document = {name: []}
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

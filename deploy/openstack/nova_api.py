"""Nova's WSGI application, which would otherwise parse gunicorn's arguments as its own."""

import importlib
import sys

del sys.argv[1:]
application = importlib.import_module("nova.wsgi.osapi_compute").application

"""An in-memory S3 bucket on loopback, with the requests that pgBackRest sends for small files."""

import contextlib
import email.utils
import http.server
import ssl
import threading
import time
import urllib.parse

from harness.files import generate_certificate

BUCKET = "bucket"


class S3Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def send_reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Last-Modified", email.utils.formatdate(usegmt=True))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def format_listing(self, prefix, delimiter):
        entries = set()
        modification_time = time.strftime("%Y-%m-%dT%H:%M:%S.000Z",
                                          time.gmtime(time.time() - self.server.age_seconds))
        for key, content in self.server.objects.copy().items():
            if not key.startswith(prefix):
                continue
            if delimiter and (index := key.find(delimiter, len(prefix))) >= 0:
                entries.add(f"<CommonPrefixes><Prefix>{key[:index + 1]}</Prefix></CommonPrefixes>")
            else:
                entries.add(f"<Contents><Key>{key}</Key><Size>{len(content)}</Size>"
                            f"<LastModified>{modification_time}</LastModified></Contents>")
        return (f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(sorted(entries))}"
                "</ListBucketResult>").encode()

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        key = urllib.parse.unquote(url.path).removeprefix(f"/{BUCKET}/")
        query = dict(urllib.parse.parse_qsl(url.query))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        objects = self.server.objects
        if not self.server.is_allowed(self.command, key):
            self.send_reply(403)
        elif "list-type" in query:
            self.send_reply(200, self.format_listing(query.get("prefix", ""),
                                                     query.get("delimiter")))
        elif self.command == "PUT":
            objects[key] = body
            self.send_reply(200)
        elif self.command == "DELETE":
            objects.pop(key, None)
            self.send_reply(204)
        else:
            self.send_reply(200 if key in objects else 404, objects.get(key, b""))

    do_GET = do_HEAD = do_PUT = do_DELETE = handle_request


@contextlib.contextmanager
def run_s3_server(directory):
    """Yields a server with `objects`, the `age_seconds` that listings report for them, the hook
    `is_allowed(method, key)`, and pgBackRest's `options` without their prefix `repoN-`."""
    certificate, key = generate_certificate(directory)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), S3Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.objects, server.age_seconds, server.is_allowed = {}, 0, lambda *_: True
        server.options = {
            "type": "s3", "path": "/", "s3-bucket": BUCKET, "s3-endpoint": "127.0.0.1",
            "storage-port": server.server_port, "storage-verify-tls": "n", "s3-uri-style": "path",
            "s3-region": "local", "s3-key-type": "shared", "s3-key": "test-key",
            "s3-key-secret": "test-secret"}
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()

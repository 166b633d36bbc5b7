"""A path-style S3 server on port 9000 for one bucket in memory, with ranges and conditional writes.

Arguments: ADDRESS PUT_BYTES_PER_SECOND, which applies to each put.
"""
import email.utils, hashlib, http.server, re, sys, threading, time, urllib.parse
objects, lock = {}, threading.Lock()
address, bytes_per_second = sys.argv[1], float(sys.argv[2])
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def send_reply(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in {"Content_Length": len(body), **headers}.items(): self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command != "HEAD": self.wfile.write(body)
    def send_s3_error(self, status, code): self.send_reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())
    def list_objects(self, query):
        prefix, rows, directories = query.get("prefix", ""), "", set()
        for key, (data, _, modified_time) in sorted(objects.copy().items()):
            if not key.startswith(prefix) or key <= query.get("start-after", ""): continue
            if query.get("delimiter") and "/" in key[len(prefix):]: directories.add(key[:key.index("/", len(prefix)) + 1])
            else: rows += f"<Contents><Key>{key}</Key><Size>{len(data)}</Size><LastModified>{time.strftime('%Y-%m-%dT%H:%M:%S.000Z', time.gmtime(modified_time))}</LastModified></Contents>"
        rows += "".join(f"<CommonPrefixes><Prefix>{directory}</Prefix></CommonPrefixes>" for directory in sorted(directories))
        self.send_reply(200, f"<ListBucketResult>{rows}</ListBucketResult>".encode())
    def handle_request(self):
        url, length = urllib.parse.urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        key, body = urllib.parse.unquote(url.path).lstrip("/").partition("/")[2], self.rfile.read(length)
        if len(body) < length: return
        if not key: return self.list_objects(dict(urllib.parse.parse_qsl(url.query)))
        if self.command == "PUT":
            time.sleep(length / bytes_per_second)
            tag = f'"{hashlib.md5(body).hexdigest()}"'
            with lock:
                current_tag = objects.get(key, (0, None))[1]
                is_refused = "If-None-Match" in self.headers and current_tag or self.headers.get("If-Match", current_tag) != current_tag
                if not is_refused: objects[key] = body, tag, time.time()
            return self.send_s3_error(412, "PreconditionFailed") if is_refused else self.send_reply(200, ETag=tag)
        if self.command == "DELETE": return objects.pop(key, None), self.send_reply(204)
        if not (stored := objects.get(key)): return self.send_s3_error(404, "NoSuchKey")
        data, headers = stored[0], {"Last_Modified": email.utils.formatdate(stored[2], usegmt=True), "ETag": stored[1]}
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))): return self.send_reply(200, data, **headers)
        first, last = int(match[1]), min(int(match[2]), len(data) - 1)
        if first > last: return self.send_s3_error(416, "InvalidRange")
        self.send_reply(206, data[first:last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}", **headers)
    do_GET = do_HEAD = do_PUT = do_DELETE = handle_request
http.server.ThreadingHTTPServer.request_queue_size = 256
http.server.ThreadingHTTPServer((address, 9000), Handler).serve_forever()

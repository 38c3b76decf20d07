"""Broken promise: where S3 can be reached only through the proxy that the nodes' environment names, nothing can be read, because HEAD requests alone bypass that proxy.

Promise: docs/external-files.md: the workers read and write in S3-compatible stores. The SDK documents that its client follows HTTP_PROXY and HTTPS_PROXY.
Shown: a store on loopback also acts as the proxy. The location's endpoint is a second server, which stands for the firewall and answers 403 to whatever reaches it directly.
Cause: WholeAnswerHttpClient sends HEAD through java.net.http.HttpClient, which ignores those variables, and all else through the SDK's client, which follows them.
"""
import os

from _files import S3
from harness import cluster, expect_equal, main


def reproduce() -> None:
    store, firewall = S3(), S3()
    proxied, direct = set(), set()
    store.objects['in/legs.csv'] = b'id,kg\n1,70\n2,45\n'
    store.before = lambda operation, key: proxied.add(operation)
    query = "SELECT count(*) FROM read_csv('s3://b/in/legs.csv')"
    os.environ.pop('NO_PROXY', None)
    os.environ.pop('no_proxy', None)
    os.environ['HTTP_PROXY'] = os.environ['http_proxy'] = f'http://127.0.0.1:{store.server.server_port}'
    with cluster() as c:
        s = c.session()
        firewall.create_location(s)
        proxied.clear()
        firewall.before = lambda operation, key: 404
        expect_equal('control: a glob, whose HEAD is answered 404', s.outcome("SELECT count(*) FROM read_csv('s3://b/in/*.csv')"), [(2,)])
        expect_equal('control: it was listed and read through the proxy', {'LIST', 'GET'} <= proxied, True)
        firewall.before = lambda operation, key: direct.add(operation) or 403
        expect_equal('through the proxy', s.outcome(query), [(2,)])
        expect_equal('requests that bypassed it', direct, set())


main(reproduce)

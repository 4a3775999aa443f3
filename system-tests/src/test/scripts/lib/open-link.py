"""Opens a link as the node whose folder is given, repeats the peer's own roster to it, and prints `open` or `closed`.

usage: open-link.py FOLDER FROM TO PORT
"""
import hmac
import os
import socket
import ssl
import struct
import sys

folder, (me, peer, port) = sys.argv[1], map(int, sys.argv[2:5])
context = ssl.create_default_context(cafile=f"{folder}/ca.pem")
context.load_cert_chain(f"{folder}/tls.pem", f"{folder}/tls.key")
link = context.wrap_socket(socket.create_connection(("127.0.0.1", port), 2), server_hostname="127.0.0.1")
stream = link.makefile("rb")


def send(*frames):
    link.sendall(b"".join(struct.pack(">i", len(frame)) + frame for frame in frames))


def receive():
    return stream.read(struct.unpack(">i", stream.read(4))[0])


hello = struct.pack(">4siiiqii", b"SFLK", 8, 6, 6, 0, me, peer) + os.urandom(16)
send(hello)
secret = bytes.fromhex(open(f"{folder}/cluster.key").read(64))
send(hmac.digest(secret, b"stillframe link dialler" + hello + receive()[:16], "sha256"))
receive()
receive()
send(b"", bytes(32))
receive()
send(b"", receive())
try:
    for _ in range(20):
        receive()
    print("open")
except TimeoutError:
    print("open")
except (OSError, struct.error):
    print("closed")

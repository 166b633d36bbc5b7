# Two SeaweedFS servers shared their sockets

**Found by** a model that ran SeaweedFS beside the tests. Of three simultaneous runs of `TestSeaweedFSServesAsTheObjectStore`, one failed with "the response has ended inside the object", and two had not ended after five minutes.

**Cause.** SeaweedFS 4.18 connects its components through sockets such as `/tmp/seaweedfs-master-grpc-19333.sock`. The names contain only the port, and the tests' sandboxes share `/tmp`.

**Fix.** The server has a mount namespace in which `/tmp` is its own directory. The assertions are unchanged, and three simultaneous runs pass.

# Encrypting a spot host's data directory

**Status: not built.**

## Problem

A host that ends without a release leaves readable disk replicas, the user data in its Raft store, and an identity that is valid for 24 hours. The aim is that nothing
left on a spot host grants lasting access to the cluster or to guest data.

## Options

| Option | Assessment |
|---|---|
| A key per host that the signing nodes hold, and revoke with the identity | It meets the aim. The agent needs it before it opens any store, so a start depends on a running signing node, as a spot agent's start already does. Every block of the replica engine, its journal and the Raft store would need encryption, and existing directories a conversion that rewrites all their data. |
| dm-crypt or fscrypt below the directory, with that key | No change of a format, but it needs a privileged setup on every host, and support in the kernel and the file system. |
| Leave it to the cloud's volume encryption | No code. It protects against the next tenant, and not against someone who can read or snapshot the volume. |

## Decision

The first option changes the replica files, as the new disk protocol and its converter do. Two conversions of the same files at once would double the states that
the converter must be tested with, so encryption waits until the old protocol is gone. [Security](../../docs/security.md#what-a-host-stores) states the limit and the third option.

# Snapshots, images and the restore of a cluster

## Problem

Checkpoints give a disk one exact state in the store, and pins keep such a state. Users need snapshots, images, clones and a way back from
the loss of every host. Each adds a user of objects that another disk's garbage collection owns, and every mistake there loses data.

## Who may depend on whose objects

| Option | Why not |
|---|---|
| Clone from any snapshot, with one pin per clone in the source's group | The pin must outlive the source VM's group, and a disk has 512 pins. It needs reference counts outside any group. |
| Restore a snapshot by replacing the VM with a clone of it | Immediate, but the VM gets a new ID and address, and its other snapshots would belong to a deleted VM. |
| **Only images are origins; a restore copies** | Chosen. It costs time in proportion to the data. |

A restore reuses the import of a disk, which already fences other users, blocks a start until it is complete, and is safe to repeat.
An image of a snapshot is a copy. So one rule remains: an image's objects stay while a VM with its ID exists. That keeps them longer than
needed, since a clone soon stops sharing them, but it needs no knowledge of the clones' pins.

A creation and the collection of an image can race. The creation registers its catalog entry and then reads the image again; the collector
reads the images and then lists the entries, also the unfinished ones. One of the two sees the other. A catalog that was rebuilt can lack VMs whose hosts
are down, so the collector also requires that no document in the bucket names the image, and documents go only on a tombstone.

## What the bucket says about a VM

The design had each VM publish a pinned manifest. That costs two Raft commits and a put per VM and minute, keeps a minute of garbage, and
loses up to a minute more than the checkpoints. It is unnecessary: when the cluster is dead, nothing collects, and every stored manifest
is an acknowledged state. So only the spec is published, on change, and the restore lists the disk's manifests. Restoring from a live
cluster can then fail and has to be repeated.

Two faults were found by reading, before any test:

- The search for the latest manifest skipped to an older one on any error, so a throttled store would have restored old data. It now skips only lost objects.
- A finished import can precede its checkpoint, and the restore would have booted half an image. The document says "importing" until a checkpoint has
  been taken after the import. An import that starts within 2 s of the cluster's loss is still missed.

## The client

minio-go makes one request per call; retries, the stall timeout and the backoff are ours, so that the simulation runs them. Uploads carry an MD5,
which is slow but the only checksum that every S3 server verifies: a checkpoint counts as a copy from the moment of its acknowledgement.
Each 64 KiB segment of an object repeats the salt, which costs 0.05% and saves a request for the header on every ranged read.

The file backend of gofakes3 holds one lock during an upload and ignores paging, so the drill's server has its own.

## SeaweedFS in the tests

`go install` refuses its module, which has a replace directive. A build inside the module had used 3 GB of disk when it was stopped. Debian has no package.
conda-forge's installs in 3 s, so the test uses that, and is skipped on a machine without a conda client.

# Imports and exports

## Problem

A killed `vm create --image` left half a disk, and its repetition exited 0. Compressed images were written as they were.
Every hole of an image was read, sent and compared with the disk.

## Decisions

- **The VM record holds the import's state,** because the same group decides starts and exports. A marker on the disk
  would need an attachment to read. There are two unfinished states: a repeated `vm create --image` may redo a first
  import, but must not replace a running restore with the base image. The VM's state stays `stopped`, which existing
  programs know.
- **Images are converted to a temporary file, not streamed.** A stream shows a bad checksum or its size only after the old
  disk is overwritten, and qcow2 needs random access anyway. On 32 MiB of executables, one run each on a busy
  machine, gzip gave 175 MB/s, zstd 126, xz 23 and bzip2 6. The Go libraries for the last two are slow, but need no program.
- **qcow2 goes through `qemu-img`,** after a check of the header, so that it never opens a file that the image names.
- **A guest controls the first bytes of its export.** A file named `.raw` with another format's signature is therefore refused as
  ambiguous, and `--raw` skips the detection.
- **`--image` for a process guest needs `--stopped`.** Implying `--driver qemu` would silently change the driver when
  an export of a process guest is restored.

## What the tools got wrong

A test cuts compressed files at every length. `ulikunitz/xz` 0.5.17 accepted 25 of the 254 cuts of a three-block
file, most as a shorter image: it takes the end of the file at a block header for the end of the stream. Multithreaded
xz always writes blocks. evac checks the stream footer first. The other three decoders refused every cut.

`qemu-img check` 7.2 passed a qcow2 file with 60 KiB missing from its last cluster, and `convert` then exited 0. evac
compares the output of `qemu-img map` with the file's size.

## Speed

Three agents on one machine and its virtual disk, with a load average of 43 on 32 cores. One run each.

| Transfer | Import, with the create | Export |
|---|---|---|
| Empty, 100 GiB | 0.14 s | 0.04 s |
| Random, 256 MiB, on the version 1 replica format | 5.2 s | 1.7 s |

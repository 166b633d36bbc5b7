# Large records after the TLS handshake

## Problem

A stream cost 2.5 to 2.8 CPU s per GB on its two ends, and a disk rebuild has a budget of 3 for everything. `crypto/tls` has records of
16 KiB, and with the batching around it each byte was copied six times in user space: twice on the sender and four times on the receiver.

## Options

| Option | Outcome |
|---|---|
| Kernel TLS | Not available on the test machine's kernel. |
| No encryption for bulk data | Rejected: guest memory and disks cross shared networks. |
| Own AES-GCM records, keyed from the TLS exporter | Chosen, for calls too, so there is one byte path. TLS still authenticates both hosts and agrees on the secret. |
| Also decrypt in the stream's reader, directly into its buffer | Not built. The one remaining copy is 4% of the profile, and decryption (22%) would move onto the goroutine that installs the data. |
| GCM in VAES assembly | Not built. The standard library uses 128-bit AES-NI only, so this is the largest remaining gain, but it means maintaining a cipher. |

Details that were not obvious:

- **`crypto/tls` reads ahead,** and would swallow the first records. During the handshake the socket therefore ends each read at the end of a TLS record.
- **The format version is the last TLS record** of each direction. A client's handshake ends before the server has checked its
  certificate, so the client must still be able to read a TLS alert.
- **A frame header before a large payload is a record of its own.** That costs 20 bytes, and the payload is encrypted straight from the caller's memory.
- **Record size needs no setting.** A record never extends beyond a large frame, and a stream's frames are limited to 1.5 ms of the link, or to 64 KiB in
  the unpaced classes. Small frames share records of at most 16 KiB.
- **There is no closing record.** Streams already end with an authenticated frame, so the reader reports every end of the socket as an error.

## Measurements

`BenchmarkStream` in `internal/network/transport`: one stream over loopback, CPU s per GB of both ends, three alternating runs at load 45 on 32 vCPUs.

| Write size | TLS | Records |
|---|---|---|
| 4 KiB | 8.3, 7.3, 8.0 | 7.1, 5.3, 9.0 |
| 64 KiB | 2.96, 2.80, 3.17 | 2.73, 2.50, 2.68 |
| 1 MiB | 2.85, 2.71, 2.84 | 2.31, 2.21, 2.15 |

With 1 MiB writes, 44% of the remaining time is AES-GCM and 39% is socket system calls.

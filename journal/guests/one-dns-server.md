# One DNS server for a guest

## Problem

DHCP announced the gateways' server and then the VM's `dns_servers`, and the gateways refused outside names. That works with glibc, which starts each lookup at the first server.
systemd-resolved takes the servers of a link for equivalent, and stays with the one that answered last. On Debian 13, one lookup of an outside name ended the resolution of `evac.internal`.

## Options

None was measured; they differ in what they get wrong.

| Option | Result |
|---|---|
| A routing domain by DHCP | systemd-resolved routes by link, not by server, and the guest has one link. |
| The agent rewrites the destination of queries for outside names | It keeps the guest's source address and path. But a TCP connection shows its name only after the handshake, and failover needs state that must migrate. |
| The gateway forwards with the guest's source address | The reply may arrive at another gateway. |
| The gateway forwards from its own address | Chosen. The catalog's listing gains the VM's `dns_servers`. |

## Paths that forwarding must not open

The gateway's own packets pass no guest filter, so `dns_servers: [127.0.0.53]` or a node's address would have reached what guests are denied. The filter now answers for a resolver by the same
function as for a packet, and a test compares both.

A resolver that is a VM has two more difficulties. The filter drops its UDP reply to a gateway, so the gateway uses TCP. Its ingress rules would see the gateway instead of the guest, and could admit
too much or too little. The gateway therefore never forwards to a VM with rules, and a guest with a VM among its resolvers still gets all of them by DHCP. With systemd-resolved, such a resolver must forward `evac.internal` itself.

Guests used to send their own queries, so a silent resolver cost only its guest. Now it holds one of the gateway's 512 forwards for 4 s, so each guest may have 128.

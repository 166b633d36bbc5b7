# A VM as the gateways' upstream resolved nothing

**Found by** an independent test of the network (a model). Every lookup by UDP timed out, although the resolver answered direct queries.

**Cause.** A guest's UDP reply to a node's address is dropped, so the gateways query a VM in `dns_servers` by TCP. The upstream was appended after that decision, and so also skipped the checks for ingress rules and loops.

**Fix.** Both kinds of resolver pass through one rule. An upstream VM with ingress rules is no longer queried, because its rules would see the gateway instead of the guest.

**Test.** `TestUpstreamThatIsAVMIsTreatedLikeADNSServer`.

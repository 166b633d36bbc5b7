# A removed host that boots again

**Found by** an independent test of the operator's procedures (a model). After `evac host remove`, the on-demand host booted again. The gateway
relayed a quarter of the API connections to it, with the admin's token, and `evac keys retire` failed for as long as it ran.

**Cause.** Only the transport checked removals. A signing node stores the gossip key, so it stayed an alive member, and it never saw a refusal.

**Fix.** The membership table treats a removed ID as unreachable. That covers the relay, the retirement and the catalog's rebuild at once, where a check
in each would miss the next user. Such a host also cannot supersede a successor with its name. The refusal of a join carries the entry of the
removal ([missed-key-rotation.md](../security/missed-key-rotation.md)), which the host stores before it exits.

**Cost.** A released agent that is removed while it runs exits too.

**Tests.** `TestRemovedHostIsNoMemberAndSupersedesNone`, `TestRemovedSigningAgentExits`.

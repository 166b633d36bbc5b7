# A new host ID with the certificate of the former one

**Found by** an independent test of the operator's procedures (a model). A spot agent whose empty `raft/` was accepted logged no error, but stayed
unreachable. One more reboot then stopped a fleet of three.

**Cause.** The host ID is in `raft/`, and the identity in the root. The agent joined with the certificate of its former ID, so it never used its token,
and each renewal was issued for that ID again. Peers refused it under the new one.

**Fix.** `Resume` discards a stored identity that names another host, so the token is used, or the agent exits and asks for one.
A node refuses an exchange whose request and certificate name different hosts.

The case still failed in three of four runs. The new ID became a fourth voter before the former one counted as failed, and `evac status --check` passed
in that second: three voters answered, and the successor hid the former host. The next reboot then left two of four. A group now counts as short of
voters while a silent one raises its quorum.

**Tests.** `TestHostWithNewIDDoesNotUseFormerIdentity`, `TestSilentVoterThatRaisesQuorumDegradesGroup`.

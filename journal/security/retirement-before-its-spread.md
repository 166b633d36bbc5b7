# Retired credentials worked for another second

**Found by** an independent check of client histories (a model). Just after `evac keys retire` had exited with 0, up to seven of nine agents executed an update with the old credentials.

**Cause.** The command returned once one hub had the retirement. The other nodes fetched it in their next round.

**Fix.** The retiring node sends it to every alive node in an ordinary exchange, which the previous release also serves. The command fails if one has not answered after 5 s, and can be repeated.
The revocation of one token is unchanged: it promises 5 s.

**Cost.** One exchange with each node per retirement.

**Test.** `TestEveryNodeRefusesOldTokenWhenRetirementReturns`.

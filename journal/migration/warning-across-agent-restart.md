# A guest that obeyed a restart warning stayed stopped

## How it showed

A code review had inferred it, and an independent test of the known limits (a model) showed it. A host was cut off and revoked, its guest
read `restart_expected`, the agent was killed, and the guest powered off. The next agent reported a stop by the guest.

## Cause

The warning was committed in the background, which the partition prevented. Until then it was only in the agent's memory.

## Fix

The end of the warning is also stored in the words that the keeper holds, under the mutex with which the guest reads it. The adopting
agent reads it back.

## Test

`TestNextAgentKnowsAnUncommittedWarning` in the supervisor.

## Cost

One word per guest. Only guests that have started or moved since cluster version 3 have it.

## Rejected

Committing before the warning would leave a guest on a cut-off host without any warning.

# A lost first request hid Azure's notices

**Found by** a review of the notice sources (a model), from reading, and then shown against a local server that never answers its first request.

## Cause

Azure may take two minutes to answer the first request for scheduled events, so that request had a timeout of 150 s. Every start of an agent
sends one. If it was lost, the agent read nothing for five times the length of a notice.

## Fix

The timeout starts at 2 s and doubles up to 150 s, until a request succeeds. A second, long request beside the polls would have done the
same, at the price of a goroutine that shares the client.

**Cost.** While Azure enables the events, the host reports `notices_unreadable`, which is true.

**Test.** `TestAzureIsPolledAgainSoonAfterALostFirstRequest`.

## Left as it is

On AWS, an error of `spot/instance-action` ends the poll, so scheduled events are not read either. Going on would add two timeouts to every poll
in an outage, and so delay the two-minute notice after it, for the sake of events that are known an hour ahead. The host reports the error.

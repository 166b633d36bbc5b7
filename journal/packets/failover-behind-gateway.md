# A client stayed on a partitioned agent behind its gateway

## How it showed

An independent test of the clients (a model) ran `evac events --follow` through one gateway, and cut off the agent behind that connection. No event
appeared in 45 s.

## Cause

The client took one address for one agent, so with one server it neither asked for a refusal nor replaced its connection.

## Fix

Every `unavailable` replaces the connection, and a call gets at least three failovers after a refusal by an isolated agent.

## Test

`TestClientLeavesIsolatedAgentBehindSoleServer`.

## Cost

While most catalog shards are down, a call to a sole server takes 0.4 s and three handshakes more.

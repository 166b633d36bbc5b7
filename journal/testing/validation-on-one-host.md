# Valid specs were refused by an agent without QEMU

## How it showed

An independent test of the clients (a model) updated a priority 40 times through a gateway. 10 to 16 updates were "invalid".

## Cause

The serving agent validated the options against its own QEMU and image directory.

## Fix

A driver marks errors that are due to its host. The agent then asks the others, and one acceptance suffices. Without one the spec is
invalid if all have answered, and the call is `unavailable` otherwise.

## Test

`TestSpecIsValidIfAnyAgentCanRunIt` in the simulation.

## Cost

One call to every agent, only if the local check fails.

## Rejected

Checking only the syntax would accept a misspelled kernel, and the next restart would leave the VM down.

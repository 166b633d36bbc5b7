# Label flags dropped a value or a quote

## How it showed

An independent test of the commands (a model) saw `-l app=x -l app=y` select only `app=y`, and a value lose its closing quote.

## Cause

pflag's map type overwrites a repeated key, and trims quotes from both ends of a single pair.

## Fix

Our own flag type takes a single pair verbatim. A selector refuses two values for one key, because all its labels must match.

## Test

`TestPairsKeepTheirValues`, `TestSelectorWithTwoValuesOfOneLabelIsRefused` and `FuzzPairsFlag`.

## Cost

None.

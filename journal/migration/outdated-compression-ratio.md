# Forecasts used the compression ratio of memory that had been rewritten

## How it showed

An independent test of moves (a model) read it in the code. The test below reproduces it.

## Cause

The ratio was sampled again only after the populated memory had grown by a tenth. A guest that filled its memory with compressible
data and later with random data kept the first ratio, so `host plan` and the slack were too optimistic.

## Fix

The sample of a guest that writes is replaced after 30 s.

## Test

`TestCompressionRatioFollowsRewrittenMemory`.

## Cost

Compressing 512 KiB per guest every 30 s.

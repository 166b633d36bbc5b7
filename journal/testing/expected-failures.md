# Tests of open bugs

Independent tests (models) found more bugs than could be fixed at once. A list of them goes out of date in both directions unless something runs it.

| Option | Result |
|---|---|
| `t.Skip` with a reason | The test stops compiling into anything that runs, and nobody notices a fix. |
| Assert the wrong behaviour | It reads like a requirement, and the fix must rewrite it. |
| Run the right assertion and invert its result | Chosen: `knownbug.ExpectFailure`. The fix only removes the mark. |

The setup stays outside the inverted part, so a cluster that does not start is a real failure, not the expected one.

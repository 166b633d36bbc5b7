# Two flags refused valid arguments

Independent tests of suspension and of the public programs (models) found that `evac vm update --suspend-timeout 10m`, the manual's own example, was a usage error, and that `--option` refused a kernel command line with a double quote.

**Causes.** The command had a hand-written list of the flags that count as a change. A value with two equals signs was read as CSV; an earlier fix had repaired only its commas.

**Fixes.** The list is derived from the command's flags. An argument with quotes is CSV only if they enclose a whole pair. Any other is split at the commas and line ends outside them, and keeps its characters.
The first version forgot line ends, and silently joined two labels; an independent test of this fix (a model) found that.

Rejected: the CSV reader's lazy quotes. They still remove the quotes of `a=1,"b"`, and split inside quotes.

**Tests.** `TestUpdateAcceptsEachChangeAlone`, `TestOptionValueKeepsItsQuotes`.

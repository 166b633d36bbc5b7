# An agent beside a frozen keeper left an outdated proof

**Found by** reading, in an independent test of [proven restarts](proven-restarts.md) (a model).

**How it showed.** An agent that gets no answer from its keeper runs with words of its own. If it is killed before the keeper thaws, the next agent receives the words of the one before it.
They match a backup from the end of that earlier boot, which would then vote without a verification.

**Cause.** Only an agent that had received the keeper's entries could remove the one with the words, whose ID was random.

**Fix.** That entry has a fixed ID. An agent whose handshake fails writes its removal into the connection before it goes on, and the keeper reads connections in order. Keepers of version 4 do so too.

An agent that cannot connect at all, as in another network namespace, removes nothing. The resumed backup is then an original beside a verified copy, which [ballots](ballots.md) refuse.

**Test.** `TestProgressEntryDoesNotOutlastAgentThatMissedIt`, which fails without the removal, and `TestOriginalDoesNotVoteThroughNewVoter`.

**Cost.** A start beside a keeper that is frozen for 2 s loses the proof, as it did before.

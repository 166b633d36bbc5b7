# What a new reader could not follow in the manual

A model that had read no source code did the tutorial, and explained ten randomly drawn paragraphs. It followed five, four in part, and one not at all.

## The text

An earlier rewrite had cut the manual to 25,000 words, partly by compressing sentences. The failures had four causes:

| Cause | Example | Change |
|---|---|---|
| A missing flag, unit or example | "1.1 × bytes to send / link rate" gave 6.6 s instead of 53 s, because the rate is in bits. | Name the flag and the unit, or show the command. |
| One word for several things | pool, group, record, instance | Qualify the word. An instance is only a cloud's machine. |
| An everyday word | silent, leave, filter of the cloud | does not answer, migrate, security group |
| Several conditions in one sentence | The limits on the size of disks | One rule per sentence or list item. |

Clearer sentences are longer. Three tables moved into package comments to pay for a part of that: the actions of a drill, the cases of a restore, and the refusals of a data directory.
The total still rose from 25,700 to 26,400 words, by `wc -w` over the README and docs/ without the generated reference.

## The tutorial

Its client sent 200 requests, and so ended after 20 s. The test passed because a script is fast, but a person would revoke the host with no connection open, and see the same output.
The client now runs until the cleanup, and the check first waits for ten replies from the new host.

## make check

One run without root took 201 s, with warm build caches, on 32 cores with a load average of 150 to 290 from other work. Package diskservice took 168 s of that.
Without its 14 simulations it took 34 s in a separate run, so `make check` now skips them, like the other simulations. The whole target was not timed again.

In that run, `TestPlantedFaultsAreDetected/connection_reset` failed: the final checks are missing, as after 15 s without an answer from the guest.
371 repetitions under load passed, and the cause is unknown.

## A second reader

Another model, which had read nothing else, repeated the test after the rewording. The tutorial worked as written. Of ten new passages it followed five fully and five in part, against five, four in part and one not at all.
Its explanations were right as far as they went. It missed what a failed hook causes, how to find a forked copy, whether clients reach VMs without a signing node, and what two passages of the verification refer to.
Those five were rewritten, and no third reader has seen them. The rate suggests that other passages have such gaps too.

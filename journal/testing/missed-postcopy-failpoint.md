# A drill that waited for a post-copy in vain

**Found by** `TestDrillMovesHotGuestByPostcopy`, once, at a load average near 200. Its guest moved live without a post-copy, so an event with `when: postcopy` was not applied.

**Cause, from reading.** The failpoint ends a throttled guest's pre-copy when 5% are left, which take 0.1 s there. A source without CPU time can send them before it pauses the guest. The run's logs confirm a move without a post-copy, but do not show why.

**Fix.** Once the failpoint has seen the guest throttled, any page that is missing at the pause is left to a post-copy. Agents without `--enable-failpoints` are unchanged, and so is the test.

**Test.** `TestForcedPostcopyFollowsAPrecopyThatHasConverged`.

## A second cause

The test failed again on a loaded machine. This time the move was a post-copy, but took 4.6 s, and the scenario's duration of 3 s had ended the wait for its event.
No promise limits that move to 3 s. The scenario now lasts 20 s, like the other post-copy scenarios, and its assertions are unchanged.

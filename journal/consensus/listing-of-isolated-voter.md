# DNS goes back to an old catalog

**Found by** an independent test of the API (a model). A follower was cut from the other agents, but not from the gateway. For 3 s after the leader's crash,
deleted VMs resolved again and existing ones were NXDOMAIN.

**Cause.** After an error the gateway asked a random voter, and stored any listing that differed.

**Fix.** A voter names a leader only if it leads or has caught up, and a listing without a leader never replaces a known one. A gateway that knows none still
takes it, so that names resolve without a quorum. Ordering the listings by log index would need a new field, and would freeze them if a shard ever went back.

**Test.** `TestVoterWithoutLeaderDoesNotReplaceKnownListing`.

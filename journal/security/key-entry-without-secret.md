# A node never received the secret of a new key

**Found by** the property test `TestNodesConvergeAndStayCompatible`, which failed once in an ordinary run. It was not shown on real processes.

**Cause.** A secret accompanies only the entry of its key. A spot host stores the entry without the secret, and passed that on after a restart. A node that then got the entry from the
same hub advanced its cursor past it, so the hub never sent the secret when it had it. Only an exchange with another node or a restart made that node current.

**Fix.** A node that lacks the secret of a trusted key asks for all entries.

**Cost.** Each response to such a node has the whole registry. The format is unchanged.

**Test.** `TestNodeObtainsSecretOfKeyWhoseEntryArrivedAlone`.

# An entry adopted an unrelated VM

An independent test of the clients (a model) applied a new entry `postgres` with `count: 2` beside a VM `postgres-16` that shared its label. That VM was shut down and got the entry's image, without any flag.

An entry with `update` keeps its numbers when it shrinks, so a number above the count can be a member. Any VM with such a name and the entry's labels counted as one.

Such a VM now needs the label `evac-member-of`, or must be selected by `--prune` and have the image and the labels of a known member. Marking every member would be exact, but would change the labels of all existing VMs at the next `evac apply`.

`TestChangesOfAGroup` has both cases.

"""One protocol for a new leader, a restored journal and lost commits.

1. Each node stores a header: the fleet's ID, the latest operation, the schema table and the node's
   own progress, with the position of the journal entry that it reflects (`exchange`).
2. Before an effect, a few nodes store the fleet's part, and the affected node its own (`guards`).
   These witnesses and the nodes that a recovery must read always overlap (`comparison`).
3. A leader reads a header before it replaces it. A position that its journal lacks proves lost
   entries, and ends the term. The next leader then goes on as after a restore.
4. After a restore, the latest header becomes the journal's state (`adoption`). If the headers
   contradict each other or what the nodes run, the leader pauses (`supervisor`).

journal/design/recovery.md has the alternatives.
"""

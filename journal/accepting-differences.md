# Refusing what would differ, until it is accepted

## The problem
Five set-ups gave other answers than the source, or lost values, under default settings: `xml` and other types that print less than they store, types that are kept as
text, a plain role on the replica, another locale, and `fsync = off`. Each had a warning or a line in the documents, and none of those keeps a wrong answer from a reader.

## The options
| Option | For | Against |
|---|---|---|
| Keep the warnings | Nothing changes | The default stays wrong |
| Remove the support | About 700 lines less | Installations with an `xml` column, or on a hosted replica, could never upgrade |
| A switch for each | Simple | Five names to learn, and more with each new kind. A switch for all types accepts the next one unseen |
| **One list, `accept`, whose line the refusal prints** | The operator asks for just what was shown | A little parsing |

Entries have no wildcards, for the reason in the third row.

## Where a type is judged
The catalog is a function of the WAL: capture and every copy compute it from the same descriptions. So the list cannot come from a node's file at that point. Two captures
with different files would queue different things for one commit.

| Option | Why not, or why |
|---|---|
| Capture stamps each description as it reads it | Depends on which node leads |
| A message that sets the list in the catalog | A rebuild takes its catalog from a snapshot of the source, which would not have the list |
| **The source keeps the list, as it keeps `exclude`, and each description carries it** | The same everywhere, and a change of the list takes the path that a new selection has |

A description without the list, as the last release wrote them, is not judged. So an upgrade closes no table by reading old WAL. It checks the present tables beforehand instead.

## Wrong guesses
- The list was first a setting beside the selection, and the selection had a copy of its types. The two could differ after a reload. It is now part of the selection.
- A plain role was to be refused on shards too. Nobody but a head reads those, so nothing would differ, and the refusal would have been untrue.
- An extension's enum cannot be told from its base type by what a description has, so it needs an entry too. Another field would have changed every stored type.

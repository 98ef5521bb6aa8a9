# Telling a server from another at its address

## The problem
A single server, and a head with its copies, answer while no gate reaches them. If another machine gets the address and is fed, the first still answers: [to the readers on its side of a partition](bugs/a-copy-replaced-under-its-address-lets-two-heads-answer.md),
or [to all, once the address returns](bugs/server-that-goes-back-without-a-restart-answers.md). The first cannot know. So the gate has to show readers no more until the first is known to have stopped.
A restart in place must stay automatic, also with an old or empty disk.

## Options
Only the last was built.

| The server is known by | Against |
|---|---|
| Nothing: it holds a lease | It would refuse whenever Tidemark is stopped or the site is cut off. The manual promises answers in both cases |
| A number in its database | A base backup has it too, and an emptied disk lacks it |
| Its start time | Every restart of a single server would need an operator, and so would a site whose active head stays dead after a power cut |
| Its network interfaces | A container gets new ones at each start |
| **Its machine and data directory** | Only a superuser can read them, and a clone of the whole machine has the same |

PostgreSQL locks its data directory. So a server that is found in the same one, on the same machine, has outlived all before it (`ServerIdentity`).

## What is not known

| Question | Goes by | Without a superuser |
|---|---|---|
| Does this fence stop the old head? | `/etc/machine-id`, the host's name and the directory are all the same | The start time is the same |
| Is this another single server, or another head? | `/etc/machine-id` or the directory differs | It passes for the same |

The first can afford to be strict, since it matters only while the old head is out of reach. The second is asked at every restart, and a container that is made again has a new host name.

## Cost
A single server that moves to another machine or directory is built as before, but opens only after one statement by an operator. An only head that moves opens once every copy is fenced.
Each session of the gate with a server begins with five more queries.

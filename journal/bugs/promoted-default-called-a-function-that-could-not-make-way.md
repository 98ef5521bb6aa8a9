# A promoted default called the replica's function, which could not be renamed

Fixed. Wrong answer.

**Found by.** A tester of [the renaming of the replica's own functions](promotion-replaced-a-function-of-the-replica.md).

**How it showed.** Tidemark's role on the replica was no superuser, and a superuser had a function there with the signature of one of the source's. The source's function was listed as left out,
but a default that calls it was made, and gave the other function's value. The report also said that this was renamed.

**Cause.** A step waited only for the relations that it names. A function's name just had to have a trusted owner.

**Fix.** If the replica's function differs and Tidemark's role does not own it, each step that names the source's waits for that, and is listed until then. Rename it, and promote again.

**Cost.** So does a step that calls another function of that name. A body that is kept as a string is not looked at, and calls whichever function has the name.

**Test.** `NamesakesTest.nothingOfTheSourcesCallsAFunctionThatCannotMakeWay`

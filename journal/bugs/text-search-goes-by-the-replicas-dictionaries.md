# A view searches text by the replica's built-in dictionary

Fixed. Wrong answer.

**Found by.** An independent check of the limits that the project's notes admit.

**How it showed.** The source had taken the stop words from `english_stem`. A carried view found "the" there, and not on the replica. By reading, so it is for a reader's own search by an altered configuration.

**Cause.** [A built-in configuration's mappings](a-view-searched-text-by-another-configuration.md) are compared with the source's, but its dictionaries' options are not.

**Fix.** A dictionary that the source has altered or created is a prerequisite too. Nothing that searches text is carried while the replica has one of that name with other options.
[A reader's own search](a-readers-own-search-goes-by-the-replicas-dictionaries.md) is not covered.

**Cost.** None.

**Test.** `ReplacedObjectsTest.aViewThatSearchesTextWaitsForTheSourcesDictionary`.

# Two heads answered after a second was added during an outage

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** A site's only head was cut off together with a copy, and a second head was added to the file. After 3.3 s both answered,
the first at its old LSN, for as long as the cut lasted.

**Cause.** An only head gets a lease without end. The gate judged the old lease by the number of heads in its own file.

**Fix.** The site's record in ZooKeeper names the head that may hold such a lease, from before it is granted until after it is replaced.
Another head opens only once every copy has been fenced. That also covers an only head that is replaced by one at another address.

**Cost.** In that case the site stays closed while a copy is out of reach, and the status says why. Whoever then takes that copy out of
the file has to shut the old head down first, since nothing else can stop it. The record has a new field.

**Test.** `ChangedSiteTest.aSecondHeadWaitsUntilTheOnlyOneHasBeenFencedOnEveryCopy`

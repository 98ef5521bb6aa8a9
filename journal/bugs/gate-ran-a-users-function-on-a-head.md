# The gate ran a user's function on a head, as a superuser

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** `postgres_fdw` had been installed in `public` at version 1.0, as an upgraded server has it. A user made a function
`postgres_fdw_disconnect(text)` there, and the gate called it every 2 s. The schema's owner could have done the same with any version, by swapping
schemas between two of the gate's statements.

**Cause.** `ReaderProbe` looked up the extension's schema, and called the function by that name.

**Fix.** A head gets its own declaration of the library's function, `tidemark_data.disconnect`, and the probe calls that.

**Cost.** Heads have one more function.

**Test.** `HeadExtensionTest`

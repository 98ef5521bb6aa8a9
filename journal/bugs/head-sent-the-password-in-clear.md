# A head sent the shards' password in clear though told not to

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A copy's URI had `channel_binding=require`. A server that asked for a password in clear, as a man in the middle would,
got it from the head.

**Cause.** Only the address and the `ssl` keywords were passed on to the head's foreign servers.

**Fix.** `ForeignServer.SERVER_KEYWORDS` also has `channel_binding`, `require_auth`, `gssencmode` and `krbsrvname`. The servers that a
promotion makes use the same list.

**Cost.** A head whose libpq is older than 16 does not know `require_auth`, and does not open if a copy's URI has it.

**Test.** `HeadLoginTest`

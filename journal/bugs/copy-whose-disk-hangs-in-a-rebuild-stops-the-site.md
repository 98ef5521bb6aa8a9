# A spare copy whose disk hangs during its rebuild stops the site

Open. Stop.

**How it showed.** The copy's server answers, but the rebuild's statement never ends. The queues reach their cap, and the healthy copy stands still too.

**Cause.** A copy that is being built is never given up at the cap, and [the watch on its server](frozen-copy-in-a-rebuild-stops-the-site.md) asks for nothing that needs the disk.

**What was tried.** Nothing was built. A ping that writes would wait behind a healthy load on a slow disk, and end it each time. The plan: at the cap, give up
a rebuild that has made no progress while another copy serves its shard.

A pool of superusers on a head can stop a site too, since [the limit on readers](readers-take-the-connections-of-a-copy.md) does not bind them.

**How to avoid it.** Stop that server. Do not read a head as a superuser.

**Test.** `copy_whose_disk_hangs_in_a_rebuild_stops_the_site` in [it/known-issues](../../it/known-issues), expected to fail.

"""breakin.py KIT FOLDER PORT plain|super|shards [PART...]: attacks an installation of its own. It prints what failed, and a count.

plain: "run" with the unprivileged roles of docs/operating/security.md. super: "run" with superusers. shards: three nodes with TLS, two heads, two shards.
"""
import traceback
import rig
import sys
import hostile
import reader
import ports

PARTS = {
    f.__name__: f
    for f in (
        hostile.names,
        hostile.code,
        hostile.owners,
        hostile.upsets,
        reader.rights,
        reader.obstruction,
        reader.guard,
        ports.strangers,
        ports.page,
        ports.secrets,
    )
}
try:
    rig.begin()
    for name in sys.argv[5:] or PARTS:
        rig.tally[:] = 0, 0
        try:
            PARTS[name]()
        except Exception:
            rig.check(name + ' did not finish', False, traceback.format_exc()[-550:])
        print(f'{rig.KIND} {name}: {rig.tally[0]} held, {rig.tally[1]} failed', flush=True)
finally:
    rig.end()

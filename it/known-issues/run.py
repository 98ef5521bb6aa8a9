#!/usr/bin/python3 -B
"""Runs the cases of the open bugs, and exits with 0 if each fails as it is expected to. See README.md.

    run.py [FILE | NAME]...    # all by default, JOBS at a time
"""
import importlib
import traceback
from runner import *

HERE = Path(__file__).resolve().parent
LIMIT_SECONDS = 600
SHOWN, PASSED = 10, 11  # The exit codes of one case. Any other is an error of the case itself.


def load():
    """Imports every file of cases."""
    for file in sorted(HERE.glob("*.py")):
        if file.stem not in ("rig", "run", "runner"):
            importlib.import_module(file.stem)
    for name in CASES:
        entry = Path(f"journal/bugs/{BUGS[name].entry}.md")
        if not entry.read_text().splitlines()[2].startswith(("Open.", "Unavoidable.")):
            sys.exit(f"{name}: {entry} does not say that the bug is open")


def check_all_are_told():
    """Every bug is in the index. One that is open or unavoidable has a case, and is among the known issues."""
    index = Path("journal/bugs/README.md").read_text()
    told = Path("README.md").read_text() + Path("docs/known-issues.md").read_text().replace("(../journal/", "(journal/")
    for entry in set(Path("journal/bugs").glob("*.md")) - {Path("journal/bugs/README.md")}:
        is_open = entry.read_text().splitlines()[2].startswith(("Open.", "Unavoidable."))
        if f"({entry.name})" not in index:
            sys.exit(f"{entry} is not in journal/bugs/README.md")
        if is_open and (f"({entry})" not in told or entry.stem not in (bug.entry for bug in BUGS.values())):
            sys.exit(f"{entry} is open, and lacks a case or a link in README.md or docs/known-issues.md")


def run_here(name):
    body, make, options = CASES[name]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    try:
        with make(**options) if make else contextlib.nullcontext() as rig:
            body(rig) if make else body()
        return PASSED
    except AssertionError as failure:
        if re.search(BUGS[name].fails_with, str(failure)) and not str(failure).startswith("the set-up has failed"):
            print(str(failure).partition("\n")[0][:200])
            return SHOWN
        traceback.print_exc()
    except Exception:
        traceback.print_exc()
    return 1


def run_apart(name):
    """Gives the case its own network, mounts and processes, all of which end with it."""
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="known-issue-") as scratch:
        os.chmod(scratch, 0o755)
        done = subprocess.run(["timeout", "--signal=KILL", str(LIMIT_SECONDS), "unshare", "--net", "--pid", "--mount-proc",
                               "--kill-child", "bash", "-c", '"$@"; exit $?', "-", HERE / "run.py", "--here", name],
                              env={**os.environ, "TMPDIR": scratch}, text=True, errors="replace",
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if done.returncode == SHOWN:
        fine, outcome = True, "fails as expected: " + done.stdout.splitlines()[-1]
    elif done.returncode == PASSED and BUGS[name].race:
        fine, outcome = True, "did not meet its race"
    elif done.returncode == PASSED:
        fine, outcome = False, "PASSES. If the bug is fixed, replace this case by a Java test."
    else:
        fine, outcome = False, f"FAILS IN ANOTHER WAY, with exit code {done.returncode}:\n{done.stdout[-4000:]}"
    print(f"{name} ({time.monotonic() - began:.0f} s) {outcome}", flush=True)
    return fine


def main(words):
    os.chdir(HERE.parent.parent)
    if words[:1] == ["--here"]:
        load()
        code = run_here(words[1])
        sys.stdout.flush()
        os._exit(code)  # A thread of the case may still be waiting.
    subprocess.run(["./tidemark", "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds it, once.
    load()
    if not words:
        check_all_are_told()
    chosen = [name for name, each in CASES.items() if not words or {name, each.body.__module__ + ".py"} & set(words)]
    with concurrent.futures.ThreadPoolExecutor(int(os.environ.get("JOBS", max(1, len(os.sched_getaffinity(0)) // 2)))) as pool:
        fine = list(pool.map(run_apart, chosen))
    print(f"{sum(fine)} of {len(fine)} cases of open bugs ended as expected")
    for name in (name for name, is_fine in zip(chosen, fine) if not is_fine):
        print(f"FAILED {name}, which passes or fails in another way; see above")
    sys.exit(not (fine and all(fine)))


main(sys.argv[1:])

# Where the suite's time goes

**Problem.** On 32 cores the suite took 14 min 49 s: about 150 s to build and to test `core` and `node`, 470 s for the lab's
tests, 16 at a time, and 265 s for the scenarios, 10 at a time. The goal is ten minutes, with no fault test changed.

**The product's tests are bound by processor time.** Eight at a time kept 16 cores about 90% busy, a third of it in the kernel. So
more threads would only make each test slower, and flakier. `perf` on those cores, for 25 s, after the first change below:

| | Share of the cores |
|---|---|
| PostgreSQL | 50% |
| of which backends that used 0.1 s or less, 200 of them a second | 21% |
| The JVM's first-tier JIT compiler | 9% |

Much of the rest is the tests' own load and audits, which are what they are about.

| Change | Measured, once each, on a busy machine |
|---|---|
| JVMs map an archive of classes (`ClassArchive`), made beside the first tests | `run` until readable: 8.0 → 5.4 s of processor time. The dump takes 19 s, once |
| Commands also do without the optimizing compiler | `status`: 4.9 → 1.5 s |
| Waiting for an LSN keeps its session (`LsnWatch`), and confirms in a new one | It had started a backend every 20 ms, to see the same refusal |
| The longest classes start first, and long ones are split | The last 70 s had been spent on four classes |
| Scenarios get two cores each, not three | The longest takes 127 s, and all of them 2,400 s |

**Not done.** Running `node`'s tests side by side in one JVM: `LagEpisodeLogTest` then met a logger that was still being set up.

**Wrong guess.** We took starting JVMs for the main cost. Backends that live for one query took a fifth of the cores.

**Result.** Two whole runs took 13 min 25 s and 13 min 41 s. The goal was missed.

## The second attempt
Many tests were added, and a run beside other work took 18 min 38 s: 105 s to build and run the unit tests, 630 s for the integration classes, 15 s for `PostgresTest`
alone, and 368 s for the scenarios alone. To measure without that noise, we ran every class on virtual machines of two cores, one test at a time.

| Share of the processor time there (`perf`, 14 machines, 8 minutes) | |
|---|---|
| PostgreSQL | 42% |
| of which processes that used 0.1 s or less | 16% |
| The JIT compilers | 16% |
| Any other kind of thread, except the JVMs' main threads (8%) | About 2% or less |

After the first change below, the integration tests took 5,900 s there in all, with each scenario from one source. They used 9,200 core-seconds, which is 5 minutes of 32 cores.
The profile is flat, so most of the rest was lost to the schedule:
- JUnit's threads take a new class as long as there is one, and only then help with the `@SideBySide` methods of another. `SchemaChangesUnderLoadTest` ran its tests
  one after the other for 601 s, and for over a minute at the end a third of the cores were idle.
- The 14 heaviest scenarios then started together, at a load average of 550. Each took up to about five times as long as on two cores of its own. The light ones came last, and mostly wait.

| Change | Measured |
|---|---|
| New servers are copies of one `initdb` for each version, each with its own system identifier (`InitdbTemplate`) | The same 433 tests on two cores, once each: 5,305 → 4,867 core-seconds, and 3,719 → 3,375 s |
| No class runs alone. The long scenarios start at once on one thread for every eight cores, and JUnit's threads take the rest when they run out of classes | Only as part of a whole run |
| `node`'s unit tests run in one JVM for every eight cores | The same |

We looked at JUnit 6.1's thread pool, hoping that it would finish one class before it starts the next. It prefers new classes too.
We had rejected the copy of `initdb` because of the shared system identifier. It is eight bytes in `pg_control`, with a checksum, and eight in the WAL's first page.
Limiting Maven's own JVM to the first-tier compiler halved the build's processor time (163 and 170 s → 87 and 89 s), but did not shorten it, so we left that out.

## On two cores
At `50e07f08`, all integration classes but three passed on virtual machines of two cores, split over eight of them: 509 tests in 5,798 s altogether. `ArchiveTest`, `PageTest` and `AlertsTest` need
the archive, Chromium and `promtool`, and passed on two cores of a larger machine. So did `mvn test`, in 3 min 36 s beside other work. No single `mvn verify` has been run on two cores from start to end.
The three rounds before that one found [four causes of failure](checking-the-tests.md#tests-that-failed-now-and-then), besides messages that had been reworded.

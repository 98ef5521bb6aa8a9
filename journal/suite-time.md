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

**Not done.**
- Copying one `initdb` for all servers. They would share a system identifier, by which Tidemark tells one cluster from another.
- Running `node`'s tests side by side. It could save 6 s, and `LagEpisodeLogTest` then met a logger that was still being set up.
- Running the scenarios beside the other tests, which leave no core idle for them.

**Wrong guess.** We took starting JVMs for the main cost. Backends that live for one query took a fifth of the cores.

**Result.** Two whole runs took 13 min 25 s and 13 min 41 s. The goal is missed.

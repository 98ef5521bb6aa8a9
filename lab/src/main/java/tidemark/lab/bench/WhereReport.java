package tidemark.lab.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;

/**
 * Where the time of one phase went, as {@code bench --where} prints it.
 *
 * @param ages of commits when they passed each stage; only for Tidemark, and under load
 * @param finishes when each stage had passed a backlog on; only for Tidemark
 * @param writers the replica's processes that write the source's changes
 * @param threads the share of a core that the busiest of Tidemark's threads used
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
record WhereReport(
    Machine machine,
    Map<String, Age> ages,
    Map<String, Finish> finishes,
    Writers writers,
    Map<String, Double> threads) {

  /**
   * What the machine's cores did, on average, and its busiest disk.
   *
   * @param sending interrupts, which is where the kernel moves packets
   * @param onDisk idle while a process waited for the disk
   * @param stolen withheld by the host of a virtual machine
   */
  record Machine(
      double computing,
      double kernel,
      double sending,
      double onDisk,
      double idle,
      double stolen,
      double diskMbPerSecond,
      double diskBusy) {}

  record Age(double p50Ms, double p99Ms) {}

  /** Seconds from the start until half of the channels had finished, 90%, and all. */
  record Finish(double half, double most, double last) {}

  /**
   * @param waits the average number of processes in each of the commonest wait events
   * @param busy the share of the time that the busiest, the median and the idlest one was running
   */
  record Writers(int processes, Map<String, Double> waits, List<Double> busy) {}
}

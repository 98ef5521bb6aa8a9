package tidemark.lab.scenario;

import java.util.Optional;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/**
 * A node or a server, with its disk and its link.
 *
 * @param server empty for a node
 * @param wipe gives it the disk of a new machine
 */
record Machine(
    FaultTarget victim,
    Disk disk,
    MachineProxies proxies,
    Optional<Postgres> server,
    Runnable wipe) {
  static Machine of(ScenarioRun run, ChildProcess node) {
    FaultTarget plain = FaultTarget.of(node);
    FaultTarget target =
        new FaultTarget(
            node.name(),
            () -> run.takeDown(node, plain.kill()),
            () -> run.takeDown(node, plain.stop()),
            () -> run.bringUp(node),
            plain.freezer());
    Disk disk = new Disk(run.servers().cluster().dataFolder(node.name()));
    return new Machine(target, disk, run.servers().proxies(node), Optional.empty(), disk::erase);
  }

  static Machine of(Site.Server server) {
    return new Machine(
        FaultTarget.of(server.name(), server.postgres()),
        new Disk(server.postgres().dataFolder()),
        MachineProxies.of(server.proxy()),
        Optional.of(server.postgres()),
        server::wipe);
  }

  String name() {
    return victim.name();
  }

  /** Stops the machine at once, before its disk is replaced. */
  void halt() {
    server.ifPresentOrElse(Postgres::halt, victim.kill());
  }

  void keepImage() {
    victim.freezer().pause().run();
    disk.keepImage();
    victim.freezer().resume().run();
  }
}

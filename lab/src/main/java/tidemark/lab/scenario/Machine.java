package tidemark.lab.scenario;

import java.util.Optional;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wire;

/**
 * A node or a server, with its disk and its link.
 *
 * @param halt ends it at once, before its disk is taken away
 * @param wipe gives it the disk of a new machine
 */
record Machine(Victim victim, Disk disk, Optional<Wire> wire, Runnable halt, Runnable wipe) {
  static Machine of(Run run, Child node) {
    Victim plain = Victim.of(node);
    Victim victim =
        new Victim(
            node.name(),
            () -> run.takeDown(node, plain.kill()),
            () -> run.takeDown(node, plain.stop()),
            () -> run.bringUp(node),
            plain.freezer());
    Disk disk = new Disk(run.stage().cluster().dataFolder(node.name()));
    return new Machine(victim, disk, run.stage().queueWire(node), victim.kill(), disk::erase);
  }

  static Machine of(Site.Server server) {
    return new Machine(
        Victim.of(server.name(), server.postgres()),
        new Disk(server.postgres().dataFolder()),
        server.wire(),
        server.postgres()::halt,
        server::wipe);
  }

  String name() {
    return victim.name();
  }

  void keepImage() {
    victim.freezer().pause().run();
    disk.keepImage();
    victim.freezer().resume().run();
  }
}

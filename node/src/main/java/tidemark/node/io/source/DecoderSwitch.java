package tidemark.node.io.source;

import tidemark.core.log.Lsn;
import tidemark.node.base.task.Scope;

/** Lets another decoder check the source's own logical decoding. */
@FunctionalInterface
public interface DecoderSwitch {
  /** Wraps a logical stream that has just been started at this LSN. */
  Source.Stream wrap(Scope scope, SlotAccess access, Source.Stream walsender, Lsn from);
}

package tidemark.node.io.cluster;

import java.util.List;
import java.util.Optional;
import tidemark.core.capture.Capture;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.VersionedFormat;
import tidemark.core.publish.ResolvedLsn;

/** A message's bytes: the protocol's version, a tag, the fields, and a checksum. */
final class MessageCodec {
  private MessageCodec() {}

  static byte[] encode(Message message) {
    ByteWriter out = new ByteWriter(2048).int8(VersionedFormat.MESSAGE.written());
    if (message instanceof Message.Introduction introduction) {
      out.int8('i').list(introduction.databases(), (database, to) -> to.int64(database));
    } else if (message instanceof Message.OtherReplicator) {
      out.int8('o');
    } else if (message instanceof Message.CaptureHello hello) {
      out.int8('c').text(hello.node()).int64(hello.queues()).varint(hello.attempt());
    } else if (message instanceof Message.ApplyHello hello) {
      out.int8('a').text(hello.node()).int64(hello.queues());
    } else if (message instanceof Message.Wait) {
      out.int8('w');
    } else if (message instanceof Message.Welcome welcome) {
      out.int8('W').int32(welcome.term()).int64(welcome.queues());
    } else if (message instanceof Message.Pulse pulse) {
      out.int8('p').text(pulse.role()).int32(pulse.term());
    } else if (message instanceof Message.StatusRequest) {
      out.int8('s');
    } else if (message instanceof Message.StatusAnswer answer) {
      out.int8('S').text(answer.json());
    } else if (message instanceof Message.PauseRequest request) {
      out.int8('z').flag(request.pause());
    } else if (message instanceof Message.PauseAnswer answer) {
      out.int8('Z').int64(answer.at().bits()).text(answer.refusal());
    } else if (message instanceof Message.Marks marks) {
      write(marks, out.int8('M'));
    } else if (message instanceof Message.Durable durable) {
      out.int8('D').int64(durable.consistent().bits());
      out.list(durable.frames(), (frames, to) -> to.varint(frames)).varint(durable.bytes());
    } else if (message instanceof Message.Clearances clearances) {
      out.int8('C').list(clearances.shifts(), MessageCodec::write);
    } else if (message instanceof Message.Reaches reaches) {
      out.int8('R').list(reaches.shifts(), MessageCodec::write);
    } else if (message instanceof Message.FeedHello hello) {
      out.int8('f').int64(hello.queues());
    } else if (message instanceof Message.Wanted wanted) {
      out.int8('n').list(wanted.channels(), (channel, to) -> to.int16(channel));
    } else if (message instanceof Message.Fed fed) {
      out.int8('F').list(fed.frames(), (frame, to) -> to.block(frame.encode()));
    }
    return out.sealed();
  }

  static Message decode(byte[] bytes) {
    ByteReader in = new ByteReader("a message from another node", bytes);
    in.version(VersionedFormat.MESSAGE);
    int tag = in.int8();
    Message message =
        switch (tag) {
          case 'i' -> new Message.Introduction(in.list(ByteReader::int64));
          case 'o' -> new Message.OtherReplicator();
          case 'c' -> new Message.CaptureHello(in.text(), in.int64(), in.varint());
          case 'a' -> new Message.ApplyHello(in.text(), in.int64());
          case 'w' -> new Message.Wait();
          case 'W' -> new Message.Welcome(in.int32(), in.int64());
          case 'p' -> new Message.Pulse(in.text(), in.int32());
          case 's' -> new Message.StatusRequest();
          case 'S' -> new Message.StatusAnswer(in.text());
          case 'z' -> new Message.PauseRequest(in.flag());
          case 'Z' -> new Message.PauseAnswer(new Lsn(in.int64()), in.text());
          case 'M' -> marks(in);
          case 'D' ->
              new Message.Durable(new Lsn(in.int64()), in.list(ByteReader::varint), in.varint());
          case 'C' -> new Message.Clearances(in.list(MessageCodec::cleared));
          case 'R' -> new Message.Reaches(in.list(MessageCodec::reached));
          case 'f' -> new Message.FeedHello(in.int64());
          case 'n' -> new Message.Wanted(in.list(ByteReader::int16));
          case 'F' -> new Message.Fed(in.list(from -> Frame.decode(from.block())));
          default -> throw in.corrupt("its tag is unknown: " + tag);
        };
    in.expectSeal();
    return message;
  }

  private static void write(Message.Marks marks, ByteWriter out) {
    marks.read().writeTo(out);
    marks.vouched().writeTo(out);
    out.list(marks.ends(), MessageCodec::write).list(marks.troubles(), MessageCodec::write);
    out.flag(marks.throttle().isPresent());
    marks.throttle().ifPresent(throttle -> out.text(throttle.name()));
    out.varint(marks.trimmedBytes());
    marks.holdBefore().writeTo(out);
  }

  private static Message.Marks marks(ByteReader in) {
    return new Message.Marks(
        TimedLsn.read(in),
        TimedLsn.read(in),
        in.list(MessageCodec::end),
        troubles(in),
        in.flag() ? Optional.of(constant(in, Capture.Throttle.class)) : Optional.empty(),
        in.varint(),
        TimedLsn.read(in));
  }

  private static void write(Message.End end, ByteWriter out) {
    end.end().writeTo(out.int16(end.channel()));
  }

  private static Message.End end(ByteReader in) {
    return new Message.End(in.int16(), QueueEnd.read(in));
  }

  private static void write(Message.Trouble trouble, ByteWriter out) {
    out.int16(trouble.channel()).text(trouble.kind().name()).text(trouble.reason());
  }

  private static void write(Message.Cleared cleared, ByteWriter out) {
    Message.Placement placed = cleared.placement();
    out.text(placed.copy()).varint(placed.epoch());
    out.list(placed.channels(), (channel, to) -> to.int16(channel)).int16(placed.connections());
    cleared.gate().writeTo(out);
    cleared.limit().writeTo(out);
    out.list(cleared.ends(), QueueEnd::writeTo);
  }

  private static void write(Message.Reached reached, ByteWriter out) {
    out.text(reached.copy()).varint(reached.epoch()).varint(reached.commits());
    out.list(reached.reaches(), ResolvedLsn::writeTo).list(reached.troubles(), MessageCodec::write);
  }

  private static Message.Cleared cleared(ByteReader in) {
    return new Message.Cleared(
        new Message.Placement(in.text(), in.varint(), in.list(ByteReader::int16), in.int16()),
        TimedLsn.read(in),
        TimedLsn.read(in),
        in.list(QueueEnd::read));
  }

  private static Message.Reached reached(ByteReader in) {
    return new Message.Reached(
        in.text(), in.varint(), in.varint(), in.list(ResolvedLsn::read), troubles(in));
  }

  private static List<Message.Trouble> troubles(ByteReader in) {
    return in.list(
        from ->
            new Message.Trouble(
                from.int16(), constant(from, Message.Trouble.Kind.class), from.text()));
  }

  private static <T extends Enum<T>> T constant(ByteReader in, Class<T> type) {
    String name = in.text();
    try {
      return Enum.valueOf(type, name);
    } catch (IllegalArgumentException e) {
      throw in.corrupt("it names an unknown " + type.getSimpleName());
    }
  }
}

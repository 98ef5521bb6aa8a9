package tidemark.core.controller;

import tidemark.core.log.QueueEnd;

/** The end of one channel's queue. */
public record ChannelEnd(int channel, QueueEnd end) {}

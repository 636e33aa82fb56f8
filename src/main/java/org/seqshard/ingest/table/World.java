package org.seqshard.ingest.table;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Order;
import org.seqshard.wire.TaskResult;

/** All that a build knows of the cluster, and all that it can do to it. */
public interface World {
  long nanos();

  RandomGenerator random();

  /** The newest that this node has. */
  CatalogState state();

  /** Zero for a node that is up and answers this one. */
  Duration downFor(String node);

  /** Returns at once. One of the two callbacks runs in a later {@link #await}, or neither does. */
  void send(
      String node, Order order, Consumer<TaskResult> done, Consumer<SeqshardException> failed);

  /** Runs the callbacks that are due, after waiting at most this long for the first. */
  void await(Duration most);

  void report(String step, int done, int total);
}

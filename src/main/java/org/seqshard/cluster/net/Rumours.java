package org.seqshard.cluster.net;

import java.util.List;

/**
 * News of silent nodes, which rides on calls and their answers. A node passes on only what it has
 * checked itself, so a false rumour costs each hearer one ping and goes no further.
 */
public interface Rumours {
  /** For a stream that takes no part. */
  Rumours NONE =
      new Rumours() {
        @Override
        public Crowding crowding() {
          return new Crowding(() -> 0);
        }

        @Override
        public List<String> tell() {
          return List.of();
        }

        @Override
        public void hear(List<String> nodes) {}
      };

  /** The nodes that have just left a ping of this node's unanswered. */
  List<String> tell();

  void hear(List<String> nodes);

  /** The other news that rides on them. */
  Crowding crowding();
}

package org.seqshard.cluster.catalog;

/** A state whose files stay on disk until this is closed. */
public record StateHold(CatalogState state, Runnable release) implements AutoCloseable {
  @Override
  public void close() {
    release.run();
  }
}

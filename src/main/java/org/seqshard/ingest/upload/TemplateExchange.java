package org.seqshard.ingest.upload;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.KeptTemplate;
import org.seqshard.common.api.TemplateReceipt;
import org.seqshard.index.delta.Template;
import org.seqshard.index.store.FileFormat;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.StoredFile;
import org.seqshard.ingest.transfer.Templates;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.NodeRecord;

/** Takes templates from senders and from other nodes, and gives later senders those that last. */
public record TemplateExchange(
    Catalog catalog, Templates templates, SecondCopies seconds, UploadQueue queue) {
  /** Takes the words of a {@link Template}, unless a purge has come since this one. */
  public TemplateReceipt upload(InputStream raw, Optional<Long> purged) {
    long known = atMostLastPurge(purged.orElse(Long.MAX_VALUE));
    Path folder = templates.folder();
    return take(
        known,
        Long.MAX_VALUE,
        () -> queue.admit(folder, workspace -> keep(raw, workspace, known)).getName());
  }

  /**
   * Gets a template from the node with this URL, which spares its sender's link.
   *
   * @param beside with more other templates in use than this, the node refuses with OVERLOADED
   */
  public TemplateReceipt copy(TemplateReceipt earlier, String url, long beside) {
    String holder =
        catalog.current().nodes().values().stream()
            .filter(node -> node.getHttpUrl().equals(url))
            .map(NodeRecord::getName)
            .findAny()
            .orElseThrow(
                () ->
                    new SeqshardException(ErrorCode.BAD_INPUT, "No node has the URL " + url + "."));
    return take(
        earlier.purged(),
        beside - templates.inUseBesides(earlier.template()),
        () -> {
          seconds.pullTemplate(
              List.of(holder), earlier.template(), atMostLastPurge(earlier.purged()));
          return earlier.template();
        });
  }

  /** A client that named a later one would have its template outlive purges. */
  private long atMostLastPurge(long purged) {
    return Math.min(purged, catalog.current().purgeStamp());
  }

  private TemplateReceipt take(long purged, long room, Supplier<String> transfer) {
    requireNoPurgeSince(purged);
    String name = seconds.whileTemplateArrives(room, transfer);
    templates.discardBefore(catalog.current().purgeStamp());
    requireNoPurgeSince(purged);
    return new TemplateReceipt(name, purged);
  }

  private FileRef keep(InputStream raw, Workspace workspace, long purged) throws IOException {
    try (FileOutput out = workspace.store().create(FileKind.TEMPLATE)) {
      byte[] buffer = new byte[1 << 16];
      for (int read; (read = raw.read(buffer)) >= 0; ) {
        out.write(MemorySegment.ofArray(buffer).asSlice(0, read));
      }
      FileRef file = out.finish();
      templates.add(file, workspace, purged);
      return file;
    }
  }

  public List<KeptTemplate> kept() {
    return templates.lasting(catalog.current().purgeStamp());
  }

  /** Up to so many bytes of a template's words. */
  public byte[] piece(String name, long from, int bytes) {
    StoredFile file = templates.open(name);
    long start = Math.min(from, file.size());
    return file.read(start, Math.min(bytes, file.size() - start)).toArray(FileFormat.BYTE);
  }

  private void requireNoPurgeSince(long purged) {
    if (catalog.current().purgeStamp() > purged) {
      throw new SeqshardException(
          ErrorCode.CONFLICT, "A purge has come since this template was made. Make a new one.");
    }
  }
}

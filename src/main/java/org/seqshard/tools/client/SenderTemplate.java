package org.seqshard.tools.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.TemplateReceipt;
import org.seqshard.index.delta.Template;
import org.seqshard.index.delta.TemplateIndex;

/** A template that this sender has made, and what the nodes have said of it. Thread-safe. */
final class SenderTemplate {
  final MemorySegment words;

  private final Supplier<TemplateIndex> index;
  private volatile @Nullable TemplateReceipt receipt;
  private volatile boolean purged;

  SenderTemplate(MemorySegment words) {
    this.words = words;
    this.index = Suppliers.memoize(() -> new TemplateIndex(Template.of(words)));
  }

  TemplateIndex index() {
    return index.get();
  }

  /** Call it once some node has the template. */
  String name() {
    return requireNonNull(receipt).template();
  }

  /** Whether the cluster has refused it, since it may be the text of a purged sample. */
  boolean isPurged() {
    return purged;
  }

  /** Through a node that has it, if one is named and that works; else over this sender's link. */
  void sendTo(URI node, @Nullable URI feeder, Client client, Progress progress) {
    progress.sendingTemplates(1);
    try {
      if (feeder == null || !copy(node, feeder, client)) {
        receipt =
            client
                .send(node, call("/v1/uploads/template").sending(words))
                .json(TemplateReceipt.class);
      }
    } catch (SeqshardException e) {
      if (e.code() == ErrorCode.CONFLICT) {
        purged = true;
        throw new SeqshardException(ErrorCode.UPLOAD_LOST, e.getMessage(), e);
      }
      throw e;
    } finally {
      progress.sendingTemplates(-1);
    }
  }

  private boolean copy(URI node, URI feeder, Client client) {
    try {
      client
          .send(
              node, call("/v1/uploads/template-copy").with("template", name()).with("from", feeder))
          .close();
      return true;
    } catch (SeqshardException _) {
      // Either node may be at fault, which sending it from here will show.
      return false;
    }
  }

  private Call call(String path) {
    TemplateReceipt earlier = receipt;
    return Call.post(path).with("purged", earlier == null ? null : earlier.purged());
  }
}

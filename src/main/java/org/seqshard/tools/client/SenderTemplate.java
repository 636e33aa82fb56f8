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

  void sendTo(URI node, Client client, Progress progress) {
    TemplateReceipt earlier = receipt;
    Call call =
        Call.post("/v1/uploads/template").with("purged", earlier == null ? null : earlier.purged());
    progress.sendingTemplates(1);
    try {
      receipt = client.send(node, call.sending(words)).json(TemplateReceipt.class);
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
}

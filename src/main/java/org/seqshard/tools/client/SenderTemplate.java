package org.seqshard.tools.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.KeptTemplate;
import org.seqshard.common.api.TemplateReceipt;
import org.seqshard.index.delta.Template;
import org.seqshard.index.delta.TemplateIndex;

/**
 * A template that this sender has made or fetched, and what the nodes have said of it. Thread-safe.
 */
final class SenderTemplate {
  final MemorySegment words;

  private final Supplier<TemplateIndex> index;
  private volatile @Nullable TemplateReceipt receipt;
  private volatile boolean purged;

  SenderTemplate(MemorySegment words) {
    this.words = words;
    this.index = Suppliers.memoize(() -> new TemplateIndex(Template.of(words)));
  }

  SenderTemplate(MemorySegment words, KeptTemplate kept) {
    this(words);
    this.receipt = new TemplateReceipt(kept.template(), kept.purged());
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

  /**
   * Through a node that has it, if one is named and that works; else over this sender's link.
   * Throws OVERLOADED if the node has more than {@code beside} other templates in use.
   */
  void sendTo(URI node, @Nullable URI feeder, int beside, Client client, Progress progress) {
    progress.sendingTemplates(1);
    try {
      if (feeder == null || !copy(node, feeder, beside, client)) {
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

  private boolean copy(URI node, URI feeder, int beside, Client client) {
    try {
      client
          .send(
              node,
              call("/v1/uploads/template-copy")
                  .with("template", name())
                  .with("from", feeder)
                  .with("beside", beside))
          .close();
      return true;
    } catch (SeqshardException e) {
      if (e.code() == ErrorCode.OVERLOADED) {
        throw e;
      }
      // Either node may be at fault, which sending it from here will show.
      return false;
    }
  }

  private Call call(String path) {
    TemplateReceipt earlier = receipt;
    return Call.post(path).with("purged", earlier == null ? null : earlier.purged());
  }
}

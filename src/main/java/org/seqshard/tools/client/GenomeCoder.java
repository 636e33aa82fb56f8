package org.seqshard.tools.client;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.text.InputFile;
import org.seqshard.index.bins.DeltaFasta;
import org.seqshard.index.spill.Spill;

/**
 * Codes a sender's genomes against a template that the cluster has kept, or else the first of them.
 * The template lies in a temporary file that has no name, and so ends with the process.
 * Thread-safe.
 */
final class GenomeCoder implements AutoCloseable {
  /** With fewer or smaller genomes, a template's own transfer outweighs what it saves. */
  private static final int FEWEST_GENOMES = 3;

  static final int SMALLEST_FILE_BYTES = 1 << 18;

  private static final int FIRST_PATIENCE = 4;

  private final Path folder = Path.of(System.getProperty("java.io.tmpdir"));
  private final int genomes;
  private final KeptTemplates kept;
  private final Destinations destinations;
  private final Progress progress;
  private final Semaphore cores = new Semaphore(Runtime.getRuntime().availableProcessors(), true);
  private final ReentrantLock founding = new ReentrantLock();
  private final Queue<Spill> templateFiles = new ConcurrentLinkedQueue<>();

  private volatile @Nullable SenderTemplate template;
  private boolean askedForKept;
  private int unrelatedInARow;

  /** Doubles each time, so that a batch of unrelated genomes makes few templates. */
  private int patience = FIRST_PATIENCE;

  /** A genome's packed pieces, which hold its delta. */
  record Coded(SenderTemplate template, Spill pieces) implements AutoCloseable {
    @Override
    public void close() {
      pieces.close();
    }
  }

  GenomeCoder(int genomes, KeptTemplates kept, Destinations destinations, Progress progress) {
    this.kept = kept;
    this.destinations = destinations;
    this.progress = progress;
    this.genomes = genomes;
  }

  /** Null, with what it has read taken back, if the genome is best sent whole. */
  @Nullable Coded code(InputFile fasta, BytesRead read) {
    if (genomes < FEWEST_GENOMES || fasta.bytes() < SMALLEST_FILE_BYTES) {
      return null;
    }
    var pieces = new Spill(folder);
    Optional<SenderTemplate> used = Optional.empty();
    try {
      used = code(fasta, read, pieces);
      return used.map(found -> new Coded(found, pieces)).orElse(null);
    } catch (InterruptedException e) {
      throw Client.interrupted(e);
    } catch (UncheckedIOException e) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "Cannot write a temporary file in %s: %s.".formatted(folder, e.getCause()),
          e);
    } finally {
      if (used.isEmpty()) {
        read.takeBack();
        pieces.close();
      }
    }
  }

  private Optional<SenderTemplate> code(InputFile fasta, BytesRead read, Spill pieces)
      throws InterruptedException {
    SenderTemplate current;
    founding.lockInterruptibly();
    try {
      if (!askedForKept) {
        askedForKept = true;
        template = fetchKept(fasta).orElse(null);
      }
      current = template;
      if (current == null || current.isPurged()) {
        return Optional.of(found(fasta, read, pieces));
      }
    } finally {
      founding.unlock();
    }
    boolean related = codeAgainst(current, fasta, read, pieces);
    noteOutcome(current, related);
    return Optional.of(current).filter(_ -> related);
  }

  /** Empty unless the start of this genome is found in it. */
  private Optional<SenderTemplate> fetchKept(InputFile fasta) throws InterruptedException {
    KeptTemplates.Offer offer = kept.offerFor(fasta.bytes()).orElse(null);
    if (offer == null) {
      return Optional.empty();
    }
    var words = new Spill(folder);
    templateFiles.add(words);
    progress.sendingTemplates(1);
    try {
      if (kept.fetch(offer, words)) {
        var fetched = new SenderTemplate(words.read(), offer.kept());
        if (WatchedFile.read(
            fasta,
            new BytesRead(_ -> {}),
            in -> DeltaFasta.startsAlike(in, fasta.name(), fetched.index()))) {
          destinations.addHolders(fetched, offer.holders());
          return Optional.of(fetched);
        }
      }
      words.close();
      return Optional.empty();
    } finally {
      progress.sendingTemplates(-1);
    }
  }

  private SenderTemplate found(InputFile fasta, BytesRead read, Spill pieces) {
    var words = new Spill(folder);
    templateFiles.add(words);
    var made =
        new SenderTemplate(
            WatchedFile.read(fasta, read, in -> DeltaFasta.found(in, fasta.name(), words, pieces)));
    template = made;
    return made;
  }

  private boolean codeAgainst(SenderTemplate current, InputFile fasta, BytesRead read, Spill pieces)
      throws InterruptedException {
    cores.acquire();
    try {
      return WatchedFile.read(
          fasta, read, in -> DeltaFasta.code(in, fasta.name(), current.index(), pieces));
    } finally {
      cores.release();
    }
  }

  /** The first genome may be the odd one out, or a sheet may go on to another species. */
  private synchronized void noteOutcome(SenderTemplate used, boolean related) {
    if (used.equals(template)) {
      unrelatedInARow = related ? 0 : unrelatedInARow + 1;
      if (unrelatedInARow == patience) {
        template = null;
        unrelatedInARow = 0;
        patience *= 2;
      }
    }
  }

  @Override
  public void close() {
    templateFiles.forEach(Spill::close);
  }
}

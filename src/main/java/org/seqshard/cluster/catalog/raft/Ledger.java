package org.seqshard.cluster.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Rules;
import org.seqshard.cluster.catalog.SharedRecords;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.Receipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state with the receipts of recent commands. Refusals are remembered too: a delayed twin of a
 * refused command must not succeed after its sender has deleted the files. Not thread-safe.
 */
final class Ledger {
  /** Far more commands than are made in the time for which a sender keeps trying. */
  private static final int RECEIPTS = 32_768;

  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);

  private final SequencedMap<Long, Receipt> receipts = new LinkedHashMap<>();
  private final Rules rules;
  private volatile CatalogState state;

  /** For a running group, whose commands are new whatever wrote the image. */
  Ledger(LedgerImage image) {
    this(image, Rules.NEWEST);
  }

  Ledger(LedgerImage image, Rules rules) {
    this.rules = rules;
    state = CatalogState.of(image.getCatalog());
    image.getReceiptsList().forEach(receipt -> receipts.put(receipt.getCommand(), receipt));
  }

  static LedgerImage read(Path snapshot) throws IOException {
    return CheckedFile.read(snapshot, SharedRecords.parser(LedgerImage.getDefaultInstance()));
  }

  CatalogState state() {
    return state;
  }

  Receipt apply(Command command) {
    Receipt receipt = receipts.computeIfAbsent(command.getId(), _ -> applyOnce(command));
    if (receipts.size() > RECEIPTS) {
      receipts.pollFirstEntry();
    }
    return receipt;
  }

  private Receipt applyOnce(Command command) {
    var receipt = Receipt.newBuilder().setCommand(command.getId());
    try {
      state = state.apply(command, rules);
    } catch (SeqshardException e) {
      receipt.setRefusalCode(e.code().name()).setRefusal(e.getMessage());
    } catch (RuntimeException e) {
      if (command.getChangeCase() == Command.ChangeCase.CHANGE_NOT_SET) {
        throw e;
      }
      // Every voter would fail alike, at every start, so a bug must not stop the log.
      LOG.error("The catalog could not apply a {}", command.getChangeCase(), e);
      receipt.setRefusalCode(ErrorCode.INTERNAL.name()).setRefusal(e.toString());
    }
    return receipt
        .setIndex(state.index())
        .setEpoch(state.epoch())
        .setVersion(state.version())
        .build();
  }

  LedgerImage toImage() {
    return LedgerImage.newBuilder()
        .setCatalog(state.toImage())
        .addAllReceipts(receipts.values())
        .build();
  }
}

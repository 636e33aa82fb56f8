package org.seqshard.cluster.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.Settings;
import org.seqshard.wire.UserRecord.Role;

class LateChangesTest {
  @Test
  void changeOfANodeRefusesOnlyLateChangesOfThatNode() {
    CatalogState seen =
        new MemoryCatalog(Settings.newBuilder().setMinCopies(1).build(), List.of("a", "b"))
            .at("a")
            .current();
    var drain = Command.newBuilder().setDrainNode(DrainNode.newBuilder().setNode("b"));
    var grant = Command.newBuilder().setPutUser(Tokens.user("other", Role.READER, "token"));
    CatalogState changed = seen.apply(drain.build());

    var refusal =
        assertThrows(
            SeqshardException.class,
            () -> changed.apply(drain.setSinceIndex(seen.index()).build()));
    CatalogState granted = changed.apply(grant.setSinceIndex(seen.index()).build());

    assertEquals(LateChanges.REFUSAL, refusal.getMessage());
    assertTrue(granted.head().containsUsers("other"));
  }
}

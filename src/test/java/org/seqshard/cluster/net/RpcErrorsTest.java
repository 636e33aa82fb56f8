package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;

class RpcErrorsTest {
  @Test
  void otherNodesFullDiskIsToldInPlainWords() {
    var full = new UncheckedIOException(new IOException("No space left on device"));

    var told = RpcErrors.fromStatus("b", RpcErrors.toStatus(full));

    assertEquals(ErrorCode.UNAVAILABLE, told.code());
    assertEquals("A node's disk is full: No space left on device.", told.getMessage());
    assertTrue(FullDisk.caused(told));
  }
}

package org.seqshard.tools.cli.local;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.seqshard.server.Addresses;

class PortsTest {
  @Test
  void givenPortIsOpenToItsNodeButCannotBeClaimedAgain() throws IOException {
    var loopback = InetAddress.ofLiteral(Addresses.LOOPBACK);

    int last = Ports.freeBlock(3) + 2;

    new ServerSocket(last, 1, loopback).close();
    assertThrows(BindException.class, () -> new DatagramSocket(last, loopback).close());
  }
}

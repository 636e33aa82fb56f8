package org.seqshard.formats.text;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.commons.compress.compressors.gzip.ExtraField;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** Inflates every member of a gzip or bgzip stream, and refuses one that is cut or damaged. */
final class Gunzip extends InputStream {
  /** The library holds a member's file name and comment in memory, however long they are. */
  private static final int LONGEST_HEADER_BYTES = 1 << 20;

  private final InputStream compressed;
  private @Nullable InputStream members;
  private boolean awaitsEndBlock;
  private boolean inHeader = true;
  private boolean endedAMember;
  private long headerBytes;

  Gunzip(InputStream raw) {
    // A broken connection or disk must not be reported as a fault of the file.
    compressed =
        new ProxyInputStream(raw) {
          @Override
          protected void afterRead(int bytes) {
            headerBytes = inHeader ? headerBytes + bytes : 0;
            if (headerBytes > LONGEST_HEADER_BYTES) {
              throw new Refusal(
                  "the gzip header never ends, so the file is damaged. Copy it again.");
            }
          }

          @Override
          protected void handleIOException(IOException failure) {
            throw new UncheckedIOException(failure);
          }
        };
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      int read = members().read(into, offset, length);
      if (read < 0 && awaitsEndBlock) {
        throw new Refusal(
            "the bgzip file has no end-of-file block, so it is truncated. Copy it again.");
      }
      return read;
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    } catch (EOFException _) {
      throw new Refusal("the gzip data is truncated. Copy the file again.");
    } catch (IOException | IllegalArgumentException damage) {
      if (inHeader && endedAMember) {
        throw new Refusal(
            "the gzip data is followed by padding, or by a part that is damaged or truncated. If"
                + " zcat reads the file with no warning, give what it prints.");
      }
      throw new Refusal(
          "the gzip data is damaged or truncated (%s). Copy the file again."
              .formatted(damage.getMessage()));
    }
  }

  private InputStream members() throws IOException {
    if (members == null) {
      members =
          GzipCompressorInputStream.builder()
              .setInputStream(compressed)
              .setDecompressConcatenated(true)
              .setOnMemberStart(_ -> inHeader = false)
              .setOnMemberEnd(member -> endMember(member.getMetaData()))
              .get();
    }
    return members;
  }

  private void endMember(GzipParameters member) {
    awaitsEndBlock = isBgzipData(member);
    inHeader = true;
    endedAMember = true;
  }

  /** A cut between bgzip blocks leaves valid gzip; only the missing empty last block shows it. */
  private static boolean isBgzipData(GzipParameters member) {
    ExtraField extra = member.getExtraField();
    return extra != null && extra.findFirstSubField("BC") != null && member.getTrailerISize() > 0;
  }
}

package org.seqshard.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;

/** Opens a file as text by its content, whatever its name. */
final class PlainText {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int SNIFFED_BYTES = 256;
  private static final String GZIP = "\u001f\u008b";
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";
  private static final String UNPACK = ". Unpack it; only gzip and bgzip are read as they are.";
  private static final String UTF_16 = "UTF-16 text. Save it as UTF-8.";

  private static final Map<String, String> LOOKS_BY_MAGIC =
      Map.ofEntries(
          Map.entry("\u00fd7zXZ", "an xz file" + UNPACK),
          Map.entry("BZh9", "a bzip2 file" + UNPACK),
          Map.entry("(\u00b5/\u00fd", "a zstd file" + UNPACK),
          Map.entry(GZIP, "gzip inside gzip. Unpack it once."),
          Map.entry("PK\u0003\u0004", "a zip archive or a workbook. Unpack it or save it as text."),
          Map.entry("BAM\u0001", "a BAM file. Give assembled sequences or regions as text."),
          Map.entry("BCF\u0002", "a BCF file. Convert it with bcftools view."),
          Map.entry("\u00ff\u00fe", UTF_16),
          Map.entry("\u00fe\u00ff", UTF_16),
          Map.entry("version https://git-lfs", "a Git LFS pointer. Fetch the file itself."));

  private PlainText() {}

  /** The text, inflated and without a byte-order mark. */
  static InputStream open(InputStream raw) throws IOException {
    InputStream text = new BufferedInputStream(raw, BUFFER_BYTES);
    if (head(text).startsWith(GZIP)) {
      text = new BufferedInputStream(new Gunzip(text), BUFFER_BYTES);
    }
    if (head(text).startsWith(BYTE_ORDER_MARK)) {
      text.skipNBytes(BYTE_ORDER_MARK.length());
    }
    refuseOtherKinds(head(text));
    return text;
  }

  private static void refuseOtherKinds(String head) {
    LOOKS_BY_MAGIC.forEach(
        (magic, looks) -> {
          if (head.startsWith(magic)) {
            throw new Refusal("this looks like " + looks);
          }
        });
    String start = head.stripLeading().toLowerCase(Locale.ROOT);
    if (start.startsWith("<!doctype") || start.startsWith("<html") || start.startsWith("<?xml")) {
      throw new Refusal("this looks like a saved web page (HTML). Download the file itself.");
    }
    if (start.startsWith("@hd\t") || start.startsWith("@sq\t")) {
      throw new Refusal(
          "this looks like SAM reads or a Picard interval list, which counts from 1. Convert a"
              + " list with Picard's IntervalListToBed.");
    }
    if (start.startsWith("@")) {
      throw new Refusal("this looks like FASTQ or SAM reads. Give an assembly or its regions.");
    }
    if (head.indexOf(0) >= 0) {
      throw new Refusal("this looks like a binary file. Give text, plain or gzipped.");
    }
  }

  private static String head(InputStream markable) throws IOException {
    markable.mark(SNIFFED_BYTES);
    String head = new String(markable.readNBytes(SNIFFED_BYTES), ISO_8859_1);
    markable.reset();
    return head;
  }
}

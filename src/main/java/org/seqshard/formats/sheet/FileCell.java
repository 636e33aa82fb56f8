package org.seqshard.formats.sheet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.text.InputFile;
import org.seqshard.formats.text.Refusal;

/** A sheet's cell or column name, written {@code name?option=value&option=value}. */
record FileCell(String name, List<String> options) {
  private static final String ALIAS_FILE = "aliases=";

  static FileCell parse(String cell) {
    String[] sides = cell.split("\\?", 2);
    return new FileCell(
        sides[0].strip(),
        Splitter.on('&')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(sides.length > 1 ? sides[1] : ""));
  }

  /** The file that a sheet in the folder names. */
  static InputFile file(Path folder, String name) throws IOException {
    return InputFile.of(name, readable(folder, name));
  }

  private static Path readable(Path folder, String name) {
    try {
      Path path = folder.resolve(name);
      if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
        throw new Refusal(
            "file \"%s\" %s. Paths are relative to the sheet."
                .formatted(path, Files.exists(path) ? "is not a readable file" : "does not exist"));
      }
      return path;
    } catch (InvalidPathException _) {
      throw new Refusal(Refusal.quote(name) + " is not a path.");
    }
  }

  /** The defaults, changed by this cell's options, with any file of aliases read in. */
  RegionOptions trackOptions(RegionOptions defaults, Path folder) throws IOException {
    List<String> expanded = new ArrayList<>();
    for (String option : options) {
      if (!option.startsWith(ALIAS_FILE)) {
        expanded.add(option);
        continue;
      }
      Path path = readable(folder, option.substring(ALIAS_FILE.length()));
      Map<String, SheetTable.Line> byName = new HashMap<>();
      for (SheetTable.Line written : SheetTable.read(path)) {
        SheetTable.Line line = written.cutAtSpaces();
        if (line.commented()) {
          continue;
        }
        if (line.isBlankFrom(1) || !line.isBlankFrom(2) || line.cells().getFirst().isEmpty()) {
          throw new Refusal("an alias is two cells: the name in the file and the one in the FASTA.")
              .at(path.toString(), line.number());
        }
        SheetTable.Line earlier = byName.putIfAbsent(line.cells().getFirst(), line);
        if (earlier != null && !earlier.cells().get(1).equals(line.cells().get(1))) {
          throw new Refusal(
                  "%s has another alias on line %d. Keep one."
                      .formatted(Refusal.quote(line.cells().getFirst()), earlier.number()))
              .at(path.toString(), line.number());
        }
        expanded.add("alias=" + String.join("\t", line.cells().subList(0, 2)));
      }
    }
    return options.isEmpty() ? defaults : defaults.with(expanded);
  }
}

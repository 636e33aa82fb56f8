package org.seqshard.formats.sheet;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.formats.text.Refusal;

/** Turns the rows of one sheet into samples, gathering every problem on the way. */
final class SheetParser {
  private static final String SAMPLE = "sample";
  private static final String FASTA = "fasta";
  private static final String TAGS = "tags";
  private static final String TRACK = "track:";
  private static final String WILDCARD = "*";
  private static final int LONGEST_NAME_CHARS = 255;
  private static final Splitter COMMAS =
      Splitter.on(',').trimResults(SheetTable.INVISIBLE).omitEmptyStrings();

  private final Path sheet;
  private final Path folder;
  private final List<String> problems = new ArrayList<>();
  private final List<String> columns = new ArrayList<>();
  private final Map<String, RegionOptions> optionsByTrack = new LinkedHashMap<>();
  private final Map<String, Long> lineBySample = new HashMap<>();
  private final List<SampleInput> samples = new ArrayList<>();
  private final List<Amendment> amendments = new ArrayList<>();
  private long line = 1;

  private interface Step<T> {
    @Nullable T run() throws IOException;
  }

  SheetParser(Path sheet) {
    this.sheet = sheet;
    this.folder = Objects.requireNonNullElse(sheet.getParent(), Path.of(""));
  }

  SampleSheet samples() throws IOException {
    parse(List.of(SAMPLE, FASTA));
    return new SampleSheet(List.copyOf(samples), List.copyOf(optionsByTrack.keySet()));
  }

  List<Amendment> amendments() throws IOException {
    parse(List.of(SAMPLE));
    return List.copyOf(amendments);
  }

  private void parse(List<String> required) throws IOException {
    List<SheetTable.Line> rows =
        SheetTable.read(sheet).stream().dropWhile(SheetTable.Line::commented).toList();
    line = rows.isEmpty() ? 1 : rows.getFirst().number();
    for (String cell : rows.isEmpty() ? List.<String>of() : rows.getFirst().cells()) {
      addColumn(cell);
    }
    List<String> missing = required.stream().filter(c -> !columns.contains(c)).toList();
    if (!missing.isEmpty()) {
      note(
          "the header has no \"%s\" column. It must be the first row after any # comments, which reads %s."
              .formatted(
                  String.join("\" or \"", missing), Refusal.quote(String.join(", ", columns))));
    } else if (columns.contains(FASTA) && !required.contains(FASTA)) {
      note("a sheet of changes to stored samples has no fasta column.");
    } else {
      for (SheetTable.Line row : rows.subList(1, rows.size())) {
        line = row.number();
        if (!row.commented()) {
          List<String> cells = attempt(() -> cellsOf(row));
          if (cells != null) {
            addRow(cells);
          }
        } else if (!row.isBlankFrom(1)) {
          note(
              "the row starts with #. Delete it if it is left out, or else put its first cell in quotes.");
        }
      }
    }
    if (problems.isEmpty() && samples.isEmpty() && amendments.isEmpty()) {
      note("the sheet has no samples below its header.");
    }
    if (!problems.isEmpty()) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, String.join("\n", problems));
    }
  }

  private void addColumn(String cell) throws IOException {
    String lower = cell.toLowerCase(Locale.ROOT);
    String column = Set.of(SAMPLE, FASTA, TAGS).contains(lower) ? lower : cell;
    if (lower.startsWith(TRACK)) {
      FileCell track = FileCell.parse(cell.substring(TRACK.length()));
      column = TRACK + track.name();
      checkName("track", track.name());
      RegionOptions options = attempt(() -> track.trackOptions(RegionOptions.DEFAULT, folder));
      optionsByTrack.put(track.name(), Objects.requireNonNullElse(options, RegionOptions.DEFAULT));
    }
    if (!column.isEmpty() && columns.contains(column)) {
      note("column %s is repeated.".formatted(Refusal.quote(column)));
    }
    columns.add(column);
  }

  private List<String> cellsOf(SheetTable.Line row) {
    if (row.cells().size() < columns.size()) {
      throw row.ragged(columns.size(), "");
    }
    // A comma in a name or a path would leave a file missing, but one in free text shows nowhere.
    int firstText =
        Iterables.indexOf(
            columns, c -> !c.equals(SAMPLE) && !c.equals(FASTA) && !c.startsWith(TRACK));
    row.requireWithin(columns.size(), firstText >= 0 && !row.isBlankFrom(firstText + 1));
    return row.cells();
  }

  private void addRow(List<String> row) throws IOException {
    Map<String, String> attributes = new LinkedHashMap<>();
    Map<String, FileCell> tracks = new LinkedHashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      String column = columns.get(i);
      if (row.get(i).isEmpty()) {
        continue;
      }
      if (column.isEmpty()) {
        note("cell %d has a value, but its column has no name.".formatted(i + 1));
      } else if (column.startsWith(TRACK)) {
        tracks.put(column.substring(TRACK.length()), FileCell.parse(row.get(i)));
      } else {
        attributes.put(column, row.get(i));
      }
    }
    String name = take(attributes, SAMPLE);
    FileCell fasta = FileCell.parse(take(attributes, FASTA));
    List<String> tags = COMMAS.splitToStream(take(attributes, TAGS)).distinct().toList();
    tags.forEach(tag -> checkName("tag", tag));

    if (!fasta.options().isEmpty()) {
      SplitFasta split = attempt(() -> split(name, fasta));
      if (split != null) {
        addParts(split, name, tags, attributes, tracks);
      }
      return;
    }
    claim(name);
    Map<String, TrackInput> inputs = new LinkedHashMap<>();
    for (var track : tracks.entrySet()) {
      attempt(() -> inputs.put(track.getKey(), track(track.getKey(), track.getValue())));
    }
    if (!columns.contains(FASTA)) {
      amendments.add(new Amendment(name, columns.contains(TAGS) ? tags : null, attributes, inputs));
      return;
    }
    InputFile file = attempt(() -> fastaFile(fasta));
    if (file != null) {
      samples.add(new SampleInput(name, tags, attributes, file, inputs));
    }
  }

  private static String take(Map<String, String> cells, String column) {
    return Objects.requireNonNullElse(cells.remove(column), "");
  }

  private InputFile fastaFile(FileCell cell) throws IOException {
    if (cell.name().isEmpty()) {
      throw new Refusal("the fasta cell is empty.");
    }
    return FileCell.file(folder, cell.name());
  }

  private TrackInput track(String track, FileCell cell) throws IOException {
    RegionOptions defaults = Objects.requireNonNull(optionsByTrack.get(track));
    return new TrackInput(FileCell.file(folder, cell.name()), cell.trackOptions(defaults, folder));
  }

  private SplitFasta split(String pattern, FileCell cell) throws IOException {
    SplitFasta.By by =
        switch (String.join("&", cell.options())) {
          case "split=haplotype" -> SplitFasta.By.HAPLOTYPE;
          case "split=sample" -> SplitFasta.By.SAMPLE;
          case "split=contig" -> SplitFasta.By.CONTIG;
          default ->
              throw new Refusal("a FASTA's one option is split=haplotype, sample or contig.");
        };
    if (!pattern.contains(WILDCARD)) {
      throw new Refusal("with split, the sample cell needs a * where each sample's name goes.");
    }
    return new SplitFasta(fastaFile(cell), by);
  }

  /** A track whose path has a wildcard is one file for each part; any other is shared by all. */
  private void addParts(
      SplitFasta split,
      String pattern,
      List<String> tags,
      Map<String, String> attributes,
      Map<String, FileCell> tracks)
      throws IOException {
    Map<String, Map<String, TrackInput>> tracksByPart = new LinkedHashMap<>();
    split.parts().forEach(part -> tracksByPart.put(part, new LinkedHashMap<>()));
    for (var track : tracks.entrySet()) {
      String name = track.getKey();
      FileCell cell = track.getValue();
      Map<String, TrackInput> shared =
          cell.name().contains(WILDCARD) ? null : attempt(() -> split.split(track(name, cell)));
      for (var part : tracksByPart.entrySet()) {
        if (shared != null) {
          part.getValue().put(name, Objects.requireNonNull(shared.get(part.getKey())));
        } else if (cell.name().contains(WILDCARD)) {
          var own = new FileCell(cell.name().replace(WILDCARD, part.getKey()), cell.options());
          attempt(() -> part.getValue().put(name, track(name, own)));
        }
      }
    }
    for (var part : tracksByPart.entrySet()) {
      String name = pattern.replace(WILDCARD, part.getKey());
      claim(name);
      samples.add(
          new SampleInput(name, tags, attributes, split.fasta(part.getKey()), part.getValue()));
    }
  }

  private void claim(String sample) {
    checkName("sample", sample);
    Long earlier = lineBySample.putIfAbsent(sample, line);
    if (earlier != null && !sample.isEmpty()) {
      note("sample %s repeats the name on line %d.".formatted(Refusal.quote(sample), earlier));
    }
  }

  private void checkName(String kind, String name) {
    if (name.isEmpty()) {
      note("a %s has no name.".formatted(kind));
    } else if (name.length() > LONGEST_NAME_CHARS
        || name.chars().anyMatch(Character::isISOControl)) {
      note(
          "%s %s has a control character or more than 255 characters."
              .formatted(kind, Refusal.quote(name)));
    }
  }

  /** Null if the step found a problem. */
  private <T> @Nullable T attempt(Step<T> step) throws IOException {
    try {
      return step.run();
    } catch (Refusal refusal) {
      note(refusal);
    } catch (SeqshardException inNamedFile) {
      problems.add(inNamedFile.getMessage());
    }
    return null;
  }

  private void note(String cause) {
    note(new Refusal(cause));
  }

  private void note(Refusal refusal) {
    problems.add(refusal.at(sheet.toString(), line).getMessage());
  }
}

package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.seqshard.common.SeqshardException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The seqshard program. */
@Command(
    name = "seqshard",
    customSynopsis = "seqshard COMMAND [OPTIONS]",
    description = "SQL over motifs and regions in thousands of genomes.",
    commandListHeading = "%n",
    footer =
        "%nStart with \"seqshard demo\". \"seqshard COMMAND --help\" lists a command's options.")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          RestartCommand.class,
          NodeCommand.class,
          LoadCommand.class,
          AmendCommand.class,
          RetagCommand.class,
          RemoveCommand.class,
          PurgeCommand.class,
          QueryCommand.class,
          ReferenceCommand.class,
          ExportCommand.class,
          StatusCommand.class,
          QueriesCommand.class,
          VersionsCommand.class,
          TokenCommand.class,
          DrainCommand.class,
          CheckCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          SynthCommand.class,
          BenchCommand.class,
          CompletionCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      hidden = true,
      scope = ScopeType.INHERIT)
  boolean help;

  @Option(names = "--version", versionHelp = true, hidden = true)
  boolean version;

  public static void main(String[] args) {
    var out = new Terminal.Watched();
    System.setOut(new PrintStream(out, true, UTF_8));
    int exitCode = run(args);
    System.out.flush();
    System.exit(
        exitCode == ExitCode.OK ? out.failure().map(Main::unwritten).orElse(exitCode) : exitCode);
  }

  private static int unwritten(IOException failure) {
    return isClosedPipe(failure)
        ? ExitCode.OUTPUT_CLOSED
        : say(
            "The command was carried out, but its result could not be written: "
                + failure.getMessage(),
            ExitCode.FAILED);
  }

  private static boolean isClosedPipe(IOException failure) {
    return "Broken pipe".equals(failure.getMessage());
  }

  /** Runs a command and returns its exit code. */
  public static int run(String... args) {
    if (Arrays.stream(args).anyMatch(argument -> argument.contains("\ufffd"))) {
      return say("An argument is not UTF-8 text. Set the terminal to UTF-8.", ExitCode.BAD_REQUEST);
    }
    // Describing a command to picocli takes time, so only the one that is named is described.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                type -> args.length > 0 && args[0].equals(type.getAnnotation(Command.class).name()))
            .toList();
    return commandLine(named.isEmpty() ? COMMANDS : named)
        .execute(
            args.length == 0
                ? new String[] {"--help"}
                : Arrays.stream(args).map(Main::shielded).toArray(String[]::new));
  }

  /** SQL that starts with a comment would be taken for an option. */
  private static String shielded(String argument) {
    return argument.startsWith("--") && argument.strip().contains("\n") ? " " + argument : argument;
  }

  static CommandLine commandLine() {
    return commandLine(COMMANDS);
  }

  private static CommandLine commandLine(List<Class<?>> commands) {
    var line = new CommandLine(new Main());
    commands.forEach(line::addSubcommand);
    String version = Main.class.getPackage().getImplementationVersion();
    line.getCommandSpec().version("seqshard " + Objects.requireNonNullElse(version, "unpackaged"));
    layOutHelp(line);
    return line.setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler((e, _) -> misuse(e))
        .setExecutionExceptionHandler((e, _, _) -> report(e));
  }

  private static void layOutHelp(CommandLine line) {
    line.getCommandSpec().usageMessage().abbreviateSynopsis(true).sortOptions(false);
    line.getSubcommands().values().forEach(Main::layOutHelp);
  }

  private static int misuse(ParameterException e) {
    CommandLine command = e.getCommandLine();
    command.getErr().println(e.getMessage());
    UnmatchedArgumentException.printSuggestions(e, command.getErr());
    command.getErr().printf("See \"%s --help\".%n", command.getCommandSpec().qualifiedName());
    return ExitCode.BAD_REQUEST;
  }

  /** Tells the user of a failure. Only a fault of the program's own gets a stack trace. */
  static int report(Exception failure) throws Exception {
    return switch (failure) {
      case SeqshardException e -> say(e.getMessage(), ExitCode.of(e.code()));
      case UncheckedIOException e -> report(Objects.requireNonNull(e.getCause()));
      case NoSuchFileException e ->
          say(e.getFile() + ": no such file or folder.", ExitCode.BAD_REQUEST);
      case AccessDeniedException e -> say(e.getFile() + ": permission denied.", ExitCode.FAILED);
      case IOException e when isClosedPipe(e) -> ExitCode.OUTPUT_CLOSED;
      case IOException e -> say(e.toString(), ExitCode.FAILED);
      default -> throw failure;
    };
  }

  private static int say(String message, int exitCode) {
    System.err.println(Terminal.printable(message));
    return exitCode;
  }
}

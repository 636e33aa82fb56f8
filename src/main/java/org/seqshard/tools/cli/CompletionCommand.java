package org.seqshard.tools.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print Tab completion for bash or zsh: source <(seqshard completion)")
final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(AutoComplete.bash("seqshard", Main.commandLine()));
  }
}

package org.seqshard.tools.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;

/**
 * The folder of a local cluster. It holds {@code cluster.json} (the {@link LocalLayout}), {@code
 * secret}, {@code urls}, the admin's {@code token}, and for each node a folder, a process id and a
 * log.
 */
public record ClusterFolder(Path path) {
  public ClusterFolder {
    path = path.toAbsolutePath().normalize();
  }

  /** Where the program keeps what belongs to no cluster. */
  public static Path home() {
    String home = System.getenv("SEQSHARD_HOME");
    return home == null ? Path.of(System.getProperty("user.home"), ".seqshard") : Path.of(home);
  }

  /** The cluster that commands use unless told otherwise. */
  public static Optional<ClusterFolder> lastStarted() throws IOException {
    Path pointer = home().resolve("last-cluster");
    return Files.exists(pointer)
        ? Optional.of(new ClusterFolder(Path.of(Files.readString(pointer))))
            .filter(ClusterFolder::exists)
        : Optional.empty();
  }

  void rememberAsLast() throws IOException {
    OwnerOnly.write(OwnerOnly.folder(home()).resolve("last-cluster"), path.toString());
  }

  public boolean exists() {
    return Files.exists(layoutFile());
  }

  public LocalLayout layout() throws IOException {
    if (!exists()) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, "There is no cluster in " + path + ".");
    }
    return Json.readReply(Files.readAllBytes(layoutFile()), LocalLayout.class);
  }

  void save(LocalLayout layout) throws IOException {
    OwnerOnly.write(layoutFile(), new String(Json.write(layout), UTF_8) + "\n");
    OwnerOnly.write(urlsFile(), Joiner.on(',').join(layout.urls()) + "\n");
  }

  /** The layout's URLs, from a file that a command can read without starting a JSON parser. */
  public List<URI> urls() throws IOException {
    return Splitter.on(',')
        .splitToStream(Files.readString(urlsFile()).strip())
        .map(URI::create)
        .toList();
  }

  private Path urlsFile() {
    return path.resolve("urls");
  }

  public String token() throws IOException {
    return Files.readString(tokenFile()).strip();
  }

  private Path layoutFile() {
    return path.resolve("cluster.json");
  }

  public Path tokenFile() {
    return path.resolve("token");
  }

  Path secretFile() {
    return path.resolve("secret");
  }
}

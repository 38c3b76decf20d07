package io.stowage.cli.night;

import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the jobs that touch the same external files in the order given, if one of them writes them.
 * A job is taken to touch whatever starts with any URL that it spells out, up to the first
 * wildcard.
 */
final class ExternalFileOrder {
  /** A bare path must name a folder before any wildcard, or {@code '/.*'} would be the root. */
  private static final Pattern URL =
      Pattern.compile("(?s)(?:s3a?://\\w|file:/|/[/.]*[^/.\\s*?\\[{]).*");

  private static final int MOST_LINKS = 40;

  private final List<ScriptJob> jobs;
  private final Map<Integer, List<String>> urls = new TreeMap<>();

  ExternalFileOrder(List<ScriptJob> jobs) {
    this.jobs = jobs;
    if (IntStream.range(0, jobs.size()).anyMatch(this::writesFiles)) {
      for (int job = 0; job < jobs.size(); job++) {
        List<String> own = new ArrayList<>();
        for (SqlStatement statement : jobs.get(job).statements()) {
          own.addAll(urlsIn(statement.text()));
        }
        if (!own.isEmpty()) {
          urls.put(job, own);
        }
      }
    }
  }

  /** The earlier jobs that write files which this one touches. */
  Stream<Integer> needs(int job) {
    return touchingBefore(job).filter(this::writesFiles);
  }

  /** The earlier jobs that read files which this one may replace. */
  Stream<Integer> follows(int job) {
    return touchingBefore(job).filter(other -> writesFiles(job) && !writesFiles(other));
  }

  /** The later jobs that need or follow this one. */
  Stream<Integer> orderedAfter(int job) {
    return urls.keySet().stream()
        .filter(other -> urls.containsKey(job) && other > job)
        .filter(other -> (writesFiles(job) || writesFiles(other)) && touch(job, other));
  }

  private Stream<Integer> touchingBefore(int job) {
    return urls.keySet().stream()
        .takeWhile(other -> urls.containsKey(job) && other < job)
        .filter(other -> touch(job, other));
  }

  private boolean touch(int job, int other) {
    List<String> own = urls.getOrDefault(job, List.of());
    return urls.getOrDefault(other, List.of()).stream()
        .anyMatch(url -> own.stream().anyMatch(it -> it.startsWith(url) || url.startsWith(it)));
  }

  private boolean writesFiles(int job) {
    return jobs.get(job).statements().stream()
        .map(StatementEffect::withoutExplain)
        .anyMatch(SqlStatement::writesOutside);
  }

  private static List<String> urlsIn(String statement) {
    return TokenCursor.of(statement).takeUntil(_ -> false).stream()
        .filter(token -> token.kind() == SqlToken.Kind.STRING)
        .map(SqlToken::value)
        .filter(URL.asMatchPredicate())
        .flatMap(text -> canonical(text.split("[*?\\[{]", 2)[0]).stream())
        .flatMap(url -> Stream.concat(Stream.of(url), withoutLinks(url).stream()))
        .distinct()
        .toList();
  }

  /** Follows the links that this machine has in a file's URL. The file itself need not exist. */
  private static Optional<String> withoutLinks(String url) {
    if (ExternalUrls.isS3(url)) {
      return Optional.empty();
    }
    try {
      return canonical(followed(Path.of(ExternalUrls.withoutScheme(url)), MOST_LINKS).toString());
    } catch (IOException | InvalidPathException _) {
      return Optional.empty();
    }
  }

  /** A link may lead to a folder that the night has yet to make. */
  private static Path followed(Path path, int links) throws IOException {
    Path parent = path.getParent();
    if (parent == null || Files.exists(path)) {
      return path.toRealPath();
    }
    return links > 0 && Files.isSymbolicLink(path)
        ? followed(parent.resolve(Files.readSymbolicLink(path)), links - 1)
        : followed(parent, links).resolve(path.getFileName());
  }

  private static Optional<String> canonical(String text) {
    try {
      return Optional.of(ExternalUrls.canonical(text));
    } catch (StowageException _) {
      return Optional.empty();
    }
  }
}

package io.stowage.cli.night;

import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalTableName;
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
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the jobs that touch the same external files in the order given, if one of them writes them.
 * A job is taken to touch whatever starts with any URL that it spells out, up to the first
 * wildcard, and to write only the targets of its COPYs. One that computes a URL may read any file.
 */
final class ExternalFileOrder {
  /** A bare path must name a folder before any wildcard, or {@code '/.*'} would be the root. */
  private static final Pattern URL =
      Pattern.compile("(?s)(?:s3a?://\\w|file:/|/[/.]*[^/.\\s*?\\[{]).*");

  private static final String START_OF_ANY_URL = "";
  private static final int LONGEST_URL = 4096;
  private static final int MOST_LINKS = 40;

  private final Map<Integer, List<String>> urls = new TreeMap<>();
  private final Map<Integer, List<String>> targets = new TreeMap<>();

  /** {@code viewTexts} gives the texts of the views that a job reads. */
  ExternalFileOrder(List<ScriptJob> jobs, IntFunction<List<String>> viewTexts) {
    for (int job = 0; job < jobs.size(); job++) {
      for (SqlStatement statement : jobs.get(job).statements()) {
        if (StatementEffect.withoutExplain(statement) instanceof SqlStatement.CopyToLocation copy) {
          List<String> spellings = spellingsOf(copy.url());
          targets.computeIfAbsent(job, _ -> new ArrayList<>()).addAll(spellings);
        }
      }
    }
    for (int job = 0; job < jobs.size() && !targets.isEmpty(); job++) {
      List<String> own = new ArrayList<>(targets.getOrDefault(job, List.of()));
      jobs.get(job).statements().forEach(statement -> own.addAll(urlsIn(statement.text())));
      viewTexts.apply(job).forEach(text -> own.addAll(urlsIn(text)));
      if (!own.isEmpty()) {
        urls.put(job, own);
      }
    }
  }

  /** The earlier jobs that write files which this one touches. */
  Stream<Integer> needs(int job) {
    return before(job).filter(other -> writesFor(other, job));
  }

  /** The earlier jobs that read files which this one may replace. */
  Stream<Integer> follows(int job) {
    return before(job).filter(other -> writesFor(job, other) && !writesFor(other, job));
  }

  /** Whether two jobs may write the same files. */
  boolean shareTarget(int one, int other) {
    return writesAny(one, targets.getOrDefault(other, List.of()));
  }

  private Stream<Integer> before(int job) {
    return urls.keySet().stream().takeWhile(other -> urls.containsKey(job) && other < job);
  }

  /** Whether one job writes files that the other touches. */
  private boolean writesFor(int writer, int other) {
    return writesAny(writer, urls.getOrDefault(other, List.of()));
  }

  private boolean writesAny(int writer, List<String> touched) {
    return overlap(targets.getOrDefault(writer, List.of()), touched);
  }

  private static boolean overlap(List<String> written, List<String> touched) {
    return touched.stream()
        .anyMatch(url -> written.stream().anyMatch(it -> it.startsWith(url) || url.startsWith(it)));
  }

  private static List<String> urlsIn(String statement) {
    List<SqlToken> tokens = TokenCursor.of(statement).takeUntil(_ -> false);
    if (computesUrl(tokens)) {
      return List.of(START_OF_ANY_URL);
    }
    return tokens.stream()
        .filter(token -> token.kind() == SqlToken.Kind.STRING)
        .map(SqlToken::value)
        .filter(URL.asMatchPredicate())
        .flatMap(text -> spellingsOf(text.split("[*?\\[{]", 2)[0]).stream())
        .distinct()
        .toList();
  }

  private static boolean computesUrl(List<SqlToken> tokens) {
    return IntStream.range(0, tokens.size() - 3)
        .filter(at -> ExternalTableName.FUNCTIONS.contains(tokens.get(at).value()))
        .filter(at -> tokens.get(at + 1).is("("))
        .anyMatch(
            at ->
                tokens.get(at + 2).kind() != SqlToken.Kind.STRING
                    || !(tokens.get(at + 3).is(",") || tokens.get(at + 3).is(")")));
  }

  static List<String> spellingsOf(String text) {
    return canonical(text).filter(url -> url.length() <= LONGEST_URL).stream()
        .flatMap(url -> Stream.concat(Stream.of(url), withoutLinks(url).stream()))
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

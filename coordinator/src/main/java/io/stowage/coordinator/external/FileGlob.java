package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A glob for the paths below a folder. A name in it such as {@code run[1]} stands for {@code run1}
 * until a path is {@linkplain #learnFrom seen} that really has that name in that place.
 */
final class FileGlob {
  static final Pattern WILDCARD =
      Pattern.compile("\\*\\*/|\\*+|\\?|\\[!?[\\w-]+]|\\{[^{}/*?]*,[^{}/*?]*}");

  private static final int MOST_WILDCARDS = 8;

  private final String glob;

  /** The names that are taken literally, each by the position of its end in the glob. */
  private final Set<Integer> literal = new HashSet<>();

  /** Likewise those that may turn out to be, with their text. */
  private final Map<Integer, String> undecided = new TreeMap<>();

  FileGlob(String glob) {
    this.glob = glob;
    Matcher wildcard = WILDCARD.matcher(glob);
    for (int count = 1; wildcard.find(); count++) {
      if (count > MOST_WILDCARDS) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a glob may have %d wildcards".formatted(MOST_WILDCARDS));
      }
      int end = endOfName(wildcard.start());
      String name = glob.substring(glob.lastIndexOf('/', wildcard.start()) + 1, end);
      if (!name.contains("*")) {
        undecided.put(end, name);
      }
    }
  }

  private int endOfName(int within) {
    return (glob + "/").indexOf('/', within);
  }

  void learnFrom(String path) {
    undecided.forEach(
        (end, name) -> {
          if (!literal.contains(end)
              && path.contains(name)
              && compile(regexUpTo(end - name.length()) + Pattern.quote(name))
                  .matcher(path)
                  .matches()) {
            literal.add(end);
          }
        });
  }

  /** Matches a path, or one of its folders, by what has been learnt so far. */
  Pattern pattern() {
    return compile(regexUpTo(glob.length()));
  }

  private Pattern compile(String regex) {
    try {
      return Pattern.compile(regex + "(?:/.*)?", Pattern.DOTALL);
    } catch (PatternSyntaxException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, glob + " is not a valid glob", e);
    }
  }

  private String regexUpTo(int end) {
    StringBuilder regex = new StringBuilder();
    int from = 0;
    for (Matcher wildcard = WILDCARD.matcher(glob).region(0, end); wildcard.find(); ) {
      if (!literal.contains(endOfName(wildcard.start()))) {
        regex.append(Pattern.quote(glob.substring(from, wildcard.start())));
        regex.append(regexOf(wildcard.group()));
        from = wildcard.end();
      }
    }
    return regex + Pattern.quote(glob.substring(from, end));
  }

  private static String regexOf(String token) {
    return switch (token.charAt(0)) {
      case '?' -> "[^/]";
      case '[' -> token.replace("[!", "[^/");
      case '{' ->
          Stream.of(token.substring(1, token.length() - 1).split(",", -1))
              .map(Pattern::quote)
              .collect(Collectors.joining("|", "(?:", ")"));
      default -> token.equals("*") ? "[^/]*" : token.endsWith("/") ? "(?:.*/)?" : ".*";
    };
  }
}

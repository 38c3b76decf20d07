package io.stowage.columns.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.TextVectorBuilder;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RegexMatcherTest {
  private static final List<String> ATOMS = List.of("a", "b", "ö", "😀", ".", "[^a]", "[aö]", "-");
  private static final List<String> QUANTIFIERS =
      List.of("", "", "", "*", "+", "?", "{2}", "{1,3}", "{2,}");

  private final Random random = new Random(1);

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String expression(int depth) {
    StringBuilder text = new StringBuilder(random.nextInt(9) == 0 ? "^" : "");
    for (int parts = 1 + random.nextInt(3); parts > 0; parts--) {
      text.append(
          depth > 0 && random.nextInt(3) == 0
              ? "("
                  + expression(depth - 1)
                  + "|"
                  + expression(depth - 1)
                  + ")"
                  + pick(List.of("", "?", "*"))
              : pick(ATOMS) + pick(QUANTIFIERS));
    }
    return text + (random.nextInt(9) == 0 ? "$" : "");
  }

  private static Optional<String> leftmostLongest(String expression, String text) {
    Matcher matcher = Pattern.compile(expression).matcher(text).useAnchoringBounds(false);
    int length = text.codePointCount(0, text.length());
    for (int from = 0; from <= length; from++) {
      for (int to = length; to >= from; to--) {
        if (matcher
            .region(text.offsetByCodePoints(0, from), text.offsetByCodePoints(0, to))
            .matches()) {
          return Optional.of(matcher.group());
        }
      }
    }
    return Optional.empty();
  }

  @Test
  void findsTheLeftmostLongestMatch() {
    for (int round = 0; round < 2000; round++) {
      String expression = expression(2);
      var matcher = new RegexMatcher(expression, "");
      for (int row = 0; row < 10; row++) {
        String text =
            Stream.generate(() -> pick(List.of("a", "b", "ö", "😀", "-")))
                .limit(random.nextInt(8))
                .collect(Collectors.joining());
        Optional<String> expected = leftmostLongest(expression, text);
        assertThat(matcher.isFoundIn(Utf8Slice.of(text)))
            .as("%s in %s", expression, text)
            .isEqualTo(expected.isPresent());
        assertThat(Optional.ofNullable(matcher.group(Utf8Slice.of(text), 0)).map(Object::toString))
            .as("%s in %s", expression, text)
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void anExpressionWithMillionsOfStatesIsMatchedInBoundedRoom() {
    var matcher = new RegexMatcher("a[ab]{22}$", "");
    for (int row = 0; row < 20; row++) {
      String text =
          Stream.generate(() -> pick(List.of("a", "b"))).limit(5000).collect(Collectors.joining());
      assertThat(matcher.isFoundIn(Utf8Slice.of(text)))
          .isEqualTo(text.charAt(text.length() - 23) == 'a');
    }
  }

  /** A choice between two equal classes means the same, and has no evident division. */
  @Test
  void evidentDivisionsAreThoseOfTheAutomata() {
    Random random = new Random(1);
    List<String> classes = List.of("a", "b", "-", "ö", "[ab]", "[^a]", ".");
    List<String> counts = List.of("", "", "+", "*", "?", "{2}", "{1,2}");
    for (int expression = 0; expression < 1500; expression++) {
      StringBuilder plain = new StringBuilder();
      StringBuilder hidden = new StringBuilder();
      for (int part = random.nextInt(4); part >= 0; part--) {
        String characters = classes.get(random.nextInt(classes.size()));
        String form =
            (random.nextInt(3) == 0 ? "%s%s" : "(%s%s)") + (random.nextInt(8) == 0 ? "$" : "");
        String count = counts.get(random.nextInt(counts.size()));
        plain.append(form.formatted(characters, count));
        hidden.append(form.formatted("(?:" + characters + "|" + characters + ")", count));
      }
      var evident = new RegexMatcher(plain.toString(), "");
      var general = new RegexMatcher(hidden.toString(), "");
      for (int sample = 0; sample < 20; sample++) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(8), 0, 4).forEach(i -> text.append(classes.get(i)));
        assertThat(withGroupsMarked(evident, text.toString()))
            .as("%s in %s", plain, text)
            .isEqualTo(withGroupsMarked(general, text.toString()));
      }
    }
  }

  private static String withGroupsMarked(RegexMatcher matcher, String text) {
    TextVectorBuilder out = new TextVectorBuilder(1);
    matcher.replace(Utf8Slice.of(text), Utf8Slice.of("<\\1|\\2|\\3|\\4>"), out);
    out.endRow();
    return out.build().string(0);
  }
}

package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;
import io.stowage.sql.text.TypeName;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Respells the constants that begin with a word: NULL, truths, INTERVALs and typed strings. */
final class WordConstants {
  private static final Set<String> WORDS = Token.words("null true false");
  private static final Set<String> TYPES =
      Token.words(
          "date timestamp boolean bool smallint integer int bigint int2 int4 int8 numeric decimal"
              + " float float8 real text varchar time timestamptz");
  private static final Pattern INTERVAL_UNIT =
      Pattern.compile("(year|month|week|day|hour|minute|second|millisecond|microsecond)s?");

  private WordConstants() {}

  /** Whether the word that was just taken began a constant, which is then complete. */
  static boolean respell(Tokens tokens, Pieces out) {
    Token word = tokens.peek(-1);
    Token.Kind following = tokens.peek().kind();
    if (word.isOneOf(WORDS) && !tokens.peek(-2).is("as") && !Keywords.followsIs(tokens)) {
      out.add(word, Piece.CONSTANT);
    } else if (word.is("interval")
        && (following == Token.Kind.STRING || following == Token.Kind.NUMBER)) {
      out.add(Piece.name("interval", word));
      out.add(word, "(");
      out.addText(word, interval(tokens));
      out.add(word, ")");
      out.parenthesizeOperand(word);
    } else if ((word.isOneOf(TYPES) && following == Token.Kind.STRING)
        || (word.is("double") && tokens.peek().is("precision"))
        || (word.is("timestamp")
            && tokens.peek().isOneOf(Set.of("with", "without"))
            && tokens.peek(1).is("time"))) {
      tokens.putBack();
      TypeName type = TypeName.parse(tokens);
      out.add(Piece.typed(tokens.take(Token.Kind.STRING, "a string"), Optional.of(type)));
    } else {
      return false;
    }
    return true;
  }

  /** A unit after the string drops its fraction, unless that is of a second. */
  private static String interval(Tokens tokens) {
    String amount = tokens.take().value();
    Token unit = tokens.peek();
    if (unit.kind() != Token.Kind.WORD || !INTERVAL_UNIT.matcher(unit.value()).matches()) {
      return amount;
    }
    tokens.take();
    if (tokens.peek().is("to") || tokens.peek().is("(")) {
      throw unit.unsupported("this form of INTERVAL", "write it as in '1 year 2 months 03:00'");
    }
    return (unit.value().contains("second") ? amount : amount.replaceFirst("(\\d)\\.\\d*$", "$1"))
        + " "
        + unit.value();
  }
}

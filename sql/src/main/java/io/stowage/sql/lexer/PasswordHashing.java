package io.stowage.sql.lexer;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.stowage.model.access.ScramVerifier;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Hashes passwords and removes them from SQL text, so that no password in the clear ever leaves the
 * parser.
 */
public final class PasswordHashing {
  public static final String MASK = "'********'";

  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final int ITERATIONS = 4096;
  private static final int SALT_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** PostgreSQL's form, which psql's {@code \password} sends in place of the password. */
  private static final Pattern HASHED =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9]\\d{0,6}):([\\w+/=]{4,128})\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");

  private static final Pattern URL_WITH_PASSWORD =
      Pattern.compile(
          "://(?=[^\\s'/:@]{1,200}+(?::[^\\s'@]{1,200}+)?@)|[?&](?:x-amz-signature|sig)=",
          Pattern.CASE_INSENSITIVE);

  /**
   * In a text that does not parse, whatever follows one of these may be a credential: a word such
   * as {@code catalog_password}, an option such as {@code api_key}, the start of a statement about
   * a user or a location (which a comment could hide), and a URL with a user in it.
   */
  private static final Pattern PASSWORD_KEYWORD =
      Pattern.compile(
          "(?:password|secret|token|credentials?|access_key|key_id)(?![a-z])\\w*+"
              + "|(?:key|keyid|pwd|passwd)(?=\"?(?:\\s*+=>|\\s++'))"
              + "|\\bcatalog_(?:ur[il]|user|oauth2_uri)\\b"
              + "|\\b(?:create|alter|replace)\\s++(?:user|role|location)\\b"
              + "|\\b(?:create|alter|replace)(?=\\s*+(?:/\\*|--))"
              + "|\\blocation\\b(?=[^,;()=']{0,200}+')"
              + "|"
              + URL_WITH_PASSWORD.pattern(),
          Pattern.CASE_INSENSITIVE);

  /** Any string may be a credential once a text has named files, whatever word is before it. */
  private static final Pattern KEYWORD_OR_FILES =
      Pattern.compile(
          PASSWORD_KEYWORD.pattern() + "|\\bread_(?:csv|parquet|iceberg)\\b|://",
          Pattern.CASE_INSENSITIVE);

  private PasswordHashing() {}

  /**
   * The SCRAM verifier of a password, with a new salt. A password that is already a verifier is
   * taken as it is.
   */
  public static ScramVerifier verifier(String password) {
    Matcher hashed = HASHED.matcher(password);
    if (hashed.matches()) {
      return new ScramVerifier(
          Integer.parseInt(hashed.group(1)), hashed.group(2), hashed.group(3), hashed.group(4));
    }
    return derive(password, ScramFunctions.salt(SALT_BYTES, RANDOM));
  }

  static ScramVerifier derive(String password, byte[] salt) {
    return derive(password, salt, ITERATIONS);
  }

  public static ScramVerifier derive(String password, byte[] salt, int iterations) {
    byte[] salted =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterations);
    Base64.Encoder base64 = Base64.getEncoder();
    return new ScramVerifier(
        iterations,
        base64.encodeToString(salt),
        base64.encodeToString(
            ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted))),
        base64.encodeToString(ScramFunctions.serverKey(MECHANISM, salted)));
  }

  public static boolean mayBeIn(String text) {
    return KEYWORD_OR_FILES.matcher(text).find();
  }

  /** Whether even a word without quotes may be a credential after this text. */
  static boolean isAnnouncedIn(String text) {
    return PASSWORD_KEYWORD.matcher(text).find();
  }

  public static boolean isUrlWithPassword(String text) {
    return URL_WITH_PASSWORD.matcher(text).find();
  }

  /** Cuts a text that does not parse at the first place where a password might follow. */
  public static String cutFrom(String text) {
    Matcher keyword = KEYWORD_OR_FILES.matcher(text);
    return keyword.find() ? text.substring(0, keyword.end()) + " ..." : text;
  }
}

package io.stowage.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.PasswordHashing;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Authenticates an HTTP request by a password, which is checked against the same verifier as a SQL
 * login, or by a token that this process has issued.
 *
 * <p>A token names its user, its expiry, its number and a digest of the user's verifier, and is
 * signed. So nothing is stored for it until it is revoked, and it stops working when the password
 * changes or the user is dropped.
 */
public final class HttpAuthenticator {
  private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);
  private static final int MOST_HASHED_AT_ONCE = 8;

  /**
   * Users can supply their own verifiers, and over HTTP it is the server that has to do the
   * hashing.
   */
  private static final int MAX_ITERATIONS = 100_000;

  private static final Pattern BASIC = Pattern.compile("(?i:Basic) +(\\S+)");
  private static final Pattern BEARER =
      Pattern.compile(
          "(?i:Bearer) +(?<signed>(?<user>[\\w-]+)\\.(?<expiry>\\d{1,18})\\.(?<number>\\d{1,18})\\.(?<verifier>[\\w-]+))\\.(?<signature>[\\w-]+)");

  private final LoginAccounts accounts;
  private final InstantSource clock;
  private final AtomicLong issued = new AtomicLong();
  private final RevokedTokens revoked = new RevokedTokens();
  private final byte[] secret = ScramFunctions.salt(32, new SecureRandom());

  private final Semaphore hashing = new Semaphore(MOST_HASHED_AT_ONCE, true);

  public HttpAuthenticator(LoginAccounts accounts, InstantSource clock) {
    this.accounts = accounts;
    this.clock = clock;
  }

  /** The account that an Authorization header proves, with either a password or a token. */
  public LoginAccount authenticate(String authorization, InetAddress client, boolean isEncrypted) {
    Matcher token = BEARER.matcher(authorization);
    return token.matches() ? checkToken(token) : checkPassword(authorization, client, isEncrypted);
  }

  /** Issues a token. That takes a password, so that a stolen token cannot be renewed. */
  public String issueToken(String authorization, InetAddress client, boolean isEncrypted) {
    LoginAccount account = checkPassword(authorization, client, isEncrypted);
    String signed =
        "%s.%s.%s.%s"
            .formatted(
                encode(account.user().name().getBytes(UTF_8)),
                clock.instant().plus(TOKEN_LIFETIME).getEpochSecond(),
                issued.incrementAndGet(),
                verifierDigest(account));
    return signed + "." + sign(signed);
  }

  /** Ends the token in an Authorization header. No other process ever accepted it. */
  public void revokeToken(String authorization) {
    Matcher token = BEARER.matcher(authorization);
    if (!token.matches()) {
      throw new StowageException(
          SqlState.INVALID_AUTHORIZATION, "send the token to end, with Bearer authentication");
    }
    revoked.add(checkToken(token).user().name(), Long.parseLong(token.group("number")));
  }

  private LoginAccount checkToken(Matcher token) {
    if (equal(token.group("signature"), sign(token.group("signed")))
        && clock.instant().getEpochSecond() < Long.parseLong(token.group("expiry"))) {
      LoginAccount account =
          accounts.of(new String(Base64.getUrlDecoder().decode(token.group("user")), UTF_8));
      if (equal(token.group("verifier"), verifierDigest(account))
          && !revoked.contains(account.user().name(), Long.parseLong(token.group("number")))) {
        return account;
      }
    }
    throw new StowageException(
        SqlState.INVALID_AUTHORIZATION,
        "the token has expired or been revoked, or is not this coordinator's; log in again");
  }

  private LoginAccount checkPassword(
      String authorization, InetAddress client, boolean isEncrypted) {
    String[] credentials = basicCredentials(authorization).split(":", 2);
    if (credentials.length != 2) {
      throw new StowageException(
          SqlState.INVALID_AUTHORIZATION, "send a user and a password, with Basic authentication");
    }
    LoginAccount account = accounts.of(credentials[0]);
    Optional<DirectoryLogin> directory = accounts.directoryOf(account);
    if (directory.isPresent()) {
      DirectoryLogin.requireEncrypted(isEncrypted);
      return directory.get().logIn(client, credentials[0], credentials[1]);
    }
    accounts
        .passwordChecks()
        .check(client, credentials[0], () -> matches(account.password(), credentials[1]));
    return account;
  }

  private static String basicCredentials(String authorization) {
    Matcher basic = BASIC.matcher(authorization);
    try {
      return basic.matches() ? new String(Base64.getDecoder().decode(basic.group(1)), UTF_8) : "";
    } catch (IllegalArgumentException _) {
      return "";
    }
  }

  private boolean matches(ScramVerifier verifier, String password) {
    hashing.acquireUninterruptibly();
    try {
      return verifier.iterations() <= MAX_ITERATIONS
          && equal(
              verifier.storedKey(),
              PasswordHashing.derive(
                      password, Base64.getDecoder().decode(verifier.salt()), verifier.iterations())
                  .storedKey());
    } catch (IllegalArgumentException _) {
      // SCRAM cannot hash some passwords, such as the empty one.
      return false;
    } finally {
      hashing.release();
    }
  }

  private String verifierDigest(LoginAccount account) {
    return sign("verifier " + account.user().since() + " " + account.password().storedKey());
  }

  private String sign(String text) {
    return encode(ScramFunctions.hmac(ScramAuthenticator.MECHANISM, secret, text.getBytes(UTF_8)));
  }

  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Compares in constant time. */
  private static boolean equal(String one, String other) {
    return MessageDigest.isEqual(one.getBytes(UTF_8), other.getBytes(UTF_8));
  }
}

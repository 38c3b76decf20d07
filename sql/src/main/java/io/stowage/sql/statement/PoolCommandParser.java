package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.scheduling.ResourcePool;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.Optional;
import java.util.OptionalLong;

/** Parses what follows CREATE POOL, ALTER POOL and DROP POOL, and the pool of ALTER USER. */
record PoolCommandParser(TokenCursor tokens) {
  private static final int MAX_NAME_CHARS = 63;

  AccessCommand create() {
    String name = name();
    ResourcePool usual = ResourcePool.DEFAULT;
    AccessCommand.AlterPool given =
        tokens.atEnd()
            ? new AccessCommand.AlterPool(name, OptionalLong.empty(), OptionalLong.empty())
            : options(name);
    return new AccessCommand.CreatePool(
        new ResourcePool(
            name, given.share().orElse(usual.share()), given.maxJobs().orElse(usual.maxJobs())));
  }

  AccessCommand alter() {
    return options(name());
  }

  AccessCommand drop() {
    boolean ifExists = tokens.accept("if", "exists");
    return new AccessCommand.DropPool(name(), ifExists);
  }

  /** The rest of an ALTER USER, if it sets or resets the pool. */
  Optional<AccessCommand> assignment(String user) {
    if (tokens.accept("reset", "pool")) {
      return Optional.of(new AccessCommand.AssignPool(user, ResourcePool.DEFAULT.name()));
    }
    if (!tokens.accept("set", "pool")) {
      return Optional.empty();
    }
    if (!tokens.accept("to")) {
      tokens.expect("=");
    }
    return Optional.of(
        new AccessCommand.AssignPool(
            user, tokens.peek().kind() == SqlToken.Kind.STRING ? tokens.take().value() : name()));
  }

  private AccessCommand.AlterPool options(String name) {
    if (!tokens.accept("set")) {
      tokens.expect("with");
    }
    tokens.expect("(");
    OptionalLong share = OptionalLong.empty();
    OptionalLong maxJobs = OptionalLong.empty();
    do {
      if (share.isEmpty() && tokens.accept("share", "=")) {
        share = OptionalLong.of(count("a pool's share is a whole number from 1 to 1,000,000"));
      } else if (maxJobs.isEmpty() && tokens.accept("max_jobs", "=")) {
        maxJobs =
            OptionalLong.of(
                tokens.accept("default")
                    ? UserLimit.UNLIMITED
                    : count(
                        "max_jobs is a whole number from 1 to 1,000,000, or DEFAULT for no limit"));
      } else {
        throw tokens.peek().syntaxError("share = or max_jobs =, once each");
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return new AccessCommand.AlterPool(name, share, maxJobs);
  }

  private long count(String rule) {
    SqlToken token = tokens.take();
    long count = token.value().matches("\\d{1,7}") ? Long.parseLong(token.value()) : 0;
    if (count < 1 || count > ResourcePool.MAX_SHARE) {
      throw token.error(SqlState.INVALID_PARAMETER_VALUE, rule);
    }
    return count;
  }

  private String name() {
    SqlToken name = tokens.name();
    if (name.value().length() > MAX_NAME_CHARS) {
      throw name.error(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a pool's name may have %d characters".formatted(MAX_NAME_CHARS));
    }
    return name.value();
  }
}

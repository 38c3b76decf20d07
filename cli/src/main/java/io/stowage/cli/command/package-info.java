/** The subcommands: their options, and what they print. */
@NullMarked
package io.stowage.cli.command;

import org.jspecify.annotations.NullMarked;

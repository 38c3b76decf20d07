/** The SQL shell: reads statements that a person types, and prints their results as tables. */
@NullMarked
package io.stowage.cli.shell;

import org.jspecify.annotations.NullMarked;

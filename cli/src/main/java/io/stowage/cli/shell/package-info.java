/** SQL typed by a person, and results laid out for one. */
@NullMarked
package io.stowage.cli.shell;

import org.jspecify.annotations.NullMarked;

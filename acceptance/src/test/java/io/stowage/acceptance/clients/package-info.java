/** Tests of other people's clients, with their default settings, against a real cluster. */
@NullMarked
package io.stowage.acceptance.clients;

import org.jspecify.annotations.NullMarked;

/**
 * Answers SQL from an engine. Text is reduced to a shape ({@code shape}); a shape met for the first
 * time is checked and turned into operators ({@code language}), which are rewritten ({@code
 * rewrite}) so that scans ({@code scan}) do as much as they can; the rest is compiled and run by
 * Calcite ({@code run}).
 */
@NullMarked
package org.seqshard.query.sql;

import org.jspecify.annotations.NullMarked;

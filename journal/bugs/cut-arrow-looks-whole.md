# A cut `arrow` answer can read as whole

**State:** fixed
**Test:** `OutputFormatTest.arrowThatIsCutBetweenAnyTwoWritesEndsInsideAMessage`

## Who found it

An independent model-run tester of clients.

## How it showed

For some lengths, the file of a query that failed half way ended between two messages, and pyarrow read it without an error.

## Cause

The writer added a broken message at a failure, but the reply's buffer is never sent after one. Nor can a node that dies add anything.

## Fix

Arrow's messages are multiples of eight bytes. `UnalignedStream` passes on only lengths that are one short of that, until the stream is whole. The node and the command line both write through it.

## Tries and wrong guesses

Having the command line append the broken message is unsafe: where nine bytes were missing, it would complete a batch with wrong values.

## What is left

A program that saves the HTTP body itself, from a node that dies within a chunk, must still check that the transfer ended.

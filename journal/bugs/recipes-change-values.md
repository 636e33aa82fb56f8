# The Python and R recipes change values, and skip the TLS check

**State:** fixed
**Test:** in `e2e/clients.test.js`, "keeps each value as it is, with no locale and a .netrc" and "an empty SEQSHARD_CA counts as none, and certificates are still checked"

## Who found it

An independent model-run tester of clients. A second found the locale and `.netrc`.

## How it showed

With `SEQSHARD_CA=""` Python sent the token to any certificate. 9007199254740993 lost its last digit, one infinity made a column text, and R's script wrote a comma without quotes. With no locale R sent `<ce><b1>` for α, and counted 0. A `default` line in `~/.netrc` replaced the token, and sent that password.

## Cause

Each is a library's default: requests takes an empty string for false and prefers `.netrc` to a header, pandas and jsonlite guess types, and R takes unmarked bytes for ASCII.

## Fix

Both convert by the type that the answer gives. R has no exact integer that large, so it gives such a column as text, with a warning.

## Tries and wrong guesses

None.

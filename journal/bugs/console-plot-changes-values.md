# A plot changed values, and gave rows the same label

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a plot keeps large integers exact", "a plot's labels tell all its rows apart", "text that looks like a number is not plotted"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** A dot's tooltip printed the double that placed it. A column counted as numeric if its text looked so, which made 7 of `007`. Labels were cut at 16 letters, and the row of all samples was labelled like a tag.

**Fix.** The tooltip has the answer's own digits, and the column's type decides whether it is plotted. A long label is broken into lines. A tag named `all`, or one with spaces or signs, is put in quotes.

At `bdbe2ca` the tests got 9007199254740992, a plot of `007`, and "all (1)" under "all (4)".

**Cost.** An attribute must be `CAST` to a number to be plotted.

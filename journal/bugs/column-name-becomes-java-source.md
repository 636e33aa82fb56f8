# A column's name is written into Java source that the node compiles

**State:** fixed
**Test:** `StandardMeaningTest.nameIsNoPartOfGeneratedCode`

**Found by.** An independent model-run tester of the clients. It is in 0.2.0 too.

**How it showed.** A correlated subquery over `(VALUES …) t("sample id", pos)` got a 400 with the Java compiler's error. So did a column named `class`. Any reader could thus put text into code that a node compiles, and probably run it; nobody tried that.

**Cause.** Calcite makes a class for some rows, and names its fields after the columns, unchecked.

**Fix.** All such classes come from `TypeFactory.getJavaClass`, which now names the fields by their places. Calcite's code generator was searched for other uses of a column's name: it has them only in escaped text constants. 36 queries with odd names and 10 with quotes and backslashes in their text gave PostgreSQL's answers.

**Wrong guess.** The tester took the variables of a correlation for the cause. The generated source showed the class.

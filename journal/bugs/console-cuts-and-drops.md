# The console cuts a pasted motif, and throws sound answers away

**State:** fixed

**Test:** in `e2e/console.test.js`: "a motif that is too long is refused, and not cut", "an answer is shown though its plot and its age cannot be had", "an answer of more letters than a text can hold is cut off", "a link to the present address runs its query", "a held key changes the address seldom, and it ends as the editor does", "a search for a number does not find the end of another", "the list of samples is in order, though the node sorts nothing"; in `e2e/console-tls.test.js`: "a node is not called silent while long calls hold the browser's connections"

An independent model-run tester of the clients found these in Chromium. Each test failed before its fix, and the tester's scripts held after them, but for the part under "Left".

| what happened | cause | fix |
| --- | --- | --- |
| A pasted motif of 1,200 letters was counted as its first 1,000, in silence. | A browser cuts a paste to the field's `maxlength`. | The field has none, so the node refuses the motif. No other field had one. |
| A finished census gave way to "Version 1 is not retained" if a purge had come meanwhile. | The table waited for two further calls, for the plot and for the version's age, and failed with either. | The answer is shown without them, and says why it has no plot. |
| 210,000 rows of long sequences gave no row and no *Download*. | Reading stopped by rows alone, and the text passed the browser's longest. | It also stops after 200 million characters. |
| *Run on version 2* did nothing. | The link was the present address, so no hash changed. | Its click runs the query. |
| After a held key, a reload brought older SQL. | Chromium ignores a page that changes its address over 200 times in 10 s. The tests' driver turns that off. | The address changes three times a second at most, and once more after the last key. |
| In Samples, `7` found `age=47`. | Only terms of letters had to begin a word. | Digits must begin a number. |
| Samples showed none of 9,000 samples with 220 attributes each. | It had the node sort them, which needed more than a query may hold. | The page sorts them. |
| With six long queries in one browser, every tab called a sound node silent. | A browser has six connections to a host, and the health check waited for one. | The check sends no cookies, which gives it other connections. |

**A wrong turn.** The first rule for numbers kept `12` from finding `S00012`, which people do type. Leading zeros are now passed over.

**Cost.** An answer of between 200 and 536 million characters was read whole before. Its download now runs the query again.

**Left.** While six queries hold the connections, the Cluster page cannot list them. It says so, and that one can be cancelled in its tab. Its own calls could go without cookies too, but a proxy that signs users in needs them. That is the browser's limit, and the page's words are true. An independent model-run tester of the fixes checked this against the promises, and found none still broken. It also saw that a reload within a second of fast typing can lose the last keys.

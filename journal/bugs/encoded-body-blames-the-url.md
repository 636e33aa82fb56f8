# A compressed body is refused with advice on URLs

**State:** fixed

**Test:** `HttpServiceTest.encodedBodyIsRefusedWithTheCause`

An independent model-run tester sent a query with `Content-Encoding: gzip`, and was told to percent-encode the URL. 0.2.0 refused it with an empty reply.

**Cause.** Helidon refuses that header before any route, and all such refusals had one message.

**Fix.** The message names the header if the request has it.

**A failed try.** The test first sent an empty body, whose encoding Helidon ignores.
